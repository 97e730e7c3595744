package org.nunatak.sparql;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.annotations.VisibleForTesting;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.read.RoundTrace;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.gateway.snapshot.SnapshotPredictor;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.protocol.Futures;
import org.nunatak.query.QueryEngine;
import org.nunatak.query.ReadRecorder;
import org.nunatak.query.column.ColumnUsage;
import org.nunatak.runtime.Deadline;
import org.nunatak.sparql.browse.SnapshotBrowser;
import org.nunatak.sparql.evaluation.DatasetClause;
import org.nunatak.sparql.evaluation.Evaluation;
import org.nunatak.sparql.evaluation.QueryRunner;
import org.nunatak.sparql.evaluation.QueryShape;
import org.nunatak.sparql.evaluation.RemoteClient;
import org.nunatak.sparql.inference.InferenceCompiler;
import org.nunatak.sparql.syntax.Nesting;
import org.nunatak.sparql.syntax.QuerySyntax;
import org.nunatak.sparql.syntax.ShapeCache;
import org.nunatak.sparql.update.ChangeCounter;
import org.nunatak.sparql.update.UpdateRunner;

/**
 * Runs SPARQL requests on one node. Thread-safe. Methods block, and report expected failures as a
 * {@link StoreException}.
 */
public final class SparqlService {
  private final QueryRunner runner;
  private final ShapeCache<QuerySyntax, QueryShape> queryCache;
  private final InferenceCompiler inference;
  private final UpdateRunner updateRunner;
  private final GraphStore graphStore;
  private final ChangeCounter changeCounter;
  private final QueryRouter router;
  private final HolderRunner holderRunner;
  private final ForwardServer forwardServer;
  private final SnapshotPredictor predictor;
  private volatile Consumer<RoundTrace> traceListener = _ -> {};

  public SparqlService(
      Gateway gateway, QueryEngine engine, BulkWriters bulkWriters, SparqlSettings settings) {
    RemoteClient remoteClient = new RemoteClient(settings);
    runner = new QueryRunner(gateway, engine, remoteClient);
    queryCache =
        ShapeCache.createForQueries(
            gateway.getMemory(),
            settings.defaultPrefixes(),
            syntax -> new QueryShape(syntax, engine));
    inference = new InferenceCompiler(runner);
    updateRunner = new UpdateRunner(runner, bulkWriters, remoteClient, settings.defaultPrefixes());
    graphStore = new GraphStore(runner, updateRunner);
    changeCounter = new ChangeCounter(gateway, engine.getBulkReadExecutor());
    long prefixHash = settings.defaultPrefixes().computeHash();
    predictor = gateway.getSnapshotPredictor();
    router = new QueryRouter(gateway, engine, new QueryForwarder(gateway, prefixHash));
    holderRunner = new HolderRunner(gateway);
    forwardServer = new ForwardServer(gateway, prefixHash, this::executeForwarded);
    forwardServer.registerMethods();
  }

  /** Starts a shutdown, after which other nodes forward their queries elsewhere. */
  public void refuseForwardedQueries() {
    forwardServer.refuseQueries();
  }

  /** Waits until the forwarded queries have sent their results, or {@code deadline} has passed. */
  public void waitForForwardedQueries(Deadline deadline) {
    forwardServer.waitForQueries(deadline);
  }

  /** Sets the receiver of the rounds of each query that succeeds. */
  public void setTraceListener(Consumer<RoundTrace> listener) {
    traceListener = listener;
  }

  /** Parses a query. An error names its line and column. */
  public ParsedQuery parseQuery(String text, RequestOptions options) {

    ShapeCache.Match<QueryShape> match =
        Nesting.guardStack(() -> queryCache.findShape(text, options.baseIri(), options.deadline()));
    return new ParsedQuery(text, match.shape(), match.parameters());
  }

  /** Runs a query, streams its result, and returns the timestamp of its snapshot. */
  public long executeQuery(
      ParsedQuery query, RequestOptions options, ResultFormat format, ResponseSink sink) {
    return forwardQuery(query, options, runner.getGateway().getSnapshotTicket(), format, sink)
        .orElseGet(() -> executeLocally(query, options, format, sink));
  }

  private OptionalLong forwardQuery(
      ParsedQuery query,
      RequestOptions options,
      long ticket,
      ResultFormat format,
      ResponseSink sink) {
    return router.routeQuery(
        query,
        findRoutedShape(query, options),
        new QueryForwarder.Request(query.text, options, format, sink),
        ticket);
  }

  @Nullable QueryShape findRoutedShape(ParsedQuery query, RequestOptions options) {
    return options.usesInference() ? inference.findRecentShape(query.shape, options) : query.shape;
  }

