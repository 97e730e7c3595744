package org.nunatak.query.access;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.access.SpanMessages.Page;
import org.nunatak.query.table.Buffers;
import org.nunatak.storage.key.IndexOrder;

/** The statements of remote nodes that one query has fetched, by order, node and predicate. */
final class StarCache {
  private static final int MAX_ROW_COUNT = 65_536;

  /**
   * The statements of a node that have one of {@code predicates}: rows {@code start} to {@code end}
   * of key columns, of which the node's is null.
   *
   * @param arrivalHop see {@link FetchMessages.Reply}
   * @param firstPage present if these are only the first rows of a single prefix
   * @param next the rows of the same node with other predicates
   */
  record Rows(
      long[] predicates,
      long[][] columns,
      int start,
      int end,
      int arrivalHop,
      @Nullable Page firstPage,
      @Nullable Rows next) {}

  static final Rows NO_ROWS = new Rows(Buffers.NO_LONGS, new long[0][], 0, 0, 0, null, null);

  private final Map<IndexOrder, Long2ObjectOpenHashMap<Rows>> rowsByOrder =
      new EnumMap<>(IndexOrder.class);
  private int rowCount;

  /** {@code predicate} may stand for all. */
  synchronized @Nullable Rows findRows(IndexOrder order, long node, long predicate) {
    Rows rows = getRowsByNode(order).get(node);
    while (rows != null && !Star.includesPredicate(rows.predicates, predicate)) {
      rows = rows.next;
    }
    return rows == null && order == IndexOrder.POS ? findIncomingRows(node) : rows;
  }

  /**
   * Returns a complete OSP star with the columns of POS. The rows of each predicate are in POS
   * order too.
   */
  private @Nullable Rows findIncomingRows(long node) {
    Rows rows = findRows(IndexOrder.OSP, node, Star.NO_PREDICATE);
    if (rows == null || rows.firstPage != null) {
      return null;
    }
    long[][] columns = {rows.columns[2], null, rows.columns[1], rows.columns[3]};
    return new Rows(rows.predicates, columns, rows.start, rows.end, rows.arrivalHop, null, null);
  }

  private Long2ObjectOpenHashMap<Rows> getRowsByNode(IndexOrder order) {
    return rowsByOrder.computeIfAbsent(order, _ -> new Long2ObjectOpenHashMap<>());
  }

  void addLevel(FetchMessages.Level level, int arrivalHop) {
    var _ =
        addPages(
            level.order(), level.predicates(), level.nodes(), List.of(level.page()), arrivalHop);
  }

  /**
   * Adds the {@code pages} of the prefixes that a {@link Star} creates for {@code nodes}, after
   * discarding all others if the cache is full. Returns the rows of each node.
   */
  Rows[] addPages(
      IndexOrder order, long[] predicates, long[] nodes, List<Page> pages, int arrivalHop) {
    int pageRowCount = 0;
    Page firstPage = null;
    for (Page page : pages) {
      pageRowCount += page.rowCount();
      firstPage = page.resumeKey() == null ? firstPage : page;
    }
    int[] prefixIndexes = new int[pageRowCount];
    long[][] columns = {
      null,
      predicates.length == 0 ? new long[pageRowCount] : null,
      new long[pageRowCount],
      new long[pageRowCount]
    };
    int offset = 0;
    for (Page page : pages) {
      page.copyRows(0, page.rowCount(), columns, prefixIndexes, offset);
      offset += page.rowCount();
    }
    if (predicates.length > 0) {
      long[] predicateColumn = new long[pageRowCount];
      Arrays.setAll(predicateColumn, row -> predicates[prefixIndexes[row] % predicates.length]);
      columns[Star.getPredicateColumn(order)] = predicateColumn;
    }
    int prefixesPerNode = Math.max(1, predicates.length);
    Rows[] added = new Rows[nodes.length];
    synchronized (this) {
      if (rowCount > MAX_ROW_COUNT) {
        rowsByOrder.clear();
        rowCount = 0;
      }
      rowCount += nodes.length + pageRowCount;
      Long2ObjectOpenHashMap<Rows> rowsByNode = getRowsByNode(order);
      rowsByNode.ensureCapacity(rowsByNode.size() + nodes.length);
      for (int index = 0, row = 0; index < nodes.length; index++) {
        int start = row;
        while (row < pageRowCount && prefixIndexes[row] < (index + 1) * prefixesPerNode) {
          row++;
        }
        added[index] =
            new Rows(
                predicates,
                columns,
                start,
                row,
                arrivalHop,
                firstPage,
                rowsByNode.get(nodes[index]));
        // Two branches may reach one node, and the trace needs the first arrival.
        if (!hasStar(added[index].next, predicates)) {
          rowsByNode.put(nodes[index], added[index]);
        }
      }
    }
    return added;
  }

  private static boolean hasStar(@Nullable Rows rows, long[] predicates) {
    return rows != null
        && ((rows.firstPage == null && Arrays.equals(rows.predicates, predicates))
            || hasStar(rows.next, predicates));
  }
}
