package org.nunatak.sparql;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.annotations.VisibleForTesting;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.change.DryRun;
import org.nunatak.gateway.read.RoundTrace;
import org.nunatak.load.scan.ScanServer;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.protocol.Futures;
import org.nunatak.query.QueryEngine;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.sparql.browse.SnapshotBrowser;
import org.nunatak.sparql.evaluation.QueryRunner;
import org.nunatak.sparql.evaluation.QueryShape;
import org.nunatak.sparql.evaluation.RemoteClient;
import org.nunatak.sparql.inference.InferenceCompiler;
import org.nunatak.sparql.syntax.Nesting;
import org.nunatak.sparql.syntax.NumberedQuery;
import org.nunatak.sparql.syntax.QuerySyntax;
import org.nunatak.sparql.syntax.ShapeCache;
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

  private final LocalExecutor executor;
  private final QueryCoordinator.Services services;
  private final ForwardServer forwardServer;
  private volatile Consumer<RoundTrace> traceListener = _ -> {};
  private volatile Consumer<QueryPhases> phaseListener = _ -> {};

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

    long prefixHash = settings.defaultPrefixes().computeHash();
    executor = new LocalExecutor(runner, inference);
    services =
        new QueryCoordinator.Services(gateway, new QueryForwarder(gateway, prefixHash), executor);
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

  /** {@code listener} receives the phases of each query that this node has received and run. */
  public void setPhaseListener(Consumer<QueryPhases> listener) {
    phaseListener = listener;
  }

  /** Parses a query. An error names its line and column. */
  public ParsedQuery parseQuery(String text, RequestOptions options) {
    NumberedQuery numbered = NumberedQuery.numberVariables(text);
    try {
      return findShape(text, numbered, options);
    } catch (StoreException failure) {
      if (failure.getCode() != StoreException.Code.INVALID_INPUT
          || numbered.originalNames().isEmpty()) {
        throw failure;
      }
      // The message must have the user's columns and variables.
      return findShape(text, NumberedQuery.keepVariables(text), options);
    }
  }

  private ParsedQuery findShape(String text, NumberedQuery numbered, RequestOptions options) {
    ShapeCache.Match<QueryShape> match =
        Nesting.guardStack(
            () -> queryCache.findShape(numbered.text(), options.baseIri(), options.deadline()));
    return new ParsedQuery(text, match.shape(), match.parameters(), numbered::getOriginalName);
  }

  /** Runs a query, streams its result, and returns the timestamp of its snapshot. */
  public long executeQuery(
      ParsedQuery query, RequestOptions options, ResultFormat format, ResponseSink sink) {
    return Futures.await(
        startQuery(query, options, runner.getGateway().getSnapshotTicket(), null, format, sink));
  }

  /**
   * Like {@link #executeQuery}, but may return before the voters have confirmed the result. The
   * caller must withhold what {@link ResponseSink#canWithhold} accepts until the future, which may
   * complete on a protocol thread, has the timestamp.
   *
   * @param ticket the gateway's ticket from when the whole request had arrived
   * @param grantPrediction present if {@code options} has unconfirmed grants
   */
  public CompletableFuture<Long> startQuery(
      ParsedQuery query,
      RequestOptions options,
      long ticket,
      @Nullable GrantPrediction grantPrediction,
      ResultFormat format,
      ResponseSink sink) {
    checkArgument(ResultFormat.getSupported(query.getForm()).contains(format), "%s", format);
    RoundTrace trace = new RoundTrace();
    QueryCoordinator.Request request =
        new QueryCoordinator.Request(query, options, ticket, false, format, sink);
    QueryCoordinator coordinator = new QueryCoordinator(services, request, grantPrediction, trace);
    return coordinator
        .startQuery()
        .thenApply(timestamp -> {
          if (!coordinator.hasRunElsewhere()) {
            traceListener.accept(trace);
            phaseListener.accept(coordinator.measurePhases());
          }
          return timestamp;
        });
  }

  private void executeForwarded(
      ForwardMessages.Query message,
      RequestOptions options,
      long ticket,
      ResultFormat format,
      ForwardedResult result) {
    ParsedQuery query = parseQuery(message.text(), options);
    RoundTrace trace = new RoundTrace();
    QueryCoordinator.Request request =
        new QueryCoordinator.Request(query, options, ticket, true, format, result);
    Futures.await(new QueryCoordinator(services, request, null, trace).startQuery());
    trace.addCall(ForwardMessages.START.name());
    traceListener.accept(trace);
  }

  @VisibleForTesting
  long getSchemaReadCount() {
    return inference.getSchemaReadCount();
  }

  /** Returns the plan of a query; with {@code analyze}, runs it and adds the actual figures. */
  public String explainQuery(ParsedQuery query, RequestOptions options, boolean analyze) {
    return executor.explainQuery(
        findShape(query.text, NumberedQuery.keepVariables(query.text), options), options, analyze);
  }

  /**
   * Runs an update request as one transaction. It blocks while it evaluates the request, but not
   * for the commit, whose timestamp or failure completes the future on a protocol thread.
   */
  public CompletableFuture<Long> executeUpdate(String text, RequestOptions options) {
    return Nesting.guardStack(() -> updateRunner.executeUpdate(text, options));
  }

  /** Passes what an update request would change to {@code dryRun}, and commits nothing. */
  public void previewUpdate(String text, RequestOptions options, DryRun dryRun) {
    Nesting.guardStack(() -> {
      updateRunner.previewUpdate(text, options, dryRun);
      return dryRun;
    });
  }

  /** Opens the snapshot of {@code options}. The caller closes the result. */
  public SnapshotBrowser openBrowser(RequestOptions options) {
    return new SnapshotBrowser(runner, options);
  }

  public PreviewService getPreviews() {
    return new PreviewService(
        runner,
        inference,
        (text, options) -> findShape(text, NumberedQuery.keepVariables(text), options));
  }

  public GraphStore getGraphStore() {
    return graphStore;
  }

  /**
   * Lets the replicas of a large graph read it for DROP, CLEAR, ADD, COPY and MOVE. Otherwise this
   * node does.
   */
  public void setScanServer(ScanServer scanServer) {
    updateRunner.setScanServer(scanServer);
  }
}