  private void executeForwarded(
      ForwardMessages.Query message,
      RequestOptions options,
      long ticket,
      ResultFormat format,
      ForwardedResult result) {
    ParsedQuery query = parseQuery(message.text(), options);
    ForwardMessages.HolderRequest holderRequest = message.holderRequest();
    if (holderRequest != null) {
      RoundTrace trace = new RoundTrace();
      result.setReport(
          trace.traceRequest(() ->
              holderRunner.runQuery(
                  query.shape.getColumnUsage().getShapeKey(),
                  query.getPredicates(options),
                  holderRequest,
                  options.deadline(),
                  (snapshot, recorder) ->
                      writeResultAt(snapshot, recorder, query, options, format, result, trace))));
      trace.addCall(ForwardMessages.START.name());
      traceListener.accept(trace);
      return;
    }
    query.isForwarded = true;
    Speculation.Outcome outcome =
        speculateLocally(query, options, ticket, format, result).awaitOutcome();
    if (!outcome.isValid()) {
      result.discardBuffer();
      executeAt(outcome.timestamp(), query, options, format, result);
    }
  }

  private long executeLocally(
      ParsedQuery query, RequestOptions options, ResultFormat format, ResponseSink sink) {
    checkArgument(ResultFormat.getSupported(query.getForm()).contains(format), "%s", format);
    RoundTrace trace = new RoundTrace();
    long timestamp =
        trace.traceRequest(() ->
            DamageRetry.runQuery(
                sink, output -> writeResult(query, options, format, output, trace)));
    if (query.isForwarded) {
      trace.addCall(ForwardMessages.START.name());
    }
    traceListener.accept(trace);
    return timestamp;
  }

  /**
   * Like {@link #executeQuery}, but if its predicates rarely change, the query runs during the
   * round trip that confirms its snapshot. The caller must withhold what {@link
   * ResponseSink#canWithhold} accepts until the returned speculation is confirmed. If it is
   * refuted, the caller must discard that write and run the query at the current timestamp.
   *
   * @param ticket the gateway's ticket from when the whole request had arrived
   */
  public Speculation executeSpeculatively(
      ParsedQuery query,
      RequestOptions options,
      long ticket,
      ResultFormat format,
      ResponseSink sink) {
    OptionalLong timestamp = forwardQuery(query, options, ticket, format, sink);
    return timestamp.isPresent()
        ? Speculation.createConfirmed(timestamp.getAsLong())
        : speculateLocally(query, options, ticket, format, sink);
  }

  private Speculation speculateLocally(
      ParsedQuery query,
      RequestOptions options,
      long ticket,
      ResultFormat format,
      ResponseSink sink) {
    if (options.snapshot().isPresent()) {
      return Speculation.createConfirmed(executeLocally(query, options, format, sink));
    }
    Gateway gateway = runner.getGateway();
    long[] predicates = query.getPredicates(options);
    OptionalLong prediction = predictor.predictSnapshot(predicates);
    CompletableFuture<Long> answer =
        gateway.requestTimestamp(ticket, options.deadline().getRemaining());
    if (answer.isDone()) {
      return executeAt(Futures.await(answer), query, options, format, sink);
    }
    if (prediction.isEmpty()) {
      long timestamp =
          runner.awaitTimestamp(answer, query.shape.selectResolvedParameters(query.parameters));
      return executeAt(timestamp, query, options, format, sink);
    }

    long assumedTimestamp = prediction.getAsLong();
    Deadline deadline = options.deadline().createChild();
    CompletableFuture<Speculation.Outcome> outcome =
        answer
            // A shared round trip may have started before this node heard of assumedTimestamp.
            .thenApply(timestamp -> Math.max(timestamp, assumedTimestamp))
            .thenCompose(timestamp ->
                predictor
                    .confirmSnapshot(predicates, assumedTimestamp, timestamp)
                    .thenApply(isValid -> new Speculation.Outcome(timestamp, isValid)))
            .whenComplete((result, failure) -> {
              if (failure != null || !result.isValid()) {
                deadline.cancel();
              }
            });
    Speculation.GuardedSink guardedSink = new Speculation(outcome).guardSink(sink);
    try {
      executeLocally(query, options.withSnapshot(assumedTimestamp, deadline), format, guardedSink);
    } catch (RuntimeException failure) {
      return guardedSink.failRun(failure);
    }
    return guardedSink.finishRun();
  }

  private Speculation executeAt(
      long timestamp,
      ParsedQuery query,
      RequestOptions options,
      ResultFormat format,
      ResponseSink sink) {
    return Speculation.createConfirmed(
        executeLocally(query, options.withSnapshot(timestamp, options.deadline()), format, sink));
  }

