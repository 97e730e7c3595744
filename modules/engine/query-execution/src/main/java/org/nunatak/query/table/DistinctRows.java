package org.nunatak.query.table;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A set of rows that several threads add to. It starts as one table under one lock. After a number
 * of rows that table is frozen and read without a lock, and further rows go to hash partitions, if
 * there is memory for those.
 */
public final class DistinctRows implements AutoCloseable {
  private static final int FREEZE_INPUT_ROW_COUNT = 2048;

  /** Partitioning holds thousands of rows outside the query's memory, so wider sets omit it. */
  private static final int MAX_PARTITIONED_WIDTH = 64;

  /** Each table has one store for its rows and one for its buckets. */
  private static final long PARTITION_BYTES =
      HashPartitioner.PARTITION_COUNT * 2 * LongStore.RESIDENT_BYTES;

  /** {@code holdsAllRows} means that the rows of the initial table were moved to the partitions. */
  private record Partitions(
      RowTable[] tables, ReentrantLock[] locks, PartitionBuffers buffers, boolean holdsAllRows) {}

  private final QueryMemory memory;
  private final int width;
  private final RowTable initialTable;
  private int inputRowCount;
  private boolean isPartitionable;
  private boolean isClosed;
  private volatile @Nullable Partitions partitions;

  public DistinctRows(QueryMemory memory, int width) {
    this.memory = memory;
    this.width = width;
    this.initialTable = new RowTable(memory, width);
    // A set without columns has at most one row.
    this.isPartitionable = width > 0 && width <= MAX_PARTITIONED_WIDTH;
  }

  /** The scratch space of one thread. */
  public static final class Selector {
    private long[] hashes = Buffers.NO_LONGS;
    private int[] selectedRows = Buffers.NO_INTS;
    private int[] indexes = Buffers.NO_INTS;
    private int selectedCount;
    private @Nullable HashPartitioner partitioner;

    /** Returns the indexes, ascending, of the rows that the last call of addRows found new. */
    public int[] getSelectedRows() {
      return selectedRows;
    }
  }

  /** Receives {@code rows[0..count)} of {@code columns}, which are new. */
  @FunctionalInterface
  public interface NewRowConsumer {
    void acceptRows(long[][] columns, int[] rows, int count);
  }

  /**
   * Adds rows on one thread at a time. It is faster than {@link DistinctRows#addRows}, with which
   * it cannot share a set, but a row may reach any writer's consumer, as late as its partition's
   * flush.
   */
  public final class BufferedWriter {
    private final NewRowConsumer consumer;
    private final Selector selector = new Selector();
    private final Selector flushSelector = new Selector();
    private PartitionBuffers.@Nullable Writer writer;

    private BufferedWriter(NewRowConsumer consumer) {
      this.consumer = consumer;
    }

    public void addRows(long[][] columns, int count) {
      Partitions current = addUnlessPartitioned(columns, count, selector);
      if (current == null) {
        consumer.acceptRows(columns, selector.selectedRows, selector.selectedCount);
      } else {
        int missCount = selectMisses(current, columns, count, selector);
        getWriter(current).addRows(columns, selector.hashes, selector.selectedRows, missCount);
      }
    }

    /** Flushes a partition of a partitioned set, after all writers have added their rows. */
    public void flushPartition(int partition) {
      getWriter(requireNonNull(partitions)).flushPartition(partition);
    }

    private PartitionBuffers.Writer getWriter(Partitions target) {
      if (writer == null) {
        writer =
            target
                .buffers()
                .createWriter((partition, columns, count) ->
                    insertRows(target.tables()[partition], columns, count));
      }
      return writer;
    }

    private void insertRows(RowTable table, long[][] columns, int count) {
      flushSelector.hashes = RowTable.hashRows(columns, count, flushSelector.hashes);
      int[] rows = Buffers.ensureLength(flushSelector.indexes, count);
      flushSelector.indexes = rows;
      int firstNewIndex = table.getRowCount();
      table.insertRows(columns, flushSelector.hashes, Batch.ALL_ROWS, 0, count, rows);
      consumer.acceptRows(columns, rows, RowTable.selectNewRows(rows, count, firstNewIndex, rows));
    }
  }

  public BufferedWriter createBufferedWriter(NewRowConsumer consumer) {
    return new BufferedWriter(consumer);
  }

  public boolean isPartitioned() {
    return partitions != null;
  }

  /** Adds the first {@code count} rows of {@code columns} and returns how many were new. */
  public int addRows(long[][] columns, int count, Selector selector) {
    Partitions current = addUnlessPartitioned(columns, count, selector);
    if (current != null) {
      addToPartitions(current, columns, count, selector);
    }
    return selector.selectedCount;
  }

