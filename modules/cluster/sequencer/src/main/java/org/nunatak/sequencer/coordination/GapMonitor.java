package org.nunatak.sequencer.coordination;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.nunatak.protocol.ProgressReport;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.sequencer.leader.LeaderContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the ranges all of whose replicas keep reporting a gap. */
final class GapMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(GapMonitor.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

  private final LeaderContext context;
  private long checkNanos;
  private Set<Span> previousSpans = Set.of();
  private int loggedCount;

  GapMonitor(LeaderContext context) {
    this.context = context;
    checkNanos = context.loop().getNanoTime();
  }

  void tick() {
    if (context.loop().getNanoTime() - checkNanos < CHECK_INTERVAL.toNanos()) {
      return;
    }
    checkNanos = context.loop().getNanoTime();
    List<Span> spans =
        context.getState().getRangeMap().getRanges().stream()
            .filter(range ->
                range.getFilledReplicas().stream().allMatch(nodeId -> hasGap(nodeId, range.span())))
            .map(Range::span)
            .toList();
    List<Span> lastingSpans = spans.stream().filter(previousSpans::contains).toList();
    previousSpans = Set.copyOf(spans);
    if (lastingSpans.isEmpty() && loggedCount > 0) {
      LOGGER.info("every range has an up-to-date replica again");
    } else if (lastingSpans.size() != loggedCount) {
      LOGGER.error(
          "{} ranges have had no up-to-date replica for {} s, so requests that need them get 503; the first is {}. See incompleteReplicas in /status",
          lastingSpans.size(),
          CHECK_INTERVAL.toSeconds(),
          lastingSpans.getFirst());
    }
    loggedCount = lastingSpans.size();
  }

  private boolean hasGap(long nodeId, Span span) {
    ProgressReport progress = context.nodes().getProgress(nodeId);
    return progress != null && progress.hasGap(span);
  }
}
