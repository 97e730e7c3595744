package org.nunatak.sparql;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.read.RoundTrace;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.query.ReadRecorder;
import org.nunatak.sparql.evaluation.DatasetClause;
import org.nunatak.sparql.evaluation.Evaluation;
import org.nunatak.sparql.evaluation.QueryRunner;
import org.nunatak.sparql.evaluation.QueryShape;
import org.nunatak.sparql.inference.InferenceCompiler;
import org.nunatak.sparql.syntax.Nesting;

/** Runs a query once, on this node and at a given snapshot. Thread-safe and blocking. */
final class LocalExecutor {

  private final QueryRunner runner;
  private final InferenceCompiler inference;

  LocalExecutor(QueryRunner runner, InferenceCompiler inference) {
    this.runner = runner;
    this.inference = inference;
  }

  /** Writes the result at the snapshot of {@code options}, and reports its reads. */
  void writeResult(
      ParsedQuery query,
      RequestOptions options,
      @Nullable ReadRecorder recorder,
      ResultFormat format,
      ResponseSink sink) {
    try (Snapshot snapshot = runner.openSnapshot(options)) {
      writeResultAt(snapshot, recorder, query, options, format, sink);
    }
  }

  private void writeResultAt(
      Snapshot snapshot,
      @Nullable ReadRecorder recorder,
      ParsedQuery query,
      RequestOptions options,
      ResultFormat format,
      ResponseSink sink) {
    sink.setSnapshot(snapshot.getTimestamp());
    InferenceCompiler.ResultWriter writer =
        (shape, runOptions, output) ->
            shape.writeResult(
                createEvaluation(shape, query, runOptions, snapshot, recorder),
                query.variableNames,
                format,
                output);
    Nesting.guardStack(() -> {
      if (options.usesInference()) {
        inference.writeResult(query.shape, snapshot, options, recorder, sink, writer);
      } else {
        writer.writeResult(query.shape, options, sink);
      }
      return null;
    });
  }

  /** Returns the plan of a query; with {@code analyze}, runs it and adds the actual figures. */
  String explainQuery(ParsedQuery query, RequestOptions options, boolean analyze) {
    try (Snapshot snapshot = runner.openSnapshot(options)) {
      RoundTrace trace = new RoundTrace();
      String plan =
          trace.traceRequest(() -> {
            QueryShape shape = findShape(query, options, snapshot);
            return shape.explainPlan(
                createEvaluation(shape, query, options, snapshot, null), analyze);
          });
      return analyze ? plan + trace.formatSummary() : plan;
    }
  }

  /** Gets the IDs of the constants of {@code query} into the cache, in one round. */
  CompletableFuture<Void> prefetchConstants(ParsedQuery query) {
    return runner
        .getGateway()
        .getTermResolver()
        .prefetchIds(query.shape.selectResolvedParameters(query.parameters));
  }

  private QueryShape findShape(ParsedQuery query, RequestOptions options, Snapshot snapshot) {
    return options.usesInference()
        ? Nesting.guardStack(() -> inference.compileShape(query.shape, snapshot, options))
        : query.shape;
  }

  private Evaluation createEvaluation(
      QueryShape shape,
      ParsedQuery query,
      RequestOptions options,
      Snapshot snapshot,
      @Nullable ReadRecorder recorder) {
    Evaluation evaluation =
        recorder == null
            ? runner.createEvaluation(snapshot, options)
            : runner.createRecordedEvaluation(snapshot, options, recorder);
    return shape.bindParameters(
        evaluation.setDataset(DatasetClause.fromOptions(options, query.shape.getDataset())),
        query.parameters);
  }
}
