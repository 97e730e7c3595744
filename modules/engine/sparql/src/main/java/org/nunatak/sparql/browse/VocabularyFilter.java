package org.nunatak.sparql.browse;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.jena.graph.NodeFactory;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.access.GraphFilter;
import org.nunatak.protocol.GraphScope;
import org.nunatak.query.access.GraphSet;
import org.nunatak.query.access.Prefixes;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.term.TermIds;

/**
 * Selects the classes or predicates for which it has read a statement in a readable graph, for one
 * request. No index order leads with the graph and the predicate, so a complete answer would scan
 * rows. The search is bounded instead, and can miss a value that is rare in large readable graphs
 * and also occurs in hidden ones.
 */
final class VocabularyFilter {
  private static final int VALUE_KEY_LIMIT = 2048;
  private static final int KEY_LIMIT = 32_768;
  private static final int GRAPH_LIMIT = 4096;
  private static final int READ_GRAPH_LIMIT = 256;
  private static final int SAMPLE_KEY_COUNT = 2048;

  private final BoundedScanner scanner;
  private final SnapshotTerms terms;
  private final GraphScope scope;
  private final GraphFilter graphFilter;
  private final Supplier<List<Key>> graphSample = Suppliers.memoize(this::sampleReadableGraphs);

  VocabularyFilter(BoundedScanner scanner, SnapshotTerms terms, GraphScope scope) {
    this.scanner = scanner;
    this.terms = terms;
    this.scope = scope;
    graphFilter = new GraphFilter(scope, terms.dictionary());
  }

  /** Returns the readable ones of the values of {@code heads}, which are the first keys of runs. */
  Set<Long> selectValues(VocabularyColumn column, List<Key> heads) {
    Set<Long> values = new HashSet<>(Lists.transform(heads, column::getValue));
    NavigableSet<Long> unconfirmedValues = new TreeSet<>(values);
    confirmValues(column, heads, unconfirmedValues);
    if (!unconfirmedValues.isEmpty()) {
      confirmValues(column, readSampledKeys(column, unconfirmedValues), unconfirmedValues);
      List<KeyInterval> runs =
          unconfirmedValues.stream().map(id -> column.createInterval(id, id + 1)).toList();
      confirmValues(
          column,
          scanner.readRuns(
              IndexOrder.POS, runs, column.getRunColumnCount(), VALUE_KEY_LIMIT, KEY_LIMIT),
          unconfirmedValues);
    }
    values.removeAll(unconfirmedValues);
    return values;
  }

  private void confirmValues(VocabularyColumn column, List<Key> keys, Set<Long> unconfirmedValues) {
    selectReadableKeys(keys, Key::fourth)
        .forEach(key -> unconfirmedValues.remove(column.getValue(key)));
  }

  /**
   * Returns one POS key for each IRI in a sample of a restricted user's graphs, in key order. The
   * snapshot may lack some of them.
   */
  Stream<Key> streamSampledKeys(VocabularyColumn column) {
    return scope.includesAll() ? Stream.empty() : column.selectIriKeys(graphSample.get()).stream();
  }

  private List<Key> readSampledKeys(VocabularyColumn column, Set<Long> values) {
    List<KeyInterval> intervals =
        streamSampledKeys(column)
            .filter(key -> values.contains(column.getValue(key)))
            .map(key -> new KeyInterval(key, key.getSuccessor()))
            .toList();
    return scanner.readRunHeads(IndexOrder.POS, intervals, column.getRunColumnCount(), KEY_LIMIT);
  }

  /** Returns the first keys of the readable named graphs, and evenly spaced ones, as POS keys. */
  private List<Key> sampleReadableGraphs() {
    List<KeyInterval> intervals =
        createGraphIntervals(findReadableGraphIds(readGraphHeads()).limit(READ_GRAPH_LIMIT));
    List<Key> keys = new ArrayList<>(scanner.readKeys(IndexOrder.GSPO, intervals, KEY_LIMIT));
    if (keys.size() == KEY_LIMIT) {
      keys.addAll(scanner.source().sampleKeys(IndexOrder.GSPO, intervals, SAMPLE_KEY_COUNT));
    }
    keys.replaceAll(VocabularyColumn::convertGraphKey);
    return keys;
  }

  /** Returns the readable graphs, or all graphs if there are too many to list. */
  GraphSet findReadableGraphs() {
    List<Key> heads = readGraphHeads();
    if (scope.includesAll() || heads.size() >= GRAPH_LIMIT) {
      return GraphSet.of(null, true);
    }
    LongStream defaultGraph =
        scope.includesDefaultGraph() ? LongStream.of(IndexOrder.DEFAULT_GRAPH) : LongStream.empty();
    return GraphSet.of(
        LongStream.concat(defaultGraph, findReadableGraphIds(heads)).toArray(),
        scope.includesDefaultGraph());
  }

  /** Returns the GSPO keys of {@code graphs}, or null. That order lacks the default graph. */
  static @Nullable List<KeyInterval> findGraphIntervals(GraphSet graphs) {
    long[] graphIds = graphs.graphIds();
    return graphIds == null || graphs.includesDefaultGraph()
        ? null
        : createGraphIntervals(Arrays.stream(graphIds));
  }

  private static List<KeyInterval> createGraphIntervals(LongStream graphIds) {
    return graphIds.mapToObj(graphId -> Prefixes.createInterval(new long[] {graphId})).toList();
  }

  private List<Key> readGraphHeads() {
    return scope.prefixes().isEmpty()
        ? List.of()
        : scanner.readRunHeads(IndexOrder.GSPO, List.of(KeyInterval.ALL), 1, GRAPH_LIMIT);
  }

  private LongStream findReadableGraphIds(List<Key> graphHeads) {
    NavigableSet<Long> graphIds = new TreeSet<>();
    Arrays.stream(terms.findIds(Lists.transform(scope.iris(), NodeFactory::createURI)))
        .filter(id -> id != TermIds.UNBOUND)
        .forEach(graphIds::add);

    selectReadableKeys(graphHeads, Key::first).forEach(key -> graphIds.add(key.first()));
    return graphIds.stream().mapToLong(Long::longValue);
  }

  private List<Key> selectReadableKeys(List<Key> keys, ToLongFunction<Key> getGraphId) {
    int[] rows = new int[keys.size()];
    int rowCount =
        graphFilter.selectRows(keys.stream().mapToLong(getGraphId).toArray(), rows.length, rows);
    return Arrays.stream(rows, 0, rowCount).mapToObj(keys::get).toList();
  }
}