  private long writeResult(
      ParsedQuery query,
      RequestOptions options,
      ResultFormat format,
      ResponseSink sink,
      RoundTrace trace) {
    try (Snapshot snapshot = runner.openSnapshot(options)) {
      writeResultAt(snapshot, null, query, options, format, sink, trace);
      return snapshot.getTimestamp();
    }
  }

  void writeResultAt(
      Snapshot snapshot,
      @Nullable ReadRecorder recorder,
      ParsedQuery query,
      RequestOptions options,
      ResultFormat format,
      ResponseSink sink,
      RoundTrace trace) {
    sink.setSnapshot(snapshot.getTimestamp());
    long elapsedNanos =
        Nesting.guardStack(() -> {
          long startNanos = System.nanoTime();
          if (options.usesInference()) {
            inference.writeResult(
                query.shape,
                snapshot,
                options,
                sink,
                (shape, runOptions, output) ->
                    shape.writeResult(
                        createEvaluation(query, runOptions, snapshot, recorder), format, output));
          } else {
            query.shape.writeResult(
                createEvaluation(query, options, snapshot, recorder), format, sink);
          }
          return System.nanoTime() - startNanos;
        });
    QueryShape routedShape = findRoutedShape(query, options);
    if (routedShape != null) {
      recordDemand(routedShape.getColumnUsage(), options.deadline(), trace, elapsedNanos);
    }
  }

  private QueryShape findShape(ParsedQuery query, RequestOptions options, Snapshot snapshot) {
    return options.usesInference()
        ? Nesting.guardStack(() -> inference.compileShape(query.shape, snapshot, options))
        : query.shape;
  }

  @VisibleForTesting
  long getSchemaReadCount() {
    return inference.getSchemaReadCount();
  }

  private void recordDemand(
      ColumnUsage usage, Deadline deadline, RoundTrace trace, long elapsedNanos) {
    if (usage.getShapeKey() != ColumnUsage.NO_SHAPE_KEY && !deadline.isLongRequest()) {
      int callCount = 0;
      for (RoundTrace.Rounds rounds : trace.getRoundsByCause().values()) {
        callCount += rounds.callCount();
      }
      if (callCount > 0) {
        router.recordLocalRun(elapsedNanos);
      }
      runner
          .getGateway()
          .getReadCopies()
          .recordQuery(usage.getShapeKey(), usage::listColumns, callCount, elapsedNanos);
    }
  }

  /** Returns the plan of a query; with {@code analyze}, runs it and adds the actual figures. */
  public String explainQuery(ParsedQuery query, RequestOptions options, boolean analyze) {
    try (Snapshot snapshot = runner.openSnapshot(options)) {
      RoundTrace trace = new RoundTrace();
      String plan =
          trace.traceRequest(() ->
              findShape(query, options, snapshot)
                  .explainPlan(createEvaluation(query, options, snapshot, null), analyze));
      return analyze ? plan + trace.formatSummary() : plan;
    }
  }

  /**
   * Runs an update request as one transaction. It blocks while it evaluates the request, but not
   * for the commit, whose timestamp or failure completes the future on a protocol thread.
   */
  public CompletableFuture<Long> executeUpdate(String text, RequestOptions options) {
    return Nesting.guardStack(() -> updateRunner.executeUpdate(text, options));
  }

  /** Returns what an update request would change, and commits nothing. */
  public ChangeCounts previewUpdate(String text, RequestOptions options) {
    return Nesting.guardStack(() -> updateRunner.previewUpdate(text, options));
  }

  /** Returns what the commit at {@code timestamp} has changed. Does not block. */
  public CompletableFuture<ChangeCounts> countChanges(long timestamp, Deadline deadline) {
    return changeCounter.countCommittedChanges(timestamp, deadline.getRemaining());
  }

  /** Opens the snapshot of {@code options}. The caller closes the result. */
  public SnapshotBrowser openBrowser(RequestOptions options) {
    return new SnapshotBrowser(runner, options);
  }

  public GraphStore getGraphStore() {
    return graphStore;
  }

  private Evaluation createEvaluation(
      ParsedQuery query,
      RequestOptions options,
      Snapshot snapshot,
      @Nullable ReadRecorder recorder) {
    Evaluation evaluation =
        recorder == null
            ? runner.createEvaluation(snapshot, options)
            : runner.createRecordedEvaluation(snapshot, options, recorder);
    return query.shape.bindParameters(
        evaluation.setDataset(DatasetClause.fromOptions(options, query.shape.getDataset())),
        query.parameters);
  }
}
