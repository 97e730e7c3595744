package org.nunatak.runtime;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Divides the disk among the data that one node can derive again. Together it gets half of the
 * space that would be free without it, so it shrinks to nothing as replicas, loads and compactions
 * fill the disk. Each holder calls {@link #updateLimit} about once a second, and deletes its
 * excess. Thread-safe.
 */
public final class DerivedSpace {
  /** A kind may use the unused shares of others. Earlier kinds have priority for those. */
  public enum Kind {
    READ_COPIES(0.5),
    TEXT_INDEX(0.5);

    private final double share;

    Kind(double share) {
      this.share = share;
    }
  }

  private final LongSupplier freeBytes;
  private final AtomicLongArray usedBytesByKind = new AtomicLongArray(Kind.values().length);

  public DerivedSpace(LongSupplier freeBytes) {
    this.freeBytes = freeBytes;
  }

  /** Records that {@code kind} takes {@code usedBytes}, and returns how many bytes it may take. */
  public long updateLimit(Kind kind, long usedBytes) {
    usedBytesByKind.set(kind.ordinal(), usedBytes);
    long totalLimit = Math.max(0, freeBytes.getAsLong() / 2 + getUsedBytes() / 2);
    long limit = totalLimit;
    for (Kind other : Kind.values()) {
      long otherBytes = usedBytesByKind.get(other.ordinal());
      if (other.compareTo(kind) < 0) {
        limit -= otherBytes;
      } else if (other != kind) {
        limit -= Math.min(otherBytes, (long) (other.share * totalLimit));
      }
    }
    return Math.max(limit, (long) (kind.share * totalLimit));
  }

  /**
   * Returns an account for a store of derived data. {@code freeBytes} already excludes the space
   * that replicas need, so the floor of the account must not exclude it again.
   */
  public DiskAccount createDiskAccount() {
    return new DiskAccount(() -> freeBytes.getAsLong() + DiskAccount.Floor.GROWTH.getByteCount());
  }

  public long getUsedBytes() {
    return IntStream.range(0, usedBytesByKind.length()).mapToLong(usedBytesByKind::get).sum();
  }
}
