package org.nunatak.sparql.results;

import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/**
 * Decoded rows.
 *
 * @param termIndexes for each cell, row by row, its index in {@code terms}; -1 if it is unbound
 */
public record TermRows(TermBatch terms, int[] termIndexes, int columnCount, int rowCount) {
  /** Decodes IDs to terms. */
  public interface Decoder {
    TermBatch getTerms(long[] ids, int count);
  }

  private static final int MAX_RECENT_COUNT = 1024;

  /** Decodes the first {@code columnCount} columns with one lookup. */
  public static TermRows decodeColumns(
      Decoder decoder, long[][] columns, int columnCount, int rowCount) {
    long[] cells = new long[columnCount * rowCount];
    for (int column = 0; column < columnCount; column++) {
      for (int row = 0; row < rowCount; row++) {
        cells[row * columnCount + column] = columns[column][row];
      }
    }
    return decodeCells(decoder, cells, columnCount, rowCount);
  }

  /** Decodes IDs that are stored row by row, and overwrites them. Most repeats are decoded once. */
  public static TermRows decodeCells(Decoder decoder, long[] cells, int columnCount, int rowCount) {
    int[] termIndexes = new int[columnCount * rowCount];
    int[] recentIndexes =
        new int[Math.min(MAX_RECENT_COUNT, Integer.highestOneBit(2 * termIndexes.length + 1))];
    int distinctCount = 0;
    for (int cell = 0; cell < termIndexes.length; cell++) {
      long id = cells[cell];
      int slot = (int) ((id * 0x9E3779B97F4A7C15L) >>> 40) & (recentIndexes.length - 1);
      if (id == TermIds.UNBOUND) {
        termIndexes[cell] = -1;
        continue;
      }
      if (recentIndexes[slot] >= distinctCount || cells[recentIndexes[slot]] != id) {
        recentIndexes[slot] = distinctCount;
        cells[distinctCount++] = id;
      }
      termIndexes[cell] = recentIndexes[slot];
    }
    return new TermRows(decoder.getTerms(cells, distinctCount), termIndexes, columnCount, rowCount);
  }
}
