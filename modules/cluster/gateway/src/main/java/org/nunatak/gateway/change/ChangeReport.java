package org.nunatak.gateway.change;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.jena.graph.Node;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermSource;

/**
 * {@link ChangeCounts} as clients see them.
 *
 * @param graphCount the number of changed graphs
 * @param graphs the {@link #GRAPH_LIMIT} graphs with the most changes, in that order
 */
public record ChangeReport(long added, long retracted, long graphCount, List<GraphReport> graphs) {
  public static final int GRAPH_LIMIT = 1000;
  public static final String DEFAULT_GRAPH_NAME = "default";

  private static final int NAMES_PER_READ = 1024;
  private static final int NAME_LENGTH_LIMIT = 1000;

  /** Names break ties, because the order of IDs would reveal that of terms in hidden graphs. */
  private static final Comparator<GraphReport> REPORT_ORDER =
      Comparator.<GraphReport>comparingLong(report -> -report.added - report.retracted)
          .thenComparing(GraphReport::graph);

  /** Accepts the JSON of release 0.5.0, which has no graphs. */
  public ChangeReport {
    graphs = Objects.requireNonNullElse(graphs, List.of());
  }

  /** {@code graph} is an IRI, {@code _:label} or {@link #DEFAULT_GRAPH_NAME}. */
  public record GraphReport(String graph, long added, long retracted) {}

  /** Reads the names of the graphs from {@code terms}. Blocks. */
  public static ChangeReport describeCounts(ChangeCounts counts, TermSource terms) {
    return describeCounts(counts, terms, Map.of());
  }

  static ChangeReport describeCounts(
      ChangeCounts counts, TermSource terms, Map<Long, String> namesByGraph) {
    long minChangeCount =
        counts.graphs().stream()
            .mapToLong(ChangeCounts.GraphCounts::getChangeCount)
            .sorted()
            .skip(Math.max(0, counts.graphs().size() - GRAPH_LIMIT))
            .findFirst()
            .orElse(0);
    List<ChangeCounts.GraphCounts> candidates =
        counts.graphs().stream().filter(graph -> graph.getChangeCount() >= minChangeCount).toList();
    List<GraphReport> reports = new ArrayList<>();
    for (int next = 0; next < candidates.size(); ) {
      long[] ids =
          candidates.subList(next, Math.min(candidates.size(), next + NAMES_PER_READ)).stream()
              .mapToLong(graph ->
                  namesByGraph.containsKey(graph.graphId()) ? TermIds.UNBOUND : graph.graphId())
              .toArray();
      TermBatch names = terms.getTerms(ids, ids.length, TermBatch.LONG_TERM_BYTES);
      names = names.getCount() > 0 ? names : terms.getTerms(ids, 1, Integer.MAX_VALUE);
      for (int index = 0; index < names.getCount(); index++) {
        ChangeCounts.GraphCounts graph = candidates.get(next++);
        reports.add(
            new GraphReport(
                namesByGraph.getOrDefault(graph.graphId(), formatGraphName(names, index)),
                graph.addedCount(),
                graph.retractedCount()));
      }
      reports.sort(REPORT_ORDER);
      reports.subList(Math.min(reports.size(), GRAPH_LIMIT), reports.size()).clear();
    }
    return new ChangeReport(
        counts.addedCount(), counts.retractedCount(), counts.graphs().size(), List.copyOf(reports));
  }

  /** An unbound term stands for the default graph. */
  public static String formatGraphName(TermBatch names, int index) {
    if (names.isUnbound(index)) {
      return DEFAULT_GRAPH_NAME;
    }
    Node name = names.getNode(index);
    return Ascii.truncate(
        name.isBlank() ? "_:" + name.getBlankNodeLabel() : name.getURI(), NAME_LENGTH_LIMIT, "...");
  }
}
