package org.nunatak.sparql.update;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.algebra.op.OpSlice;
import org.jspecify.annotations.Nullable;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.RequestBinding;
import org.nunatak.protocol.Submission;
import org.nunatak.query.PreparedQuery;
import org.nunatak.runtime.StoreException;
import org.nunatak.sparql.GraphChange;
import org.nunatak.sparql.RdfDocument;
import org.nunatak.sparql.RequestOptions;
import org.nunatak.sparql.evaluation.QueryRunner;
import org.nunatak.sparql.evaluation.RemoteClient;
import org.nunatak.sparql.syntax.DataUpdate;
import org.nunatak.sparql.syntax.DefaultPrefixes;
import org.nunatak.sparql.syntax.GraphPatterns;
import org.nunatak.sparql.syntax.QuerySyntax;
import org.nunatak.sparql.syntax.ShapeCache;
import org.nunatak.sparql.syntax.UpdateSyntax;

/** Runs each write request as one transaction. Thread-safe. */
public final class UpdateRunner {
  private enum GraphWrite {
    APPEND,
    CREATE,
    REPLACE
  }

  private final QueryRunner runner;
  private final BulkWriters bulkWriters;
  private final DefaultPrefixes prefixes;
  private final ShapeCache<UpdateSyntax, UpdateShape> shapeCache;
  private final ShapeCache<QuerySyntax, PreparedQuery> conditionCache;

  public UpdateRunner(
      QueryRunner runner,
      BulkWriters bulkWriters,
      RemoteClient remoteClient,
      DefaultPrefixes prefixes) {
    this.prefixes = prefixes;
    this.runner = runner;
    this.bulkWriters = bulkWriters;
    DocumentLoader loader = new DocumentLoader(remoteClient, bulkWriters.getDocumentEncoder());
    conditionCache =
        ShapeCache.createForQueries(
            bulkWriters.getGateway().getMemory(),
            prefixes,
            syntax ->
                runner
                    .getEngine()
                    .prepareQuery(
                        new OpSlice(syntax.pattern(), 0, 1), List.of(), syntax.parameters()));
    shapeCache =
        ShapeCache.createForUpdates(
            bulkWriters.getGateway().getMemory(),
            prefixes,
            syntax -> new UpdateShape(syntax, runner.getEngine(), loader));
  }

  /** Evaluates an update request, which blocks, and returns its future commit timestamp. */
  public CompletableFuture<Long> executeUpdate(String text, RequestOptions options) {
    RequestDigest digest = new RequestDigest("update", text, options);
    CompletableFuture<Long> commit;
    try {
      commit = startCommit(text, options, digest);
    } catch (StoreException failure) {
      commit = CompletableFuture.failedFuture(failure);
    }
    return commit.exceptionallyCompose(
        failure -> findFirstOutcome(StoreException.from(failure), digest.getKey(), options));
  }

  private CompletableFuture<Long> startCommit(
      String text, RequestOptions options, RequestDigest digest) {
    try (UpdateTransaction transaction =
        new UpdateTransaction(runner, bulkWriters, options, digest)) {
      DataUpdate data =
          DataUpdate.parseRequest(text, prefixes, options.deadline().getMemory()::reserveBytes);
      if (data != null && options.unionGraph() && data.deletesFromDefaultGraph()) {
        throw UpdateShape.createUnionDeletionFailure();
      }
      if (data != null && data.condition() == null) {
        return transaction.commitData(data);
      }
      ShapeCache.Match<PreparedQuery> condition =
          data == null ? null : findCondition(data, options);
      if (data != null && condition != null) {
        return transaction.hasSolution(condition.shape(), condition.parameters())
            ? transaction.commitData(data)
            : transaction.commitChanges();
      }

      ShapeCache.Match<UpdateShape> match =
          shapeCache.findShape(text, options.baseIri(), options.deadline());
      match.shape().applyOperations(transaction, match.parameters());
      return transaction.commitChanges();
    }
  }

  /** Returns null if the condition is malformed; the full parser then reports the position. */
  private ShapeCache.@Nullable Match<PreparedQuery> findCondition(
      DataUpdate data, RequestOptions options) {

    try {
      return conditionCache.findShape(
          requireNonNull(data.condition()), options.baseIri(), options.deadline());

    } catch (StoreException syntaxError) {
      return null;
    }
  }

