package org.nunatak.query.operator;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.access.RowReader;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.RowTable;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/**
 * Drops most rows that a lookup of their subject and object would not match, as in the last edge of
 * a cycle. It tests them against a bitmap of the hashed statements in the span of their subjects,
 * which takes a third of the time of sorting the rows by both. Used by one thread.
 */
final class EdgeFilter {
  private static final int MIN_ROW_COUNT = 64;
  private static final int MAX_SCANNED_STATEMENTS_PER_ROW = 16;
  private static final int BITS_PER_ROW = 32;
  private static final int SCAN_ROW_COUNT = 1024;

  /** After a batch that has kept most of its rows, this many pass untested. */
  private static final int SKIPPED_BATCH_COUNT = 32;

  private final StatementSource source;
  private final RowReader reader;
  private final int subjectSlot;
  private final int objectSlot;
  private final long[] subjects = new long[SCAN_ROW_COUNT];
  private final long[] objects = new long[SCAN_ROW_COUNT];
  private final int[] prefixIndexes = new int[SCAN_ROW_COUNT];
  private long[] bitmap = Buffers.NO_LONGS;
  private int[] keptRows = Buffers.NO_INTS;
  private int remainingSkipCount;

  EdgeFilter(StatementSource source, int subjectSlot, long predicate, int objectSlot) {
    this.source = source;
    this.reader = source.openReader(IndexOrder.SPO);
    this.subjectSlot = subjectSlot;
    this.objectSlot = objectSlot;
    // A reader that ignores the hint only sets further bits.
    reader.setFilterHint(predicate);
  }

  /**
   * Returns a batch with at least those rows of {@code batch} that have a match. All bind both
   * slots.
   */
  Batch filterRows(Batch batch, Worker worker) {
    int rowCount = batch.getRowCount();
    if (rowCount < MIN_ROW_COUNT || remainingSkipCount-- > 0) {
      return batch;
    }
    long[] rowSubjects = batch.getColumn(subjectSlot);
    long[] rowObjects = batch.getColumn(objectSlot);
    long minSubject = Long.MAX_VALUE;
    long maxSubject = 0;
    for (int row = 0; row < rowCount; row++) {
      minSubject = Math.min(minSubject, rowSubjects[row]);
      maxSubject = Math.max(maxSubject, rowSubjects[row]);
    }
    List<KeyInterval> span =
        List.of(new KeyInterval(new Key(minSubject, 0, 0, 0), new Key(maxSubject + 1, 0, 0, 0)));
    remainingSkipCount = 0;
    if (source.estimateRowCount(IndexOrder.SPO, span)
        > (long) rowCount * MAX_SCANNED_STATEMENTS_PER_ROW) {
      return batch;
    }
    int shift = Long.numberOfLeadingZeros((long) rowCount * BITS_PER_ROW - 1);
    markStatements(span, shift, worker);
    keptRows = Buffers.ensureLength(keptRows, rowCount);
    int keptCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int bit = hashEdge(rowSubjects[row], rowObjects[row], shift);
      keptRows[keptCount] = row;
      keptCount += (int) (bitmap[bit >>> 6] >>> bit) & 1;
    }
    remainingSkipCount = 2 * keptCount > rowCount ? SKIPPED_BATCH_COUNT : 0;
    return batch.selectRows(keptRows, keptCount);
  }

  private void markStatements(List<KeyInterval> span, int shift, Worker worker) {
    int wordCount = (1 << (Long.SIZE - shift)) / Long.SIZE;
    bitmap = Buffers.ensureLength(bitmap, wordCount);
    Arrays.fill(bitmap, 0, wordCount, 0);
    long[] @Nullable [] columns = {subjects, null, objects, null};
    reader.seekIntervals(span);
    for (int count = SCAN_ROW_COUNT; count == SCAN_ROW_COUNT; worker.addWork(count)) {
      count = reader.readRows(columns, prefixIndexes, SCAN_ROW_COUNT);
      for (int i = 0; i < count; i++) {
        int bit = hashEdge(subjects[i], objects[i], shift);
        bitmap[bit >>> 6] |= 1L << bit;
      }
    }
  }

  private static int hashEdge(long subject, long object, int shift) {
    return (int) (RowTable.mixHash(RowTable.mixHash(0, subject), object) >>> shift);
  }
}
