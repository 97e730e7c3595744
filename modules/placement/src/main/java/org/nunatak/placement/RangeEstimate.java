package org.nunatak.placement;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.Key;

/** What the leader believes about the size and the read load of one range. */
final class RangeEstimate {
  /** Work that lasts for less than half of these samples, such as one query's, is disregarded. */
  private static final int WORK_SAMPLE_COUNT = 5;

  /** The interval at which nodes report. */
  private static final long WORK_SAMPLE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final Deque<Double> workSamples = new ArrayDeque<>();
  private long lastSampleNanos;

  final long creationNanos;
  long byteCount;

  /** Read work per second over all replicas: the sustained part, smoothed. */
  double readWork;

  /** Read work per second over all replicas, in their latest reports. */
  double latestReadWork;

  /** Whether a replica has reported exactly this span. */
  boolean isMeasured;

  /** Whether the values are measured or inherited from measured ones. */
  boolean isKnown;

  @Nullable Key middleKey;
  List<Key> readSamples = List.of();

  /** When balancing may move the range again. */
  long nextMoveNanos;

  RangeEstimate(long creationNanos) {
    this.creationNanos = creationNanos;
    nextMoveNanos = creationNanos;
  }

  /**
   * Samples {@link #latestReadWork} if a sample is due, and returns the median of the last ones.
   */
  double sampleSustainedWork(long nowNanos) {
    if (workSamples.isEmpty() || nowNanos - lastSampleNanos >= WORK_SAMPLE_INTERVAL_NANOS) {
      lastSampleNanos = nowNanos;
      workSamples.addLast(latestReadWork);
      if (workSamples.size() > WORK_SAMPLE_COUNT) {
        workSamples.removeFirst();
      }
    }
    return workSamples.stream().sorted().toList().get((workSamples.size() - 1) / 2);
  }
}
