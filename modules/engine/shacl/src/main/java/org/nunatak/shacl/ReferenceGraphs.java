package org.nunatak.shacl;

import it.unimi.dsi.fastutil.longs.LongImmutableList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.PatternSet;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/**
 * The graphs that the shapes of a binding read besides each data graph. A change of one of them is
 * followed backward with {@link #ANY_GRAPH} as its graph, until a statement of a data graph is
 * reached.
 *
 * @param listedDataGraphIds the data graphs that the binding names without a prefix
 */
record ReferenceGraphs(LongList graphIds, GraphScope dataGraphs, LongList listedDataGraphIds) {
  static final long ANY_GRAPH = PatternSet.WILDCARD;
  static final ReferenceGraphs NONE =
      new ReferenceGraphs(LongList.of(), GraphScope.NONE, LongList.of());

  /** Returns the graph names that {@link #resolveGraphs} needs IDs for. */
  static List<Node> listNames(GraphScope dataGraphs, GraphScope referenceGraphs) {
    return referenceGraphs.isEmpty()
        ? List.of()
        : Stream.concat(dataGraphs.iris().stream(), referenceGraphs.iris().stream())
            .map(NodeFactory::createURI)
            .toList();
  }

  static ReferenceGraphs resolveGraphs(
      GraphScope dataGraphs, GraphScope referenceGraphs, ToLongFunction<Node> getId) {
    return referenceGraphs.isEmpty()
        ? NONE
        : new ReferenceGraphs(
            listIds(referenceGraphs, getId), dataGraphs, listIds(dataGraphs, getId));
  }

  private static LongList listIds(GraphScope graphs, ToLongFunction<Node> getId) {
    return LongImmutableList.toList(
        LongStream.concat(
            graphs.includesDefaultGraph()
                ? LongStream.of(IndexOrder.DEFAULT_GRAPH)
                : LongStream.empty(),
            graphs.iris().stream().map(NodeFactory::createURI).mapToLong(getId)));
  }

  static Key replaceGraph(Key quad, long graphId) {
    return new Key(quad.first(), quad.second(), quad.third(), graphId);
  }

  boolean isEmpty() {
    return graphIds.isEmpty();
  }

  boolean includesGraph(long graphId) {
    return graphIds.contains(graphId);
  }

  /** Adds the graphs that the validation of a change reads, other than the changed one. */
  void addReadGraphs(PatternSet patterns, boolean isReferenceChanged) {
    graphIds.forEach(graphId -> patterns.addPattern(DataSource.createGraphPattern(graphId), 0));
    if (isReferenceChanged) {
      (dataGraphs.hasOnlyListedGraphs() ? listedDataGraphIds : LongList.of(ANY_GRAPH))
          .forEach(graphId -> patterns.addPattern(DataSource.createGraphPattern(graphId), 0));
    }
  }
}
