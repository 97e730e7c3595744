package org.nunatak.bench.driver;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Collects the latencies of one stream after the warm-up, in microseconds. Thread-safe. */
final class LatencyRecorder {
  private static final int WINDOW_SECONDS = 10;
  private static final int SIGNIFICANT_DIGITS = 2;

  private final Schedule schedule;
  private final long timeoutNanos;
  private final Map<String, Histogram> shapes = new TreeMap<>();
  private final Map<String, Histogram> endpoints = new TreeMap<>();
  private final List<Histogram> seconds = new ArrayList<>();
  private final boolean listsRequests;
  private final List<Report.Request> requests = new ArrayList<>();
  private long successCount;
  private long errorCount;
  private long unsentCount;
  private long lastSuccessNanos;
  private long longestStallNanos;

  LatencyRecorder(Schedule schedule, Duration timeout, boolean listsRequests) {
    this.listsRequests = listsRequests;
    this.schedule = schedule;
    this.timeoutNanos = timeout.toNanos();
    this.lastSuccessNanos = schedule.measurementStartNanos();
  }

  synchronized void recordSuccess(
      String shape, String endpoint, long sendNanos, long responseNanos) {
    if (responseNanos >= schedule.measurementStartNanos() && responseNanos < schedule.endNanos()) {
      successCount++;
      longestStallNanos = Math.max(longestStallNanos, responseNanos - lastSuccessNanos);
      lastSuccessNanos = Math.max(lastSuccessNanos, responseNanos);
    }
    recordSent(shape, endpoint, sendNanos, responseNanos - sendNanos);
  }

  synchronized void recordError(String shape, String endpoint, long sendNanos) {
    errorCount += recordSent(shape, endpoint, sendNanos, timeoutNanos) ? 1 : 0;
  }

  synchronized void recordUnsent(long sendNanos) {
    unsentCount += recordLatency(sendNanos, timeoutNanos) ? 1 : 0;
  }

  /** Returns false for a request of the warm-up. */
  private boolean recordSent(String shape, String endpoint, long sendNanos, long latencyNanos) {
    if (!recordLatency(sendNanos, latencyNanos)) {
      return false;
    }
    if (listsRequests) {
      requests.add(
          new Report.Request(shape, Schedule.toEpochSeconds(sendNanos), latencyNanos / 1e6));
    }
    getHistogram(shapes, shape).recordValue(latencyNanos / 1_000);
    getHistogram(endpoints, endpoint).recordValue(latencyNanos / 1_000);
    return true;
  }

  private static Histogram getHistogram(Map<String, Histogram> histograms, String name) {
    return histograms.computeIfAbsent(name, _ -> new Histogram(SIGNIFICANT_DIGITS));
  }

  /** Returns false for a request of the warm-up. */
  private boolean recordLatency(long sendNanos, long latencyNanos) {
    if (sendNanos < schedule.measurementStartNanos()) {
      return false;
    }
    int second = (int) ((sendNanos - schedule.measurementStartNanos()) / 1_000_000_000);
    while (seconds.size() <= second) {
      seconds.add(new Histogram(SIGNIFICANT_DIGITS));
    }
    seconds.get(second).recordValue(latencyNanos / 1_000);
    return true;
  }

  synchronized Report.StreamSummary summarize(double sendDelayP99) {
    double worstWindowP99 = 0;
    for (int first = 0; first <= Math.max(0, seconds.size() - WINDOW_SECONDS); first++) {
      List<Histogram> window =
          seconds.subList(first, Math.min(seconds.size(), first + WINDOW_SECONDS));
      worstWindowP99 = Math.max(worstWindowP99, summarizeHistograms(window).p99());
    }
    Map<String, Report.Latency> shapeLatencies = summarizeEach(shapes);
    return new Report.StreamSummary(
        successCount / schedule.getMeasuredSeconds(),
        summarizeHistograms(seconds),
        worstWindowP99,
        shapes.isEmpty()
            ? 0
            : Math.exp(
                shapeLatencies.values().stream()
                    .mapToDouble(latency -> Math.log(latency.p50()))
                    .average()
                    .orElseThrow()),
        Math.max(longestStallNanos, schedule.endNanos() - lastSuccessNanos) / 1e6,
        errorCount,
        unsentCount,
        sendDelayP99,
        shapeLatencies,
        summarizeEach(endpoints),
        Lists.partition(seconds, WINDOW_SECONDS).stream()
            .map(LatencyRecorder::summarizeHistograms)
            .toList(),
        requests,
        seconds.stream().map(histogram -> histogram.getValueAtPercentile(99) / 1e3).toList(),
        seconds.stream().map(histogram -> histogram.getValueAtPercentile(50) / 1e3).toList());
  }

  private static Map<String, Report.Latency> summarizeEach(Map<String, Histogram> histograms) {
    return new TreeMap<>(
        Maps.transformValues(histograms, histogram -> summarizeHistograms(List.of(histogram))));
  }

  private static Report.Latency summarizeHistograms(List<Histogram> histograms) {
    Histogram sum = new Histogram(SIGNIFICANT_DIGITS);
    histograms.forEach(sum::add);
    return new Report.Latency(
        sum.getTotalCount(),
        sum.getMean() / 1e3,
        sum.getValueAtPercentile(50) / 1e3,
        sum.getValueAtPercentile(99) / 1e3,
        sum.getMaxValue() / 1e3);
  }
}
