package org.nunatak.runtime.memory;

import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.admission.UserUsage;

/**
 * What the {@link MemoryArbiter} has granted to one request. It changes in whole quanta, so most
 * reservations touch nothing that requests share. The request's accounts call it under their lock.
 */
final class RequestGrant implements MemorySource {
  static final long QUANTUM_BYTES = 32 << 10;

  /** Leaves time to answer with 503 within a second. */
  private static final Duration DEFAULT_WAIT_TIMEOUT = Duration.ofMillis(800);

  /** Time without a wait earns this multiple of time to wait, up to the timeout. */
  private static final int WAIT_CREDIT_FACTOR = 4;

  /** {@code isFirst} tells whether no other thread of the request is waiting. */
  record Wait(long endNanos, boolean isFirst) {}

  final UserUsage user;
  private volatile @Nullable Deadline deadline;
  volatile Duration waitTimeout = DEFAULT_WAIT_TIMEOUT;

  private final MemoryArbiter arbiter;
  private volatile long grantedBytes;

  // Guarded by this.
  private int waiterCount;
  private long waitStartNanos;
  private long waitEndNanos;
  private long spentWaitNanos;

  RequestGrant(MemoryArbiter arbiter, UserUsage user) {
    this.arbiter = arbiter;
    this.user = user;
  }

  void setDeadline(Deadline newDeadline) {
    deadline = newDeadline;
  }

  /** Returns nothing until the request has a deadline. */
  Optional<Deadline> findDeadline() {
    return Optional.ofNullable(deadline);
  }

  long getGrantedBytes() {
    return grantedBytes;
  }

  /** Waits in close succession share one timeout, since a request may grow in many steps. */
  synchronized Wait startWait(long nowNanos) {
    if (waiterCount++ == 0) {
      if (spentWaitNanos > 0) {
        spentWaitNanos =
            Math.max(0, spentWaitNanos - WAIT_CREDIT_FACTOR * (nowNanos - waitEndNanos));
      }
      waitStartNanos = nowNanos;
    }
    return new Wait(nowNanos + waitTimeout.toNanos() - spentWaitNanos, waiterCount == 1);
  }

  synchronized void finishWait(long nowNanos) {
    if (--waiterCount == 0) {
      spentWaitNanos = Math.min(waitTimeout.toNanos(), spentWaitNanos + nowNanos - waitStartNanos);
      waitEndNanos = nowNanos;
    }
  }

  @Override
  public boolean tryAcquireBytes(long byteCount, long heldBytes, Priority priority) {
    long requiredBytes = roundUp(heldBytes + byteCount);
    if (requiredBytes > grantedBytes) {
      if (!arbiter.tryGrowGrant(this, grantedBytes, requiredBytes, priority)) {
        return false;
      }
      grantedBytes = requiredBytes;
    }
    return true;
  }

  @Override
  public void returnBytes(long byteCount, long heldBytes) {
    // One spare quantum absorbs reservations that come and go.
    long keptBytes = heldBytes == 0 ? 0 : roundUp(heldBytes) + QUANTUM_BYTES;
    if (keptBytes < grantedBytes) {
      arbiter.shrinkGrant(this, grantedBytes, keptBytes);
      grantedBytes = keptBytes;
    }
  }

  private static long roundUp(long byteCount) {
    return Math.ceilDiv(byteCount, QUANTUM_BYTES) * QUANTUM_BYTES;
  }
}
