package org.nunatak.query.operator.sort;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.nunatak.expression.QueryTerms;
import org.nunatak.expression.SortKeyPermit;
import org.nunatak.expression.TermOrder;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.table.Buffers;

/**
 * Rows of a sample that divide a sort order into partitions. The rows that equal a splitter form a
 * partition of their own, which has an odd number and needs no sorting. Thread-safe.
 */
final class Splitters {
  private final QueryTerms terms;
  private final List<Pattern.SortKey> keys;

  /** For each sort key, its bytes in each splitter. */
  private final byte[][][] splitterKeys;

  private final int count;

  /** Takes {@code count} evenly spaced rows of {@code sample}, which it sorts. */
  Splitters(QueryTerms terms, List<Pattern.SortKey> keys, long[][] sample, int count) {
    this.terms = terms;
    this.keys = keys;
    this.count = count;
    int sampleSize = sample[0].length;
    SortedColumns.sortColumns(terms, keys, sample, sampleSize, sampleSize);
    splitterKeys = new byte[keys.size()][][];
    for (int key = 0; key < splitterKeys.length; key++) {
      long[] column = sample[key];
      long[] ids = new long[count];
      Arrays.setAll(ids, i -> column[(int) ((i + 1L) * sampleSize / (count + 1))]);
      splitterKeys[key] = TermOrder.createKeys(terms, ids, count);
    }
  }

  int getPartitionCount() {
    return 2 * count + 1;
  }

  /** Returns the partition of each of the first {@code rowCount} rows of {@code columns}. */
  int[] findPartitions(long[][] columns, int rowCount) {
    // The splitters from starts[row] to ends[row] equal the row in the keys compared so far.
    int[] starts = new int[rowCount];
    int[] ends = new int[rowCount];
    Arrays.fill(ends, count);
    int[] tiedRows = IntStream.range(0, rowCount).toArray();
    int tiedCount = rowCount;
    for (int key = 0; key < keys.size() && tiedCount > 0; key++) {
      long[] ids = new long[tiedCount];
      Buffers.gatherValues(columns[key], tiedRows, tiedCount, ids, 0);
      try (var _ = SortKeyPermit.acquirePermit(terms, ids, tiedCount)) {
        byte[][] rowKeys = TermOrder.createKeys(terms, ids, tiedCount);
        tiedCount = 0;
        for (int i = 0; i < rowKeys.length; i++) {
          int row = tiedRows[i];
          int start = findSplitter(key, rowKeys[i], starts[row], ends[row], 0);
          boolean isTied = start < ends[row] && Arrays.equals(splitterKeys[key][start], rowKeys[i]);
          starts[row] = start;
          ends[row] = isTied ? findSplitter(key, rowKeys[i], start, ends[row], 1) : start;
          tiedRows[tiedCount] = row;
          tiedCount += isTied ? 1 : 0;
        }
      }
    }
    Arrays.setAll(starts, row -> 2 * starts[row] + (ends[row] > starts[row] ? 1 : 0));
    return starts;
  }

  /** Returns the first splitter of a range whose order to {@code bytes} is at least minOrder. */
  private int findSplitter(int key, byte[] bytes, int start, int end, int minOrder) {
    int sign = keys.get(key).isDescending() ? -1 : 1;
    int low = start;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sign * Arrays.compareUnsigned(splitterKeys[key][middle], bytes) >= minOrder) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
