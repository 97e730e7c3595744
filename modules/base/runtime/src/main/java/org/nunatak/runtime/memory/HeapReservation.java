package org.nunatak.runtime.memory;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;

/**
 * The part of a request's account that one step holds while it decodes, computes or writes terms.
 * It belongs to the thread that creates it, which must close it before it waits for other threads
 * of the request.
 */
public final class HeapReservation implements AutoCloseable {
  /** So many bytes come from the headroom, so that the steps of short queries take no lock. */
  private static final long UNACCOUNTED_BYTES = 128 << 10;

  /** Bytes are acquired and released in multiples of this. */
  private static final long GRANT_STEP_BYTES = 64 << 10;

  /** A step may hold this part of the heap. Longer arrays rarely find contiguous space. */
  private static final int HEAP_DIVISOR = 4;

  private final Thread owner = Thread.currentThread();
  private final Deadline deadline;

  private final boolean isForced;
  private @Nullable MemoryAccount account;
  private long usedBytes;
  private long grantedBytes;
  private long exclusiveBytes;

  /** Creates an empty reservation for the request that has {@code deadline}. */
  public HeapReservation(Deadline deadline) {
    this(deadline, /* isForced= */ false);
  }

  private HeapReservation(Deadline deadline, boolean isForced) {
    this.deadline = deadline;
    this.isForced = isForced;
  }

  /**
   * Creates a reservation for a step that grows by an unknown amount, and could therefore starve
   * among others like it. All such steps of a node take turns like the threads of one request,
   * until their {@code deadline}. Their memory is then always granted.
   */
  public static HeapReservation createForced(Deadline deadline) {
    return new HeapReservation(deadline, /* isForced= */ true);
  }

  /** Returns how many more bytes this reservation may have. */
  public long getRemainingBytes() {
    return getLimitBytes() - usedBytes;
  }

  /**
   * Adds {@code byteCount} before the caller allocates it; see {@link MemoryAccount#reserveBytes}.
   */
  public void reserveBytes(long byteCount) {
    if (usedBytes + byteCount > UNACCOUNTED_BYTES + grantedBytes) {
      growGrant(getRequiredGrant(usedBytes + byteCount) - grantedBytes);
    }
    usedBytes += byteCount;
  }

  /**
   * Runs {@code copier}, which copies {@code byteCount} reserved bytes and drops the originals.
   * Both together may exceed the limit of a step, but not that of a request.
   */
  public <T> T copyBytes(long byteCount, Supplier<T> copier) {
    if (byteCount <= getRemainingBytes() || byteCount > getRequest().getLimitBytes() / 2) {
      reserveBytes(byteCount);
      try {
        return copier.get();
      } finally {
        releaseBytes(byteCount);
      }
    }
    RequestAccount request = getRequest();
    try (RequestAccount copy = request.getNode().openRequest(request.getUser())) {
      copy.setDeadline(deadline);
      copy.reserveBytes(byteCount);
      return copier.get();
    }
  }

  public void releaseBytes(long byteCount) {
    usedBytes -= byteCount;
    long excessBytes = grantedBytes - getRequiredGrant(usedBytes);
    if (excessBytes > 0) {
      grantedBytes -= excessBytes;
      getAccount().releaseBytes(excessBytes);
      releaseStepBytes(excessBytes);
    }
  }

  @Override
  public void close() {
    releaseBytes(usedBytes);
  }

  private void growGrant(long byteCount) {
    if (getRequest().getStepMemory().acquireBytes(owner, byteCount, deadline)) {
      exclusiveBytes += byteCount;
    }
    try {
      if (isForced) {
        getAccount().forceReserveBytes(byteCount);
      } else {
        getAccount().reserveBytes(byteCount);
      }
    } catch (RuntimeException failure) {
      releaseStepBytes(byteCount);
      throw failure;
    }
    grantedBytes += byteCount;
  }

  private void releaseStepBytes(long byteCount) {
    exclusiveBytes = getRequest().getStepMemory().releaseBytes(byteCount, exclusiveBytes);
  }

  private RequestAccount getRequest() {
    return isForced ? deadline.getMemory().getNode().getForcedStepAccount() : deadline.getMemory();
  }

  private MemoryAccount getAccount() {
    if (account == null) {
      account =
          getRequest()
              .openChild("the strings that it needs at once", getLimitBytes() - UNACCOUNTED_BYTES);
    }
    return account;
  }

  private long getLimitBytes() {
    return getRequest().getNode().getHeapBytes() / HEAP_DIVISOR;
  }

  private static long getRequiredGrant(long byteCount) {
    return Math.ceilDiv(Math.max(0, byteCount - UNACCOUNTED_BYTES), GRANT_STEP_BYTES)
        * GRANT_STEP_BYTES;
  }
}
