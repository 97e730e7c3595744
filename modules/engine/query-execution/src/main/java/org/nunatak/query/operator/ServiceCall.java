package org.nunatak.query.operator;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.engine.binding.BindingBuilder;
import org.apache.jena.sparql.engine.binding.BindingFactory;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.Repeatability;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.ServiceInputs;
import org.nunatak.query.execution.ServiceInputs.KeySearch;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.SlotSet;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** Calls a SERVICE, from the IDs of its inputs to a table of its solutions. */
final class ServiceCall {
  /** The inputs of one block. */
  static final int MAX_INPUT_ROW_COUNT = 512;

  /** The heap of a value that is sent, apart from its text. */
  private static final long SENT_VALUE_OBJECT_BYTES = 256;

  /** The copies of a value that is sent: its node, the query text, and its URL encoding. */
  private static final long SENT_VALUE_COPY_COUNT = 16;

  /**
   * What the rows of one block have in common. All bind the same variables, so that each solution
   * matches one input.
   *
   * @param sentIndexes the indexes of the variables whose values are sent
   * @param blankIndexes the indexes of the variables that are bound to blank nodes
   * @param substitutedIds the value of each substituted slot, and then of each graph slot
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

    boolean exceedsLimit() {
      return failure.getCode() == StoreException.Code.LIMIT_EXCEEDED;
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
      fetchSolutions(inputs, table);
      return table;
    } catch (RemoteFailure failure) {
      table.close();
      throw failure;
    }
  }

  /** Adds the solutions for {@code inputs}, which all bind the same variables, to {@code table}. */
  void fetchSolutions(List<LongList> inputs, JoinTable table) {
    callWithInputs(inputs, null, null, part -> addSolutions(part, table));
  }

  /**
   * Returns the solutions of one call by the indexes of the variables that their input binds. A
   * solution can match several such inputs, so each input is sent with a tag that the solution
   * keeps.
   */
  Map<IntList, JoinTable> fetchTables(List<LongList> inputs) {
    List<IntList> indexLists =
        inputs.stream().map(ServiceCall::getBoundIndexes).distinct().toList();
    if (indexLists.size() == 1) {
      return Map.of(indexLists.getFirst(), fetchTable(inputs));
    }
    Var tagVariable = createTagVariable();
    Map<IntList, JoinTable> tables = Maps.toMap(indexLists, _ -> createTable());
    try {
      callWithInputs(
          inputs,
          tagVariable,
          null,
          part ->
              tables.forEach((indexes, table) -> {
                Node tag = createTag(indexes);
                addSolutions(
                    part.stream().filter(row -> tag.equals(row.get(tagVariable))).toList(), table);
              }));
      return tables;
    } catch (RemoteFailure failure) {
      tables.values().forEach(JoinTable::close);
      throw failure;
    }
  }

  /** A key search joins two copies of the pattern, whose nested calls would share no blank node. */
  boolean supportsKeySearch() {
    return !Repeatability.hasNestedService(service.op());
  }

  /** Passes each key of a {@link KeySearch} to {@code consumer}, in the form of an input. */
  void searchKeys(IntList keyIndexes, IntList nodeIndexes, Consumer<LongList> consumer) {
    callWithInputs(
        List.of(createEmptyInput()),
        null,
        new KeySearch(getVariables(keyIndexes), getVariables(nodeIndexes)),
        part -> {
          List<long[]> columns =
              service.variables().stream().map(variable -> resolveColumn(part, variable)).toList();
          IntStream.range(0, part.size())
              .mapToObj(row -> LongArrayList.toList(columns.stream().mapToLong(ids -> ids[row])))
              .forEach(consumer);
        });
  }

  /** Returns the input that binds no variable. */
  LongList createEmptyInput() {
    return LongArrayList.wrap(new long[service.slots().length]);
  }

  static List<List<LongList>> halveInputs(List<LongList> inputs) {
    return Lists.partition(inputs, Math.ceilDiv(inputs.size(), 2));
  }

