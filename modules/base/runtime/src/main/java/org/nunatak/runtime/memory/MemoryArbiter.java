package org.nunatak.runtime.memory;

import java.time.Duration;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/**
 * Divides the shared memory of a node among requests. Thread-safe, and without a lock.
 *
 * <p>As memory gets short, it evicts caches, refuses optional reservations so that tables spill,
 * delays required ones, and finally cancels the largest request of the user who holds the most.
 * Large requests may fill less of the memory than small ones, which they therefore never displace.
 */
final class MemoryArbiter {
  private static final long SMALL_REQUEST_BYTES = 256 << 10;
  private static final long MEDIUM_REQUEST_BYTES = 1 << 20;

  // The part of the shared memory that requests may hold once a reservation is granted.
  private static final int OPTIONAL_PERCENT = 70;
  private static final int PREFERRED_PERCENT = 82;
  private static final int LARGE_REQUEST_PERCENT = 85;
  private static final int CLIENT_INPUT_PERCENT = 90;
  private static final int MEDIUM_REQUEST_PERCENT = 90;
  private static final int CONNECTION_PERCENT = 94;
  private static final int HEAVY_USER_PERCENT = 97;

  /**
   * Waiting requests may hold and ask for this much. The rest of a large request's part is in use.
   */
  private static final int WAITING_PERCENT = 80;

  /**
   * A request that holds more gets no optional memory, which leaves it room for its largest step.
   */
  private static final int REQUEST_OPTIONAL_PERCENT = 30;

  /** How long after a refusal the memory counts as exhausted. */
  private static final Duration EXHAUSTION_DURATION = Duration.ofSeconds(10);

  /** A user who holds more than this part of the shared memory leaves its end to the others. */
  private static final int HEAVY_USER_THRESHOLD_PERCENT = 25;

  /**
   * A user gets optional memory up to this multiple of what then remains free. So each of n users
   * gets 4/(4n+1) of it, and some is always left for one more.
   */
  private static final int USER_BYTES_PER_FREE_BYTE = 4;

  /** Waiters poll, so that a release, which every request makes, has nobody to notify. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  private static final Duration CANCELLATION_DELAY = Duration.ofMillis(250);

  /** A request, with the sizes by which it is ranked. */
  private record Candidate(RequestGrant grant, long userBytes, long requestBytes) {}

  private final LongSupplier sharedBytes;
  private final Runnable cacheTrimmer;
  private final AtomicLong usedBytes = new AtomicLong();
  private final Set<RequestGrant> largeGrants = ConcurrentHashMap.newKeySet();
  private final LongAdder refusalCount = new LongAdder();
  private final LongAdder cancellationCount = new LongAdder();

  /** The bytes that waiting requests hold, without the small ones. */
  private final AtomicLong waitingBytes = new AtomicLong();

  private volatile @Nullable Long lastRefusalNanos;

  /**
   * Creates an arbiter.
   *
   * @param sharedBytes gives the memory for requests and caches together
   * @param cacheTrimmer evicts what caches hold beyond the part that requests leave
   */
  MemoryArbiter(LongSupplier sharedBytes, Runnable cacheTrimmer) {
    this.sharedBytes = sharedBytes;
    this.cacheTrimmer = cacheTrimmer;
  }

  long getUsedBytes() {
    return usedBytes.get();
  }

  long getRefusalCount() {
    return refusalCount.sum();
  }

  long getCancellationCount() {
    return cancellationCount.sum();
  }

  boolean tryGrowGrant(RequestGrant grant, long oldBytes, long newBytes, Priority priority) {
    long byteCount = newBytes - oldBytes;
    long userBytes = grant.user.addMemoryBytes(byteCount);
    if (priority == Priority.FORCED) {
      usedBytes.addAndGet(byteCount);
    } else if (userBytes > grant.user.getLimits().memoryBytes()
        || displacesRequiredMemory(grant, newBytes, userBytes, priority)
        || !(tryAddBytes(byteCount, computeUsedLimit(oldBytes, newBytes, userBytes, priority))
            || tryAddGuaranteedBytes(byteCount, newBytes, priority))) {
      grant.user.addMemoryBytes(-byteCount);
      return false;
    }
    if (oldBytes <= MEDIUM_REQUEST_BYTES && newBytes > MEDIUM_REQUEST_BYTES) {
      largeGrants.add(grant);
    }
    relieveShortage();
    return true;
  }

  /**
   * Evicts caches, and cancels a request if forced reservations have exceeded the shared memory.
   */
  void relieveShortage() {
    cacheTrimmer.run();
    long excessBytes = usedBytes.get() - sharedBytes.getAsLong();
    if (excessBytes > 0) {
      var _ = cancelLargestRequest(excessBytes, _ -> true);
    }
  }

