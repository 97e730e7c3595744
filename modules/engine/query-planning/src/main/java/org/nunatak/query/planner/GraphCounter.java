package org.nunatak.query.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.nunatak.query.access.Prefixes;
import org.nunatak.query.access.StatementSource;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;

/**
 * Counts the named graphs if they are few. One sample would miss small graphs beside large ones, so
 * each further sample excludes the graphs that are known.
 */
final class GraphCounter {
  private static final int SAMPLE_SIZE = 64;
  private static final int MAX_SAMPLE_COUNT = 4;

  /** The estimate if the samples do not find all graphs. */
  static final int ASSUMED_GRAPH_COUNT = 1000;

  private GraphCounter() {}

  static int estimateGraphCount(StatementSource source) {
    SortedSet<Long> graphIds = new TreeSet<>();
    for (int sampleIndex = 0; sampleIndex < MAX_SAMPLE_COUNT; sampleIndex++) {
      List<Key> keys = source.sampleKeys(IndexOrder.GSPO, excludeGraphs(graphIds), SAMPLE_SIZE);
      if (!graphIds.addAll(keys.stream().map(Key::first).toList())) {
        return Math.max(1, graphIds.size());
      }
    }
    return ASSUMED_GRAPH_COUNT;
  }

  private static List<KeyInterval> excludeGraphs(SortedSet<Long> graphIds) {
    List<KeyInterval> intervals = new ArrayList<>();
    long start = 1;
    for (long graphId : graphIds) {
      if (start < graphId) {
        intervals.add(Prefixes.EMPTY_PREFIX.getInterval(start, graphId));
      }
      start = graphId + 1;
    }
    intervals.add(Prefixes.EMPTY_PREFIX.getInterval(start, Long.MAX_VALUE));
    return intervals;
  }
}
