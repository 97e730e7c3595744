package org.nunatak.query.operator;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.engine.binding.BindingBuilder;
import org.apache.jena.sparql.engine.binding.BindingFactory;
import org.nunatak.expression.QueryTerms;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.ServiceInputs;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.SlotSet;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** Joins rows with the solutions of a remote endpoint, to which it sends their bound values. */
public final class ServiceStep extends Step {
  private static final int MAX_INPUT_ROW_COUNT = 512;

  /** The copies of a value that is sent: its node, the query text, and its URL encoding. */
  private static final long SENT_VALUE_COPY_COUNT = 16;

  /**
   * What the rows of one call have in common. All bind the same variables, so that each solution
   * matches one input.
   *
   * @param sentIndexes the indexes of the variables whose values are sent
   * @param blankIndexes the indexes of the variables that are bound to blank nodes
   * @param substitutedIds the value of each substituted slot
   */
  private record Target(
      long endpoint, IntList sentIndexes, IntList blankIndexes, LongList substitutedIds) {}

  /** The failure of a call, which SILENT ignores and which fewer inputs may avoid. */
  private static final class RemoteFailure extends RuntimeException {
    private static final long serialVersionUID = 1L;
    private final StoreException failure;

    RemoteFailure(StoreException failure) {
      super(failure);
      this.failure = failure;
    }
  }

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
        for (List<IntList> inputs :
            Iterables.partition(group.getValue().values(), MAX_INPUT_ROW_COUNT)) {
          if (!joinInputs(driver, batch, group.getKey(), inputs, writer)) {
            return false;
          }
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
        target.substitutedIds.add(batch.getColumn(slot)[row]);
      }
      LongList values = new LongArrayList();
      for (int index = 0; index < slots.length; index++) {
        long id = batch.getColumn(slots[index])[row];
        if (TermIds.isBlank(id)) {
          target.blankIndexes.add(index);
        } else if (id != TermIds.UNBOUND) {
          target.sentIndexes.add(index);
          values.add(id);
        }
      }
      groups
          .computeIfAbsent(target, _ -> new LinkedHashMap<>())
          .computeIfAbsent(values, _ -> new IntArrayList())
          .add(row);
    }
    return groups;
  }

  /** Joins the rows of {@code inputs} with one reply, or in halves if that reply is too large. */
  private boolean joinInputs(
      PipelineDriver driver, Batch batch, Target target, List<IntList> inputs, BatchWriter writer) {
    Execution execution = driver.getExecution();
    int[] slots = service.slots();
    try (JoinTable table = new JoinTable(execution.getMemory(), slots, slots.length, 0)) {
      callWithInputs(driver, batch, target, inputs, part -> addSolutions(execution, part, table));
      return probeTable(driver, batch, inputs, table, writer);
    } catch (RemoteFailure remote) {
      execution.getTerms().getDeadline().checkActive();
      if (remote.failure.getCode() == StoreException.Code.LIMIT_EXCEEDED && inputs.size() > 1) {
        int half = inputs.size() / 2;
        return joinInputs(driver, batch, target, inputs.subList(0, half), writer)
            && joinInputs(driver, batch, target, inputs.subList(half, inputs.size()), writer);
      }
      if (!service.op().getSilent()) {
        throw remote.failure;
      }
    }
    try (JoinTable table = new JoinTable(execution.getMemory(), slots, slots.length, 0)) {
      addSolutions(execution, List.of(BindingFactory.empty()), table);
      return probeTable(driver, batch, inputs, table, writer);
    }
  }

  private boolean probeTable(
      PipelineDriver driver,
      Batch batch,
      List<IntList> inputs,
      JoinTable table,
      BatchWriter writer) {
    int[] rows = inputs.stream().flatMapToInt(IntList::intStream).toArray();
    return new JoinProbe(driver, table, service.slots(), writer, null, false)
        .pushBatch(batch.selectRows(rows, rows.length));
  }

  private void addSolutions(Execution execution, List<Binding> solutions, JoinTable table) {
    int[] slots = service.slots();
    Batch results = execution.createBatch();
    for (List<Binding> part : Lists.partition(solutions, Batch.MAX_ROW_COUNT)) {
      for (int i = 0; i < slots.length; i++) {
        int column = i;
        List<Node> nodes =
            part.stream().map(row -> row.get(service.variables().get(column))).toList();
        long[] boundIds =
            execution.getTerms().resolveNodes(nodes.stream().filter(Objects::nonNull).toList());
        long[] ids = new long[nodes.size()];
        for (int row = 0, index = 0; row < ids.length; row++) {
          ids[row] = nodes.get(row) == null ? 0 : boundIds[index++];
        }
        results.setColumn(slots[i], ids);
      }
      results.setRowCount(part.size());
      table.addRows(results);
    }
  }

  /** Makes one call. It throws a {@link RemoteFailure} unless this node itself has failed. */
  private void callWithInputs(
      PipelineDriver driver,
      Batch batch,
      Target target,
      List<IntList> inputs,
      Consumer<List<Binding>> consumer) {
    QueryMemory memory = driver.getExecution().getMemory();
    long[] reservedBytes = {0};
    boolean[] isConsuming = {false};
    try {
      List<Binding> bindings =
          createBindings(
              driver.getBindings().terms(),
              batch,
              target,
              inputs,
              byteCount -> {
                memory.reserveBytes(SENT_VALUE_COPY_COUNT * byteCount);
                reservedBytes[0] += SENT_VALUE_COPY_COUNT * byteCount;
              });
      callService(
          driver,
          target,
          bindings,
          part -> {
            isConsuming[0] = true;
            consumer.accept(part);
            isConsuming[0] = false;
          });
    } catch (StoreException failure) {
      throw isConsuming[0] || failure.getCode() == StoreException.Code.UNAVAILABLE
          ? failure
          : new RemoteFailure(failure);
    } finally {
      memory.releaseBytes(reservedBytes[0]);
    }
  }

  private void callService(
      PipelineDriver driver,
      Target target,
      List<Binding> inputs,
      Consumer<List<Binding>> consumer) {
    OpService op = service.op();
    if (!TermIds.isIri(target.endpoint)) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "the SERVICE endpoint " + op.getService() + " is not bound to an IRI");
    }
    // A blank node equals no remote term, so only solutions without its variable can match.
    List<Var> unboundVariables =
        target.blankIndexes.intStream().mapToObj(service.variables()::get).toList();
    driver
        .getExecution()
        .getServiceCaller()
        .callService(
            driver.getBindings().terms().getNode(target.endpoint),
            op,
            new ServiceInputs(
                inputs, unboundVariables, createSubstitution(driver.getBindings().terms(), target)),
            consumer);
  }

  private Binding createSubstitution(QueryTerms terms, Target target) {
    BindingBuilder substitution = Binding.builder();
    for (int index = 0; index < substitutedSlots.length; index++) {
      Var variable = service.sensitiveVariables().get(substitutedSlots[index]);
      long id = target.substitutedIds.getLong(index);
      if (TermIds.isBlank(id)) {
        throw new StoreException(
            StoreException.Code.INVALID_INPUT,
            "EXISTS binds %s to a blank node, which cannot be sent to a SERVICE"
                .formatted(variable));
      }
      if (id != TermIds.UNBOUND) {
        substitution.add(variable, terms.getNode(id));
      }
    }
    return substitution.build();
  }

  private List<Binding> createBindings(
      QueryTerms terms,
      Batch batch,
      Target target,
      List<IntList> inputs,
      LongConsumer byteReserver) {
    List<BindingBuilder> builders = Stream.generate(Binding::builder).limit(inputs.size()).toList();
    for (int index : target.sentIndexes.toIntArray()) {
      long[] column = batch.getColumn(service.slots()[index]);
      long[] ids = inputs.stream().mapToLong(rows -> column[rows.getInt(0)]).toArray();
      TermBatch values = terms.getTerms(ids, ids.length);
      byteReserver.accept(values.getByteCount());
      for (int row = 0; row < ids.length; row++) {
        builders.get(row).add(service.variables().get(index), values.getNode(row));
      }
    }
    return builders.stream().map(BindingBuilder::build).distinct().toList();
  }
}