  void shrinkGrant(RequestGrant grant, long oldBytes, long newBytes) {
    grant.user.addMemoryBytes(newBytes - oldBytes);
    usedBytes.addAndGet(newBytes - oldBytes);
    if (oldBytes > MEDIUM_REQUEST_BYTES && newBytes <= MEDIUM_REQUEST_BYTES) {
      largeGrants.remove(grant);
    }
  }

  /** A request must not fail at a limit that memory it could do without has filled. */
  private boolean displacesRequiredMemory(
      RequestGrant grant, long requestBytes, long userBytes, Priority priority) {
    return (priority == Priority.OPTIONAL || priority == Priority.PREFERRED)
        && (requestBytes > sharedBytes.getAsLong() / 100 * REQUEST_OPTIONAL_PERCENT
            || userBytes > grant.user.getLimits().memoryBytes() / 2);
  }

  private boolean tryAddBytes(long byteCount, long usedLimit) {
    for (long used = usedBytes.get(); used + byteCount <= usedLimit; used = usedBytes.get()) {
      if (usedBytes.compareAndSet(used, used + byteCount)) {
        return true;
      }
    }
    return false;
  }

  /** Small requests and connections keep their part even if forced reservations have taken it. */
  private boolean tryAddGuaranteedBytes(long byteCount, long newBytes, Priority priority) {
    // All connections share one grant.
    boolean isSmall =
        priority == Priority.CONNECTION
            ? newBytes <= MEDIUM_REQUEST_BYTES
            : priority == Priority.REQUIRED && newBytes <= SMALL_REQUEST_BYTES;
    if (!isSmall) {
      return false;
    }
    long largeBytes = largeGrants.stream().mapToLong(RequestGrant::getGrantedBytes).sum();
    return tryAddBytes(
        byteCount, largeBytes + sharedBytes.getAsLong() / 100 * (100 - MEDIUM_REQUEST_PERCENT));
  }

  private long computeUsedLimit(long oldBytes, long newBytes, long userBytes, Priority priority) {
    long onePercent = sharedBytes.getAsLong() / 100;
    return switch (priority) {
      case OPTIONAL -> OPTIONAL_PERCENT * onePercent - userBytes / USER_BYTES_PER_FREE_BYTE;
      case PREFERRED -> PREFERRED_PERCENT * onePercent - userBytes / USER_BYTES_PER_FREE_BYTE;
      case CLIENT_INPUT -> CLIENT_INPUT_PERCENT * onePercent;
      case CONNECTION -> CONNECTION_PERCENT * onePercent;
      case REQUIRED ->
          onePercent
              * getRequiredPercent(
                  oldBytes, newBytes, userBytes > HEAVY_USER_THRESHOLD_PERCENT * onePercent);
      case FORCED -> Long.MAX_VALUE;
    };
  }

  private int getRequiredPercent(long oldBytes, long newBytes, boolean isHeavyUser) {
    if (newBytes <= SMALL_REQUEST_BYTES) {
      return isHeavyUser ? HEAVY_USER_PERCENT : 100;
    }
    if (isHeavyUser && oldBytes <= SMALL_REQUEST_BYTES && waitingBytes.get() > 0) {
      // New requests would otherwise take all released memory, and no started one would finish.
      return OPTIONAL_PERCENT;
    }
    return newBytes <= MEDIUM_REQUEST_BYTES || !isHeavyUser
        ? MEDIUM_REQUEST_PERCENT
        : LARGE_REQUEST_PERCENT;
  }

  /** Repeats {@code attempt}, which adds {@code byteCount} to {@code grant}, until it succeeds. */
  void awaitReservation(RequestGrant grant, long byteCount, BooleanSupplier attempt) {
    long startNanos = System.nanoTime();
    RequestGrant.Wait wait = grant.startWait(startNanos);
    long heldBytes =
        wait.isFirst() && grant.getGrantedBytes() > SMALL_REQUEST_BYTES
            ? grant.getGrantedBytes()
            : 0;
    // The newest waiter must fit beside the older ones, which can then proceed in reverse order.
    long olderBytes = waitingBytes.getAndAdd(heldBytes);
    try {
      if (heldBytes > 0
          && olderBytes > 0
          && olderBytes + heldBytes + byteCount > sharedBytes.getAsLong() / 100 * WAITING_PERCENT
          && !cancelLargerRequest(grant, byteCount)) {
        throw refuseReservation(grant, byteCount);
      }
      // Read before each attempt, so that a release just after it causes no second cancellation.
      boolean isReleasePending = false;
      do {
        grant.findDeadline().ifPresent(Deadline::checkActive);
        long nowNanos = System.nanoTime();
        if (nowNanos - wait.endNanos() >= 0) {
          throw refuseReservation(grant, byteCount);
        }
        if (!isReleasePending && nowNanos - startNanos >= CANCELLATION_DELAY.toNanos()) {
          var _ = cancelLargerRequest(grant, byteCount);
        }
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        isReleasePending = sumCancelledBytes() >= byteCount;
      } while (!attempt.getAsBoolean());
    } finally {
      waitingBytes.addAndGet(-heldBytes);
      grant.finishWait(System.nanoTime());
    }
  }

