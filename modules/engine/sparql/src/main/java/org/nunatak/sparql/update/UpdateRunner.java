package org.nunatak.sparql.update;

import static java.util.Objects.requireNonNull;

import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.algebra.op.OpSlice;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.change.DryRun;
import org.nunatak.gateway.commit.ConflictRetry;
import org.nunatak.gateway.dictionary.RequestDictionary;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.encode.ProvisionalNodes;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.load.scan.ScanServer;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.RequestBinding;
import org.nunatak.protocol.Submission;
import org.nunatak.query.PreparedQuery;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.sparql.GraphChange;
import org.nunatak.sparql.RdfDocument;
import org.nunatak.sparql.RequestOptions;
import org.nunatak.sparql.evaluation.QueryRunner;
import org.nunatak.sparql.evaluation.RemoteClient;
import org.nunatak.sparql.syntax.DataUpdate;
import org.nunatak.sparql.syntax.DefaultPrefixes;
import org.nunatak.sparql.syntax.GraphPatterns;
import org.nunatak.sparql.syntax.Nesting;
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
  private volatile @Nullable ScanServer scanServer;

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

  public void setScanServer(ScanServer scanServer) {
    this.scanServer = scanServer;
  }

  /** Evaluates an update request, which blocks, and returns its future commit timestamp. */
  public CompletableFuture<Long> executeUpdate(String text, RequestOptions options) {
    RequestDigest digest = new RequestDigest("update", text, options);
    AtomicBoolean isParsed = new AtomicBoolean();
    return evaluateUntilFinal(options, retry -> startCommit(text, options, digest, retry, isParsed))
        .exceptionallyCompose(failure ->
            new RefusalHandler(runner.getGateway(), options)
                .handleUpdateFailure(
                    StoreException.from(failure), digest.getKey(), isParsed.get()));
  }

  /** See {@link ConflictRetry#runUpdate}. Each evaluation releases the memory of the one before. */
  private <T> CompletableFuture<T> evaluateUntilFinal(
      RequestOptions options, Function<ConflictRetry, CompletableFuture<T>> evaluation) {
    MemoryAccount memory = options.deadline().getMemory();
    long initialBytes = memory.getUsedBytes();
    return ConflictRetry.runUpdate(
        runner.getGateway().getUpdateQueues(),
        options.deadline(),
        Thread::startVirtualThread,
        retry -> {
          memory.shrinkTo(initialBytes);
          return Nesting.guardStack(() -> evaluation.apply(retry));
        });
  }

  private CompletableFuture<Long> startCommit(
      String text,
      RequestOptions options,
      RequestDigest digest,
      ConflictRetry retry,
      AtomicBoolean isParsed) {
    try (UpdateTransaction transaction =
        new UpdateTransaction(runner, bulkWriters, options, digest, null, retry.getChainMember())) {
      transaction.setScanServer(scanServer);
      DataUpdate data = evaluateRequest(text, transaction, retry, () -> isParsed.set(true));
      if (transaction.isChainable()) {
        retry.allowChaining();
      }
      return data != null ? transaction.commitData(data, retry) : transaction.commitChanges(retry);
    }
  }

  /** Evaluates an update request at one snapshot, and commits nothing. */
  public void previewUpdate(String text, RequestOptions options, DryRun dryRun) {
    runDryRun(options, dryRun, transaction -> evaluateRequest(text, transaction, null, () -> {}));
  }

  /** The dry run of {@link #applyPatch}. */
  public void previewPatch(RdfDocument patch, RequestOptions options, DryRun dryRun) {
    runDryRun(
        options,
        dryRun,
        transaction -> {
          transaction.applyPatch(patch.content());
          return null;
        });
  }

  /**
   * The dry run of {@link #writeGraph}. Returns whether the graph exists, if it {@code replaces}
   * it.
   */
  public boolean previewGraphWrite(
      Node graph,
      boolean replaces,
      List<RdfDocument> documents,
      RequestOptions options,
      DryRun dryRun) {
    checkGraphWritable(graph, replaces, options);
    RequestDictionary dictionary =
        new RequestDictionary(runner.getGateway().getTermResolver(), options.deadline());
    AtomicBoolean exists = new AtomicBoolean();
    runDryRun(
        options,
        dryRun,
        transaction -> {
          transaction.markGraphWrite();
          transaction.beginOperation(false, false);
          exists.set(
              replaces
                  && transaction.prepareReplacement(
                      graph,
                      !documents.isEmpty(),
                      new ProvisionalNodes(dictionary::internTerms, dictionary)));
          for (RdfDocument document : documents) {
            transaction.addDocument(document.content(), createSource(graph, document, options));
          }
          return null;
        });
    return exists.get();
  }

  /** {@code evaluation} returns the changes that it has not applied. */
  private void runDryRun(
      RequestOptions options,
      DryRun dryRun,
      Function<UpdateTransaction, @Nullable DataUpdate> evaluation) {
    try (Snapshot snapshot = runner.openSnapshot(options);
        UpdateTransaction transaction =
            new UpdateTransaction(
                runner,
                bulkWriters,
                options.withSnapshot(snapshot.getTimestamp(), options.deadline()),
                new RequestDigest("dry run", "", options),
                dryRun)) {
      transaction.finishDryRun(evaluation.apply(transaction));
    }
  }

  private static @Nullable String findGraphIri(Node graph) {
    return GraphPatterns.isDefaultGraph(graph) ? null : graph.getURI();
  }

  /** Quads that are appended to the default graph may all name other graphs. */
  private static void checkGraphWritable(Node graph, boolean replaces, RequestOptions options) {
    if (replaces || !GraphPatterns.isDefaultGraph(graph)) {
      options.access().checkWritable(findGraphIri(graph));
    }
  }

  /** Returns the changes if {@code text} spells them out, or else applies them and returns null. */
  private @Nullable DataUpdate evaluateRequest(
      String text,
      UpdateTransaction transaction,
      @Nullable ConflictRetry retry,
      Runnable parseListener) {
    RequestOptions options = transaction.getOptions();
    if (options.usesInference()) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "inference=true applies only to queries; to store inferred statements, load the result of a CONSTRUCT query");
    }
    DataUpdate data =
        DataUpdate.parseRequest(text, prefixes, options.deadline().getMemory()::reserveBytes);
    if (data != null && options.unionGraph() && data.deletesFromDefaultGraph()) {
      throw UpdateShape.createUnionDeletionFailure();
    }
    if (data != null && data.condition() == null) {
      parseListener.run();
      return data;
    }
    ShapeCache.Match<PreparedQuery> condition = data == null ? null : findCondition(data, options);
    if (condition != null) {
      parseListener.run();
      // A call of a SERVICE with outdated data could not be taken back.
      transaction.prepareCondition(
          requireNonNull(data), condition.shape().hasService() ? null : retry);
      return transaction.hasSolution(condition.shape(), condition.parameters()) ? data : null;
    }

    ShapeCache.Match<UpdateShape> match =
        shapeCache.findShape(text, options.baseIri(), options.deadline());
    parseListener.run();
    match.shape().applyOperations(transaction, match.parameters());
    return null;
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
    checkGraphWritable(graph, replaces, options);
    String operand = Objects.requireNonNullElse(findGraphIri(graph), "");
    // Every release hashes a generated graph name as the base, whichever base its parser uses.
    String hashedBaseIri = write == GraphWrite.CREATE ? operand : options.baseIri();
    RequestDigest digest =
        new RequestDigest(replaces ? "replace" : "append", operand, hashedBaseIri, options);
    if (hasKeyOutcome(options)) {
      return repeatGraphChange(documents, digest, options);
    }
    GraphChange change =
        new RefusalHandler(runner.getGateway(), options)
            .runDocumentWrite(
                documents,
                digest,
                () ->
                    replaces
                        ? replaceGraph(graph, documents, digest, options)
                        : appendGraph(
                            graph, write == GraphWrite.CREATE, documents, digest, options));
    IdempotencyKey key = digest.getKey();
    return key == null
        ? change
        : new GraphChange(change.timestamp(), findFirstBinding(key, options).graphExisted());
  }

  /** A retry could fail although, or because, its first attempt committed. */
  private boolean hasKeyOutcome(RequestOptions options) {
    String keyValue = options.idempotencyKey();
    return keyValue != null
        && Futures.await(
            runner.getGateway().hasOutcome(keyValue, options.deadline().getRemaining()),
            options.deadline());
  }

  /** Returns the answer to a keyed write whose body this node cannot read. Blocks. */
  public StoreException refuseUnreadWrite(StoreException failure, RequestOptions options) {
    return new RefusalHandler(runner.getGateway(), options)
        .refuseWrite(requireNonNull(options.idempotencyKey()), null, failure);
  }

  /** Applies an RDF Patch, and returns the commit timestamp. */
  public long applyPatch(RdfDocument patch, RequestOptions options) {
    RequestDigest digest = new RequestDigest("patch", "", options);
    if (hasKeyOutcome(options)) {
      return repeatGraphChange(List.of(patch), digest, options).timestamp();
    }
    return new RefusalHandler(runner.getGateway(), options)
        .runDocumentWrite(List.of(patch), digest, () -> commitPatch(patch, digest, options));
  }

  private long commitPatch(RdfDocument patch, RequestDigest digest, RequestOptions options) {
    try (UpdateTransaction transaction =
        new UpdateTransaction(runner, bulkWriters, options, digest, null)) {
      digest.readDocument(patch, transaction::applyPatch);
      return Futures.await(transaction.commitChanges(null));
    }
  }

  /** Whether the graph exists affects only the status, so appends never conflict. */
  private GraphChange appendGraph(
      Node graph,
      boolean mustBeNew,
      List<RdfDocument> documents,
      RequestDigest digest,
      RequestOptions options) {
    try (UpdateTransaction transaction =
        new UpdateTransaction(runner, bulkWriters, options, digest, null)) {
      transaction.beginOperation(false, false);
      boolean existed =
          GraphPatterns.isDefaultGraph(graph) || transaction.hasStatementsUnchecked(graph);
      if (mustBeNew && existed) {
        return repeatGraphChange(documents, digest, options);
      }
      digest.setGraphExisted(existed);
      readDocuments(graph, documents, digest, options, transaction::addDocument);
      return new GraphChange(Futures.await(transaction.commitChanges(null)), existed);
    }
  }

  private GraphChange replaceGraph(
      Node graph, List<RdfDocument> documents, RequestDigest digest, RequestOptions options) {
    AtomicBoolean isBodyRead = new AtomicBoolean();
    RequestDictionary dictionary =
        new RequestDictionary(runner.getGateway().getTermResolver(), options.deadline());
    ProvisionalNodes blankNodes = new ProvisionalNodes(dictionary::internTerms, dictionary);
    try (DocumentBuffer buffer = new DocumentBuffer(options.deadline().getMemory())) {
      return Futures.await(
          evaluateUntilFinal(
              options,
              retry -> {
                try (UpdateTransaction transaction =
                    new UpdateTransaction(runner, bulkWriters, options, digest, null)) {
                  // The new statements of a replacement are compared with the old ones on this
                  // node.
                  transaction.setScanServer(documents.isEmpty() ? scanServer : null);
                  boolean existed =
                      transaction.prepareReplacement(graph, !documents.isEmpty(), blankNodes);
                  digest.setGraphExisted(existed);
                  Consumer<long[]> addQuads = transaction::addDocumentQuads;
                  if (isBodyRead.getAndSet(true)) {
                    buffer.getBatches().forEach(addQuads);
                  } else {
                    readDocuments(
                        graph,
                        documents,
                        digest,
                        options,
                        (content, source) ->
                            transaction.encodeDocument(
                                content, source, addQuads.andThen(buffer::addQuads)));
                  }
                  return transaction
                      .commitChanges(buffer.isComplete() ? retry : null)
                      .thenApply(timestamp -> new GraphChange(timestamp, existed));
                }
              }));
    }
  }

  private static void readDocuments(
      Node graph,
      List<RdfDocument> documents,
      RequestDigest digest,
      RequestOptions options,
      BiConsumer<InputStream, RdfSource> parser) {
    for (RdfDocument document : documents) {
      RdfSource source = createSource(graph, document, options);
      digest.readDocument(document, content -> parser.accept(content, source));
    }
  }

  private static RdfSource createSource(Node graph, RdfDocument document, RequestOptions options) {
    RdfFormat format = RdfFormat.findByMediaType(document.mediaType());
    if (format == null) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT, "unsupported media type " + document.mediaType());
    }
    return RdfSource.of("request body", format, options.baseIri(), findGraphIri(graph));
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
