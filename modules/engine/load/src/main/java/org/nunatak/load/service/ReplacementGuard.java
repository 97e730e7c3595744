package org.nunatak.load.service;

import java.util.Arrays;
import java.util.Collection;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.load.protocol.LoadMethods.InputSummary;
import org.nunatak.load.protocol.LoadMethods.ReplacedGraph;
import org.nunatak.storage.key.IndexOrder;

/** Refuses a replacement that would probably retract statements by mistake. */
public final class ReplacementGuard {
  private ReplacementGuard() {}

  /** Returns why the load with these {@code inputs}, one per loader, must not commit, or null. */
  public static @Nullable String findRefusal(Collection<InputSummary> inputs) {
    long namedReplacerCount = inputs.stream().filter(InputSummary::replacesNamedGraphs).count();
    if (namedReplacerCount == 0
        && inputs.stream().allMatch(input -> input.replacedGraph() == null)) {
      return null;
    }
    long invalidLineCount = inputs.stream().mapToLong(InputSummary::invalidLineCount).sum();
    if (invalidLineCount > 0) {
      return "%d invalid line(s) were skipped, so no graph is replaced; correct or remove them"
          .formatted(invalidLineCount);
    }
    if (namedReplacerCount > 0 && namedReplacerCount < inputs.size()) {
      return "%d of %d loaders have --replace-named-graphs, expected all or none"
          .formatted(namedReplacerCount, inputs.size());
    }
    boolean namesGraph = hasGraph(inputs, graphId -> graphId != IndexOrder.DEFAULT_GRAPH);
    if (namedReplacerCount > 0 && !namesGraph) {
      return "the input has no statements in a named graph, so no graph is replaced";
    }
    for (InputSummary input : inputs) {
      ReplacedGraph graph = input.replacedGraph();
      if (graph != null && !hasGraph(inputs, graphId -> graphId == graph.graphId())) {
        return "the input has no statements for %s, so it is not replaced; %s"
            .formatted(
                graph.graphIri() == null ? "the default graph" : "<" + graph.graphIri() + ">",
                namesGraph
                    ? "to replace the graphs that the input names, use --replace-named-graphs"
                    : "to empty it, use CLEAR");
      }
    }
    return null;
  }

  private static boolean hasGraph(Collection<InputSummary> inputs, LongPredicate condition) {
    return inputs.stream()
        .flatMapToLong(input -> Arrays.stream(input.graphIds()))
        .anyMatch(condition);
  }
}
