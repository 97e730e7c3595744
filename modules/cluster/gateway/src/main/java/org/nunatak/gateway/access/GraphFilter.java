package org.nunatak.gateway.access;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import org.nunatak.gateway.dictionary.RequestDictionary;
import org.nunatak.gateway.dictionary.TermResolver;
import org.nunatak.protocol.GraphScope;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermSource;

/**
 * Tests graph IDs against a {@link GraphScope}, for one request. It decodes the IDs that it meets,
 * so its cost does not depend on how many graphs a prefix covers. Thread-safe and blocking.
 */
public final class GraphFilter {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;
  private static final int CACHE_SLOT_COUNT = 256;
  private static final int DECODED_BYTE_LIMIT = 64 << 10;

  private final GraphScope scope;
  private final TermSource terms;

  /** A direct-mapped cache of included IDs, and of the complements of excluded ones. */
  private final AtomicLongArray results;

  public GraphFilter(GraphScope scope, TermSource terms) {
    this.scope = scope;
    this.terms = terms;
    results = new AtomicLongArray(scope.includesAll() ? 0 : CACHE_SLOT_COUNT);
  }

  public static GraphFilter create(GraphScope scope, TermResolver resolver, Deadline deadline) {
    return new GraphFilter(scope, new RequestDictionary(resolver, deadline));
  }

  /**
   * Returns whether {@code scope} includes the graph that the term at {@code index} names. An empty
   * term is the default graph.
   */
  public static boolean includesName(GraphScope scope, TermBatch names, int index) {
    if (names.isUnbound(index)) {
      return scope.includesDefaultGraph();
    }
    return scope.includesAll()
        || (names.data()[names.getStart(index)] == TermBytes.IRI
            && scope.includesGraph(
                new String(
                    names.data(),
                    names.getStart(index) + 1,
                    names.getLength(index) - 1,
                    StandardCharsets.UTF_8)));
  }

  public boolean includesGraph(long graphId) {
    return scope.includesAll() || includesGraphs(new long[] {graphId});
  }

  public boolean includesGraphs(long[] graphIds) {
    return selectRows(graphIds, graphIds.length, new int[graphIds.length]) == graphIds.length;
  }

  /** Returns those of {@code quads} whose graphs are included. */
  public long[] selectQuads(long[] quads) {
    if (scope.includesAll()) {
      return quads;
    }
    long[] graphIds = new long[quads.length / WIDTH];
    Arrays.setAll(graphIds, row -> quads[row * WIDTH + WIDTH - 1]);
    int[] rows = new int[graphIds.length];
    long[] selected = new long[selectRows(graphIds, graphIds.length, rows) * WIDTH];
    Arrays.setAll(selected, cell -> quads[rows[cell / WIDTH] * WIDTH + cell % WIDTH]);
    return selected;
  }

  /**
   * Stores the ascending indexes of the included ones of the first {@code rowCount} {@code
   * graphIds} in {@code selectedRows}, and returns their number.
   */
  public int selectRows(long[] graphIds, int rowCount, int[] selectedRows) {
    Long2LongMap decodedResults = null;
    int selectedCount = 0;
    long graphId = IndexOrder.DEFAULT_GRAPH;
    boolean isIncluded = scope.includesDefaultGraph();
    for (int row = 0; row < rowCount; row++) {
      if (graphIds[row] != graphId && !scope.includesAll()) {
        graphId = graphIds[row];
        long result = findResult(graphId);
        if (result != graphId && result != ~graphId && decodedResults == null) {
          decodedResults = testGraphs(graphIds, row, rowCount);
        }
        isIncluded = (decodedResults == null ? result : decodedResults.get(graphId)) == graphId;
      }
      selectedRows[selectedCount] = row;
      selectedCount += isIncluded ? 1 : 0;
    }
    return selectedCount;
  }

  /**
   * Returns {@code graphId} if included, its complement if excluded, and another value if unknown.
   */
  private long findResult(long graphId) {
    if (graphId == IndexOrder.DEFAULT_GRAPH) {
      return scope.includesDefaultGraph() ? graphId : ~graphId;
    }
    return TermIds.isLocal(graphId) ? ~graphId : results.getOpaque(getSlot(graphId));
  }

  /**
   * Returns the results for the rows from {@code startRow} on, and decodes the unknown ones
   * together.
   */
  private Long2LongMap testGraphs(long[] graphIds, int startRow, int endRow) {
    Long2LongMap resultsById = new Long2LongOpenHashMap();
    LongArrayList unknownIds = new LongArrayList();
    for (int row = startRow; row < endRow; row++) {
      long graphId = graphIds[row];
      if (!resultsById.containsKey(graphId)) {
        long result = findResult(graphId);
        resultsById.put(graphId, result);
        if (result != graphId && result != ~graphId) {
          unknownIds.add(graphId);
        }
      }
    }
    for (long[] ids = unknownIds.toLongArray(); ids.length > 0; ) {
      TermBatch names = terms.getTerms(ids, ids.length, DECODED_BYTE_LIMIT);
      if (names.getCount() == 0) {
        names = terms.getTerms(ids, 1, Integer.MAX_VALUE);
      }
      for (int index = 0; index < names.getCount(); index++) {
        long result = includesName(scope, names, index) ? ids[index] : ~ids[index];
        resultsById.put(ids[index], result);
        results.setOpaque(getSlot(ids[index]), result);
      }
      ids = Arrays.copyOfRange(ids, names.getCount(), ids.length);
    }
    return resultsById;
  }

  private static int getSlot(long graphId) {
    return (int) HashCommon.mix(graphId) & (CACHE_SLOT_COUNT - 1);
  }
}
