package org.nunatak.query.access;

import java.util.List;
import org.nunatak.storage.key.IndexOrder;

/**
 * An index order and the number of its leading key columns that a lookup binds. Masks are bit sets
 * of the quad positions: subject 0, predicate 1, object 2 and graph 3.
 */
public record AccessPath(IndexOrder order, int prefixLength) {
  public static final int NO_POSITION = -1;

  private static final int GRAPH_BIT = 1 << 3;
  private static final List<IndexOrder> ORDERS = List.of(IndexOrder.values());

  /**
   * Chooses among the orders that hold all graphs.
   *
   * @param boundMask the positions whose values are known
   * @param leadingMask the bound positions that should come first, because their values are the
   *     same in a whole batch, so that its lookups are near each other
   * @param nextPosition the unbound position by which the rows should be sorted
   */
  public static AccessPath choosePath(int boundMask, int leadingMask, int nextPosition) {
    IndexOrder bestOrder = IndexOrder.SPO;
    int bestScore = -1;
    for (IndexOrder order : ORDERS) {
      int length = countLeadingColumns(order, boundMask);
      boolean isSorted =
          length < IndexOrder.COLUMN_COUNT && order.getQuadColumn(length) == nextPosition;
      int score = length * 16 + (isSorted ? 8 : 0) + countLeadingColumns(order, leadingMask);
      if (order.includesGraph(IndexOrder.DEFAULT_GRAPH) && score > bestScore) {
        bestOrder = order;
        bestScore = score;
      }
    }
    return new AccessPath(bestOrder, countLeadingColumns(bestOrder, boundMask));
  }

  /** Returns the path through the order that holds only named graphs. */
  public static AccessPath getGraphPath(int boundMask) {
    return new AccessPath(IndexOrder.GSPO, countLeadingColumns(IndexOrder.GSPO, boundMask));
  }

  /** Returns whether the graph-first order can beat this path for a pattern in named graphs. */
  public boolean competesWithGraphPath(int boundMask) {
    return prefixLength == 0
        || ((boundMask & GRAPH_BIT) != 0 && prefixLength < IndexOrder.COLUMN_COUNT);
  }

  /** Returns the position that follows the prefix. */
  public int getNextPosition() {
    return prefixLength < IndexOrder.COLUMN_COUNT ? order.getQuadColumn(prefixLength) : NO_POSITION;
  }

  /** Returns the one prefix that has {@code valuesByPosition}. */
  public Prefixes createPrefix(long[] valuesByPosition) {
    long[][] columns = new long[prefixLength][];
    for (int column = 0; column < prefixLength; column++) {
      columns[column] = new long[] {valuesByPosition[order.getQuadColumn(column)]};
    }
    return new Prefixes(columns, prefixLength, 1);
  }

  private static int countLeadingColumns(IndexOrder order, int mask) {
    int count = 0;
    while (count < IndexOrder.COLUMN_COUNT && (mask >> order.getQuadColumn(count) & 1) != 0) {
      count++;
    }
    return count;
  }
}
