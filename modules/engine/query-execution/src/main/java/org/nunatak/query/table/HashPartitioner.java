package org.nunatak.query.table;

import java.util.Arrays;
import java.util.concurrent.locks.ReentrantLock;

/** Splits rows by the low bits of their hashes, so that threads can update partitions at once. */
public final class HashPartitioner {
  public static final int PARTITION_COUNT = 64;

  /** Updates one partition, whose lock is held. */
  @FunctionalInterface
  public interface PartitionVisitor {
    /** Processes the rows {@code rows[start..end)}. */
    void visitRows(int partition, int[] rows, int start, int end);
  }

  private final int[] starts = new int[PARTITION_COUNT + 1];
  private int[] partitionedRows = Buffers.NO_INTS;

  public static ReentrantLock[] createLocks() {
    ReentrantLock[] locks = new ReentrantLock[PARTITION_COUNT];
    Arrays.setAll(locks, _ -> new ReentrantLock());
    return locks;
  }

  public static int getPartition(long hash) {
    return (int) hash & (PARTITION_COUNT - 1);
  }

  /** Visits the partitions of {@code rows[0..count)}, taking uncontended locks first. */
  public void visitPartitions(
      long[] hashes, int[] rows, int count, ReentrantLock[] locks, PartitionVisitor visitor) {
    long pendingPartitions = splitRows(hashes, rows, count);
    while (pendingPartitions != 0) {
      long before = pendingPartitions;
      for (long remaining = before; remaining != 0; remaining &= remaining - 1) {
        int partition = Long.numberOfTrailingZeros(remaining);
        if (locks[partition].tryLock()) {
          visitAndUnlock(partition, locks[partition], visitor);
          pendingPartitions &= ~(1L << partition);
        }
      }
      if (pendingPartitions == before) {
        int partition = Long.numberOfTrailingZeros(before);
        lockAndVisit(partition, locks[partition], visitor);
        pendingPartitions &= ~(1L << partition);
      }
    }
  }

  @SuppressWarnings("LockNotBeforeTry") // visitAndUnlock holds the try block.
  private void lockAndVisit(int partition, ReentrantLock lock, PartitionVisitor visitor) {
    lock.lock();
    visitAndUnlock(partition, lock, visitor);
  }

  private void visitAndUnlock(int partition, ReentrantLock lock, PartitionVisitor visitor) {
    try {
      visitor.visitRows(partition, partitionedRows, starts[partition], starts[partition + 1]);
    } finally {
      lock.unlock();
    }
  }

  /** Sorts the rows by partition and returns the bit set of the partitions that have any. */
  private long splitRows(long[] hashes, int[] rows, int count) {
    Arrays.fill(starts, 0);
    for (int i = 0; i < count; i++) {
      starts[getPartition(hashes[rows[i]])]++;
    }
    long partitions = 0;
    int total = 0;
    for (int partition = 0; partition <= PARTITION_COUNT; partition++) {
      partitions |= starts[partition] > 0 ? 1L << partition : 0;
      total += starts[partition];
      starts[partition] = total;
    }
    partitionedRows = Buffers.ensureLength(partitionedRows, count);
    for (int i = count - 1; i >= 0; i--) {
      partitionedRows[--starts[getPartition(hashes[rows[i]])]] = rows[i];
    }
    return partitions;
  }
}
