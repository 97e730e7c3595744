package org.nunatak.query.operator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.ServiceCallLog;
import org.nunatak.query.execution.Step;
import org.nunatak.query.operator.ServiceCall.Target;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.SlotSet;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermIds;

/** Joins rows with the solutions of a remote endpoint, to which it sends their bound values. */
public final class ServiceStep extends Step {
  private final Pattern.Service service;

  private final int[] substitutedSlots;

  /** The slots whose values identify an evaluation: {@code substitutedSlots}, then the graphs. */
  private final int[] keySlots;

  private final boolean hasEndpoint;

  /**
   * Creates a step.
   *
   * @param substitutedSlots the variables that an enclosing EXISTS has replaced
   * @param hasEndpoint false if the endpoint is a variable that no input row can bind
   */
  public ServiceStep(Pattern.Service service, SlotSet substitutedSlots, boolean hasEndpoint) {
    this.hasEndpoint = hasEndpoint;
    this.service = service;
    this.substitutedSlots = substitutedSlots.intersect(service.scope().sensitive()).toArray();
    this.keySlots = Ints.concat(this.substitutedSlots, service.graphSlots().toArray());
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
      // This is no failure of a call, so SILENT does not apply.
      if (!hasEndpoint && batch.getRowCount() > 0) {
        throw new StoreException(
            StoreException.Code.INVALID_INPUT,
            "the SERVICE endpoint %s is not in scope; bind it in the group of the SERVICE"
                .formatted(service.op().getService()));
      }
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
      for (int slot : keySlots) {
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
      // A blank node equals no remote term, so no solution that binds its variable can match.
      SlotSet certainSlots = service.scope().certain();
      if (target
          .blankIndexes()
          .intStream()
          .anyMatch(index -> certainSlots.contains(service.slots()[index]))) {
        return true;
      }
      ServiceCallLog.Entry entry = log.findEntry(service, logKey, rowsByInput.keySet());
      boolean allowsBindings = log.allowsBindings(service);
      List<LongList> combinedInputs = new ArrayList<>();
      List<LongList> otherInputs = new ArrayList<>();
      for (LongList input : rowsByInput.keySet()) {
        boolean isCombined = !allowsBindings || (entry != null && entry.isCombined(input));
        (isCombined ? combinedInputs : otherInputs).add(input);
      }
      return (combinedInputs.isEmpty() || probeTable(combinedInputs, getCombinedTable()))
          && Lists.partition(otherInputs, ServiceCall.MAX_INPUT_ROW_COUNT).stream()
              .allMatch(this::joinInputs);
    }

    /** Joins the rows of {@code inputs} with one reply, or in halves if the call is too large. */
    private boolean joinInputs(List<LongList> inputs) {
      try (JoinTable table = fetchTable(inputs)) {
        if (table != null) {
          return probeTable(inputs, table);
        }
      }
      return ServiceCall.halveInputs(inputs).stream().allMatch(this::joinInputs);
    }

    private JoinTable getCombinedTable() {
      ServiceCallLog.Entry entry = log.getEntry(service, logKey);
      return driver
          .getExecution()
          .getSharedValues()
          .computeValue(
              entry,
              CombinedServiceResult.class,
              driver.getWorker(),
              () -> fetchCombinedResult(entry))
          .getTable(target.sentIndexes());
    }

    private CombinedServiceResult fetchCombinedResult(ServiceCallLog.Entry entry) {
      ServiceCall call = createUnrestrictedCall();
      CombinedServiceResult result =
          CombinedServiceResult.fetchResult(
              call,
              log.allowsBindings(service)
                  ? entry.getCombinedInputs()
                  : List.of(call.createEmptyInput()),
              entry.getBlankIndexes(),
              driver.getExecution().getMemory());
      recordResponse(call, List.of());
      return result;
    }

    /** Returns the solutions for {@code inputs}, or null if they must be halved. */
    private @Nullable JoinTable fetchTable(List<LongList> inputs) {
      ServiceCall call = new ServiceCall(driver.getExecution(), service, substitutedSlots, target);
      if (service.op().getSilent()
          && keySlots.length == 0
          && log.getEntry(service, logKey).hasSilentFailure()) {
        return call.createSilentTable();
      }
      try {
        JoinTable table = call.fetchTable(inputs);
        recordResponse(call, inputs);
        return table;
      } catch (ServiceCall.RemoteFailure remote) {
        driver.getExecution().getTerms().getDeadline().checkActive();
        if (remote.exceedsLimit() && inputs.size() > 1) {
          return null;
        }
        boolean isUnrestricted = target.sentIndexes().isEmpty() && target.blankIndexes().isEmpty();
        if (!service.op().getSilent() || (isUnrestricted && remote.exceedsLimit())) {
          throw remote.failure;
        }
        return isUnrestricted
            ? ignoreFailure(call, remote.failure)
            : fetchWithoutBindings(inputs, remote.failure);
      }
    }

    /**
     * SILENT applies to the pattern as written, whereas {@code inputs} may have caused {@code
     * failure}. A result that is too large shows that the endpoint accepts the pattern.
     */
    private JoinTable fetchWithoutBindings(List<LongList> inputs, StoreException failure) {
      ServiceCall call = createUnrestrictedCall();
      try {
        JoinTable table = call.fetchTable(List.of(call.createEmptyInput()));
        recordResponse(call, inputs);
        return table;
      } catch (ServiceCall.RemoteFailure remote) {
        driver.getExecution().getTerms().getDeadline().checkActive();
        if (remote.exceedsLimit()) {
          throw failure;
        }
        return ignoreFailure(call, failure);
      }
    }

    private ServiceCall createUnrestrictedCall() {
      return new ServiceCall(
          driver.getExecution(),
          service,
          substitutedSlots,
          new Target(target.endpoint(), IntList.of(), IntList.of(), target.substitutedIds()));
    }

    private JoinTable ignoreFailure(ServiceCall call, StoreException failure) {
      recordSilentCall(failure);
      return call.createSilentTable();
    }

    private void recordResponse(ServiceCall call, List<LongList> inputs) {
      if (service.op().getSilent()) {
        recordSilentCall(null);
      }
      SlotSet readSlots = call.getBlankSlots().intersect(SlotSet.of(getLiveSlots()));
      if (!readSlots.isEmpty()) {
        int[] slots = service.slots();
        IntStream indexes =
            IntStream.range(0, slots.length).filter(index -> readSlots.contains(slots[index]));
        log.getEntry(service, logKey).recordBlankResponse(inputs, IntArrayList.toList(indexes));
      }
    }

    /** The calls of one endpoint must have one outcome, whatever their substituted values. */
    private void recordSilentCall(@Nullable StoreException failure) {
      log.getEntry(service, LongList.of(target.endpoint())).recordSilentCall(failure);
    }

    private boolean probeTable(List<LongList> inputs, JoinTable table) {
      int[] rows =
          inputs.stream()
              .flatMapToInt(input -> requireNonNull(rowsByInput.get(input)).intStream())
              .toArray();
      return new JoinProbe(driver, table, service.slots(), writer, null, false, false)
          .pushBatch(batch.selectRows(rows, rows.length));
    }
  }
}
