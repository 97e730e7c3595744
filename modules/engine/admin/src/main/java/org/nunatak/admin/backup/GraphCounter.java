package org.nunatak.admin.backup;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.nunatak.admin.ArchivedHistory.GraphCount;
import org.nunatak.admin.MarkedVersions;
import org.nunatak.protocol.PatternSet;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.segment.Segment;

/** Counts net changes by commit and graph, and collects their predicates. Not thread-safe. */
final class GraphCounter {
  /** Bounds a record if a load fills a graph for each few statements. */
  static final int GRAPHS_PER_COMMIT = 256;

  private static final int PREDICATE_LIMIT = 4096;

  private final LongSet predicateIds = new LongOpenHashSet();

  /** Maps positions and graph IDs to the numbers of adds and of retractions. */
  private final Long2ObjectMap<Long2ObjectMap<long[]>> countsByPosition =
      new Long2ObjectOpenHashMap<>();

  /**
   * Counts {@code versions}, which are not empty, and returns the least interval with their keys.
   */
  KeyInterval addVersions(MarkedVersions versions) {
    versions.visitChanges(
        KeyInterval.ALL,
        (change, isNet) -> {
          addPredicate(change.quad().second());
          getCounts(change.timestamp(), change.quad().fourth())[change.isRetraction() ? 1 : 0] +=
              isNet ? 1 : 0;
        });
    Segment segment = new Segment(MemorySegment.ofArray(versions.segment()), "versions");
    return new KeyInterval(
        segment.getKey(0), segment.getKey(segment.getRowCount() - 1).getSuccessor());
  }

  void addCount(GraphCount count) {
    long[] counts = getCounts(count.position(), count.graphId());
    counts[0] += count.addedCount();
    counts[1] += count.retractedCount();
  }

  void addPredicate(long predicateId) {
    if (predicateIds.size() < PREDICATE_LIMIT) {
      predicateIds.add(predicateId);
    } else if (!predicateIds.contains(predicateId)) {
      predicateIds.add(PatternSet.WILDCARD);
    }
  }

  /** Returns ascending IDs, of which {@link PatternSet#WILDCARD} stands for any others. */
  long[] listPredicateIds() {
    return predicateIds.longStream().sorted().toArray();
  }

  /** Returns the counts by ascending position. */
  List<GraphCount> listCounts() {
    List<GraphCount> result = new ArrayList<>();
    countsByPosition.forEach((position, countsByGraph) ->
        countsByGraph.forEach((graphId, counts) ->
            result.add(new GraphCount(position, graphId, counts[0], counts[1]))));
    result.sort(
        Comparator.comparingLong(GraphCount::position).thenComparingLong(GraphCount::graphId));
    return result;
  }

  private long[] getCounts(long position, long graphId) {
    Long2ObjectMap<long[]> countsByGraph =
        countsByPosition.computeIfAbsent(position, _ -> new Long2ObjectOpenHashMap<>(2));
    boolean isListed =
        countsByGraph.size() < GRAPHS_PER_COMMIT || countsByGraph.containsKey(graphId);
    return countsByGraph.computeIfAbsent(
        isListed ? graphId : GraphCount.OTHER_GRAPHS, _ -> new long[2]);
  }
}
