package org.nunatak.bench.driver;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

/**
 * Assigns send times to the clients of one stream. In an open loop the times are evenly spaced,
 * whatever the server does. With rate 0, each client sends as soon as it is ready.
 */
final class Pacer {
  static final long FINISHED = Long.MIN_VALUE;
  private static final long BACKLOG_GRACE_NANOS = 1_000_000_000;

  private final Schedule schedule;
  private final double ratePerSecond;
  private final AtomicLong nextIndex = new AtomicLong();
  private final Histogram sendDelayMicros = new SynchronizedHistogram(2);

  Pacer(Schedule schedule, double ratePerSecond) {
    this.schedule = schedule;
    this.ratePerSecond = ratePerSecond;
  }

  /** Waits for the next send time and returns it, or returns {@link #FINISHED}. */
  long awaitSendTime() {
    long now = System.nanoTime();
    if (ratePerSecond == 0) {
      return now < schedule.endNanos() ? now : FINISHED;
    }
    if (now > schedule.endNanos() + BACKLOG_GRACE_NANOS) {
      return FINISHED;
    }
    long sendNanos = takeSendTime();
    if (sendNanos >= schedule.endNanos()) {
      return FINISHED;
    }
    Schedule.sleepUntil(sendNanos);
    if (sendNanos > now && sendNanos >= schedule.measurementStartNanos()) {
      sendDelayMicros.recordValue((System.nanoTime() - sendNanos) / 1_000);
    }
    return sendNanos;
  }

  /** Returns the p99 of how late an idle client woke up, which the driver adds to latencies. */
  double getSendDelayP99Millis() {
    return sendDelayMicros.getValueAtPercentile(99) / 1e3;
  }

  /** Passes each send time that no client took to {@code consumer}. */
  void drainBacklog(LongConsumer consumer) {
    if (ratePerSecond > 0) {
      for (long sendNanos = takeSendTime();
          sendNanos < schedule.endNanos();
          sendNanos = takeSendTime()) {
        consumer.accept(sendNanos);
      }
    }
  }

  private long takeSendTime() {
    return schedule.startNanos() + (long) (nextIndex.getAndIncrement() * 1e9 / ratePerSecond);
  }
}
