package org.nunatak.verification.scenario;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.stream.Collectors;

/** Summarizes the p99 values of single seconds in windows of 10 seconds. */
final class LatencyWindows {
  private static final int WINDOW_SECONDS = 10;

  private LatencyWindows() {}

  static List<Double> computeMeans(List<Double> p99BySecond) {
    return Lists.partition(p99BySecond, WINDOW_SECONDS).stream()
        .map(window -> window.stream().mapToDouble(p99 -> p99).average().orElseThrow())
        .toList();
  }

  static String formatMillis(List<Double> windows) {
    return windows.stream()
        .map(millis -> Long.toString(Math.round(millis)))
        .collect(Collectors.joining(" ", "", " ms"));
  }
}
