package org.nunatak.sparql.update;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.nunatak.gateway.change.DryRun;
import org.nunatak.query.access.Prefixes;
import org.nunatak.query.access.RowReader;
import org.nunatak.query.access.SortedChanges;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.table.Batch;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.IndexOrder;

/** Finds those of a request's changes that have an effect. */
final class NetChanges {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  private NetChanges() {}

  /**
   * Passes those of {@code changes}, in SPO order, that differ from {@code source} to {@code
   * dryRun}.
   */
  static void reportChanges(
      SortedChanges changes, StatementSource source, DryRun dryRun, Deadline deadline) {
    RowReader reader = source.openReader(IndexOrder.SPO);
    for (int startRow = 0; startRow < changes.getRowCount(); startRow += Batch.MAX_ROW_COUNT) {
      deadline.checkActive();
      int rowCount = Math.min(Batch.MAX_ROW_COUNT, changes.getRowCount() - startRow);
      long[][] columns = new long[WIDTH][rowCount];
      for (int index = 0; index < rowCount; index++) {
        long[] quad = changes.getKey(startRow + index).toArray();
        for (int column = 0; column < WIDTH; column++) {
          columns[column][index] = quad[column];
        }
      }
      reader.seekPrefixes(new Prefixes(columns, WIDTH, rowCount), 0);
      int[] presentIndexes = new int[rowCount];
      int presentCount = reader.readRows(new long[WIDTH][], presentIndexes, rowCount);

      LongArrayList adds = new LongArrayList();
      LongArrayList retractions = new LongArrayList();
      for (int index = 0, match = 0; index < rowCount; index++) {
        boolean isPresent = match < presentCount && presentIndexes[match] == index;
        match += isPresent ? 1 : 0;
        if (changes.isAdded(startRow + index) != isPresent) {
          for (long[] column : columns) {
            (isPresent ? retractions : adds).add(column[index]);
          }
        }
      }
      dryRun.addQuads(retractions.toLongArray(), /* areRetractions= */ true);
      dryRun.addQuads(adds.toLongArray(), /* areRetractions= */ false);
    }
  }
}
