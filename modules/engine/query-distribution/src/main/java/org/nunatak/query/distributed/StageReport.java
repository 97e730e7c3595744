package org.nunatak.query.distributed;

import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import org.nunatak.rpc.Peer;

/**
 * The measurements of one stage.
 *
 * @param loadsByNode the work of the tasks whose rows count
 * @param taskCount exceeds the pieces by those that were repeated
 * @param callCount the calls that started its tasks and that pulled their input
 * @param roundCount the sequential round trips from the start of the fragment to the end of the
 *     stage
 */
public record StageReport(
    Map<Peer, Load> loadsByNode,
    int finishedPieceCount,
    int pieceCount,
    int taskCount,
    long callCount,
    int roundCount) {
  /**
   * The work of some tasks, and the size of their output.
   *
   * @param endNanos the time from the start of the stage until the last of them had finished
   */
  public record Load(TaskUsage usage, long byteCount, long endNanos) {
    Load addLoad(Load other) {
      return new Load(
          usage.addUsage(other.usage),
          byteCount + other.byteCount,
          Math.max(endNanos, other.endNanos));
    }

    String formatLoad() {
      return String.format(
          Locale.ROOT,
          "processed rows %d, bytes %d, CPU %.3f ms, %s",
          usage.processedRowCount(),
          byteCount,
          usage.cpuNanos() / 1e6,
          usage.formatWaits());
    }
  }

  Load sumLoads() {
    return loadsByNode.values().stream().reduce(new Load(TaskUsage.NONE, 0, 0), Load::addLoad);
  }

  long countProcessedRows() {
    return sumLoads().usage.processedRowCount();
  }

  String formatLastNode() {
    return loadsByNode.entrySet().stream()
        .max(Comparator.comparingLong(node -> node.getValue().endNanos))
        .map(node ->
            "%s:%d, %s"
                .formatted(
                    node.getKey().host(), node.getKey().port(), node.getValue().formatLoad()))
        .orElse("none");
  }

  /** Returns the text for an analyzed plan. */
  public String formatReport() {
    return String.format(
            Locale.ROOT,
            "from %d nodes in %.3f ms, mean %.3f ms, pieces %s, tasks %d, %s, calls %d, rounds so far %d",
            loadsByNode.size(),
            sumLoads().endNanos / 1e6,
            loadsByNode.values().stream().mapToLong(Load::endNanos).average().orElse(0) / 1e6,
            (finishedPieceCount < pieceCount ? finishedPieceCount + " of " : "") + pieceCount,
            taskCount,
            sumLoads().formatLoad(),
            callCount,
            roundCount)
        + loadsByNode.entrySet().stream()
            .max(Comparator.comparingLong(node -> node.getValue().usage.processedRowCount()))
            .map(node ->
                "; busiest node %s:%d, %s"
                    .formatted(
                        node.getKey().host(), node.getKey().port(), node.getValue().formatLoad()))
            .orElse("");
  }
}
