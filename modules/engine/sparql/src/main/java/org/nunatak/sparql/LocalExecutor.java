package org.nunatak.sparql;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.read.RoundTrace;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.PatternSet;
import org.nunatak.query.ReadRecorder;
import org.nunatak.runtime.StoreException;
import org.nunatak.sparql.evaluation.DatasetClause;
import org.nunatak.sparql.evaluation.Evaluation;
import org.nunatak.sparql.evaluation.QueryRunner;
import org.nunatak.sparql.evaluation.QueryShape;
import org.nunatak.sparql.inference.InferenceCompiler;
import org.nunatak.sparql.syntax.Nesting;
import org.nunatak.storage.key.IndexOrder;

/** Runs a query once, on this node and at a given snapshot. Thread-safe and blocking. */
final class LocalExecutor {
  /** A holder reports more reads than this in a coarser form. */
  private static final int MAX_REPORTED_PATTERN_COUNT = 256;

  private final QueryRunner runner;
  private final InferenceCompiler inference;
  private final QueryRouter router;

  LocalExecutor(QueryRunner runner, InferenceCompiler inference, QueryRouter router) {
    this.runner = runner;
    this.inference = inference;
    this.router = router;
  }

  /** Writes the result at the snapshot of {@code options}, and reports its reads. */
  void writeResult(
      ParsedQuery query,
      RequestOptions options,
      @Nullable ReadRecorder recorder,
      ResultFormat format,
      ResponseSink sink,
      RoundTrace trace) {
    try (Snapshot snapshot = runner.openSnapshot(options)) {
      writeResultAt(snapshot, recorder, query, options, format, sink, trace);
    }
  }

  /** Writes the result of a query that another node has sent to this node's read copies. */
  ForwardMessages.HolderReport writeHolderResult(
      ForwardMessages.HolderRequest request,
      ParsedQuery query,
      RequestOptions options,
      ResultFormat format,
      ResponseSink sink,
      RoundTrace trace) {
    Gateway gateway = runner.getGateway();
    long timestamp = request.timestamp();
    try (Snapshot snapshot = Futures.await(gateway.openPeerSnapshot(timestamp))) {
      if (snapshot.getCopyRead() == null) {
        throw new StoreException(
            StoreException.Code.UNAVAILABLE,
            "the read copies lack snapshot %d".formatted(timestamp));
      }
      long startNanos = System.nanoTime();
      ReadRecorder recorder = request.reportsReads() ? new ReadRecorder() : null;
      writeResultAt(snapshot, recorder, query, options, format, sink, trace);
      return new ForwardMessages.HolderReport(
          new ForwardMessages.SnapshotInterval(timestamp, timestamp),
          gateway.getLeaderTracker().getKnownPoint(timestamp),
          System.nanoTime() - startNanos,
          options.deadline().isLongRequest(),
          recorder == null ? null : limitReads(recorder.getReads()));
    }
  }

  private static ReadRecorder.Reads limitReads(ReadRecorder.Reads reads) {
    return reads.patterns().length <= MAX_REPORTED_PATTERN_COUNT * IndexOrder.COLUMN_COUNT
        ? reads
        : new ReadRecorder.Reads(
            new PatternSet(MAX_REPORTED_PATTERN_COUNT).addPatterns(reads.patterns()).toArray(),
            reads.terms());
  }

  private void writeResultAt(
      Snapshot snapshot,
      @Nullable ReadRecorder recorder,
      ParsedQuery query,
      RequestOptions options,
      ResultFormat format,
      ResponseSink sink,
      RoundTrace trace) {
    sink.setSnapshot(snapshot.getTimestamp());
    InferenceCompiler.ResultWriter writer =
        (shape, runOptions, output) ->
            shape.writeResult(
                createEvaluation(shape, query, runOptions, snapshot, recorder),
                query.variableNames,
                format,
                output);
    long elapsedNanos =
        Nesting.guardStack(() -> {
          long startNanos = System.nanoTime();
          if (options.usesInference()) {
            inference.writeResult(query.shape, snapshot, options, recorder, sink, writer);
          } else {
            writer.writeResult(query.shape, options, sink);
          }
          return System.nanoTime() - startNanos;
        });
    router.recordLocalRun(query, options, trace, elapsedNanos);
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
