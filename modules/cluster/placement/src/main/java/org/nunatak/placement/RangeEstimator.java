package org.nunatak.placement;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.NodeStatistics;
import org.nunatak.protocol.NodeStatistics.RangeStatistics;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.storage.key.Key;

/** Combines the reports of all replicas over time, and carries them across splits and merges. */
final class RangeEstimator {

  /** A replica's samples are ignored if it does less than this fraction of the busiest's work. */
  private static final double SAMPLED_WORK_FRACTION = 0.25;

  private Map<Span, RangeEstimate> estimates = new LinkedHashMap<>();

  /** Returns the estimates of all ranges, in the order of the range map. */
  List<RangeEstimate> updateEstimates(ClusterObservation observation) {
    long nowNanos = observation.getNanoTime();

    followRangeMap(observation.getState().getRangeMap(), nowNanos);
    Map<Span, List<RangeStatistics>> reportsBySpan = collectReports(observation);

    estimates.forEach((span, estimate) -> {
      List<RangeStatistics> reports = reportsBySpan.get(span);
      if (reports != null) {
        applyReports(estimate, reports, nowNanos);
      }
    });
    return List.copyOf(estimates.values());
  }

  private void followRangeMap(RangeMap rangeMap, long nowNanos) {
    Map<Span, RangeEstimate> previous = estimates;
    estimates = new LinkedHashMap<>();
    for (Range range : rangeMap.getRanges()) {
      RangeEstimate kept = previous.remove(range.span());
      estimates.put(range.span(), kept != null ? kept : new RangeEstimate(nowNanos));
    }
    previous.forEach((span, replaced) -> {
      List<Range> successors = rangeMap.findRanges(span);
      for (Range successor : successors) {
        RangeEstimate estimate = requireNonNull(estimates.get(successor.span()));
        estimate.isKnown |= replaced.isKnown;
        estimate.byteCount += replaced.byteCount / successors.size();
        estimate.readWork.addInheritedRate(
            replaced.readWork.getRate()
                * getSampleFraction(replaced, successor.span(), successors.size()));
      }
    });
  }

  private static double getSampleFraction(RangeEstimate parent, Span part, int partCount) {
    List<Key> samples = parent.readSamples;
    return samples.isEmpty()
        ? 1.0 / partCount
        : samples.stream().filter(part.interval()::contains).count() / (double) samples.size();
  }

  private static Map<Span, List<RangeStatistics>> collectReports(ClusterObservation observation) {
    Map<Span, List<RangeStatistics>> reportsBySpan = new HashMap<>();
    for (NodeInfo node : observation.getState().getNodes()) {
      NodeStatistics statistics = observation.getStatistics(node.getNodeId());
      if (statistics != null && observation.isReachable(node.getNodeId())) {
        for (RangeStatistics report : statistics.ranges()) {
          reportsBySpan.computeIfAbsent(report.span(), _ -> new ArrayList<>()).add(report);
        }
      }
    }
    return reportsBySpan;
  }

  private static void applyReports(
      RangeEstimate estimate, List<RangeStatistics> reports, long nowNanos) {
    // Replicas differ in how recently they compacted, so the median is steadier than any one.
    reports.sort(Comparator.comparingLong(RangeStatistics::byteCount));
    RangeStatistics median = reports.get((reports.size() - 1) / 2);
    estimate.byteCount = median.byteCount();
    estimate.middleKey = median.middleKey();
    estimate.isMeasured = true;
    estimate.isKnown = true;
    double totalWork = 0;
    double highestWork = 0;
    for (RangeStatistics report : reports) {
      totalWork += report.readWorkPerSecond();
      highestWork = Math.max(highestWork, report.readWorkPerSecond());
    }
    estimate.readWork.recordSample(totalWork, nowNanos);

    List<Key> samples = new ArrayList<>();
    for (RangeStatistics report : reports) {
      if (report.readWorkPerSecond() >= SAMPLED_WORK_FRACTION * highestWork) {
        samples.addAll(report.readSamples());
      }
    }
    estimate.readSamples = samples;
  }
}
