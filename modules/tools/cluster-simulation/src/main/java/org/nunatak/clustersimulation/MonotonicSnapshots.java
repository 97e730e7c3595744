package org.nunatak.clustersimulation;

/** Promise 3: a new snapshot is at least every timestamp that any client saw before it asked. */
final class MonotonicSnapshots {
  private final Recorder recorder;
  private long highestTimestamp;

  MonotonicSnapshots(Recorder recorder) {
    this.recorder = recorder;
  }

  long getHighestTimestamp() {
    return highestTimestamp;
  }

  /** Records an acknowledged commit, or a snapshot that was opened. */
  void addTimestamp(long timestamp) {
    highestTimestamp = Math.max(highestTimestamp, timestamp);
  }

  /** Checks a snapshot that was requested when the highest timestamp was {@code lowerBound}. */
  void checkSnapshot(Session session, long lowerBound, long snapshot) {
    recorder.check(
        this,
        snapshot >= lowerBound,
        "%s issued snapshot %d after a client had seen %d",
        session,
        snapshot,
        lowerBound);
    addTimestamp(snapshot);
  }
}
