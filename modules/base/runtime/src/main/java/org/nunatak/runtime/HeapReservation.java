package org.nunatak.runtime;

import java.time.Duration;

/**
 * The bytes of a {@link TermHeap} that one step of a request holds. It belongs to the thread that
 * creates it, which must close it before it waits for other threads of the request.
 */
public final class HeapReservation implements AutoCloseable {
  /** So many bytes need no grant, so that small queries touch no shared counter. */
  private static final long UNACCOUNTED_BYTES = 128 << 10;

  /** Bytes are acquired and released in multiples of this. */
  private static final long GRANT_STEP_BYTES = 64 << 10;

  private static final Duration DEFAULT_STALL_TIMEOUT = Duration.ofSeconds(1);

  private final TermHeap heap;
  private final TermHeap.Grant grant;
  private long usedBytes;
  private long grantedBytes;

  /** Creates an empty reservation for the request that has {@code deadline}. */
  public HeapReservation(Deadline deadline) {
    this(TermHeap.PROCESS, deadline, DEFAULT_STALL_TIMEOUT);
  }

  /** {@code stallTimeout} is the longest wait for any one overdraft of another request. */
  public HeapReservation(TermHeap heap, Deadline deadline, Duration stallTimeout) {
    this.heap = heap;
    grant = new TermHeap.Grant(deadline, stallTimeout);
  }

  /** Returns how many more bytes this reservation may have. */
  public long getRemainingBytes() {
    return heap.getThreadLimitBytes() - usedBytes;
  }

  /**
   * Adds {@code byteCount}, before the caller allocates it. Waits while other threads hold the
   * memory. Fails with {@code UNAVAILABLE} after the stall timeout, and with {@code LIMIT_EXCEEDED}
   * if one thread may not hold so much.
   */
  public void reserveBytes(long byteCount) {
    if (byteCount > getRemainingBytes()) {
      throw heap.createLimitFailure();
    }
    if (usedBytes + byteCount > UNACCOUNTED_BYTES + grantedBytes) {
      long requiredBytes = getRequiredGrant(usedBytes + byteCount);
      heap.acquireBytes(grant, requiredBytes - grantedBytes);
      grantedBytes = requiredBytes;
    }
    usedBytes += byteCount;
  }

  public void releaseBytes(long byteCount) {
    usedBytes -= byteCount;
    long requiredBytes = getRequiredGrant(usedBytes);
    if (requiredBytes < grantedBytes) {
      heap.releaseBytes(grant, grantedBytes - requiredBytes);
      grantedBytes = requiredBytes;
    }
  }

  @Override
  public void close() {
    releaseBytes(usedBytes);
  }

  private static long getRequiredGrant(long byteCount) {
    return Math.ceilDiv(Math.max(0, byteCount - UNACCOUNTED_BYTES), GRANT_STEP_BYTES)
        * GRANT_STEP_BYTES;
  }
}
