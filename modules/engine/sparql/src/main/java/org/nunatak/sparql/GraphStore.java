package org.nunatak.sparql;

import java.util.List;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.change.DryRun;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.runtime.StoreException;
import org.nunatak.sparql.evaluation.Evaluation;
import org.nunatak.sparql.evaluation.QueryRunner;
import org.nunatak.sparql.results.ResultWriters;
import org.nunatak.sparql.results.RowWriter;
import org.nunatak.sparql.syntax.GraphPatterns;
import org.nunatak.sparql.update.UpdateRunner;

/**
 * The operations of the Graph Store Protocol. A null graph IRI is the default graph. A named graph
 * exists while it has statements. Each write is one transaction.
 */
public final class GraphStore {
  private final QueryRunner runner;
  private final UpdateRunner updateRunner;

  GraphStore(QueryRunner runner, UpdateRunner updateRunner) {
    this.runner = runner;
    this.updateRunner = updateRunner;
  }

  /** Streams a graph. Returns false, and writes nothing, if it does not exist. */
  public boolean readGraph(
      @Nullable String graphIri, RequestOptions options, ResultFormat format, ResponseSink sink) {
    Node graph = toNode(graphIri);
    try (Snapshot snapshot = runner.openSnapshot(options)) {
      Evaluation evaluation = runner.createEvaluation(snapshot, options);
      sink.setSnapshot(snapshot.getTimestamp());
      if (graphIri != null && !evaluation.hasStatements(graph)) {
        return false;
      }
      RowWriter writer = ResultWriters.createGraphWriter(format, sink);
      evaluation.writeGraph(graph, writer);
      writer.finishResult();
      return true;
    }
  }

  /** Replaces the statements of a graph with those of {@code documents}. */
  public GraphChange replaceGraph(
      @Nullable String graphIri, List<RdfDocument> documents, RequestOptions options) {
    return updateRunner.writeGraph(toNode(graphIri), true, documents, options);
  }

  /** Adds the statements of {@code documents}. With no graph IRI, quads keep their graphs. */
  public GraphChange appendGraph(
      @Nullable String graphIri, List<RdfDocument> documents, RequestOptions options) {
    return updateRunner.writeGraph(toNode(graphIri), false, documents, options);
  }

  /** Like {@link #appendGraph}, for a graph that must be new unless the request is a retry. */
  public GraphChange createGraph(
      String graphIri, List<RdfDocument> documents, RequestOptions options) {
    return updateRunner.createGraph(toNode(graphIri), documents, options);
  }

  public GraphChange deleteGraph(@Nullable String graphIri, RequestOptions options) {
    return replaceGraph(graphIri, List.of(), options);
  }

  /** Applies an RDF Patch to any graphs, and returns the commit timestamp. */
  public long applyPatch(RdfDocument patch, RequestOptions options) {
    return updateRunner.applyPatch(patch, options);
  }

  /** The dry run of {@link #applyPatch}. */
  public void previewPatch(RdfDocument patch, RequestOptions options, DryRun dryRun) {
    updateRunner.previewPatch(patch, options, dryRun);
  }

  /** See {@link UpdateRunner#previewGraphWrite}. */
  public boolean previewGraphWrite(
      @Nullable String graphIri,
      boolean replaces,
      List<RdfDocument> documents,
      RequestOptions options,
      DryRun dryRun) {
    return updateRunner.previewGraphWrite(toNode(graphIri), replaces, documents, options, dryRun);
  }

  /** See {@link UpdateRunner#refuseUnreadWrite}. */
  public StoreException refuseUnreadWrite(StoreException failure, RequestOptions options) {
    return updateRunner.refuseUnreadWrite(failure, options);
  }

  private static Node toNode(@Nullable String graphIri) {
    RdfSource.checkAbsolute("graph", graphIri);
    return graphIri == null ? GraphPatterns.DEFAULT_GRAPH : NodeFactory.createURI(graphIri);
  }
}