  /** Hashes the rows, and adds them and returns null unless the initial table is frozen. */
  private @Nullable Partitions addUnlessPartitioned(
      long[][] columns, int count, Selector selector) {
    selector.hashes = RowTable.hashRows(columns, count, selector.hashes);
    selector.selectedRows = Buffers.ensureLength(selector.selectedRows, count);
    selector.selectedCount = 0;
    Partitions current = partitions;
    return current != null ? current : addToInitialTable(columns, count, selector);
  }

  /** Adds the rows and returns null, or returns the partitions if the table is frozen. */
  private synchronized @Nullable Partitions addToInitialTable(
      long[][] columns, int count, Selector selector) {
    if (isPartitionable && inputRowCount >= FREEZE_INPUT_ROW_COUNT) {
      // A later attempt would have to move too many rows.
      isPartitionable = false;
      if (memory.tryReservePartitions(PARTITION_BYTES)) {
        createPartitions();
      }
    }
    if (partitions != null) {
      return partitions;
    }
    inputRowCount += count;
    initialTable.reserveRows(count);
    for (int row = 0; row < count; row++) {
      if (initialTable.addRow(columns, row, selector.hashes[row])) {
        selector.selectedRows[selector.selectedCount++] = row;
      }
    }
    return null;
  }

  private void createPartitions() {
    RowTable[] tables = new RowTable[HashPartitioner.PARTITION_COUNT];
    Arrays.setAll(tables, _ -> new RowTable(memory, width));
    // If few rows repeat, a lookup in the initial table would nearly always miss.
    boolean movesRows = initialTable.getRowCount() > inputRowCount / 2;
    if (movesRows) {
      moveInitialRows(tables);
    }
    partitions =
        new Partitions(
            tables, HashPartitioner.createLocks(), new PartitionBuffers(memory, width), movesRows);
  }

  private void moveInitialRows(RowTable[] tables) {
    int count = initialTable.getRowCount();
    long[][] columns = new long[width][];
    initialTable.getRows().readRows(0, count, columns);
    long[] hashes = RowTable.hashRows(columns, count, Buffers.NO_LONGS);
    for (int row = 0; row < count; row++) {
      RowTable table = tables[HashPartitioner.getPartition(hashes[row])];
      table.reserveRows(1);
      table.insertRow(columns, row, hashes[row]);
    }
  }

  /** Selects the rows that the initial table lacks, and returns their number. */
  private int selectMisses(Partitions target, long[][] columns, int count, Selector selector) {
    long[] hashes = selector.hashes;
    int[] selected = selector.selectedRows;
    int missCount = 0;
    for (int row = 0; row < count; row++) {
      if (target.holdsAllRows()
          || initialTable.findRow(columns, row, hashes[row]) == RowTable.ABSENT) {
        selected[missCount++] = row;
      }
    }
    return missCount;
  }

  private void addToPartitions(Partitions target, long[][] columns, int count, Selector selector) {
    long[] hashes = selector.hashes;
    int[] selected = selector.selectedRows;
    int missCount = selectMisses(target, columns, count, selector);
    if (selector.partitioner == null) {
      selector.partitioner = new HashPartitioner();
    }
    int[] indexes = Buffers.ensureLength(selector.indexes, count);
    selector.indexes = indexes;
    long[] newRowBits = new long[Math.ceilDiv(count, Long.SIZE)];
    selector.partitioner.visitPartitions(
        hashes,
        selected,
        missCount,
        target.locks(),
        (partition, rows, start, end) -> {
          RowTable table = target.tables()[partition];
          int nextIndex = table.getRowCount();
          table.insertRows(columns, hashes, rows, start, end, indexes);
          for (int i = start; i < end; i++) {
            int row = rows[i];
            int isNew = indexes[row] == nextIndex ? 1 : 0;
            newRowBits[row >>> 6] |= (long) isNew << row;
            nextIndex += isNew;
          }
        });
    for (int word = 0; word < newRowBits.length; word++) {
      for (long bits = newRowBits[word]; bits != 0; bits &= bits - 1) {
        selected[selector.selectedCount++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
  }

  @Override
  public void close() {
    initialTable.close();
    Partitions current = partitions;
    if (current != null && !isClosed) {
      isClosed = true;
      memory.getResidentAccount().releaseBytes(PARTITION_BYTES);
      current.buffers().close();
      for (RowTable table : current.tables()) {
        table.close();
      }
    }
  }
}
