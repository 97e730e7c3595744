package org.nunatak.sequencer.coordination;

import static org.nunatak.sequencer.time.ClusterClock.SKEW_LIMIT_MILLIS;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.nunatak.protocol.ClockState;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LogRecord;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.committed.HistoryServer;
import org.nunatak.sequencer.leader.AcknowledgementTracker;
import org.nunatak.sequencer.leader.LeaderContext;
import org.nunatak.sequencer.time.ClusterClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the state of the {@link ClusterClock} in the log. A time names a snapshot only after a
 * committed record has closed it, so no later leader or clock can add a commit at or before it.
 */
public final class TimeCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(TimeCoordinator.class);

  private final LeaderContext context;
  private final AcknowledgementTracker acknowledgements;
  private final ClusterClock clock;
  private boolean hasCheckedSteps;

  /** The position of this leadership's last record that abandons times, or 0. */
  private long abandonmentPosition;

  public TimeCoordinator(LeaderContext context, AcknowledgementTracker acknowledgements) {
    this.context = context;
    this.acknowledgements = acknowledgements;
    clock = context.appender().getClock();
  }

  /**
   * Records a jump of the voters' median, its correction, the end of unknown times, or the time of
   * an idle cluster.
   */
  public void tick() {
    boolean isKnown = clock.readRecordTime().isPresent();
    clock.checkRecordedTime().ifPresent(this::correctTime);
    checkSteps();
    if (isKnown && (clock.isRecordDue() || context.committedLog().getTimes().hasOpenInterval())) {
      context.appender().appendClockState();
    } else {
      context.appender().appendClockChange();
    }
  }

  /** Returns the cluster's time, or fails with {@code INVALID_INPUT} while that is unknown. */
  public long readKnownTime() {
    return clock
        .readTime()
        .orElseThrow(() ->
            new StoreException(
                StoreException.Code.INVALID_INPUT,
                "the cluster's time is unknown, because too few log voters answer, or only two and their clocks"
                    + " disagree. Name the snapshot by its timestamp"));
  }

  /** Lets no time name a snapshot from a period in which the clock had another setting. */
  private void checkSteps() {
    hasCheckedSteps = true;
    clock
        .checkSteps(context.appender().getLastPosition())
        .ifPresent(position -> {
          abandonmentPosition = context.appender().append(new LogRecord.AbandonTimes(position));
          if (context.getState().getMetadata().getClusterVersion() >= 6) {
            clock.recordRevertedRange(
                new LeaderMethods.SnapshotRange(position, abandonmentPosition));
          }
        });
  }

  private void correctTime(long nowMillis) {
    LOGGER.warn(
        "the cluster's clock was ahead; commit times return from {} to {}",
        Instant.ofEpochMilli(clock.getLastRecordMillis()),
        Instant.ofEpochMilli(nowMillis));
    clock.acceptCorrection(context.appender().getLastPosition());
    clock.reopenTime(nowMillis);
    // Voters interpret a correction by the preceding state, whose record may be released earlier.
    context.appender().appendClockState();
    clock.correctTime(nowMillis);
    context.appender().appendClockState();
  }

  /** Returns the snapshot that {@code epochMillis} names, once every new snapshot includes it. */
  public CompletableFuture<Long> findSnapshot(long epochMillis, HistoryServer history) {
    if (!hasCheckedSteps) {
      // The clock may have returned to an earlier setting before this leadership.
      tick();
    }
    return waitForTime(epochMillis)
        .thenCompose(_ -> closeTime(epochMillis))
        .thenCompose(_ -> history.findSnapshot(epochMillis))
        .thenComposeAsync(
            snapshot -> acknowledgements.waitForVisibility(snapshot).thenApply(_ -> snapshot),
            context.loop());
  }

  /** Completes once the median has passed {@code epochMillis}, or at once if that is far ahead. */
  private CompletableFuture<Empty> waitForTime(long epochMillis) {
    long nowMillis = readKnownTime();
    if (epochMillis < nowMillis || epochMillis > nowMillis + SKEW_LIMIT_MILLIS) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    CompletableFuture<Empty> future = new CompletableFuture<>();
    context
        .loop()
        .schedule(
            Duration.ofMillis(epochMillis - nowMillis + 1), () -> future.complete(Empty.INSTANCE));
    return future;
  }

  private CompletableFuture<Empty> closeTime(long epochMillis) {
    long nowMillis = readKnownTime();
    boolean isClosed = context.committedLog().getTimes().getClockState().isClosed(epochMillis);
    // Such a time is closed only because a later one is, and precedes commits that are now past.
    ClockState.Jump jump = clock.getState().findJump(epochMillis);
    boolean isInUncorrectedJump = jump != null && nowMillis < jump.toMillis();
    if (clock.isBehindLog(nowMillis) && (!isClosed || isInUncorrectedJump)) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "the cluster's clock went back from %s to %s. Name the snapshot by its timestamp"
              .formatted(
                  Instant.ofEpochMilli(clock.getLastRecordMillis()),
                  Instant.ofEpochMilli(nowMillis)));
    }
    if (isClosed) {
      return context.appender().waitForCommit(abandonmentPosition).thenApply(_ -> Empty.INSTANCE);
    }
    if (context.appender().isClosed()) {
      throw new StoreException(StoreException.Code.WRONG_NODE, "the node is no longer the leader");
    }
    if (!context.nodes().isMajorityReachable() || context.appender().isOverloaded()) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "the first use of the time %s needs a log record, and the cluster takes no writes"
              .formatted(Instant.ofEpochMilli(epochMillis)));
    }
    if (epochMillis > nowMillis + SKEW_LIMIT_MILLIS) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "the time %s is in the future: the cluster's time is %s"
              .formatted(Instant.ofEpochMilli(epochMillis), Instant.ofEpochMilli(nowMillis)));
    }
    if (jump != null) {
      // The jump may be the return of the clock to an earlier setting since the last tick.
      checkSteps();
    }
    clock.closeTime(epochMillis);
    context.appender().appendClockChange();
    return context.appender().waitForLastCommit();
  }
}
