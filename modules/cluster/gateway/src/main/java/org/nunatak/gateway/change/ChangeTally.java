package org.nunatak.gateway.change;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.nunatak.storage.key.IndexOrder;

/** Accumulates {@link ChangeCounts}. Not thread-safe. */
public final class ChangeTally {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  /** The added and the retracted statements of each graph. */
  private final Long2ObjectMap<long[]> countsByGraph = new Long2ObjectOpenHashMap<>();

  private long addedCount;
  private long retractedCount;

  public void addChange(long graphId, boolean isRetraction) {
    getGraphCounts(graphId)[isRetraction ? 1 : 0]++;
    addedCount += isRetraction ? 0 : 1;
    retractedCount += isRetraction ? 1 : 0;
  }

  public void addQuads(long[] quads, boolean areRetractions) {
    for (int cell = WIDTH - 1; cell < quads.length; cell += WIDTH) {
      addChange(quads[cell], areRetractions);
    }
  }

  public void addCounts(ChangeCounts counts) {
    addedCount += counts.addedCount();
    retractedCount += counts.retractedCount();
    for (ChangeCounts.GraphCounts graph : counts.graphs()) {
      long[] graphCounts = getGraphCounts(graph.graphId());
      graphCounts[0] += graph.addedCount();
      graphCounts[1] += graph.retractedCount();
    }
  }

  public long getChangeCount() {
    return addedCount + retractedCount;
  }

  public boolean isEmpty() {
    return getChangeCount() == 0;
  }

  public ChangeCounts getCounts(long timestamp) {
    return new ChangeCounts(
        timestamp,
        addedCount,
        retractedCount,
        countsByGraph
            .keySet()
            .longStream()
            .sorted()
            .mapToObj(id ->
                new ChangeCounts.GraphCounts(
                    id, countsByGraph.get(id)[0], countsByGraph.get(id)[1]))
            .toList());
  }

  private long[] getGraphCounts(long graphId) {
    return countsByGraph.computeIfAbsent(graphId, _ -> new long[2]);
  }
}
