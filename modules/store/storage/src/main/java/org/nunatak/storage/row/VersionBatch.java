package org.nunatak.storage.row;

import static com.google.common.base.Preconditions.checkArgument;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import org.nunatak.storage.key.IndexOrder;

/** Versions in any index orders that a {@code StatementStore} adds together. Not thread-safe. */
public final class VersionBatch {
  private static final IndexOrder[] ORDERS = IndexOrder.values();

  private final LongArrayList[] rowsByOrder = new LongArrayList[ORDERS.length];
  private long minTimestamp = Long.MAX_VALUE;
  private long maxTimestamp;

  public VersionBatch() {
    Arrays.setAll(rowsByOrder, _ -> new LongArrayList());
  }

  /** Adds a version in {@code order} of the quad at {@code quads[offset]}. */
  public void addVersion(
      IndexOrder order, long[] quads, int offset, long timestamp, boolean isRetraction) {
    checkArgument(timestamp > 0, "timestamp=%s is not positive", timestamp);
    LongArrayList rows = rowsByOrder[order.ordinal()];
    for (int column = 0; column < Rows.KEY_WIDTH; column++) {
      rows.add(quads[offset + order.getQuadColumn(column)]);
    }
    rows.add(Rows.encodeVersion(timestamp, isRetraction));
    minTimestamp = Math.min(minTimestamp, timestamp);
    maxTimestamp = Math.max(maxTimestamp, timestamp);
  }

  /** Removes all versions and keeps the buffers. */
  public void clear() {
    for (LongArrayList rows : rowsByOrder) {
      rows.clear();
    }
    minTimestamp = Long.MAX_VALUE;
    maxTimestamp = 0;
  }

  public boolean isEmpty() {
    return maxTimestamp == 0;
  }

  public long getMinTimestamp() {
    return minTimestamp;
  }

  public long getMaxTimestamp() {
    return maxTimestamp;
  }

  /** Returns the sorted, distinct rows of each order that has any. */
  public Map<IndexOrder, long[]> sortRows() {
    Map<IndexOrder, long[]> sortedRows = new EnumMap<>(IndexOrder.class);
    for (IndexOrder order : ORDERS) {
      LongArrayList rows = rowsByOrder[order.ordinal()];
      if (!rows.isEmpty()) {
        sortedRows.put(order, SortedRows.sortRows(rows.elements(), rows.size() / Rows.WIDTH));
      }
    }
    return sortedRows;
  }

  /** Returns the size of the buffers. */
  public long estimateBytes() {
    long wordCount = 0;
    for (LongArrayList rows : rowsByOrder) {
      wordCount += rows.elements().length;
    }
    return wordCount * Long.BYTES;
  }
}
