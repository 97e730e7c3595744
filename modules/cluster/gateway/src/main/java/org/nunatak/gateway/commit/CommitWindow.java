package org.nunatak.gateway.commit;

import com.google.common.collect.Comparators;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;

/**
 * Limits the commits that this node has in flight to a few more than the number that succeeded
 * within the last {@link #TARGET_DELAY}, so that none queues for much longer at the leader. The
 * others wait here, where they delay no heartbeat and are not repeated
 * (journal/commit-admission.md). Thread-safe.
 */
final class CommitWindow {
  static final Duration TARGET_DELAY = Duration.ofMillis(100);

  /** After this time a commit leaves the window, so that one blocked range blocks no others. */
  static final Duration PERMIT_TIMEOUT = Duration.ofSeconds(2);

  /** Longer than an election. */
  static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(5);

  private static final int BASE_PERMITS_PER_CLUSTER = 512;
  private static final int MIN_BASE_PERMITS = 16;

  /** The right of one commit to start, once {@code grant} completes. */
  static final class Permit {
    final CompletableFuture<Void> grant = new CompletableFuture<>();
    private long deadlineNanos;
    private long grantNanos;
  }

  private final LongSupplier clock;
  private final IntSupplier nodeCount;

  // Guarded by this, and ordered by age.
  private final SequencedSet<Permit> waitingPermits = new LinkedHashSet<>();
  private final SequencedSet<Permit> grantedPermits = new LinkedHashSet<>();
  private final LongArrayFIFOQueue successNanos = new LongArrayFIFOQueue();

  CommitWindow(LongSupplier clock, IntSupplier nodeCount) {
    this.clock = clock;
    this.nodeCount = nodeCount;
  }

  /** Returns a permit, whose grant fails with {@code UNAVAILABLE} if it takes too long. */
  Permit requestPermit(Duration timeout) {
    Permit permit = new Permit();
    synchronized (this) {
      permit.deadlineNanos = clock.getAsLong() + Comparators.min(timeout, QUEUE_TIMEOUT).toNanos();
      waitingPermits.add(permit);
    }
    grantPermits();
    return permit;
  }

  /** Returns a granted permit that is outside the window. */
  Permit grantPermit() {
    Permit permit = new Permit();
    permit.grantNanos = clock.getAsLong();
    permit.grant.complete(null);
    return permit;
  }

  void releasePermit(Permit permit, boolean hasSucceeded) {
    synchronized (this) {
      grantedPermits.remove(permit);
      if (hasSucceeded) {
        successNanos.enqueue(clock.getAsLong());
        removeOvertakenPermits(permit);
      }
    }
    grantPermits();
  }

  /** A commit that a much later one has overtaken waits for a reservation, and not in a queue. */
  private void removeOvertakenPermits(Permit succeeded) {
    while (!grantedPermits.isEmpty()
        && succeeded.grantNanos - grantedPermits.getFirst().grantNanos >= TARGET_DELAY.toNanos()) {
      grantedPermits.removeFirst();
    }
  }

  /**
   * Applies the timeouts. Must be called periodically.
   *
   * @param isRangeUnavailable whether slow commits may be waiting for a range, and not for the
   *     leader
   */
  void expirePermits(boolean isRangeUnavailable) {
    Duration permitTimeout = isRangeUnavailable ? TARGET_DELAY : PERMIT_TIMEOUT;
    List<Permit> refused;
    synchronized (this) {
      long nowNanos = clock.getAsLong();
      grantedPermits.removeIf(permit -> nowNanos - permit.grantNanos >= permitTimeout.toNanos());
      refused =
          waitingPermits.stream().filter(permit -> nowNanos - permit.deadlineNanos >= 0).toList();
      refused.forEach(waitingPermits::remove);
    }
    for (Permit permit : refused) {
      permit.grant.completeExceptionally(
          new StoreException(
              StoreException.Code.UNAVAILABLE,
              "commits arrive faster than the cluster acknowledges them"));
    }
    grantPermits();
  }

  private void grantPermits() {
    for (Permit permit = takeNextPermit(); permit != null; permit = takeNextPermit()) {
      permit.grant.complete(null);
    }
  }

  private synchronized @Nullable Permit takeNextPermit() {
    long nowNanos = clock.getAsLong();
    while (!successNanos.isEmpty()
        && nowNanos - successNanos.firstLong() >= TARGET_DELAY.toNanos()) {
      successNanos.dequeueLong();
    }
    int basePermitCount =
        Math.max(MIN_BASE_PERMITS, BASE_PERMITS_PER_CLUSTER / Math.max(1, nodeCount.getAsInt()));
    if (waitingPermits.isEmpty()
        || grantedPermits.size() >= basePermitCount + successNanos.size()) {
      return null;
    }
    Permit permit = waitingPermits.removeFirst();
    permit.grantNanos = nowNanos;
    grantedPermits.add(permit);
    return permit;
  }
}
