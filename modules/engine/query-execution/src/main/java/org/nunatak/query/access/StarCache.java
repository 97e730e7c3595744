package org.nunatak.query.access;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.IndexOrder;

/**
 * The statements of remote nodes that one query has fetched in one order, by node and predicate.
 */
final class StarCache {
  private static final int MAX_ROW_COUNT = 65_536;

  /**
   * All statements of a node that have one of {@code predicates}: rows {@code start} to {@code end}
   * of key columns, of which the node's is null.
   *
   * @param arrivalHop see {@link SpanMessages.Pages}
   * @param next the rows of the same node with other predicates
   */
  record Rows(
      long[] predicates,
      long[][] columns,
      int start,
      int end,
      int arrivalHop,
      @Nullable Rows next) {
    void addTargetsTo(StarTargets targets) {
      for (int row = start; row < end; row++) {
        targets.addTarget(
            columns[Star.getPredicateColumn(targets.order)][row], columns[Star.TARGET_COLUMN][row]);
      }
    }
  }

  private final Long2ObjectOpenHashMap<Rows> rowsByNode = new Long2ObjectOpenHashMap<>();
  private int rowCount;

  synchronized @Nullable Rows findRows(long node, long predicate) {
    Rows rows = rowsByNode.get(node);
    while (rows != null && Arrays.binarySearch(rows.predicates, predicate) < 0) {
      rows = rows.next;
    }
    return rows;
  }

  /**
   * Adds the complete {@code pages} of the prefixes that a {@link Star} creates for {@code nodes},
   * after discarding all others if the cache is full. Returns the rows of each node.
   */
  Rows[] addPages(
      IndexOrder order,
      long[] predicates,
      long[] nodes,
      List<SpanMessages.Page> pages,
      int arrivalHop) {
    int pageRowCount = 0;
    for (SpanMessages.Page page : pages) {
      pageRowCount += page.rowCount();
    }
    int[] prefixIndexes = new int[pageRowCount];
    long[][] columns = {null, null, new long[pageRowCount], new long[pageRowCount]};
    int offset = 0;
    for (SpanMessages.Page page : pages) {
      page.copyRows(0, page.rowCount(), columns, prefixIndexes, offset);
      offset += page.rowCount();
    }

    long[] predicateColumn = new long[pageRowCount];
    for (int row = 0; row < pageRowCount; row++) {
      predicateColumn[row] = predicates[prefixIndexes[row] % predicates.length];
    }
    columns[Star.getPredicateColumn(order)] = predicateColumn;
    return addRows(nodes, predicates, columns, prefixIndexes, arrivalHop);
  }

  /** Adds key {@code columns} whose rows have the prefixes of {@link Star#createPrefixes}. */
  private synchronized Rows[] addRows(
      long[] nodes, long[] predicates, long[][] columns, int[] prefixIndexes, int arrivalHop) {
    if (rowCount > MAX_ROW_COUNT) {
      rowsByNode.clear();
      rowCount = 0;
    }
    rowCount += nodes.length + prefixIndexes.length;
    rowsByNode.ensureCapacity(rowsByNode.size() + nodes.length);
    Rows[] added = new Rows[nodes.length];
    for (int index = 0, row = 0; index < nodes.length; index++) {
      int start = row;
      while (row < prefixIndexes.length && prefixIndexes[row] < (index + 1) * predicates.length) {
        row++;
      }
      added[index] =
          new Rows(predicates, columns, start, row, arrivalHop, rowsByNode.get(nodes[index]));
      rowsByNode.put(nodes[index], added[index]);
    }
    return added;
  }
}
