package org.nunatak.query.operator.sort;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.nunatak.expression.QueryTerms;
import org.nunatak.expression.TermOrder;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.RowWindow;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;

/** Sorts rows that are held in columns, of which the first are the sort keys. */
final class SortedColumns {
  private SortedColumns() {}

  /**
   * Replaces each of {@code columns} by its first {@code rowLimit} values in sort order, and
   * returns their number. A later key is decoded only for the rows that tie on the earlier ones.
   */
  static int sortColumns(
      QueryTerms terms, List<Pattern.SortKey> keys, long[][] columns, int rowCount, long rowLimit) {
    int keptCount = (int) Math.min(rowCount, rowLimit);
    if (rowCount <= 1) {
      return keptCount;
    }
    if (keptCount == rowCount && keys.size() > 1 && keys.size() == columns.length) {
      // A total order usually precedes the result, which needs all these terms.
      terms.prefetchTerms(columns, rowCount);
    }
    int[] order = new int[rowCount];
    Arrays.setAll(order, row -> row);
    IntArrayList ties = IntArrayList.of(0, rowCount);
    for (SortPass pass : SortPass.listPasses(keys)) {
      ties = sortTies(terms, columns[pass.column()], pass, order, ties, keptCount);
    }
    for (int column = 0; column < columns.length; column++) {
      long[] kept = new long[keptCount];
      Buffers.gatherValues(columns[column], order, keptCount, kept, 0);
      columns[column] = kept;
    }
    return keptCount;
  }

  /** Passes {@code rowCount} rows to {@code consumer} in batches; returns its last answer. */
  static boolean readRows(long[][] columns, int rowCount, RowWindow.RowConsumer consumer) {
    for (int start = 0; start < rowCount; start += Batch.MAX_ROW_COUNT) {
      int end = Math.min(rowCount, start + Batch.MAX_ROW_COUNT);
      long[][] part = columns.clone();
      for (int column = 0; column < part.length && start > 0; column++) {
        part[column] = Arrays.copyOfRange(columns[column], start, end);
      }
      if (!consumer.acceptRows(part, end - start)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Sorts by {@code ids} the ranges of {@code order} whose starts and ends are in {@code ties}.
   * Returns the ranges that tie again and start before {@code keptCount}.
   */
  private static IntArrayList sortTies(
      QueryTerms terms, long[] ids, SortPass pass, int[] order, IntArrayList ties, int keptCount) {
    if (hasOneIdPerTie(ids, order, ties)) {
      return ties;
    }
    LongArrayList tiedIds = new LongArrayList();
    for (int tie = 0; tie < ties.size(); tie += 2) {
      for (int position = ties.getInt(tie); position < ties.getInt(tie + 1); position++) {
        tiedIds.add(ids[order[position]]);
      }
    }
    int[] ranks = TermOrder.rankTerms(terms, tiedIds.elements(), tiedIds.size(), pass.criterion());
    long[] packed = new long[ranks.length];
    IntArrayList newTies = new IntArrayList();
    for (int tie = 0, offset = 0; tie < ties.size(); tie += 2) {
      int start = ties.getInt(tie);
      int count = ties.getInt(tie + 1) - start;
      for (int i = 0; i < count; i++) {
        long rank = (long) pass.getSign() * ranks[offset + i];
        packed[i] = rank << Integer.SIZE | order[start + i];
      }
      offset += count;
      Arrays.sort(packed, 0, count);
      for (int i = 0, runStart = 0; i < count; i++) {
        order[start + i] = (int) packed[i];
        if (i + 1 == count || (packed[i] ^ packed[i + 1]) >> Integer.SIZE != 0) {
          if (i > runStart && start + runStart < keptCount) {
            newTies.add(start + runStart);
            newTies.add(start + i + 1);
          }
          runStart = i + 1;
        }
      }
    }
    return newTies;
  }

  private static boolean hasOneIdPerTie(long[] ids, int[] order, IntArrayList ties) {
    for (int tie = 0; tie < ties.size(); tie += 2) {
      for (int position = ties.getInt(tie) + 1; position < ties.getInt(tie + 1); position++) {
        if (ids[order[position]] != ids[order[position - 1]]) {
          return false;
        }
      }
    }
    return true;
  }
}
