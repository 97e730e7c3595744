package org.nunatak.gateway.commit;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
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

  /** A longer gap between heartbeats is not an election, and may be a pause of this process. */
  private static final Duration MAX_HEARTBEAT_GAP = Duration.ofSeconds(3);

  /** After a longer pause, all keys are refused if the leader has forgotten any since it began. */
  private static final Duration LONG_PAUSE = Duration.ofSeconds(30);

  /** The time in which a resumed process reads the requests that its sockets have buffered. */
  private static final Duration SOCKET_DRAIN_DURATION = Duration.ofSeconds(10);

  private final GatewayContext context;

  // Guarded by this, like the fields of each watch.
  private final Map<TransactionId, Watch> watchesById = new LinkedHashMap<>();
  private long lastHeartbeatNanos;
  private long drainEndNanos;
  private long lastPauseCheckNanos;
  private boolean hasPausedSinceHeartbeat;
  private boolean followsLongPause;

  /** The first {@link Watch#getAbsentPosition} of a new watch. Empty before the first heartbeat. */
  private OptionalLong startPosition = OptionalLong.empty();

  /** How far the key horizon of a later leader may raise {@link #startPosition}. */
  private long startPositionLimit;

  KeyWatches(GatewayContext context) {
    this.context = context;
    lastHeartbeatNanos = context.loop().getNanoTime();
    drainEndNanos = lastHeartbeatNanos;
    lastPauseCheckNanos = lastHeartbeatNanos;
    context
        .leaderTracker()
        .addListener(_ -> {
          updateStartPosition();
          startDueLookups();
        });
  }

  /** Starts to follow {@code id}, or shares the watch of an earlier request. */
  synchronized Cancellable openWatch(TransactionId id) {
    Watch watch = watchesById.computeIfAbsent(id, Watch::new);
    watch.referenceCount++;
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
    return watch != null ? watch : new Watch(id);
  }

  /**
   * After a pause, a current heartbeat may be read before a request that is as old as the pause.
   */
  private synchronized void updateStartPosition() {
    detectPause();
    long nowNanos = context.loop().getNanoTime();
    long gapNanos = nowNanos - lastHeartbeatNanos;
    lastHeartbeatNanos = nowNanos;
    if (gapNanos > MAX_HEARTBEAT_GAP.toNanos()) {
      drainEndNanos = nowNanos + SOCKET_DRAIN_DURATION.toNanos();
      followsLongPause |= startPosition.isPresent() && hasPausedSinceHeartbeat;
    }
    hasPausedSinceHeartbeat = false;
    if (nowNanos - drainEndNanos >= 0) {
      followsLongPause = false;
      startPosition = context.leaderTracker().getExpiredKeyPosition();
    } else if (!followsLongPause) {
      startPosition =
          OptionalLong.of(
              Math.max(startPosition.orElse(0), context.leaderTracker().getKeyHorizon()));
    }
    startPositionLimit =
        followsLongPause ? 0 : context.leaderTracker().getExpiredKeyPosition().orElse(0);
  }

  /** Returns whether this or a later leader may be unable to vouch for a key that is new. */
  synchronized boolean mayRefuseNewKeys() {
    return followsLongPause
        && startPosition.orElse(0) < context.leaderTracker().getExpiredKeyPosition().orElse(0);
  }

  /** A process that only lacks a leader reads its sockets, so no request ages in them. */
  synchronized void detectPause() {
    long nowNanos = context.loop().getNanoTime();
    hasPausedSinceHeartbeat |= nowNanos - lastPauseCheckNanos > LONG_PAUSE.toNanos();
    lastPauseCheckNanos = nowNanos;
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

    /** Empty until this node has heard from a leader. */
    private OptionalLong absentPosition = startPosition;

    private long horizonLimit = startPositionLimit;

    private Watch(TransactionId id) {
      this.id = id;
    }

    /** Returns a position up to which the key has no record, unless it had already expired. */
    long getAbsentPosition() {
      synchronized (KeyWatches.this) {
        if (absentPosition.isEmpty()) {
          absentPosition = startPosition;
          horizonLimit = startPositionLimit;
        }
        long horizon = context.leaderTracker().getKeyHorizon();
        // The first heartbeat can start a call before it reaches the listener of this class.
        return Math.max(absentPosition.orElse(horizon), Math.min(horizon, horizonLimit));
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
      return context
          .leader()
          .callWith(
              LeaderMethods.FIND_OUTCOME,
              () -> new LeaderMethods.OutcomeQuery(id, getAbsentPosition()),
              timeout)
          .whenComplete((result, _) -> recordLookup(result))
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

    private void recordLookup(Submission.@Nullable Result result) {
      synchronized (KeyWatches.this) {
        isLookupRunning = false;
        if (result instanceof Submission.Outcome found) {
          outcome = found;
        } else if (result instanceof Submission.Absent(long position)) {
          absentPosition = OptionalLong.of(Math.max(getAbsentPosition(), position));
        }
      }
    }

    /** Returns whether a lookup is due. Their interval grows with the age of the request. */
    private boolean tryScheduleLookup() {
      long nowNanos = context.loop().getNanoTime();
      if (isLookupRunning || (absentPosition.isPresent() && nowNanos - nextLookupNanos < 0)) {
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
