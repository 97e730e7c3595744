package org.nunatak.query.operator;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.engine.binding.BindingBuilder;
import org.apache.jena.sparql.engine.binding.BindingFactory;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.ServiceInputs;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.SlotSet;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** One call of a SERVICE, from the IDs of its inputs to a table of its solutions. */
final class ServiceCall {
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
  record Target(
      long endpoint, IntList sentIndexes, IntList blankIndexes, LongList substitutedIds) {}

  /** The failure of a call, which SILENT ignores and which fewer inputs may avoid. */
  static final class RemoteFailure extends RuntimeException {
    private static final long serialVersionUID = 1L;
    final StoreException failure;

    RemoteFailure(StoreException failure) {
      super(failure);
      this.failure = failure;
    }
  }

  private final Execution execution;
  private final Pattern.Service service;
  private final int[] substitutedSlots;
  private final Target target;
  private SlotSet blankSlots = SlotSet.EMPTY;

  ServiceCall(Execution execution, Pattern.Service service, int[] substitutedSlots, Target target) {
    this.execution = execution;
    this.service = service;
    this.substitutedSlots = substitutedSlots;
    this.target = target;
  }

  /**
   * Returns the solutions for {@code inputs}, each of which has an ID per variable of the pattern.
   */
  JoinTable fetchTable(List<LongList> inputs) {
    JoinTable table = createTable();
    try {
      callWithInputs(inputs, part -> addSolutions(part, table));
      return table;
    } catch (RemoteFailure failure) {
      table.close();
      throw failure;
    }
  }

  /** Returns the result of a SILENT failure: one solution that binds nothing. */
  JoinTable createSilentTable() {
    JoinTable table = createTable();
    addSolutions(List.of(BindingFactory.empty()), table);
    return table;
  }

  /** Returns the variables that a fetched solution binds to a blank node. */
  SlotSet getBlankSlots() {
    return blankSlots;
  }

  private JoinTable createTable() {
    return new JoinTable(execution.getMemory(), service.slots(), service.slots().length, 0);
  }

  private void addSolutions(List<Binding> solutions, JoinTable table) {
    int[] slots = service.slots();
    Batch results = execution.createBatch();
    for (List<Binding> part : Lists.partition(solutions, Batch.MAX_ROW_COUNT)) {
      for (int i = 0; i < slots.length; i++) {
        int column = i;
        List<Node> nodes =
            part.stream().map(row -> row.get(service.variables().get(column))).toList();
        if (nodes.stream().anyMatch(node -> node != null && node.isBlank())) {
          blankSlots = blankSlots.add(slots[i]);
        }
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
  private void callWithInputs(List<LongList> inputs, Consumer<List<Binding>> consumer) {
    QueryMemory memory = execution.getMemory();
    long[] reservedBytes = {0};
    boolean[] isConsuming = {false};
    try {
      List<Binding> bindings =
          createBindings(
              inputs,
              byteCount -> {
                memory.reserveBytes(SENT_VALUE_COPY_COUNT * byteCount);
                reservedBytes[0] += SENT_VALUE_COPY_COUNT * byteCount;
              });
      callService(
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

  private void callService(List<Binding> inputs, Consumer<List<Binding>> consumer) {
    OpService op = service.op();
    if (!TermIds.isIri(target.endpoint)) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "the SERVICE endpoint " + op.getService() + " is not bound to an IRI");
    }
    // A blank node equals no remote term, so only solutions without its variable can match.
    List<Var> unboundVariables =
        target.blankIndexes.intStream().mapToObj(service.variables()::get).toList();
    execution
        .getServiceCaller()
        .callService(
            execution.getTerms().getNode(target.endpoint),
            op,
            new ServiceInputs(inputs, unboundVariables, createSubstitution()),
            consumer);
  }

  private Binding createSubstitution() {
    BindingBuilder substitution = Binding.builder();
    for (int index = 0; index < substitutedSlots.length; index++) {
      Var variable = service.sensitiveVariables().get(substitutedSlots[index]);
      long id = target.substitutedIds.getLong(index);
      if (id != TermIds.UNBOUND) {
        substitution.add(variable, execution.getTerms().getNode(id));
      }
    }
    return substitution.build();
  }

  private List<Binding> createBindings(List<LongList> inputs, LongConsumer byteReserver) {
    List<BindingBuilder> builders = Stream.generate(Binding::builder).limit(inputs.size()).toList();
    for (int index : target.sentIndexes.toIntArray()) {
      long[] ids = inputs.stream().mapToLong(input -> input.getLong(index)).toArray();
      TermBatch values = execution.getTerms().getTerms(ids, ids.length);
      byteReserver.accept(values.getByteCount());
      for (int row = 0; row < ids.length; row++) {
        builders.get(row).add(service.variables().get(index), values.getNode(row));
      }
    }
    return builders.stream().map(BindingBuilder::build).distinct().toList();
  }
}
