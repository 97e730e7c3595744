package org.nunatak.lexicon;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.TermIds;

/**
 * Passes the arrays of flushed runs on to new ones. Arrays that live for seconds would be copied by
 * every young collection, whereas reused ones stay in the old generation. Thread-safe.
 */
final class MemoryRunPool {
  private final AtomicReferenceArray<@Nullable MemoryRun> retiredRuns =
      new AtomicReferenceArray<>(TermIds.SHARD_COUNT);
  private final long maxRunBytes;

  /** Creates a pool that holds at most {@code byteLimit} bytes. */
  MemoryRunPool(long byteLimit) {
    maxRunBytes = byteLimit / TermIds.SHARD_COUNT;
  }

  MemoryRun createRun(int shard, long firstIndex) {
    MemoryRun retired = retiredRuns.getAndSet(shard, null);
    return retired == null ? new MemoryRun(firstIndex) : new MemoryRun(firstIndex, retired);
  }

  /** Keeps one run of each shard. No reader may hold any of them. */
  void retireRuns(Map<Integer, List<TermRun>> runsByShard) {
    runsByShard.forEach((shard, runs) -> {
      if (runs.getFirst() instanceof MemoryRun run && run.getCapacityBytes() <= maxRunBytes) {
        retiredRuns.set(shard, run);
      }
    });
  }
}
