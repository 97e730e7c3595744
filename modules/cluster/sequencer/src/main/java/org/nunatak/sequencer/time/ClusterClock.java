package org.nunatak.sequencer.time;

import java.time.Duration;
import java.util.Objects;
import java.util.OptionalLong;
import org.nunatak.protocol.ClockSettings;
import org.nunatak.protocol.ClockState;
import org.nunatak.protocol.LeaderMethods;

/**
 * Assigns the times of one leadership's records: the median of the voters' clocks, but at least the
 * time of the previous record. Only {@link #correctTime} lowers that bound.
 */
public final class ClusterClock {
  /** A smaller error is not corrected: the times of records stand still until it has elapsed. */
  private static final long MINIMUM_JUMP_MILLIS = Duration.ofMinutes(1).toMillis();

  /**
   * A new leader sees the time since the last record as a jump, so this is less than {@link
   * #MINIMUM_JUMP_MILLIS} by more than an election takes. It exceeds the default interval of
   * checkpoints, which also have a time.
   */
  private static final long MAXIMUM_RECORD_INTERVAL_MILLIS = Duration.ofSeconds(40).toMillis();

  /** Clocks that differ by no more than this agree. */
  public static final long SKEW_LIMIT_MILLIS = 1000;

  private final VoterClocks voterClocks;
  private final ClockSteps steps;
  private final ClockReference reference;
  private ClockState state;
  private long lastRecordMillis;
  private long lastReadMillis;

  private boolean hasReadTime;

  /**
   * Continues after the last record of the log.
   *
   * @param lastRecordMillis the time of that record, or 0 if no record has one
   */
  public ClusterClock(
      VoterClocks voterClocks, ClockReference reference, ClockState state, long lastRecordMillis) {
    this.voterClocks = voterClocks;
    steps =
        new ClockSteps(
            voterClocks::readMonotonicMillis,
            voterClocks::estimateMonotonicClocks,
            Objects.requireNonNullElse(state.settings(), ClockSettings.INITIAL));
    this.reference = reference;
    this.state = state;
    this.lastRecordMillis = lastRecordMillis;
    lastReadMillis = lastRecordMillis;
  }

  /** Returns the cluster's time, unless the voters' clocks and the reference leave it unknown. */
  public OptionalLong readTime() {
    OptionalLong time = estimateTime();
    if (time.isPresent()) {
      long nowMillis = time.getAsLong();
      long reachedMillis = Math.max(lastReadMillis, lastRecordMillis);
      long jumpStartMillis = reachedMillis;
      if (!hasReadTime) {
        hasReadTime = true;
        // An outage that a monotonic clock has measured is no jump, so no correction enters it.
        long expectedMillis = steps.resumeMonotonicTime(nowMillis).orElse(reachedMillis);
        jumpStartMillis = Math.max(reachedMillis, expectedMillis - SKEW_LIMIT_MILLIS);
      }
      if (lastRecordMillis != 0 && nowMillis - jumpStartMillis > MINIMUM_JUMP_MILLIS) {
        state = state.withJump(new ClockState.Jump(jumpStartMillis, nowMillis)).withOpenLastJump();
      }
      if (lastRecordMillis != 0 && lastReadMillis - nowMillis > SKEW_LIMIT_MILLIS) {
        // Times that the clock shows twice are treated alike, whether or not a record has them.
        lastRecordMillis = reachedMillis;
      }
      if (state.isUnknown() && !isBehindLog(nowMillis)) {
        state = state.withUnknownTime(false);
      }
      lastReadMillis = nowMillis;
    }
    return time;
  }

  private OptionalLong estimateTime() {
    long[] times = voterClocks.estimateTimes();
    long lowerMillis = times[(times.length - 1) / 2];
    long upperMillis = times[times.length / 2];
    if (times.length == 2 && upperMillis - lowerMillis > SKEW_LIMIT_MILLIS) {
      long localMillis = voterClocks.readLocalMillis();
      long remoteMillis =
          localMillis - lowerMillis < upperMillis - localMillis ? upperMillis : lowerMillis;
      // One of the two is right, so the true time is not outside them.
      return reference.advanceTime(localMillis, remoteMillis).stream()
          .map(epochMillis -> Math.clamp(epochMillis, lowerMillis, upperMillis))
          .findFirst();
    }
    long medianMillis =
        lastReadMillis - lowerMillis <= upperMillis - lastReadMillis ? lowerMillis : upperMillis;
    if (voterClocks.areMostSamplesOutdated()) {
      // Their estimates stand still, and would give commits a time before their requests.
      return reference.advanceTime(voterClocks.readLocalMillis(), medianMillis);
    }
    reference.setTime(medianMillis);
    return OptionalLong.of(medianMillis);
  }

