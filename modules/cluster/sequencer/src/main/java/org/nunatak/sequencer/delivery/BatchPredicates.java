package org.nunatak.sequencer.delivery;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.log.LogEntry;

/**
 * Finds the predicates that a batch of entries changes. It retains the last result, because most
 * subscribers receive the same batch. Thread-safe.
 */
final class BatchPredicates {
  private static final int MAX_PREDICATE_COUNT = 256;

  /** {@code lastHash} identifies all entries through the last one. */
  private record BatchId(long firstPosition, int entryCount, long lastHash) {}

  private record Result(BatchId batchId, long @Nullable [] predicates) {}

  private final ServedLog log;
  private volatile @Nullable Result lastResult;

  BatchPredicates(ServedLog log) {
    this.log = log;
  }

  /**
   * Returns the predicates of one or more consecutive {@code entries}, or null if they are unknown
   * or too many.
   */
  long @Nullable [] findPredicates(List<LogEntry> entries) {
    BatchId batchId =
        new BatchId(entries.getFirst().position(), entries.size(), entries.getLast().hash());
    Result result = lastResult;
    if (result == null || !result.batchId().equals(batchId)) {
      result = new Result(batchId, collectPredicates(entries));
      lastResult = result;
    }
    return result.predicates();
  }

  private long @Nullable [] collectPredicates(List<LogEntry> entries) {
    LongSet union = new LongOpenHashSet();
    for (LogEntry entry : entries) {
      if (entry.payload().length == 0) {
        continue;
      }
      long[] predicates = log.getRecord(entry).getChangedPredicates();
      if (predicates == null) {
        return null;
      }
      for (long predicate : predicates) {
        if (union.add(predicate) && union.size() > MAX_PREDICATE_COUNT) {
          return null;
        }
      }
    }
    return union.toLongArray();
  }
}
