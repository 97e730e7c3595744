package org.nunatak.runtime.memory;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;

/**
 * The bytes that one holder has reserved, which also count toward all its ancestors. Thread-safe.
 * The accounts below one root share a lock, so requests do not contend with each other.
 */
public sealed class MemoryAccount implements AutoCloseable permits RequestAccount {
  private static final long ROUNDING_BYTES = 256 << 10;

  private final String name;
  private final long limitBytes;
  private final @Nullable MemoryAccount parent;

  /** Shared with the ancestors, and the lock of all their mutable fields. */
  private final MemorySource source;

  /** Includes the descendants. */
  private volatile long usedBytes;

  private long ownBytes;
  private volatile boolean isClosed;

  MemoryAccount(String name, long limitBytes, MemorySource source) {
    this(name, limitBytes, source, null);
  }

  private MemoryAccount(
      String name, long limitBytes, MemorySource source, @Nullable MemoryAccount parent) {
    this.name = name;
    this.limitBytes = limitBytes;
    this.source = source;
    this.parent = parent;
  }

  /** Opens an account without a limit of its own. The caller closes it before this one. */
  public MemoryAccount openChild(String childName) {
    return openChild(childName, Long.MAX_VALUE);
  }

  /**
   * Opens an account that holds at most {@code childLimitBytes}.
   *
   * @param childName completes "the request exceeds its memory limit for ...", such as "its plan"
   */
  public MemoryAccount openChild(String childName, long childLimitBytes) {
    return new MemoryAccount(childName, childLimitBytes, source, this);
  }

  /**
   * Reserves memory that the caller cannot do without. Below a request, this blocks for less than a
   * second while other requests hold the memory, so event loops must use {@link #tryReserveBytes}.
   *
   * @throws StoreException with {@code LIMIT_EXCEEDED} if the bytes exceed the limit of this
   *     account or an ancestor, and with {@code UNAVAILABLE} if they did not become free in time
   */
  public void reserveBytes(long byteCount) {
    if (!tryReserveWithinLimits(byteCount)) {
      getRoot().awaitReservation(byteCount, () -> tryReserveWithinLimits(byteCount));
    }
  }

  /** Reserves memory that the caller can do without, unless the node is short of it. */
  public boolean tryReserveBytes(long byteCount) {
    return tryReserveBytes(byteCount, Priority.OPTIONAL);
  }

  /** Returns whether {@code byteCount} was reserved. Never blocks. */
  public boolean tryReserveBytes(long byteCount, Priority priority) {
    checkArgument(byteCount >= 0, "byteCount %s is negative", byteCount);
    if (byteCount == 0) {
      return true;
    }
    synchronized (source) {
      if (isClosed()
          || (priority != Priority.FORCED && byteCount > getRemainingBytes())
          || !source.tryAcquireBytes(byteCount, getRoot().usedBytes, priority)) {
        return false;
      }
      ownBytes += byteCount;
      addUsedBytes(byteCount);
      return true;
    }
  }

  /** Reserves memory beyond all limits, for work that must not fail, such as applying a record. */
  public void forceReserveBytes(long byteCount) {
    var _ = tryReserveBytes(byteCount, Priority.FORCED);
  }

  /** Returns {@code byteCount} of this account's own bytes. Does nothing once it is closed. */
  public void releaseBytes(long byteCount) {
    if (byteCount == 0) {
      return;
    }
    synchronized (source) {
      if (!isClosed()) {
        checkState(
            byteCount > 0 && byteCount <= ownBytes,
            "released %s of the %s bytes for %s",
            byteCount,
            ownBytes,
            name);
        ownBytes -= byteCount;
        returnBytes(byteCount);
      }
    }
  }

  /** Releases all but {@code byteCount} of this account's own bytes. */
  public void shrinkTo(long byteCount) {
    synchronized (source) {
      releaseBytes(Math.max(0, ownBytes - byteCount));
    }
  }

  /**
   * Sets the bytes of an account without children, beyond all limits, for a holder that knows only
   * its total. They are rounded to {@link #ROUNDING_BYTES}, so that most calls take no lock.
   */
  public void forceSetBytes(long exactByteCount) {
    long byteCount = (exactByteCount + ROUNDING_BYTES / 2) / ROUNDING_BYTES * ROUNDING_BYTES;
    if (byteCount == usedBytes) {
      return;
    }
    synchronized (source) {
      forceReserveBytes(Math.max(0, byteCount - ownBytes));
      shrinkTo(byteCount);
    }
  }

  public String getName() {
    return name;
  }

  /** Returns the bytes of this account and its descendants. */
  public long getUsedBytes() {
    return usedBytes;
  }

  /** Returns the lowest limit of this account and its ancestors. */
  public long getLimitBytes() {
    return parent == null ? limitBytes : Math.min(limitBytes, parent.getLimitBytes());
  }

  /** Returns how many more bytes the limits of this account and its ancestors allow. */
  public long getRemainingBytes() {
    long remainingBytes = Math.max(0, limitBytes - usedBytes);
    return parent == null ? remainingBytes : Math.min(remainingBytes, parent.getRemainingBytes());
  }

  /** Releases all bytes. Those of descendants that are still open are reported as a leak. */
  @Override
  public void close() {
    synchronized (source) {
      if (!isClosed()) {
        if (usedBytes > ownBytes) {
          getRoot().reportLeak(name, usedBytes - ownBytes);
        }
        if (usedBytes > 0) {
          returnBytes(usedBytes);
        }
      }
      ownBytes = 0;
      isClosed = true;
    }
  }

  /** Repeats {@code attempt} until it succeeds, or throws. Only requests wait. */
  void awaitReservation(long byteCount, BooleanSupplier attempt) {
    throw new StoreException(
        StoreException.Code.UNAVAILABLE,
        "%d more bytes exceed the node's limit of %d bytes for %s; see the memory setting"
            .formatted(byteCount, limitBytes, name));
  }

  void reportLeak(String accountName, long byteCount) {
    throw new IllegalStateException(
        "open children of the account for %s hold %d bytes".formatted(accountName, byteCount));
  }

  private boolean tryReserveWithinLimits(long byteCount) {
    synchronized (source) {
      if (tryReserveBytes(byteCount, Priority.REQUIRED)) {
        return true;
      }
      if (isClosed()) {
        throw new StoreException(StoreException.Code.CANCELLED, "the request has ended");
      }
      for (MemoryAccount account = this; account != null; account = account.parent) {
        if (byteCount > account.limitBytes - account.usedBytes) {
          throw new StoreException(
              StoreException.Code.LIMIT_EXCEEDED,
              "the request exceeds its memory limit of %d bytes for %s"
                  .formatted(account.limitBytes, account.name));
        }
      }
      return false;
    }
  }

  private void returnBytes(long byteCount) {
    addUsedBytes(-byteCount);
    source.returnBytes(byteCount, getRoot().usedBytes);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Writers hold the lock.
  private void addUsedBytes(long byteCount) {
    for (MemoryAccount account = this; account != null; account = account.parent) {
      account.usedBytes += byteCount;
    }
  }

  /** Returns whether this account or an ancestor is closed. */
  boolean isClosed() {
    return isClosed || (parent != null && parent.isClosed());
  }

  private MemoryAccount getRoot() {
    return parent == null ? this : parent.getRoot();
  }
}
