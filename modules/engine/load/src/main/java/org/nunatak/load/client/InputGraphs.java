package org.nunatak.load.client;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.stream.LongStream;
import org.nunatak.load.protocol.LoadMethods.InputSummary;
import org.nunatak.load.protocol.LoadMethods.ReplacedGraph;
import org.nunatak.storage.key.IndexOrder;

/** The graphs in which a loader's input has statements, and those it replaces. Thread-safe. */
final class InputGraphs {
  private static final int MAX_SUMMARY_GRAPH_COUNT = 1024;

  private final LoadOptions options;
  private final long targetGraphId;

  /** All graphs if they are replaced, and otherwise only as many as the summary lists. */
  private final LongSet otherGraphIds = new LongOpenHashSet();

  private boolean hasTargetGraph;

  /** {@code targetGraphId} is the graph of the statements that name none. */
  InputGraphs(LoadOptions options, long targetGraphId) {
    this.options = options;
    this.targetGraphId = targetGraphId;
  }

  synchronized void addGraphs(long[] graphIds) {
    for (long graphId : graphIds) {
      if (graphId == targetGraphId) {
        hasTargetGraph = true;
      } else if (options.replacesNamedGraphs() || otherGraphIds.size() < MAX_SUMMARY_GRAPH_COUNT) {
        otherGraphIds.add(graphId);
      }
    }
  }

  synchronized InputSummary createSummary(
      long statementCount, long invalidLineCount, long snapshot) {
    return new InputSummary(
        streamGraphIds(hasTargetGraph, true).limit(MAX_SUMMARY_GRAPH_COUNT).toArray(),
        statementCount,
        invalidLineCount,
        options.replacesGraph() ? new ReplacedGraph(options.graphIri(), targetGraphId) : null,
        options.replacesNamedGraphs(),
        snapshot);
  }

  /** Returns the graphs to replace in ascending order. */
  synchronized long[] listReplacedGraphs() {
    boolean namesTarget = hasTargetGraph && targetGraphId != IndexOrder.DEFAULT_GRAPH;
    return streamGraphIds(
            options.replacesGraph() || (options.replacesNamedGraphs() && namesTarget),
            options.replacesNamedGraphs())
        .sorted()
        .toArray();
  }

  private LongStream streamGraphIds(boolean includesTarget, boolean includesOthers) {
    return LongStream.concat(
        includesTarget ? LongStream.of(targetGraphId) : LongStream.empty(),
        includesOthers ? otherGraphIds.longStream() : LongStream.empty());
  }
}
