package org.nunatak.query.operator.sort;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.nunatak.expression.QueryTerms;
import org.nunatak.expression.TermOrder;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.QueryMemory;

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

  /**
   * Takes {@code count} evenly spaced rows of {@code sample}, which it sorts. Their keys stay
   * reserved in {@code memory}.
   */
  Splitters(
      QueryTerms terms,
      QueryMemory memory,
      List<Pattern.SortKey> keys,
      long[][] sample,
      int count) {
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
      byte[][] passKeys = new byte[count][];
      TermOrder.visitKeys(
          terms,
          ids,
          count,
          passes.get(pass).criterion(),
          (key, index) -> {
            if (index > 0 && Arrays.equals(key, passKeys[index - 1])) {
              passKeys[index] = passKeys[index - 1];
            } else {
              memory.reserveBytes(key.length);
              passKeys[index] = key;
            }
          });
      splitterKeys[pass] = passKeys;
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
      tiedCount = narrowRanges(pass, ids, tiedRows, starts, ends);
    }
    Arrays.setAll(starts, row -> 2 * starts[row] + (ends[row] > starts[row] ? 1 : 0));
    return starts;
  }

  /**
   * Narrows the splitter range of each of {@code tiedRows}, whose keys of {@code pass} are {@code
   * ids}. Keeps the rows that still equal a splitter, and returns their number.
   */
  private int narrowRanges(int pass, long[] ids, int[] tiedRows, int[] starts, int[] ends) {
    int[] tiedCount = {0};
    TermOrder.visitKeys(
        terms,
        ids,
        ids.length,
        passes.get(pass).criterion(),
        (key, index) -> {
          int row = tiedRows[index];
          int start = findSplitter(pass, key, starts[row], ends[row], 0);
          boolean isTied = start < ends[row] && Arrays.equals(splitterKeys[pass][start], key);
          starts[row] = start;
          ends[row] = isTied ? findSplitter(pass, key, start, ends[row], 1) : start;
          tiedRows[tiedCount[0]] = row;
          tiedCount[0] += isTied ? 1 : 0;
        });
    return tiedCount[0];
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
