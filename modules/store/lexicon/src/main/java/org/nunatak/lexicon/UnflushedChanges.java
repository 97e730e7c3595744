package org.nunatak.lexicon;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The changes between two checkpoints. Those of one shard are a drop, imports and memory runs, in
 * this order.
 */
final class UnflushedChanges {
  /** For each dropped or truncated shard, the first index of its removed runs. */
  final Map<Integer, Long> removedIndexesByShard = new TreeMap<>();

  final List<LexiconSegment> importedSegments = new ArrayList<>();

  /** The runs of {@link #importedSegments} whose shards were not dropped afterwards. */
  final List<SegmentRun> importedRuns = new ArrayList<>();

  final Map<Integer, List<TermRun>> memoryRunsByShard = new TreeMap<>();

  void removeRuns(int shard, long firstIndex) {
    removedIndexesByShard.merge(shard, firstIndex, Math::min);
    importedRuns.removeIf(run -> run.getShard() == shard && run.getFirstIndex() >= firstIndex);
    memoryRunsByShard.remove(shard);
  }

  void addImport(LexiconSegment segment) {
    importedSegments.add(segment);
    importedRuns.addAll(segment.getRuns());
  }

  void addMemoryRun(int shard, MemoryRun run) {
    memoryRunsByShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(run);
  }
}
