package org.nunatak.sparql.evaluation;

import java.util.List;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.QueryTerms;
import org.nunatak.query.QueryDataset;
import org.nunatak.sparql.RequestOptions;

/**
 * The graphs that a pattern reads, by name.
 *
 * @param defaultGraphs the graphs whose merge is the default graph; null for the stored default
 *     graph, or for all graphs if {@code unionGraph} is set
 * @param namedGraphs the graphs that GRAPH can match; null for all
 */
public record DatasetClause(
    @Nullable List<Node> defaultGraphs, @Nullable List<Node> namedGraphs, boolean unionGraph) {
  public static final DatasetClause STORED = new DatasetClause(null, null, false);
  public static final DatasetClause UNION = new DatasetClause(null, null, true);

  /** Returns the dataset of FROM and FROM NAMED, or of the equivalent protocol parameters. */
  public static DatasetClause fromIris(List<String> defaultGraphs, List<String> namedGraphs) {
    return defaultGraphs.isEmpty() && namedGraphs.isEmpty()
        ? STORED
        : new DatasetClause(toNodes(defaultGraphs), toNodes(namedGraphs), false);
  }

  /** Returns the dataset of the protocol parameters, which take precedence over {@code inText}. */
  public static DatasetClause fromOptions(RequestOptions options, DatasetClause inText) {
    if (options.hasDataset()) {
      return fromIris(options.defaultGraphs(), options.namedGraphs());
    }
    return options.unionGraph() && inText.defaultGraphs == null ? UNION : inText;
  }

  QueryDataset resolveGraphs(QueryTerms terms) {
    if (defaultGraphs == null) {
      return unionGraph ? QueryDataset.UNION : QueryDataset.STORED;
    }
    return new QueryDataset(
        terms.resolveNodes(defaultGraphs),
        namedGraphs == null ? null : terms.resolveNodes(namedGraphs));
  }

  private static List<Node> toNodes(List<String> iris) {
    return iris.stream().distinct().map(NodeFactory::createURI).toList();
  }
}
