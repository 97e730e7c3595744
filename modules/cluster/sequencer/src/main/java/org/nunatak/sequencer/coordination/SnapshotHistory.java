package org.nunatak.sequencer.coordination;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The snapshots of the last retention period. Every node keeps it from heartbeats, so that a new
 * leader continues where the previous one stopped. A restart only delays collection.
 */
public final class SnapshotHistory {
  private record Sample(long nanoTime, long snapshot) {}

  private final Duration retention;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private long expiredSnapshot;

  public SnapshotHistory(Duration retention) {
    this.retention = retention;
  }

  public void addSample(long nanoTime, long snapshot) {
    if (samples.isEmpty() || samples.getLast().snapshot() < snapshot) {
      samples.add(new Sample(nanoTime, snapshot));
    }
    while (!samples.isEmpty() && nanoTime - samples.getFirst().nanoTime() > retention.toNanos()) {
      expiredSnapshot = Math.max(expiredSnapshot, samples.removeFirst().snapshot());
    }
  }

  /** Returns a timestamp that no snapshot issued within the retention period is below. */
  public long getExpiredSnapshot() {
    return expiredSnapshot;
  }
}
