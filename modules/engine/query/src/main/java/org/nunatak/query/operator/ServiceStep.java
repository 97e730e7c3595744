package org.nunatak.query.operator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.ServiceCallLog;
import org.nunatak.query.execution.ServiceCallLog.CombinedCall;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.ServiceCall.Target;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.SlotSet;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermIds;

/** Joins rows with the solutions of a remote endpoint, to which it sends their bound values. */
public final class ServiceStep extends Step {
  private static final int MAX_INPUT_ROW_COUNT = 512;

  private final Pattern.Service service;

  private final int[] substitutedSlots;

  /** {@code substitutedSlots} are those that an enclosing EXISTS has replaced. */
  public ServiceStep(Pattern.Service service, SlotSet substitutedSlots) {
    this.service = service;
    this.substitutedSlots = substitutedSlots.intersect(service.scope().sensitive()).toArray();
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    return demand.addSlots(service.scope().possible().add(substitutedSlots));
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return "Service " + formatOperand.apply(service.endpoint());
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    BatchWriter writer = new BatchWriter(driver, getLiveSlots(), next);
    return batch -> {
      for (Map.Entry<Target, Map<LongList, IntList>> group : groupRows(driver, batch).entrySet()) {
        if (!new TargetJoin(driver, batch, group.getKey(), group.getValue(), writer).joinRows()) {
          return false;
        }
      }
      return true;
    };
  }

  /** Returns the row indexes of {@code batch}, by target and then by the values that are sent. */
  private Map<Target, Map<LongList, IntList>> groupRows(PipelineDriver driver, Batch batch) {
    Map<Target, Map<LongList, IntList>> groups = new LinkedHashMap<>();
    int[] slots = service.slots();
    for (int row = 0; row < batch.getRowCount(); row++) {
      Target target =
          new Target(
              Operands.isVariable(service.endpoint())
                  ? batch.getColumn(service.endpoint())[row]
                  : driver.getBindings().getConstant(service.endpoint()),
              new IntArrayList(),
              new IntArrayList(),
              new LongArrayList());
      for (int slot : substitutedSlots) {
        target.substitutedIds().add(batch.getColumn(slot)[row]);
      }
      LongList values = new LongArrayList();
      for (int index = 0; index < slots.length; index++) {
        long id = batch.getColumn(slots[index])[row];
        if (TermIds.isBlank(id)) {
          target.blankIndexes().add(index);
        } else if (id != TermIds.UNBOUND) {
          target.sentIndexes().add(index);
        }
        values.add(TermIds.isBlank(id) ? TermIds.UNBOUND : id);
      }
      groups
          .computeIfAbsent(target, _ -> new LinkedHashMap<>())
          .computeIfAbsent(values, _ -> new IntArrayList())
          .add(row);
    }
    return groups;
  }

  /**
   * Joins the rows of a batch that have one target. Methods return false if no further rows are
   * needed.
   */
  private final class TargetJoin {
    private final PipelineDriver driver;
    private final Batch batch;
    private final Target target;
    private final Map<LongList, IntList> rowsByInput;
    private final BatchWriter writer;
    private final ServiceCallLog log;
    private final LongList logKey;

    TargetJoin(
        PipelineDriver driver,
        Batch batch,
        Target target,
        Map<LongList, IntList> rowsByInput,
        BatchWriter writer) {
      this.driver = driver;
      this.batch = batch;
      this.target = target;
      this.rowsByInput = rowsByInput;
      this.writer = writer;
      this.log = driver.getExecution().getServiceCallLog();
      this.logKey = new LongArrayList(target.substitutedIds());
      logKey.add(target.endpoint());
    }

    boolean joinRows() {
      ServiceCallLog.Entry entry = log.findEntry(service, logKey);
      CombinedCall combined = entry == null ? null : entry.findCombinedCall();
      List<LongList> coveredInputs = new ArrayList<>();
      List<LongList> otherInputs = new ArrayList<>();
      for (LongList input : rowsByInput.keySet()) {
        (combined != null && combined.coversInput(input) ? coveredInputs : otherInputs).add(input);
      }
      if (combined != null
          && !coveredInputs.isEmpty()
          && !probeTable(coveredInputs, getCombinedTable(combined))) {
        return false;
      }
      for (List<LongList> inputs : Lists.partition(otherInputs, MAX_INPUT_ROW_COUNT)) {
        if (!joinInputs(inputs)) {
          return false;
        }
      }
      return true;
    }

    /** Joins the rows of {@code inputs} with one reply, or in halves if that reply is too large. */
    private boolean joinInputs(List<LongList> inputs) {
      try (JoinTable table = fetchTable(target, inputs, inputs.size() > 1)) {
        if (table != null) {
          return probeTable(inputs, table);
        }
      }
      int half = inputs.size() / 2;
      return joinInputs(inputs.subList(0, half)) && joinInputs(inputs.subList(half, inputs.size()));
    }

    private JoinTable getCombinedTable(CombinedCall combined) {
      Target combinedTarget =
          new Target(
              target.endpoint(), combined.variableIndexes(), IntList.of(), target.substitutedIds());
      return driver
          .getExecution()
          .getSharedValues()
          .computeValue(
              log.getEntry(service, logKey),
              JoinTable.class,
              driver.getWorker(),
              () ->
                  requireNonNull(fetchTable(combinedTarget, List.copyOf(combined.rows()), false)));
    }

    /** Returns the solutions of one call, or null if they are too large and {@code maySplit}. */
    private @Nullable JoinTable fetchTable(
        Target callTarget, List<LongList> inputs, boolean maySplit) {
      ServiceCall call =
          new ServiceCall(driver.getExecution(), service, substitutedSlots, callTarget);
      try {
        JoinTable table = call.fetchTable(inputs);
        if (call.getBlankSlots().intersects(SlotSet.of(getLiveSlots()))) {
          log.getEntry(service, logKey).recordBlankResponse(inputs);
        }
        return table;
      } catch (ServiceCall.RemoteFailure remote) {
        driver.getExecution().getTerms().getDeadline().checkActive();
        if (remote.failure.getCode() == StoreException.Code.LIMIT_EXCEEDED && maySplit) {
          return null;
        }
        if (!service.op().getSilent()) {
          throw remote.failure;
        }
        return call.createSilentTable();
      }
    }

    private boolean probeTable(List<LongList> inputs, JoinTable table) {
      int[] rows =
          inputs.stream()
              .flatMapToInt(input -> requireNonNull(rowsByInput.get(input)).intStream())
              .toArray();
      return new JoinProbe(driver, table, service.slots(), writer, null, false)
          .pushBatch(batch.selectRows(rows, rows.length));
    }
  }
}
