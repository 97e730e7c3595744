package org.nunatak.sparql.results;

import com.google.common.primitives.Ints;
import java.util.function.ObjIntConsumer;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.HeapReservation;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermPartReader;
import org.nunatak.term.TermSource;

/**
 * Decoded rows.
 *
 * @param termIndexes for each cell, row by row, its index in {@code terms}; -1 if it is unbound
 */
public record TermRows(TermBatch terms, int[] termIndexes, int columnCount, int rowCount) {
  private static final int MAX_RECENT_COUNT = 1024;

  /**
   * Decodes the first {@code columnCount} columns, and passes them on in parts of bounded bytes,
   * each with the index of its first row. A part is reserved until {@code consumer} returns.
   */
  public static void decodeColumns(
      TermSource source,
      Deadline deadline,
      long[][] columns,
      int columnCount,
      int rowCount,
      ObjIntConsumer<TermRows> consumer) {
    long[] cells = new long[columnCount * rowCount];
    for (int column = 0; column < columnCount; column++) {
      for (int row = 0; row < rowCount; row++) {
        cells[row * columnCount + column] = columns[column][row];
      }
    }
    decodeCells(source, deadline, cells, columnCount, rowCount, consumer);
  }

  /** Like {@link #decodeColumns}, for IDs that are stored row by row. */
  public static void decodeCells(
      TermSource source,
      Deadline deadline,
      long[] cells,
      int columnCount,
      int rowCount,
      ObjIntConsumer<TermRows> consumer) {
    try (HeapReservation reservation = new HeapReservation(deadline)) {
      TermPartReader reader = new TermPartReader(source, reservation);
      for (int start = 0, rowLimit = rowCount; start < rowCount; ) {
        if (start > 0) {
          deadline.checkActive();
        }
        TermRows part =
            decodePrefix(reader, cells, columnCount, start, Math.min(rowLimit, rowCount - start));
        consumer.accept(part, start);
        start += part.rowCount;
        rowLimit = 2 * part.rowCount;
      }
    }
  }

  /** Decodes one or more rows from {@code firstRow} on. Most repeats are decoded once. */
  private static TermRows decodePrefix(
      TermPartReader reader, long[] cells, int columnCount, int firstRow, int rowCount) {
    int[] termIndexes = new int[columnCount * rowCount];
    long[] ids = new long[termIndexes.length];
    int[] recentIndexes =
        new int[Math.min(MAX_RECENT_COUNT, Integer.highestOneBit(2 * termIndexes.length + 1))];
    int idCount = 0;
    int firstRowIdCount = 0;
    for (int cell = 0; cell < termIndexes.length; cell++) {
      long id = cells[firstRow * columnCount + cell];
      int slot = (int) ((id * 0x9E3779B97F4A7C15L) >>> 40) & (recentIndexes.length - 1);
      if (id == TermIds.UNBOUND) {
        termIndexes[cell] = -1;
        continue;
      }
      if (recentIndexes[slot] >= idCount || ids[recentIndexes[slot]] != id) {
        recentIndexes[slot] = idCount;
        ids[idCount++] = id;
      }
      termIndexes[cell] = recentIndexes[slot];
      firstRowIdCount = cell < columnCount ? idCount : firstRowIdCount;
    }
    TermBatch terms = reader.readPart(ids, 0, idCount, firstRowIdCount);
    if (terms.getCount() == idCount) {
      return new TermRows(terms, termIndexes, columnCount, rowCount);
    }
    int firstMissingCell = Ints.indexOf(termIndexes, terms.getCount());
    return new TermRows(terms, termIndexes, columnCount, firstMissingCell / columnCount);
  }
}
