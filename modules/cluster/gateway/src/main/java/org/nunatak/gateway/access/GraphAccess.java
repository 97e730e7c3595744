package org.nunatak.gateway.access;

import com.google.common.base.Ascii;
import java.util.Arrays;
import java.util.function.LongFunction;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.apache.jena.graph.Node;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.GraphScope;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.TermIds;

/**
 * The graphs that one request may read and write. Refusals are thrown as {@code FORBIDDEN}, and
 * depend only on the grants, never on what a graph contains.
 */
public record GraphAccess(GraphScope readable, GraphScope writable) {
  public static final GraphAccess UNRESTRICTED = new GraphAccess(GraphScope.ALL, GraphScope.ALL);

  private static final int WIDTH = IndexOrder.COLUMN_COUNT;
  private static final int REPORTED_IRI_LENGTH_LIMIT = 500;
  private static final String UNNAMED_GRAPH = "one of the graphs that this request changes";

  public static GraphAccess createReadOnly(GraphScope readable) {
    return new GraphAccess(readable, GraphScope.NONE);
  }

  /** A null {@code graphIri} is the default graph. */
  public void checkWritable(@Nullable String graphIri) {
    if (!writable.includesGraph(graphIri)) {
      throw createRefusal(describeGraph(graphIri));
    }
  }

  /** Checks the graph that the term at {@code index} names. */
  public void checkWritable(TermBatch names, int index) {
    if (!GraphFilter.includesName(writable, names, index)) {
      throw createRefusal(describeGraph(names, index));
    }
  }

  /**
   * Returns a check of the graphs of an array's first quads, which takes their count. It skips
   * placeholders and local IDs, whose terms the caller must pass to {@link #checkNewGraph}. Neither
   * names the graph, because which one fails first depends on term IDs.
   */
  public ObjIntConsumer<long[]> createWriteCheck(TermDictionary dictionary) {
    return createWriteCheck(dictionary, _ -> UNNAMED_GRAPH);
  }

  private ObjIntConsumer<long[]> createWriteCheck(
      TermDictionary dictionary, LongFunction<String> describeGraphId) {
    if (writable.includesAll()) {
      return (_, _) -> {};
    }
    GraphFilter filter = new GraphFilter(writable, dictionary);
    return (quads, quadCount) -> {
      long[] graphIds =
          IntStream.range(0, quadCount)
              .mapToLong(row -> quads[row * WIDTH + WIDTH - 1])
              .filter(id -> id >= 0 && !TermIds.isLocal(id))
              .toArray();
      if (!filter.includesGraphs(graphIds)) {
        long graphId =
            Arrays.stream(graphIds)
                .filter(id -> !filter.includesGraph(id))
                .findFirst()
                .orElseThrow();
        throw createRefusal(describeGraphId.apply(graphId));
      }
    };
  }

  /**
   * Like {@link #createWriteCheck}, but names the graph. The quads must have a document's order.
   */
  public ObjIntConsumer<long[]> createDocumentCheck(TermDictionary dictionary) {
    return createWriteCheck(
        dictionary, graphId -> describeGraph(dictionary.getTerms(new long[] {graphId}, 1), 0));
  }

  /** Checks the graph that the term at {@code index} names, like {@link #createWriteCheck}. */
  public void checkNewGraph(TermBatch names, int index) {
    if (!GraphFilter.includesName(writable, names, index)) {
      throw createRefusal(UNNAMED_GRAPH);
    }
  }

  /** Checks IDs that a client has sent. Naming their terms would let it read the lexicon. */
  public void checkWritableIds(long[] graphIds, TermDictionary dictionary) {
    boolean hasInvalidId =
        !writable.includesAll()
            && Arrays.stream(graphIds)
                .anyMatch(id ->
                    id != IndexOrder.DEFAULT_GRAPH
                        && !TermIds.isMinted(id)
                        && !TermIds.isTemplated(id));
    if (hasInvalidId || !new GraphFilter(writable, dictionary).includesGraphs(graphIds)) {
      throw createRefusal("a graph that this load replaces");
    }
  }

  private static String describeGraph(TermBatch names, int index) {
    Node name = names.isUnbound(index) ? null : names.getNode(index);
    return name == null || name.isURI()
        ? describeGraph(name == null ? null : name.getURI())
        : "a graph without an IRI";
  }

  private static String describeGraph(@Nullable String iri) {
    return iri == null
        ? "the default graph"
        : "graph <" + Ascii.truncate(iri, REPORTED_IRI_LENGTH_LIMIT, "...") + ">";
  }

  private static StoreException createRefusal(String graphDescription) {
    return new StoreException(
        StoreException.Code.FORBIDDEN, "no role of this user may write " + graphDescription);
  }
}
