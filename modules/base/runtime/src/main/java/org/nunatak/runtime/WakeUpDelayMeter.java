package org.nunatak.runtime;

import java.time.Duration;
import java.util.Arrays;

/**
 * Measures how long a thread of this process waits until it can run, from the lateness of a timer.
 * That includes the pauses of the host, of the scheduler and of the collector. Thread-safe.
 */
public final class WakeUpDelayMeter {
  private static final long WINDOW_NANOS = Duration.ofMillis(400).toNanos();

  /** The result is the median of this many windows, so a single pause does not change it. */
  private static final int WINDOW_COUNT = 5;

  private final EventLoop loop;
  private final long intervalNanos;
  private final long[] windowMeans = new long[WINDOW_COUNT];
  private long windowNumber;
  private long sampleCount;
  private long delaySumNanos;
  private volatile long delayNanos;

  /** Starts to sample once per {@code interval} on {@code loop}, which must have no other work. */
  public WakeUpDelayMeter(EventLoop loop, Duration interval) {
    this.loop = loop;
    intervalNanos = interval.toNanos();
    scheduleSample(loop.getNanoTime() + intervalNanos);
  }

  /** Returns the mean delay of a wake-up at a random time, over about the last 2 s. */
  public Duration getDelay() {
    return Duration.ofNanos(delayNanos);
  }

  private void scheduleSample(long dueNanos) {
    loop.schedule(
        Duration.ofNanos(dueNanos - loop.getNanoTime()),
        () -> {
          // Every sample that was due during a pause counts, each with its own delay.
          long latenessNanos = Math.max(0, loop.getNanoTime() - dueNanos);
          long dueCount = latenessNanos / intervalNanos + 1;
          addSamples(dueCount, (latenessNanos + latenessNanos % intervalNanos) / 2);
          scheduleSample(dueNanos + dueCount * intervalNanos);
        });
  }

  private void addSamples(long count, long meanDelayNanos) {
    sampleCount += count;
    delaySumNanos += count * Math.min(meanDelayNanos, WINDOW_NANOS);
    if (sampleCount * intervalNanos >= WINDOW_NANOS) {
      windowMeans[(int) (windowNumber++ % WINDOW_COUNT)] = delaySumNanos / sampleCount;
      sampleCount = 0;
      delaySumNanos = 0;
      delayNanos = Arrays.stream(windowMeans).sorted().toArray()[WINDOW_COUNT / 2];
    }
  }
}
