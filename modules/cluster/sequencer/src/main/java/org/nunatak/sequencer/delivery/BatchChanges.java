package org.nunatak.sequencer.delivery;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.log.LogEntry;
import org.nunatak.protocol.ChangeSummary;
import org.nunatak.runtime.ClusterVersion;

/**
 * Summarizes the changes of a batch of entries. It retains the last result, because most
 * subscribers receive the same batch. Thread-safe.
 */
final class BatchChanges {
  private static final int KEY_CLUSTER_VERSION = 6;

  /** {@code lastHash} identifies all entries through the last one. */
  private record BatchId(long firstPosition, int entryCount, long lastHash) {}

  private record Result(BatchId batchId, ChangeSummary changes) {}

  private final ServedLog log;
  private final ClusterVersion clusterVersion;
  private volatile @Nullable Result lastResult;

  BatchChanges(ServedLog log, ClusterVersion clusterVersion) {
    this.log = log;
    this.clusterVersion = clusterVersion;
  }

  /** Returns the changes of one or more consecutive {@code entries}. */
  ChangeSummary findChanges(List<LogEntry> entries) {
    BatchId batchId =
        new BatchId(entries.getFirst().position(), entries.size(), entries.getLast().hash());
    Result result = lastResult;
    if (result == null || !result.batchId().equals(batchId)) {
      result = new Result(batchId, limitToVersion(summarizeEntries(log, entries)));
      lastResult = result;
    }
    return result.changes();
  }

  static ChangeSummary summarizeEntries(ServedLog log, List<LogEntry> entries) {
    return ChangeSummary.summarizeRecords(
        entries.stream()
            .filter(entry -> entry.payload().length > 0)
            .map(entry -> log.getRecord(entry).getRecord())
            .toList());
  }

  private ChangeSummary limitToVersion(ChangeSummary changes) {
    return clusterVersion.getActiveVersion() >= KEY_CLUSTER_VERSION
        ? changes
        : new ChangeSummary(changes.predicates(), null);
  }
}
