package org.nunatak.query.schedule;

import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Summarizes the latencies that were recorded since the previous summary. Thread-safe. */
final class LatencyWindow {
  private static final long MIN_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_LATENCY_MICROS = TimeUnit.SECONDS.toMicros(60);

  record Summary(long endNanos, long p99Nanos, double ratePerSecond) {}

  private final Recorder recorder = new Recorder(MAX_LATENCY_MICROS, 2);
  private volatile Summary summary = new Summary(System.nanoTime(), 0, 0);

  void recordLatency(long nanos) {
    recorder.recordValue(Math.min(nanos / 1000, MAX_LATENCY_MICROS));
  }

  Summary getSummary() {
    Summary current = summary;
    return System.nanoTime() - current.endNanos() < MIN_WINDOW_NANOS ? current : closeWindow();
  }

  private synchronized Summary closeWindow() {
    long now = System.nanoTime();
    long windowNanos = now - summary.endNanos();
    if (windowNanos >= MIN_WINDOW_NANOS) {
      Histogram histogram = recorder.getIntervalHistogram();
      summary =
          new Summary(
              now,
              histogram.getValueAtPercentile(99) * 1000,
              histogram.getTotalCount() * 1e9 / windowNanos);
    }
    return summary;
  }
}