  static IntList getBoundIndexes(LongList input) {
    return IntArrayList.toList(
        IntStream.range(0, input.size()).filter(index -> input.getLong(index) != TermIds.UNBOUND));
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

  JoinTable createTable() {
    return new JoinTable(execution.getMemory(), service.slots(), service.slots().length, 0);
  }

  private void addSolutions(List<Binding> solutions, JoinTable table) {
    int[] slots = service.slots();
    Batch results = execution.createBatch();
    for (List<Binding> part : Lists.partition(solutions, Batch.getRowLimit(slots.length))) {
      for (int i = 0; i < slots.length; i++) {
        Var variable = service.variables().get(i);
        if (part.stream().anyMatch(row -> row.contains(variable) && row.get(variable).isBlank())) {
          blankSlots = blankSlots.add(slots[i]);
        }
        results.setColumn(slots[i], resolveColumn(part, variable));
      }
      results.setRowCount(part.size());
      table.addRows(results);
    }
  }

  private long[] resolveColumn(List<Binding> solutions, Var variable) {
    List<Node> nodes = solutions.stream().map(row -> row.get(variable)).toList();
    long[] boundIds =
        execution.getTerms().resolveNodes(nodes.stream().filter(Objects::nonNull).toList());
    long[] ids = new long[nodes.size()];
    for (int row = 0, index = 0; row < ids.length; row++) {
      ids[row] = nodes.get(row) == null ? 0 : boundIds[index++];
    }
    return ids;
  }

  /** Makes one call. It throws a {@link RemoteFailure} unless this node itself has failed. */
  private void callWithInputs(
      List<LongList> inputs,
      @Nullable Var tagVariable,
      @Nullable KeySearch keySearch,
      Consumer<List<Binding>> consumer) {
    QueryMemory memory = execution.getMemory();
    long[] reservedBytes = {0};
    boolean[] isConsuming = {false};
    LongConsumer byteReserver =
        byteCount -> {
          memory.reserveBytes(byteCount);
          reservedBytes[0] += byteCount;
        };
    try {
      callService(
          createBindings(inputs, tagVariable, byteReserver),
          keySearch,
          byteReserver,
          part -> {
            isConsuming[0] = true;
            consumer.accept(part);
            isConsuming[0] = false;
          });
    } catch (ServiceInputs.UnsupportedInputException failure) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT, String.valueOf(failure.getMessage()));
    } catch (StoreException failure) {
      throw isConsuming[0] || failure.getCode() == StoreException.Code.UNAVAILABLE
          ? failure
          : new RemoteFailure(failure);
    } finally {
      memory.releaseBytes(reservedBytes[0]);
    }
  }

  private void callService(
      List<Binding> inputs,
      @Nullable KeySearch keySearch,
      LongConsumer byteReserver,
      Consumer<List<Binding>> consumer) {
    OpService op = service.op();
    if (!TermIds.isIri(target.endpoint)) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "the SERVICE endpoint " + op.getService() + " is not bound to an IRI");
    }
    TermBatch endpoint = execution.getTerms().getTerms(new long[] {target.endpoint}, 1);
    byteReserver.accept(SENT_VALUE_COPY_COUNT * endpoint.getByteCount());
    // A blank node equals no remote term, so only solutions without its variable can match.
    List<Var> unboundVariables = getVariables(target.blankIndexes);
    execution
        .getServiceCaller()
        .callService(
            endpoint.getNode(0),
            op,
            new ServiceInputs(
                inputs,
                unboundVariables,
                createSubstitution(byteReserver),
                keySearch,
                execution.getTerms().getNow(),
                byteCount -> byteReserver.accept(SENT_VALUE_COPY_COUNT * byteCount)),
            consumer);
  }

  private Binding createSubstitution(LongConsumer byteReserver) {
    BindingBuilder substitution = Binding.builder();
    for (int index = 0; index < substitutedSlots.length; index++) {
      Var variable = service.sensitiveVariables().get(substitutedSlots[index]);
      long id = target.substitutedIds.getLong(index);
      if (id != TermIds.UNBOUND) {
        TermBatch value = execution.getTerms().getTerms(new long[] {id}, 1);
        byteReserver.accept((long) Character.BYTES * value.getByteCount());
        substitution.add(variable, value.getNode(0));
      }
    }
    return substitution.build();
  }

  private List<Binding> createBindings(
      List<LongList> inputs, @Nullable Var tagVariable, LongConsumer byteReserver) {
    List<Binding> bindings = new ArrayList<>();
    for (List<LongList> part : Lists.partition(inputs, Batch.MAX_ROW_COUNT)) {
      part.stream()
          .collect(Collectors.groupingBy(ServiceCall::getBoundIndexes))
          .forEach((indexes, rows) -> {
            Binding tag =
                tagVariable == null
                    ? BindingFactory.empty()
                    : BindingFactory.binding(tagVariable, createTag(indexes));
            bindings.addAll(bindValues(tag, indexes, rows, byteReserver));
          });
    }
    return bindings.stream().distinct().toList();
  }

  /** Extends {@code parent} by the values at {@code indexes} of each of {@code inputs}. */
  private List<Binding> bindValues(
      Binding parent, IntList indexes, List<LongList> inputs, LongConsumer byteReserver) {
    List<BindingBuilder> builders =
        Stream.generate(() -> Binding.builder(parent)).limit(inputs.size()).toList();
    for (int index : indexes.toIntArray()) {
      long[] ids = inputs.stream().mapToLong(input -> input.getLong(index)).toArray();
      TermBatch values = execution.getTerms().getTerms(ids, ids.length);
      byteReserver.accept(
          SENT_VALUE_COPY_COUNT * values.getByteCount() + SENT_VALUE_OBJECT_BYTES * ids.length);
      for (int row = 0; row < ids.length; row++) {
        builders.get(row).add(service.variables().get(index), values.getNode(row));
      }
    }
    return builders.stream().map(BindingBuilder::build).toList();
  }

  private List<Var> getVariables(IntList indexes) {
    return indexes.intStream().mapToObj(service.variables()::get).toList();
  }

  private Var createTagVariable() {
    Var variable = Var.alloc("nunatak_tag");
    while (service.variables().contains(variable)) {
      variable = Var.alloc(variable.getName() + "_");
    }
    return variable;
  }

  private static Node createTag(IntList boundIndexes) {
    return NodeFactory.createLiteralString(boundIndexes.toString());
  }
}
