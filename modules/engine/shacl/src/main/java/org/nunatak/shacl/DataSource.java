package org.nunatak.shacl;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.apache.jena.graph.Node;
import org.nunatak.protocol.PatternSet;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/** The statements and terms that a validation reads. Methods block. */
interface DataSource {
  /**
   * Adds to each set the quads that match its pattern. A pattern binds the graph, unless that is
   * the wildcard, and the subject, the subject and predicate, or the predicate and object. The
   * quads are reserved in {@code memory}.
   */
  void readMatches(Map<Key, Set<Key>> quadsByPattern, MemoryAccount memory);

  /** Passes the term of each ID to {@code consumer}, and reserves it in {@code memory}. */
  void readTerms(long[] ids, MemoryAccount memory, BiConsumer<Long, Node> consumer);

  /** Returns the patterns of {@link #readMatches} that {@code quad} matches. */
  static List<Key> listPatterns(Key quad) {
    return List.of(
        new Key(quad.first(), quad.second(), PatternSet.WILDCARD, quad.fourth()),
        new Key(quad.first(), PatternSet.WILDCARD, PatternSet.WILDCARD, quad.fourth()),
        new Key(PatternSet.WILDCARD, quad.second(), quad.third(), quad.fourth()));
  }

  /** Like {@link #listPatterns}, and also returns them with the wildcard as their graph. */
  static Iterable<Key> listPatternsOfAllGraphs(Key quad) {
    return Iterables.concat(
        listPatterns(quad),
        listPatterns(ReferenceGraphs.replaceGraph(quad, ReferenceGraphs.ANY_GRAPH)));
  }

  static long[] createGraphPattern(long graphId) {
    return new long[] {PatternSet.WILDCARD, PatternSet.WILDCARD, PatternSet.WILDCARD, graphId};
  }

  /** Returns the consecutive quads of {@code quads}. */
  static List<Key> listQuads(long[] quads) {
    return IntStream.range(0, quads.length / IndexOrder.COLUMN_COUNT)
        .mapToObj(index -> Key.of(quads, index * IndexOrder.COLUMN_COUNT))
        .toList();
  }
}
