package org.nunatak.query.access;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.OffsetIndex;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.KeyInterval;

/**
 * Looks up prefixes in a local index. If they are dense, it scans from the first to the last and
 * merges, which costs a few nanoseconds per row where a seek costs a hundred.
 */
public final class MergingReader implements RowReader {
  private static final int MIN_PREFIX_COUNT = 64;
  private static final int MAX_SCANNED_ROWS_PER_PREFIX = 16;

  /** A scan for one predicate skips a block in the time of a seek. */
  private static final int MAX_SKIPPED_ROWS_PER_PREFIX = 192;

  private static final int SCAN_ROW_COUNT = 1024;

  private final StatementSource source;
  private final IndexOrder order;
  private final RowReader reader;

  /**
   * Selects the predicate of all prefixes in a merge. Null until the first, or if they have none.
   */
  private @Nullable RowReader selectingReader;

  private final long predicate;

  /** Null unless the current read is a merge. */
  private @Nullable Merge merge;

  private @Nullable Merge reusableMerge;

  /** {@code predicate} is the second column of all prefixes of the SPO order, or else 0. */
  public MergingReader(StatementSource source, IndexOrder order, long predicate) {
    this.predicate = predicate;
    this.source = source;
    this.order = order;
    this.reader = source.openReader(order);
  }

  @Override
  public boolean canMerge(Prefixes prefixes) {
    return prefixes.count() >= MIN_PREFIX_COUNT
        && source.estimateRowCount(order, getSpan(prefixes, 0))
            <= (long) prefixes.count()
                * (predicate == 0 ? MAX_SCANNED_ROWS_PER_PREFIX : MAX_SKIPPED_ROWS_PER_PREFIX);
  }

  @Override
  public void seekPrefixes(Prefixes prefixes, int firstIndex) {
    // A read that skips the rest of a prefix starts again at the next, and keeps its method.
    if (firstIndex == 0
        ? canMerge(prefixes)
        : (merge != null && firstIndex + 1 < prefixes.count())) {
      reusableMerge = reusableMerge == null ? new Merge() : reusableMerge;
      merge = reusableMerge;
      merge.startMerge(prefixes, firstIndex);
      getScanReader().seekSpan(getSpan(prefixes, firstIndex), prefixes, firstIndex);
    } else {
      merge = null;
      reader.seekPrefixes(prefixes, firstIndex);
    }
  }

  private RowReader getScanReader() {
    if (predicate != 0 && selectingReader == null) {
      selectingReader = source.openReader(order);
      selectingReader.setFilterHint(predicate);
    }
    return selectingReader == null ? reader : selectingReader;
  }

  private static List<KeyInterval> getSpan(Prefixes prefixes, int firstIndex) {
    return List.of(
        new KeyInterval(prefixes.getStart(firstIndex), prefixes.getEnd(prefixes.count() - 1)));
  }

  @Override
  public void seekIntervals(List<KeyInterval> intervals) {
    merge = null;
    reader.seekIntervals(intervals);
  }

  @Override
  public int readRows(long[] @Nullable [] columns, int[] prefixIndexes, int limit) {
    return merge == null
        ? reader.readRows(columns, prefixIndexes, limit)
        : merge.readRows(columns, prefixIndexes, limit);
  }

  private final class Merge {
    private final long[][] buffers = new long[IndexOrder.COLUMN_COUNT][SCAN_ROW_COUNT];
    private final long[][] scanned = new long[IndexOrder.COLUMN_COUNT][];
    private final int[] matchedRows = new int[SCAN_ROW_COUNT];
    private Prefixes prefixes = Prefixes.EMPTY_PREFIX;

    /** The first column in which the prefixes differ. */
    private int keyColumn;

    private int prefixIndex;
    private int row;
    private int scannedCount;
    private boolean hasMoreRows;

    /** Whether the scanned rows and the prefixes can differ after {@link #keyColumn}. */
    private boolean hasLaterColumns;

    private final OffsetIndex keyIndex = new OffsetIndex();
    private int[] matchedPrefixes = Buffers.NO_INTS;

    void startMerge(Prefixes newPrefixes, int firstIndex) {
      prefixes = newPrefixes;
      prefixIndex = firstIndex;
      row = 0;
      scannedCount = 0;
      hasMoreRows = true;
      keyColumn = 0;
      long[][] keys = prefixes.columns();
      while (keys[keyColumn][firstIndex] == keys[keyColumn][prefixes.count() - 1]) {
        keyColumn++;
      }
    }

