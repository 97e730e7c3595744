package org.nunatak.query.distributed;

import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import org.nunatak.rpc.Peer;

/**
 * The measurements of one stage.
 *
 * @param loadsByNode the work of the tasks whose rows count
 * @param callCount the calls that started its tasks and that pulled their input
 * @param roundCount the sequential round trips from the start of the fragment to the end of the
 *     stage
 * @param elapsedNanos the time until its last node had finished
 * @param meanTaskNanos the mean time of a task, which is much less if the work is uneven
 */
public record StageReport(
    Map<Peer, Load> loadsByNode,
    long callCount,
    int roundCount,
    long elapsedNanos,
    long meanTaskNanos) {

  /** The work of some tasks, and the size of their output. */
  public record Load(long processedRowCount, long byteCount, long cpuNanos) {
    Load addLoad(Load other) {
      return new Load(
          processedRowCount + other.processedRowCount,
          byteCount + other.byteCount,
          cpuNanos + other.cpuNanos);
    }

    String formatLoad() {
      return String.format(
          Locale.ROOT,
          "processed rows %d, bytes %d, CPU %.3f ms",
          processedRowCount,
          byteCount,
          cpuNanos / 1e6);
    }
  }

  Load sumLoads() {
    return loadsByNode.values().stream().reduce(new Load(0, 0, 0), Load::addLoad);
  }

  long countProcessedRows() {
    return sumLoads().processedRowCount;
  }

  /** Returns the text for an analyzed plan. */
  public String formatReport() {
    return String.format(
            Locale.ROOT,
            "from %d nodes in %.3f ms, mean %.3f ms, %s, calls %d, rounds so far %d",
            loadsByNode.size(),
            elapsedNanos / 1e6,
            meanTaskNanos / 1e6,
            sumLoads().formatLoad(),
            callCount,
            roundCount)
        + loadsByNode.entrySet().stream()
            .max(Comparator.comparingLong(node -> node.getValue().processedRowCount))
            .map(node ->
                "; busiest node %s:%d, %s"
                    .formatted(
                        node.getKey().host(), node.getKey().port(), node.getValue().formatLoad()))
            .orElse("");
  }
}
