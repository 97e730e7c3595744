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
  private final List<SortPass> passes;

  /** For each pass, the sort key of each splitter. */
  private final byte[][][] splitterKeys;

  private final int count;

  /** Takes {@code count} evenly spaced rows of {@code sample}, which it sorts. */
  Splitters(QueryTerms terms, List<Pattern.SortKey> keys, long[][] sample, int count) {
    this.terms = terms;
    this.passes = SortPass.listPasses(keys);
    this.count = count;
    int sampleSize = sample[0].length;
    SortedColumns.sortColumns(terms, keys, sample, sampleSize, sampleSize);
    splitterKeys = new byte[passes.size()][][];
    for (int pass = 0; pass < splitterKeys.length; pass++) {
      long[] column = sample[passes.get(pass).column()];
      long[] ids = new long[count];
      Arrays.setAll(ids, i -> column[(int) ((i + 1L) * sampleSize / (count + 1))]);
      splitterKeys[pass] = TermOrder.createKeys(terms, ids, count, passes.get(pass).criterion());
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
    for (int pass = 0; pass < passes.size() && tiedCount > 0; pass++) {
      long[] ids = new long[tiedCount];
      Buffers.gatherValues(columns[passes.get(pass).column()], tiedRows, tiedCount, ids, 0);
      try (var _ = SortKeyPermit.acquirePermit(terms, ids, tiedCount)) {
        byte[][] rowKeys =
            TermOrder.createKeys(terms, ids, tiedCount, passes.get(pass).criterion());
        tiedCount = 0;
        for (int i = 0; i < rowKeys.length; i++) {
          int row = tiedRows[i];
          int start = findSplitter(pass, rowKeys[i], starts[row], ends[row], 0);
          boolean isTied =
              start < ends[row] && Arrays.equals(splitterKeys[pass][start], rowKeys[i]);
          starts[row] = start;
          ends[row] = isTied ? findSplitter(pass, rowKeys[i], start, ends[row], 1) : start;
          tiedRows[tiedCount] = row;
          tiedCount += isTied ? 1 : 0;
        }
      }
    }
    Arrays.setAll(starts, row -> 2 * starts[row] + (ends[row] > starts[row] ? 1 : 0));
    return starts;
  }

  /** Returns the first splitter of a range whose order to {@code bytes} is at least minOrder. */
  private int findSplitter(int pass, byte[] bytes, int start, int end, int minOrder) {
    int sign = passes.get(pass).getSign();
    int low = start;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sign * Arrays.compareUnsigned(splitterKeys[pass][middle], bytes) >= minOrder) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