  boolean isExhausted() {
    Long nanos = lastRefusalNanos;
    return nanos != null && System.nanoTime() - nanos < EXHAUSTION_DURATION.toNanos();
  }

  /** Counts a refusal for lack of shared memory, and returns its message. */
  String recordRefusal() {
    refusalCount.increment();
    lastRefusalNanos = System.nanoTime();
    return describeShortage();
  }

  String describeShortage() {
    return "other requests hold the node's memory for requests, which is %d bytes; see the memory setting"
        .formatted(sharedBytes.getAsLong());
  }

  private StoreException refuseReservation(RequestGrant grant, long byteCount) {
    return new StoreException(StoreException.Code.UNAVAILABLE, recordRefusal(grant, byteCount));
  }

  /** Returns why {@code grant} did not get {@code byteCount}. */
  String recordRefusal(RequestGrant grant, long byteCount) {
    if (exceedsUserLimit(grant, byteCount)) {
      return "the requests of %s hold their memory limit of %d bytes (user-limits)"
          .formatted(grant.user.getName(), grant.user.getLimits().memoryBytes());
    }
    String shortageMessage = recordRefusal();
    long requiredBytes = grant.getGrantedBytes() + Math.max(byteCount, RequestGrant.QUANTUM_BYTES);
    long availableBytes = sharedBytes.getAsLong() / 100 * LARGE_REQUEST_PERCENT;
    return requiredBytes <= availableBytes
        ? shortageMessage
        : ("the request needs %d bytes of memory, but the log and replication currently leave %d"
                + " for large requests; see the memory setting")
            .formatted(requiredBytes, availableBytes);
  }

  private static boolean exceedsUserLimit(RequestGrant grant, long byteCount) {
    return grant.user.getMemoryBytes() + byteCount + RequestGrant.QUANTUM_BYTES
        > grant.user.getLimits().memoryBytes();
  }

  /**
   * Cancels a request only for one that is clearly smaller, or whose user holds clearly less. Equal
   * requests would otherwise cancel each other, and none would finish.
   */
  private boolean cancelLargerRequest(RequestGrant waiter, long byteCount) {
    return !exceedsUserLimit(waiter, byteCount)
        && cancelLargestRequest(
            byteCount,
            candidate ->
                candidate.grant.user == waiter.user
                    ? candidate.requestBytes > 2 * (waiter.getGrantedBytes() + byteCount)
                    : candidate.userBytes > 2 * (waiter.user.getMemoryBytes() + byteCount));
  }

  /** Returns whether cancelled requests are about to release memory toward {@code byteCount}. */
  private boolean cancelLargestRequest(long byteCount, Predicate<Candidate> isEligible) {
    if (sumCancelledBytes() >= byteCount) {
      return true;
    }
    return largeGrants.stream()
        .filter(grant -> grant.findDeadline().filter(Deadline::isSheddable).isPresent())
        .map(grant -> new Candidate(grant, grant.user.getMemoryBytes(), grant.getGrantedBytes()))
        .filter(isEligible)
        .max(
            Comparator.comparingLong(Candidate::userBytes)
                .thenComparingLong(Candidate::requestBytes))
        .filter(this::tryCancelRequest)
        .isPresent();
  }

  private long sumCancelledBytes() {
    return largeGrants.stream()
        .filter(grant -> grant.findDeadline().filter(Deadline::isCancelled).isPresent())
        .mapToLong(RequestGrant::getGrantedBytes)
        .sum();
  }

  private boolean tryCancelRequest(Candidate candidate) {
    String reason =
        ("the request was cancelled for smaller ones: it held %d bytes of the node's memory for"
                + " requests, which is %d bytes; see the memory setting")
            .formatted(candidate.requestBytes, sharedBytes.getAsLong());
    if (candidate.grant.findDeadline().orElseThrow().tryShed(reason)) {
      cancellationCount.increment();
      return true;
    }
    return false;
  }
}
