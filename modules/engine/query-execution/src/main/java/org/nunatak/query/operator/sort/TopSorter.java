package org.nunatak.query.operator.sort;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.QueryTerms;
import org.nunatak.expression.TermOrder;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.RowWindow;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.QueryMemory;

/** Selects the first rows of an order. Each thread discards the rows after its last needed one. */
final class TopSorter implements Sorter {
  private static final int MIN_BUFFER_ROW_COUNT = 256;

  /** A smaller buffer is not reserved, so that small queries touch no shared counter. */
  private static final long UNRESERVED_BYTES = 256 << 10;

  private final QueryTerms terms;
  private final List<Pattern.SortKey> keys;
  private final int[] slots;
  private final int rowLimit;
  private final LongConsumer cutoffReporter;
  private final List<TopBuffer> buffers = new ArrayList<>(1);

  /** {@code cutoffReporter} receives the first key of a row after which none is needed. */
  TopSorter(
      QueryTerms terms,
      List<Pattern.SortKey> keys,
      int[] slots,
      int rowLimit,
      LongConsumer cutoffReporter) {
    this.cutoffReporter = cutoffReporter;
    this.terms = terms;
    this.keys = keys;
    this.slots = slots;
    this.rowLimit = rowLimit;
  }

  @Override
  public synchronized Operator createBuffer(Worker worker) {
    TopBuffer buffer = new TopBuffer(worker.getExecution().getMemory());
    buffers.add(buffer);
    long[][] columns = new long[slots.length][];
    return batch -> buffer.addRows(batch.getColumns(slots, columns), batch.getRowCount(), worker);
  }

  @Override
  public void emitRows(Worker worker, RowWindow window) {
    TopBuffer combined = buffers.getFirst();
    for (TopBuffer buffer : buffers.subList(1, buffers.size())) {
      SortedColumns.readRows(
          buffer.columns, buffer.rowCount, (rows, count) -> combined.addRows(rows, count, worker));
    }
    combined.sortRows(worker);
    SortedColumns.readRows(combined.columns, combined.rowCount, window::pushRows);
  }

  @Override
  public synchronized void close() {
    for (TopBuffer buffer : buffers) {
      if (buffer.reservedBytes > 0) {
        buffer.memory.releaseBytes(buffer.reservedBytes);
      }
    }
  }

  private final class TopBuffer {
    private final QueryMemory memory;
    private long reservedBytes;
    private final long[][] columns = new long[slots.length][];

    /** The first cutoff is set as early as possible. */
    private int capacity = rowLimit;

    private int rowCount;
    private boolean isSorted;

    /** The keys of the last row that is needed so far; null until the buffer has been full. */
    private long @Nullable [] cutoff;

    TopBuffer(QueryMemory memory) {
      this.memory = memory;
    }

    boolean addRows(long[][] source, int count, Worker worker) {
      int start = 0;
      if (cutoff == null) {
        start = Math.min(count, getFullCapacity() - rowCount);
        appendRows(source, Batch.ALL_ROWS, start, worker);
      }
      if (start < count && cutoff != null) {
        int[] rows = Arrays.copyOfRange(Batch.ALL_ROWS, start, count);
        appendRows(source, rows, selectCandidates(source, rows, cutoff), worker);
      }
      return rowLimit > 0;
    }

    void sortRows(Worker worker) {
      if (!isSorted) {
        worker.addWork(4L * rowCount);
        rowCount = SortedColumns.sortColumns(terms, keys, columns, rowCount, rowLimit);
        isSorted = true;
      }
    }

    private void appendRows(long[][] source, int[] rows, int count, Worker worker) {
      reserveRows(rowCount + count);
      for (int column = 0; column < columns.length; column++) {
        columns[column] = Buffers.ensureLength(columns[column], rowCount + count);
        Buffers.gatherValues(source[column], rows, count, columns[column], rowCount);
      }
      rowCount += count;
      isSorted &= count == 0;
      if (rowCount >= capacity && rowLimit > 0) {
        sortRows(worker);
        cutoff = new long[keys.size()];
        Arrays.setAll(cutoff, key -> columns[key][rowCount - 1]);
        cutoffReporter.accept(cutoff[0]);
        capacity = getFullCapacity();
      }
    }

    private void reserveRows(int count) {
      // A column that grows gets up to twice the length that it needs.
      long byteCount = 2L * Long.BYTES * columns.length * count - UNRESERVED_BYTES;
      if (byteCount > reservedBytes) {
        memory.reserveBytes(byteCount - reservedBytes);
        reservedBytes = byteCount;
      }
    }

    private int getFullCapacity() {
      return Math.max(MIN_BUFFER_ROW_COUNT, 2 * rowLimit);
    }

    /** Keeps those of {@code rows} that precede {@code lastKeys}, and returns their number. */
    private int selectCandidates(long[][] source, int[] rows, long[] lastKeys) {
      int[] tiedRows = rows.clone();
      int tiedCount = rows.length;
      int selectedCount = 0;
      for (SortPass pass : SortPass.listPasses(keys)) {
        long[] ids = new long[tiedCount];
        Buffers.gatherValues(source[pass.column()], tiedRows, tiedCount, ids, 0);
        int[] orders =
            TermOrder.compareTerms(terms, ids, lastKeys[pass.column()], pass.criterion());
        tiedCount = 0;
        for (int i = 0; i < ids.length; i++) {
          if (orders[i] == 0) {
            tiedRows[tiedCount++] = tiedRows[i];
          } else if (pass.getSign() * orders[i] < 0) {
            rows[selectedCount++] = tiedRows[i];
          }
        }
      }
      return selectedCount;
    }
  }
}
