package org.nunatak.gateway.commit;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.GatewayContext;
import org.nunatak.gateway.context.SubmissionAttempts;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.TransactionId;
import org.nunatak.runtime.Cancellable;

/**
 * Follows the idempotency keys of the running requests. A key that was valid when a request arrived
 * may expire before it is submitted, so its outcome is looked up meanwhile and kept. Thread-safe.
 */
final class KeyWatches {
  private static final Duration FIRST_LOOKUP_DELAY = Duration.ofSeconds(2);
  private static final Duration MAX_LOOKUP_INTERVAL = Duration.ofSeconds(30);

  private final GatewayContext context;

  /** The watermark that an earlier process stored, so its keys expired before any request. */
  private final long initialExpiredPosition;

  // Guarded by this, like the fields of each watch.
  private final Map<TransactionId, Watch> watchesById = new LinkedHashMap<>();

  KeyWatches(GatewayContext context) {
    this.context = context;
    initialExpiredPosition = context.getState().getWatermark();
    context.leaderTracker().addListener(_ -> startDueLookups());
  }

  /** Like the other form, for a request that originates now. */
  Cancellable openWatch(TransactionId id) {
    return openWatch(id, getExpiredPosition());
  }

  /**
   * Starts to follow {@code id}, or shares the watch of another request.
   *
   * @param expiredPosition a position through which keys had expired before the request arrived
   */
  synchronized Cancellable openWatch(TransactionId id, long expiredPosition) {
    Watch watch = watchesById.computeIfAbsent(id, Watch::new);
    watch.addRequest(expiredPosition);
    AtomicBoolean isOpen = new AtomicBoolean(true);
    return () -> {
      if (isOpen.getAndSet(false)) {
        releaseWatch(watch);
      }
    };
  }

  private synchronized void releaseWatch(Watch watch) {
    if (--watch.referenceCount == 0) {
      watchesById.remove(watch.id);
    }
  }

  /**
   * Returns the open watch of {@code id}, or one that starts now and makes no lookups by itself.
   */
  synchronized Watch getWatch(TransactionId id) {
    Watch watch = watchesById.get(id);
    if (watch == null) {
      watch = new Watch(id);
      watch.addRequest(getExpiredPosition());
    }
    return watch;
  }

  private long getExpiredPosition() {
    return context.leaderTracker().getExpiredKeyPosition().orElse(0);
  }

  private void startDueLookups() {
    List<Watch> dueWatches;
    synchronized (this) {
      dueWatches = watchesById.values().stream().filter(Watch::tryScheduleLookup).toList();
    }
    dueWatches.forEach(watch -> watch.lookUpOutcome(MAX_LOOKUP_INTERVAL));
  }

  /** What this node knows of one key. */
  final class Watch {
    private final TransactionId id;
    private final long startNanos = context.loop().getNanoTime();
    private long nextLookupNanos = startNanos + FIRST_LOOKUP_DELAY.toNanos();
    private int referenceCount;
    private boolean isLookupRunning;
    private boolean isOutcomeLost;
    private Submission.@Nullable Outcome outcome;

    /** The lowest expired position of the requests that have shared this watch. */
    private long startPosition = Long.MAX_VALUE;

    /** The key has no outcome in (startPosition, absentPosition]. */
    private long absentPosition;

    private Watch(TransactionId id) {
      this.id = id;
    }

    private void addRequest(long expiredPosition) {
      referenceCount++;
      long position = Math.max(expiredPosition, initialExpiredPosition);
      if (position < startPosition) {
        startPosition = position;
        absentPosition = position;
      }
    }

    /** Returns a position up to which the key has no record, unless it had already expired. */
    long getAbsentPosition() {
      synchronized (KeyWatches.this) {
        return absentPosition;
      }
    }

    /** Returns the outcome or its absence. Fails with {@code TIMEOUT} if neither can be known. */
    CompletableFuture<Submission.Result> lookUpOutcome(Duration timeout) {
      synchronized (KeyWatches.this) {
        if (outcome != null) {
          return CompletableFuture.completedFuture(outcome);
        }
        isLookupRunning = true;
      }
      long afterPosition = getAbsentPosition();
      return context
          .leader()
          .callWithTerm(
              LeaderMethods.FIND_OUTCOME,
              term -> new LeaderMethods.OutcomeQuery(id, afterPosition, term),
              timeout)
          .whenComplete((result, _) -> recordLookup(afterPosition, result))
          .thenApply(result -> result instanceof Submission.Unknown ? getKeptOutcome() : result);
    }

    /** Returns the outcome that the leader no longer has, or throws that it is unknown. */
    Submission.Outcome getKeptOutcome() {
      synchronized (KeyWatches.this) {
        if (outcome == null) {
          isOutcomeLost = true;
          throw SubmissionAttempts.createUnknownOutcomeException(
              "its idempotency key may have been used, in a part of the log that is no longer"
                  + " retained; this attempt applied nothing");
        }
        return outcome;
      }
    }

    /** Returns whether {@link #getKeptOutcome} has thrown, and would again. */
    boolean isOutcomeLost() {
      synchronized (KeyWatches.this) {
        return isOutcomeLost && outcome == null;
      }
    }

    private void recordLookup(long afterPosition, Submission.@Nullable Result result) {
      synchronized (KeyWatches.this) {
        isLookupRunning = false;
        if (result instanceof Submission.Outcome found) {
          outcome = found;
        } else if (result instanceof Submission.Absent(long position)
            && afterPosition <= absentPosition) {
          absentPosition = Math.max(absentPosition, position);
        }
      }
    }

    /** Returns whether a lookup is due. Their interval grows with the age of the request. */
    private boolean tryScheduleLookup() {
      long nowNanos = context.loop().getNanoTime();
      if (isLookupRunning || nowNanos - nextLookupNanos < 0) {
        return false;
      }
      nextLookupNanos =
          nowNanos
              + Math.clamp(
                  nowNanos - startNanos,
                  FIRST_LOOKUP_DELAY.toNanos(),
                  MAX_LOOKUP_INTERVAL.toNanos());
      return true;
    }
  }
}
