package org.nunatak.query.operator.sort;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.TermOrder;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.RowWindow;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.RowStore;

/** The unsorted rows of one thread. The first columns are the sort keys. */
final class SortBuffer implements AutoCloseable {
  private static final int MAX_RUN_ROW_COUNT = 1 << 18;
  private static final int MIN_TOP_BUFFER_ROW_COUNT = 1024;

  /** The estimated heap per row for decoded keys and ranks during a sort. */
  private static final int SORT_BYTES_PER_ROW = 64;

  private final Execution execution;
  private final List<Pattern.SortKey> keys;
  private final long rowLimit;
  private final Consumer<RowStore> runConsumer;
  private final long[][] columns;
  private int rowCount;
  private int capacity;
  private long reservedByteCount;
  private int[] selectedRows = Buffers.NO_INTS;

  /** Compares with {@link #cutoff}; null until {@link #rowLimit} rows have been seen. */
  private @Nullable TermOrder cutoffOrder;

  /** The first key of the last row that is needed so far. */
  private long cutoff;

  SortBuffer(
      Execution execution,
      List<Pattern.SortKey> keys,
      int width,
      long rowLimit,
      Consumer<RowStore> runConsumer) {
    this.execution = execution;
    this.keys = keys;
    this.rowLimit = rowLimit;
    this.runConsumer = runConsumer;
    this.columns = new long[width][];
    this.capacity =
        rowLimit < Batch.MAX_ROW_COUNT / 2
            ? Math.max(MIN_TOP_BUFFER_ROW_COUNT, 2 * (int) rowLimit)
            : Batch.MAX_ROW_COUNT;
  }

  void addRows(long[][] source, int count, Worker worker) {
    int selectedCount =
        cutoffOrder == null ? count : selectCandidates(cutoffOrder, source[0], count);
    int[] rows = cutoffOrder == null ? Batch.ALL_ROWS : selectedRows;
    for (int column = 0; column < columns.length; column++) {
      columns[column] = Buffers.ensureLength(columns[column], rowCount + selectedCount);
      Buffers.gatherValues(source[column], rows, selectedCount, columns[column], rowCount);
    }
    rowCount += selectedCount;
    if (rowCount < capacity || (rowLimit > capacity / 2 && tryGrowCapacity())) {
      return;
    }
    sortRows(worker);
    if (rowLimit > capacity / 2) {
      writeRun();
    } else if (rowCount > 0) {
      cutoff = columns[0][rowCount - 1];
      cutoffOrder = new TermOrder(execution.getTerms());
    }
  }

  /** Sorts the rows and discards those beyond the limit. */
  void sortRows(Worker worker) {
    if (rowCount <= 1) {
      return;
    }
    worker.addWork(4L * rowCount);
    long[][] ranks = new long[keys.size()][];
    ranks[0] = rankKey(0);
    if (rowLimit < rowCount / 2 && rowLimit > 0) {
      long[] sortedRanks = ranks[0].clone();
      Arrays.sort(sortedRanks);
      long lastRank = sortedRanks[(int) rowLimit - 1];
      int[] candidates =
          IntStream.range(0, rowCount).filter(r -> ranks[0][r] <= lastRank).toArray();
      Buffers.gatherValues(ranks[0], candidates, candidates.length, ranks[0], 0);
      keepRows(candidates, candidates.length);
    }
    for (int key = 1; key < ranks.length; key++) {
      ranks[key] = rankKey(key);
    }
    int[] order = new int[rowCount];
    Arrays.setAll(order, row -> row);
    IntArrays.unstableSort(order, (left, right) -> compareRanks(ranks, left, right));
    keepRows(order, (int) Math.min(rowCount, rowLimit));
  }

  /** Moves the rows, which must be sorted, to a run. */
  void writeRun() {
    RowStore run = new RowStore(execution.getMemory(), columns.length);
    run.reserveRows(rowCount);
    for (int row = 0; row < rowCount; row++) {
      run.appendRow(columns, row);
    }
    rowCount = 0;
    runConsumer.accept(run);
  }

  /** Passes the rows to {@code consumer} in batches. */
  void readRows(RowWindow.RowConsumer consumer) {
    for (int start = 0; start < rowCount; start += Batch.MAX_ROW_COUNT) {
      int end = Math.min(rowCount, start + Batch.MAX_ROW_COUNT);
      long[][] part = columns.clone();
      for (int column = 0; column < part.length && start > 0; column++) {
        part[column] = Arrays.copyOfRange(columns[column], start, end);
      }
      if (!consumer.acceptRows(part, end - start)) {
        return;
      }
    }
  }

  private int selectCandidates(TermOrder order, long[] firstKeys, int count) {
    selectedRows = Buffers.ensureLength(selectedRows, count);
    order.clear();
    order.prefetch(firstKeys, count);
    int sign = keys.getFirst().isDescending() ? -1 : 1;
    int maxComparison = keys.size() == 1 ? -1 : 0;
    int selectedCount = 0;
    for (int row = 0; row < count; row++) {
      if (sign * Integer.signum(order.compare(firstKeys[row], cutoff)) <= maxComparison) {
        selectedRows[selectedCount++] = row;
      }
    }
    return selectedCount;
  }

  private boolean tryGrowCapacity() {
    long byteCount = (long) capacity * (2L * Long.BYTES * columns.length + SORT_BYTES_PER_ROW);
    if (capacity >= MAX_RUN_ROW_COUNT || !execution.getMemory().tryReserveBytes(byteCount)) {
      return false;
    }
    reservedByteCount += byteCount;
    capacity *= 2;
    return true;
  }

  private long[] rankKey(int key) {
    long[] ranks = TermOrder.rankTerms(execution.getTerms(), columns[key], rowCount);
    if (keys.get(key).isDescending()) {
      Arrays.setAll(ranks, row -> ~ranks[row]);
    }
    return ranks;
  }

  private static int compareRanks(long[][] ranks, int left, int right) {
    for (long[] keyRanks : ranks) {
      if (keyRanks[left] != keyRanks[right]) {
        return keyRanks[left] < keyRanks[right] ? -1 : 1;
      }
    }
    return 0;
  }

  private void keepRows(int[] rows, int count) {
    for (int column = 0; column < columns.length; column++) {
      long[] kept = new long[count];
      Buffers.gatherValues(columns[column], rows, count, kept, 0);
      columns[column] = kept;
    }
    rowCount = count;
  }

  @Override
  public void close() {
    if (reservedByteCount > 0) {
      execution.getMemory().releaseBytes(reservedByteCount);
    }
  }
}
