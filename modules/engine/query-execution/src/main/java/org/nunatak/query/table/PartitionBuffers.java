package org.nunatak.query.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Collects the rows of hash partitions, so that one thread applies thousands at once. The table of
 * a partition then moves into a core's cache once, and not line by line with every batch.
 * Thread-safe.
 */
public final class PartitionBuffers implements AutoCloseable {
  private static final int MAX_FLUSH_ROW_COUNT = 16_384;

  /** Full buffers take at most this part of the query's memory limit. */
  private static final int MEMORY_LIMIT_DIVISOR = 32;

  /** The header of a block's array, and its reference in a list. */
  private static final long BLOCK_OVERHEAD_BYTES = 24;

  /** A writer waits for a running flush once the partition has rows for this many more. */
  private static final int BACKLOG_FACTOR = 4;

  private static final int CHUNK_ROW_COUNT = 1024;

  /** Receives the rows of a partition in their order, while no other thread does. */
  @FunctionalInterface
  public interface RowConsumer {
    void acceptRows(int partition, long[][] columns, int count);
  }

  private static final class Buffer {
    /** Each block holds some rows, column by column. */
    final List<long[]> blocks = new ArrayList<>();

    int rowCount;
    long reservedByteCount;
  }

  private final QueryMemory memory;
  private final int width;
  private final int fullRowCount;

  /** Guard the elements of {@link #buffers}. */
  private final ReentrantLock[] locks = HashPartitioner.createLocks();

  /** Held during a flush, while other threads continue to append. */
  private final ReentrantLock[] flushLocks = HashPartitioner.createLocks();

  private final Buffer[] buffers = new Buffer[HashPartitioner.PARTITION_COUNT];

  /** Creates buffers for rows of {@code width} columns, which must be positive. */
  public PartitionBuffers(QueryMemory memory, int width) {
    this.memory = memory;
    this.width = width;
    this.fullRowCount =
        Math.clamp(
            memory.getHeapByteLimit() / MEMORY_LIMIT_DIVISOR / buffers.length / width / Long.BYTES,
            1,
            MAX_FLUSH_ROW_COUNT);
    Arrays.setAll(buffers, _ -> new Buffer());
  }

  /** Adds and flushes rows on one thread at a time. */
  public final class Writer {
    private final RowConsumer consumer;
    private final HashPartitioner partitioner = new HashPartitioner();
    private final int[] rowCounts = new int[HashPartitioner.PARTITION_COUNT];
    private final int chunkRowLimit = Math.min(CHUNK_ROW_COUNT, Batch.getRowLimit(width));
    private final long[][] chunk = new long[width][chunkRowLimit];

    private Writer(RowConsumer consumer) {
      this.consumer = consumer;
    }

    /** Buffers {@code rows[0..count)}, or flushes them if memory is scarce. */
    public void addRows(long[][] columns, long[] hashes, int[] rows, int count) {
      long overheadBytes = Math.min(count, buffers.length) * BLOCK_OVERHEAD_BYTES;
      long rowBytes = (long) width * Long.BYTES + Math.ceilDiv(overheadBytes, Math.max(count, 1));
      boolean isReserved = memory.tryReserveBytes(count * rowBytes);
      Arrays.fill(rowCounts, 0);
      partitioner.visitPartitions(
          hashes,
          rows,
          count,
          locks,
          (partition, sortedRows, start, end) -> {
            Buffer buffer = buffers[partition];
            buffer.blocks.add(copyBlock(columns, sortedRows, start, end - start));
            buffer.rowCount += end - start;
            buffer.reservedByteCount += isReserved ? (end - start) * rowBytes : 0;
            rowCounts[partition] = buffer.rowCount;
          });
      int flushRowCount = isReserved ? fullRowCount : 1;
      for (int partition = 0; partition < rowCounts.length; partition++) {
        if (rowCounts[partition] >= flushRowCount && flushLocks[partition].tryLock()) {
          rowCounts[partition] = 0;
          flushAndUnlock(partition, flushRowCount);
        }
      }
      for (int partition = 0; partition < rowCounts.length; partition++) {
        if (rowCounts[partition] >= BACKLOG_FACTOR * flushRowCount) {
          flushPartition(partition);
        }
      }
    }

    /** Passes on the buffered rows of {@code partition}. */
    @SuppressWarnings("LockNotBeforeTry") // flushAndUnlock holds the try block.
    public void flushPartition(int partition) {
      flushLocks[partition].lock();
      flushAndUnlock(partition, 1);
    }

    private void flushAndUnlock(int partition, int minRowCount) {
      try {
        Buffer buffer = takeBuffer(partition, minRowCount);
        if (buffer != null) {
          consumeBlocks(partition, buffer.blocks);
          releaseBuffer(buffer);
        }
      } finally {
        flushLocks[partition].unlock();
      }
    }

    private void consumeBlocks(int partition, List<long[]> blocks) {
      int chunkRowCount = 0;
      for (long[] block : blocks) {
        int blockRowCount = block.length / width;
        for (int start = 0; start < blockRowCount; ) {
          int count = Math.min(blockRowCount - start, chunkRowLimit - chunkRowCount);
          for (int column = 0; column < width; column++) {
            System.arraycopy(
                block, column * blockRowCount + start, chunk[column], chunkRowCount, count);
          }
          start += count;
          chunkRowCount += count;
          if (chunkRowCount == chunkRowLimit) {
            consumer.acceptRows(partition, chunk, chunkRowCount);
            chunkRowCount = 0;
          }
        }
      }
      if (chunkRowCount > 0) {
        consumer.acceptRows(partition, chunk, chunkRowCount);
      }
    }
  }

  public Writer createWriter(RowConsumer consumer) {
    return new Writer(consumer);
  }

  private long[] copyBlock(long[][] columns, int[] rows, int start, int count) {
    long[] block = new long[width * count];
    for (int column = 0; column < width; column++) {
      long[] source = columns[column];
      for (int i = 0; i < count; i++) {
        block[column * count + i] = source[rows[start + i]];
      }
    }
    return block;
  }

  private @Nullable Buffer takeBuffer(int partition, int minRowCount) {
    locks[partition].lock();
    try {
      Buffer buffer = buffers[partition];
      if (buffer.rowCount < minRowCount) {
        return null;
      }
      buffers[partition] = new Buffer();
      return buffer;
    } finally {
      locks[partition].unlock();
    }
  }

  private void releaseBuffer(Buffer buffer) {
    if (buffer.reservedByteCount > 0) {
      memory.releaseBytes(buffer.reservedByteCount);
    }
  }

  @Override
  public void close() {
    Arrays.stream(buffers).forEach(this::releaseBuffer);
    Arrays.setAll(buffers, _ -> new Buffer());
  }
}
