package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;

/** Open-loop requests for snapshots on the cluster of a {@link CommitTraffic}. */
final class SnapshotTraffic {
  private final CommitTraffic setup;
  private final RunContext context;
  private final LongArrayList latencyNanos = new LongArrayList();
  private long highestTimestamp;
  private int runningCount;
  private int failureCount;
  private int staleCount;

  /** Schedules requests for the next {@code duration}. */
  SnapshotTraffic(CommitTraffic setup, int requestsPerSecond, Duration duration) {
    this.setup = setup;
    context = setup.getContext();
    long endNanos = context.getNanoTime() + duration.toNanos();
    Choices.repeatRandomly(
        context.simulation(),
        Duration.ofSeconds(1).dividedBy(requestsPerSecond),
        () -> context.getNanoTime() < endNanos,
        this::startRequest);
  }

  /** Waits for the started requests, and checks that each got a current snapshot. */
  void finishRequests() {
    context.simulation().runUntil(() -> runningCount == 0, Duration.ofMinutes(1));
    latencyNanos.unstableSort(null);
    assertThat(failureCount).as("failed requests").isZero();
    assertThat(staleCount).as("snapshots below one that an earlier request got").isZero();
  }

  double getLatencyMillis(double quantile) {
    return latencyNanos.getLong((int) (quantile * (latencyNanos.size() - 1))) / 1e6;
  }

  private void startRequest() {
    long startNanos = context.getNanoTime();
    long lowerBound = highestTimestamp;
    runningCount++;
    setup
        .pickSession()
        .call("snapshot", gateway -> gateway.openSnapshot(Readers.TIMEOUT))
        .whenComplete((snapshot, failure) -> {
          runningCount--;
          if (failure != null) {
            failureCount++;
            return;
          }
          latencyNanos.add(context.getNanoTime() - startNanos);
          staleCount += snapshot.getTimestamp() < lowerBound ? 1 : 0;
          highestTimestamp = Math.max(highestTimestamp, snapshot.getTimestamp());
          snapshot.close();
        });
  }
}
