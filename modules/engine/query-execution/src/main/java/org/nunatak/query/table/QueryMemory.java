package org.nunatak.query.table;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.TermMemory;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.Priority;
import org.nunatak.storage.segment.Block;

/** The memory and spill files of one query. Thread-safe. Closing it releases all of them. */
public final class QueryMemory implements AutoCloseable, TermMemory {
  private static final long MIN_OPTIONAL_PARTITION_BYTES = 2 << 20;

  private final MemoryLimits limits;
  private final Deadline deadline;
  private final MemoryAccount tableAccount;
  private final MemoryAccount residentAccount;
  private final List<SpillFile> spillFiles = new ArrayList<>();
  private final ArrayPool arrayPool;
  private @Nullable Set<long[]> arrays;

  private @Nullable SpillSpace spillSpace;
  private long spillByteCount;
  private long peakSpillByteCount;

  private boolean isClosed;

  /** Opens accounts below that of {@code deadline}, at which writes to spill files end. */
  public QueryMemory(MemoryLimits limits, ArrayPool arrayPool, Deadline deadline) {
    this.arrayPool = arrayPool;
    this.limits = limits;
    this.deadline = deadline;
    tableAccount =
        deadline.getMemory().openChild("its intermediate results", limits.heapByteLimit());
    residentAccount = deadline.getMemory().openChild("its partitions and spill files");
  }

  /**
   * Returns the account for the heap that tables need even after they have spilled: the short
   * arrays of hash partitions, and the sector versions of spill files. It is outside the query's
   * heap limit.
   */
  public MemoryAccount getResidentAccount() {
    return residentAccount;
  }

  /** Reserves resident memory for partitions that only make the query faster. */
  boolean tryReservePartitions(long byteCount) {
    long limitBytes = Math.max(MIN_OPTIONAL_PARTITION_BYTES, limits.heapByteLimit() / 8);
    return residentAccount.getUsedBytes() + byteCount <= limitBytes
        && residentAccount.tryReserveBytes(byteCount, Priority.PREFERRED);
  }

  public void checkDeadline() {
    deadline.checkActive();
  }

  @Override
  public synchronized Block allocateBlock(long byteCount) {
    if (isClosed) {
      return Block.allocateOnHeap(byteCount);
    }
    checkDeadline();
    if (byteCount < Integer.MAX_VALUE && tryReserveBytes(byteCount)) {
      return Block.allocateOnHeap(byteCount, () -> releaseBytes(byteCount));
    }
    return createSpillFile(Math.ceilDiv(byteCount, Long.BYTES));
  }

  /** Reserves heap for state that cannot spill, or fails the query. */
  public void reserveBytes(long byteCount) {
    tableAccount.reserveBytes(byteCount);
  }

  public void releaseBytes(long byteCount) {
    tableAccount.releaseBytes(byteCount);
  }

  public long getHeapByteLimit() {
    return limits.heapByteLimit();
  }

  public synchronized long getPeakSpillByteCount() {
    return peakSpillByteCount;
  }

  /** Reserves heap for state that can spill, leaving a quarter of the limit for other state. */
  public synchronized boolean tryReserveBytes(long byteCount) {
    return tableAccount.getUsedBytes() + byteCount <= limits.heapByteLimit() / 4 * 3
        && tableAccount.tryReserveBytes(byteCount);
  }

  /** Returns {@code prefix} extended to {@code length}, or null if it must spill. */
  long @Nullable [] tryCopyArray(long[] prefix, int length, boolean isZeroFilled) {
    if (!tryReserveBytes((long) length * Long.BYTES)) {
      return null;
    }
    long[] array = arrayPool.copyArray(prefix, length, isZeroFilled);
    synchronized (this) {
      arrays = arrays == null ? Sets.newIdentityHashSet() : arrays;
      arrays.add(array);
    }
    return array;
  }

  /** Returns {@code minLength} or more zeros, or null if the heap limit does not allow them. */
  public long @Nullable [] tryAllocateArray(long minLength) {
    return minLength > LongStore.MAX_HEAP_LENGTH
        ? null
        : tryCopyArray(Buffers.NO_LONGS, (int) ArrayPool.roundLength(minLength), true);
  }

  public synchronized void releaseArray(long[] array) {
    checkState(arrays != null && arrays.remove(array), "the array is not in use");
    releaseBytes((long) array.length * Long.BYTES);
    arrayPool.returnArray(array);
  }

  synchronized SpillFile createSpillFile(long wordCount) {
    long byteCount = SpillFile.getFileSize(wordCount);
    if (spillByteCount + byteCount > limits.spillByteLimit()) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "the intermediate results of the query exceed its spill limit of %d bytes"
              .formatted(limits.spillByteLimit()));
    }
    SpillFileDeleter.INSTANCE.awaitCapacity(deadline);
    residentAccount.reserveBytes(SpillFile.computeHeapBytes(byteCount));
    if (spillSpace == null) {
      spillSpace = new SpillSpace(() -> FileDisk.readUsableBytes(limits.spillDirectory()));
    }
    SpillFile file =
        SpillFile.createFile(limits.spillDirectory(), wordCount, spillSpace, this::deleteSpillFile);
    spillFiles.add(file);
    spillByteCount += byteCount;
    peakSpillByteCount = Math.max(peakSpillByteCount, spillByteCount);
    return file;
  }

  synchronized void deleteSpillFile(SpillFile file) {
    if (spillFiles.remove(file)) {
      spillByteCount -= file.getMemory().byteSize();
      residentAccount.releaseBytes(SpillFile.computeHeapBytes(file.getMemory().byteSize()));
      SpillFileDeleter.INSTANCE.deleteFile(file);
    }
  }

  @Override
  public synchronized void close() {
    if (!spillFiles.isEmpty()) {
      spillFiles.forEach(SpillFileDeleter.INSTANCE::deleteFile);
      spillFiles.clear();
    }
    tableAccount.close();
    residentAccount.close();
    if (arrays != null) {
      arrays.forEach(arrayPool::returnArray);
      arrays = null;
    }

    isClosed = true;
  }
}