  /** Returns the cluster's time, if that is known and a new record can have it. */
  public OptionalLong readRecordTime() {
    return readTime().stream().filter(nowMillis -> !isBehindLog(nowMillis)).findFirst();
  }

  /**
   * Returns whether the last record is later than {@code nowMillis} by more than the skew limit.
   */
  public boolean isBehindLog(long nowMillis) {
    return lastRecordMillis - nowMillis > SKEW_LIMIT_MILLIS;
  }

  /**
   * Advances {@link #getLastRecordMillis} to the time of the record after {@code lastPosition}, or
   * marks that unknown. The state then has the setting of that time.
   */
  public void assignTime(long lastPosition) {
    OptionalLong time = steps.sampleTime(this::readTime, lastPosition);
    copySettings();
    time.stream()
        .filter(nowMillis -> !isBehindLog(nowMillis))
        .findFirst()
        .ifPresentOrElse(
            nowMillis -> lastRecordMillis = Math.max(lastRecordMillis, nowMillis),
            () -> state = state.withUnknownTime(true));
  }

  /**
   * Returns the position after which the records had a wrong time, if the clock has returned to an
   * earlier setting. The caller must abandon those times before it appends the state.
   */
  public OptionalLong checkSteps(long lastPosition) {
    if (steps.sampleTime(this::readTime, lastPosition).isEmpty()) {
      return OptionalLong.empty();
    }
    steps.updateMonotonicClocks();
    OptionalLong lastTimedPosition = steps.removeRevertedSteps();
    copySettings();
    return lastTimedPosition;
  }

  /** See {@link ClockState#revertedRanges}. */
  public void recordRevertedRange(LeaderMethods.SnapshotRange range) {
    state = state.withRevertedRange(range);
  }

  /** Prevents {@link #checkSteps} from reporting the period that a correction is about to cover. */
  public void acceptCorrection(long lastPosition) {
    steps.sampleTime(this::readTime, lastPosition);
    steps.acceptCorrection();
  }

  private void copySettings() {
    if (!Objects.equals(steps.getSettings(), state.settings())) {
      state = state.withSettings(steps.getSettings());
    }
  }

  /** Returns whether the log needs a record of the time that {@link #readTime} last returned. */
  public boolean isRecordDue() {
    return lastReadMillis - lastRecordMillis >= MAXIMUM_RECORD_INTERVAL_MILLIS;
  }

  public long getLastRecordMillis() {
    return lastRecordMillis;
  }

  public ClockState getState() {
    return state;
  }

  /**
   * Gives every further record a time after {@code epochMillis}, which the median has passed. That
   * binds later leaderships once a record with the new state is committed.
   */
  public void closeTime(long epochMillis) {
    state = state.withClosedTime(epochMillis);
    lastRecordMillis = Math.max(lastRecordMillis, epochMillis + 1);
  }

  /**
   * Returns the current time if it shows that the last record's time is wrong, and that {@link
   * #correctTime} may replace it. The clocks must have returned into an interval that they had
   * skipped, or be the first three to be compared with the log.
   */
  public OptionalLong checkRecordedTime() {
    long[] times = voterClocks.estimateTimes();
    // More than half of the clocks are at or before the upper median.
    long nowMillis = times[times.length / 2];
    boolean isFirstComparison = awaitsComparison(times.length);
    if (isFirstComparison) {
      state = state.withConfirmation();
    }
    return lastRecordMillis - nowMillis > MINIMUM_JUMP_MILLIS
            && (isFirstComparison || state.findJump(nowMillis) != null)
        ? OptionalLong.of(nowMillis)
        : OptionalLong.empty();
  }

  /** Returns whether {@code clockCount} clocks would be the first majority to check the times. */
  public boolean awaitsComparison(int clockCount) {
    return !state.isConfirmed() && clockCount >= 3;
  }

  /** Retires the closed times from {@code nowMillis} on, before {@link #correctTime}. */
  public void reopenTime(long nowMillis) {
    if (nowMillis <= state.closedMillis()) {
      state = state.withReopenedTime(nowMillis);
    }
  }

  /** Continues from {@code nowMillis}, a result of {@link #checkRecordedTime}. */
  public void correctTime(long nowMillis) {
    state = state.withoutJumpsAfter(nowMillis);
    lastRecordMillis = nowMillis;
    lastReadMillis = nowMillis;
  }
}