  /** A retried MOVE, CREATE or LOAD can fail although, or because, its first attempt committed. */
  private CompletableFuture<Long> findFirstOutcome(
      StoreException failure, @Nullable IdempotencyKey key, RequestOptions options) {
    boolean failedBeforeCommit =
        switch (failure.getCode()) {
          case INVALID_INPUT, LIMIT_EXCEEDED, SNAPSHOT_COLLECTED -> true;
          default -> false;
        };
    return key != null && failedBeforeCommit
        ? runner
            .getGateway()
            .findOutcome(key, options.deadline().getRemaining())
            .thenApply(outcome -> outcome.orElseThrow(() -> failure).timestamp())
        : CompletableFuture.failedFuture(failure);
  }

  /** Adds {@code documents} to {@code graph}, which is cleared first if {@code replaces}. */
  public GraphChange writeGraph(
      Node graph, boolean replaces, List<RdfDocument> documents, RequestOptions options) {
    return writeGraph(graph, replaces ? GraphWrite.REPLACE : GraphWrite.APPEND, documents, options);
  }

  /** Adds {@code documents} to a graph that is named after the idempotency key, if there is one. */
  public GraphChange createGraph(Node graph, List<RdfDocument> documents, RequestOptions options) {
    return writeGraph(graph, GraphWrite.CREATE, documents, options);
  }

  private GraphChange writeGraph(
      Node graph, GraphWrite write, List<RdfDocument> documents, RequestOptions options) {
    boolean replaces = write == GraphWrite.REPLACE;
    String graphIri = GraphPatterns.isDefaultGraph(graph) ? null : graph.getURI();
    RequestDigest digest =
        new RequestDigest(
            replaces ? "replace" : "append", Objects.requireNonNullElse(graphIri, ""), options);
    String keyValue = options.idempotencyKey();
    // A retry could fail although, or because, its first attempt committed.
    if (keyValue != null
        && Futures.await(
            runner.getGateway().hasOutcome(keyValue, options.deadline().getRemaining()),
            options.deadline())) {
      return repeatGraphChange(documents, digest, options);
    }
    try (UpdateTransaction transaction =
        new UpdateTransaction(runner, bulkWriters, options, digest)) {
      transaction.beginOperation(false, false);
      boolean existed = graphIri == null || transaction.hasStatements(graph);
      if (write == GraphWrite.CREATE && existed) {
        return repeatGraphChange(documents, digest, options);
      }
      digest.setGraphExisted(existed);
      if (replaces && existed) {
        transaction.prepareReplacement(graph);
      }
      if (replaces && !documents.isEmpty()) {
        transaction.requireStatementsOf(graph);
      }
      for (RdfDocument document : documents) {
        RdfFormat format = RdfFormat.findByMediaType(document.mediaType());
        if (format == null) {
          throw new StoreException(
              StoreException.Code.INVALID_INPUT, "unsupported media type " + document.mediaType());
        }
        String baseIri = graphIri != null ? graphIri : options.baseIri();
        RdfSource source = RdfSource.of("request body", format, baseIri, graphIri);
        digest.readDocument(document, content -> transaction.addDocument(content, source));
      }
      long timestamp = Futures.await(transaction.commitChanges());
      IdempotencyKey key = digest.getKey();
      return new GraphChange(
          timestamp, key == null ? existed : findFirstBinding(key, options).graphExisted());
    }
  }

  /** Returns the first outcome of a used key, provided that {@code documents} are the same. */
  private GraphChange repeatGraphChange(
      List<RdfDocument> documents, RequestDigest digest, RequestOptions options) {
    documents.forEach(document -> digest.readDocument(document, _ -> {}));
    IdempotencyKey key = requireNonNull(digest.getKey());
    Submission.Committed first =
        Futures.await(runner.getGateway().findOutcome(key, options.deadline().getRemaining()))
            .orElseThrow(() ->
                new StoreException(
                    StoreException.Code.KEY_REUSED,
                    "the Idempotency-Key has created a graph before, and has expired since; use a new key"));
    RequestBinding binding = first.binding();
    return new GraphChange(first.timestamp(), binding == null || binding.graphExisted());
  }

  /** A retry sees the graph as its first attempt left it, so the log must supply the status. */
  private RequestBinding findFirstBinding(IdempotencyKey key, RequestOptions options) {
    try {
      return Futures.await(runner.getGateway().findOutcome(key, options.deadline().getRemaining()))
          .map(Submission.Committed::binding)
          .orElse(key.binding());
    } catch (StoreException failure) {
      // Any other code would tell the client that nothing was applied.
      throw new StoreException(
          StoreException.Code.TIMEOUT,
          "the write is committed, but its status is unknown: " + failure.getMessage());
    }
  }
}
