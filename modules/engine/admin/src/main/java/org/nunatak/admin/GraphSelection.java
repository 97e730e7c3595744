package org.nunatak.admin;

import java.util.List;
import java.util.stream.LongStream;
import org.apache.jena.graph.NodeFactory;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.TermIds;

/** One or more graphs that a request names. */
public record GraphSelection(boolean includesDefaultGraph, List<String> graphIris) {
  public GraphSelection {
    if (!includesDefaultGraph && graphIris.isEmpty()) {
      throw createInputError("no graph is selected");
    }
    graphIris.forEach(iri -> RdfSource.checkAbsolute("graph", iri));
    graphIris = graphIris.stream().distinct().toList();
  }

  void checkWritable(GraphAccess access) {
    graphIris.forEach(access::checkWritable);
    if (includesDefaultGraph) {
      access.checkWritable(null);
    }
  }

  /** Returns the IDs in the order of {@link #describeGraph}. Fails for a name that has none. */
  public long[] findGraphIds(TermDictionary dictionary, long snapshot) {
    long[] ids = findNamedGraphIds(dictionary, snapshot);
    for (int index = 0; index < ids.length; index++) {
      if (ids[index] == TermIds.UNBOUND) {
        throw createInputError(describeEmptyGraph(index));
      }
    }
    return appendDefaultGraph(ids);
  }

  /** Returns the IDs in ascending order, and omits the names that have none. */
  long[] findKnownGraphIds(TermDictionary dictionary, long snapshot) {
    long[] ids =
        LongStream.of(findNamedGraphIds(dictionary, snapshot))
            .filter(id -> id != TermIds.UNBOUND)
            .toArray();
    return LongStream.of(appendDefaultGraph(ids)).sorted().toArray();
  }

  /** Returns {@link TermIds#UNBOUND} for a name that has no ID. */
  long[] findNamedGraphIds(TermDictionary dictionary, long snapshot) {
    return dictionary.findIds(
        TermBatch.fromNodes(graphIris.stream().map(NodeFactory::createURI).toList()), snapshot);
  }

  private long[] appendDefaultGraph(long[] ids) {
    return includesDefaultGraph
        ? LongStream.concat(LongStream.of(ids), LongStream.of(IndexOrder.DEFAULT_GRAPH)).toArray()
        : ids;
  }

  public StoreException createEmptyGraphError(int index, String suffix) {
    return createInputError(describeEmptyGraph(index) + suffix);
  }

  String describeEmptyGraph(int index) {
    return describeGraph(index) + " has no statements";
  }

  private static StoreException createInputError(String message) {
    return new StoreException(StoreException.Code.INVALID_INPUT, message);
  }

  private String describeGraph(int index) {
    return index < graphIris.size() ? "graph " + graphIris.get(index) : "the default graph";
  }
}