    int readRows(long[] @Nullable [] columns, int[] prefixIndexes, int limit) {
      int rowCount = 0;
      while (rowCount < limit && (row < scannedCount || scanRows(columns))) {
        int matchCount = tryMatchDenseKeys(prefixIndexes, rowCount, limit - rowCount);
        if (matchCount < 0) {
          matchCount = matchRows(prefixIndexes, rowCount, limit - rowCount);
        }
        for (int column = prefixes.length(); column < columns.length; column++) {
          if (columns[column] != null) {
            Buffers.gatherValues(
                scanned[column], matchedRows, matchCount, columns[column], rowCount);
          }
        }
        rowCount += matchCount;
      }
      return rowCount;
    }

    private boolean scanRows(long[] @Nullable [] columns) {
      for (int column = 0; column < scanned.length; column++) {
        boolean isNeeded =
            column < prefixes.length() ? column >= keyColumn : columns[column] != null;
        scanned[column] = isNeeded ? buffers[column] : null;
      }
      row = 0;
      scannedCount =
          hasMoreRows ? getScanReader().readRows(scanned, matchedRows, SCAN_ROW_COUNT) : 0;
      hasMoreRows = scannedCount == SCAN_ROW_COUNT;
      hasLaterColumns =
          keyColumn + 1 < prefixes.length() && !(prefixes.length() == 2 && hasOnlyPredicate());
      return scannedCount > 0;
    }

    /** A reader may ignore the hint. */
    private boolean hasOnlyPredicate() {
      long differences = 0;
      for (int i = 0; i < scannedCount; i++) {
        differences |= buffers[1][i] ^ predicate;
      }
      return predicate != 0 && differences == 0;
    }

    /** Matches up to {@code limit} rows, or returns -1 if their prefixes are too sparse. */
    private int tryMatchDenseKeys(int[] prefixIndexes, int offset, int limit) {
      long[] keys = prefixes.columns()[keyColumn];
      long[] values = scanned[keyColumn];
      int end = row + Math.min(limit, scannedCount - row);
      if (hasLaterColumns || end - row < MIN_PREFIX_COUNT) {
        return -1;
      }
      int found = Arrays.binarySearch(keys, prefixIndex, prefixes.count(), values[end - 1]);
      int lastIndex = found >= 0 ? found : -found - 1;
      int keyEnd = found >= 0 ? found + 1 : lastIndex;
      if (!OffsetIndex.acceptsKeys(keys, prefixIndex, keyEnd) || keyEnd > Batch.MAX_ROW_COUNT) {
        return -1;
      }
      matchedPrefixes = Buffers.ensureLength(matchedPrefixes, SCAN_ROW_COUNT);
      int count =
          keyIndex.matchRows(
              keys, prefixIndex, keyEnd, values, row, end, matchedPrefixes, matchedRows);
      System.arraycopy(matchedPrefixes, 0, prefixIndexes, offset, count);
      prefixIndex = lastIndex;
      row = end;
      return count;
    }

    /** No scanned row is beyond the last prefix, so the prefix index stays in bounds. */
    private int matchRows(int[] prefixIndexes, int offset, int limit) {
      long[] keys = prefixes.columns()[keyColumn];
      long[] values = scanned[keyColumn];
      int index = prefixIndex;
      int position = row;
      int count = 0;
      while (position < scannedCount && count < limit) {
        long difference = values[position] - keys[index];
        if (hasLaterColumns && difference == 0) {
          difference = compareLaterColumns(position, index);
        }
        matchedRows[count] = position;
        prefixIndexes[offset + count] = index;
        int isAfterPrefix = (int) (-difference >>> 63);
        count += 1 - (int) ((difference | -difference) >>> 63);
        index += isAfterPrefix;
        position += 1 - isAfterPrefix;
      }
      prefixIndex = index;
      row = position;
      return count;
    }

    private long compareLaterColumns(int position, int index) {
      long difference = 0;
      for (int column = keyColumn + 1; column < prefixes.length() && difference == 0; column++) {
        difference = scanned[column][position] - prefixes.columns()[column][index];
      }
      return difference;
    }
  }
}
