package org.nunatak.query.table;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.nunatak.runtime.StoreException;

/** The disk space of the spill files of one query. Thread-safe. */
final class SpillSpace {
  /** Spilling stops while this much disk space remains, which commits need. */
  private static final long RESERVED_DISK_BYTES = 1L << 30;

  private static final AtomicLong PROCESS_BYTES = new AtomicLong();

  private final LongSupplier usableDiskBytes;
  private final AtomicLong totalBytes;
  private final AtomicLong queryBytes = new AtomicLong();

  SpillSpace(LongSupplier usableDiskBytes) {
    this(usableDiskBytes, PROCESS_BYTES);
  }

  /** All queries that spill to one disk share {@code totalBytes}. */
  SpillSpace(LongSupplier usableDiskBytes, AtomicLong totalBytes) {
    this.usableDiskBytes = usableDiskBytes;
    this.totalBytes = totalBytes;
  }

  /** Records that the query has written {@code byteCount} bytes, or freed them if negative. */
  void addBytes(long byteCount) {
    queryBytes.addAndGet(byteCount);
    totalBytes.addAndGet(byteCount);
  }

  /**
   * Fails unless {@code byteCount} more bytes fit: with {@code UNAVAILABLE} if they would without
   * the files of other queries, and else with {@code LIMIT_EXCEEDED}.
   */
  void checkSpace(long byteCount) {
    long usableByteCount = usableDiskBytes.getAsLong();
    long missingBytes = byteCount + RESERVED_DISK_BYTES - usableByteCount;
    if (missingBytes > 0) {
      long otherQueryBytes = Math.max(0, totalBytes.get() - queryBytes.get());
      throw new StoreException(
          missingBytes <= otherQueryBytes
              ? StoreException.Code.UNAVAILABLE
              : StoreException.Code.LIMIT_EXCEEDED,
          ("the query needs %d more bytes of spill space, and the disk has %d usable bytes, of"
                  + " which %d stay free for commits; other queries have spilled %d bytes")
              .formatted(byteCount, usableByteCount, RESERVED_DISK_BYTES, otherQueryBytes));
    }
  }
}
