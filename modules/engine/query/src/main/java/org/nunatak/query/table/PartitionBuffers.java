package org.nunatak.query.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Collects the rows of hash partitions, so that one thread applies thousands at once. The table of
 * a partition then moves into a core's cache once, and not line by line with every batch.
 * Thread-safe.
 */
public final class PartitionBuffers implements AutoCloseable {
  private static final int FLUSH_ROW_COUNT = 16_384;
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
  private final ReentrantLock[] locks = HashPartitioner.createLocks();
  private final Buffer[] buffers = new Buffer[HashPartitioner.PARTITION_COUNT];

  /** Creates buffers for rows of {@code width} columns, which must be positive. */
  public PartitionBuffers(QueryMemory memory, int width) {
    this.memory = memory;
    this.width = width;
    Arrays.setAll(buffers, _ -> new Buffer());
  }

  /** Adds and flushes rows on one thread at a time. */
  public final class Writer {
    private final RowConsumer consumer;
    private final HashPartitioner partitioner = new HashPartitioner();
    private final long[][] chunk = new long[width][CHUNK_ROW_COUNT];

    private Writer(RowConsumer consumer) {
      this.consumer = consumer;
    }

    /** Buffers {@code rows[0..count)}, or passes them on at once if memory is scarce. */
    public void addRows(long[][] columns, long[] hashes, int[] rows, int count) {
      long rowBytes = (long) width * Long.BYTES;
      boolean isReserved = memory.tryReserveOptionalBytes(count * rowBytes);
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
            if (!isReserved || buffer.rowCount >= FLUSH_ROW_COUNT) {
              flushPartition(partition);
            }
          });
    }

    /** Passes on the buffered rows. No other thread may use {@code partition} meanwhile. */
    public void flushPartition(int partition) {
      int chunkRowCount = 0;
      for (long[] block : buffers[partition].blocks) {
        int blockRowCount = block.length / width;
        for (int start = 0; start < blockRowCount; ) {
          int count = Math.min(blockRowCount - start, CHUNK_ROW_COUNT - chunkRowCount);
          for (int column = 0; column < width; column++) {
            System.arraycopy(
                block, column * blockRowCount + start, chunk[column], chunkRowCount, count);
          }
          start += count;
          chunkRowCount += count;
          if (chunkRowCount == CHUNK_ROW_COUNT) {
            consumer.acceptRows(partition, chunk, chunkRowCount);
            chunkRowCount = 0;
          }
        }
      }
      if (chunkRowCount > 0) {
        consumer.acceptRows(partition, chunk, chunkRowCount);
      }
      clearBuffer(buffers[partition]);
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

  private void clearBuffer(Buffer buffer) {
    if (buffer.reservedByteCount > 0) {
      memory.releaseBytes(buffer.reservedByteCount);
    }
    buffer.blocks.clear();
    buffer.rowCount = 0;
    buffer.reservedByteCount = 0;
  }

  @Override
  public void close() {
    Arrays.stream(buffers).forEach(this::clearBuffer);
  }
}
