package org.nunatak.sparql.update;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.graph.Node;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.change.DryRun;
import org.nunatak.gateway.commit.ConflictRetry;
import org.nunatak.gateway.commit.ReadKeys;
import org.nunatak.gateway.commit.ReadSet;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.commit.UpdateChain;
import org.nunatak.gateway.dictionary.EarlyLookup;
import org.nunatak.gateway.dictionary.RequestDictionary;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.blank.BlankQuadBuffer;
import org.nunatak.load.blank.ProvisionalQuadBuffer;
import org.nunatak.load.encode.ProvisionalNodes;
import org.nunatak.load.encode.QuadEncoder;
import org.nunatak.load.parse.ParseBudget;
import org.nunatak.load.parse.ParseLimits;
import org.nunatak.load.parse.PatchParser;
import org.nunatak.load.parse.RdfParser;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.load.scan.GraphTransfers;
import org.nunatak.load.scan.ScanServer;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.load.write.DocumentEncoder;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Placeholders;
import org.nunatak.protocol.TermShards;
import org.nunatak.query.PreparedQuery;
import org.nunatak.query.ReadRecorder;
import org.nunatak.query.ResultSink;
import org.nunatak.query.access.ChangeLog;
import org.nunatak.query.algebra.Determinism;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.runtime.AuditLog;
import org.nunatak.runtime.StoreException;
import org.nunatak.shacl.ShapeService;
import org.nunatak.sparql.RequestOptions;
import org.nunatak.sparql.evaluation.DatasetClause;
import org.nunatak.sparql.evaluation.Evaluation;
import org.nunatak.sparql.evaluation.QueryRunner;
import org.nunatak.sparql.evaluation.TemplateTerms;
import org.nunatak.sparql.syntax.DataUpdate;
import org.nunatak.sparql.syntax.GraphPatterns;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.TermIds;

/** The reads and writes of one request, at one base snapshot. */
final class UpdateTransaction implements AutoCloseable {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  /** The terms of INSERT DATA or DELETE DATA that are interned or committed at once. */
  private static final int DATA_BATCH_BYTES = 4 << 20;

  private final QueryRunner runner;
  private final ShapeService shapes;
  private final RequestOptions options;
  private final RequestDigest digest;
  private final @Nullable DryRun dryRun;
  private final ChangeSet changes;
  private final ReadRecorder readRecorder;
  private final DocumentEncoder documentEncoder;
  private final TermAdmission termAdmission;
  private final TermDictionary dictionary;
  private final TemplateWriter templateWriter;
  private final @Nullable ChainedUpdate chain;
  private final List<Node> clearedGraphs = new ArrayList<>();

  /** Opened on first use: a request that only adds statements needs none, unless it names one. */
  private @Nullable CompletableFuture<Snapshot> snapshot;

  private @Nullable QueryMemory tableMemory;
  private @Nullable ReplacementCheck replacementCheck;
  private @Nullable BlankQuadBuffer blankQuads;
  private @Nullable ProvisionalQuadBuffer provisionalQuads;
  private @Nullable EarlyLookup earlyLookup;
  private long reservedParserBytes;
  private boolean hasRemoteCalls;

  /**
   * Whether the request is a Graph Store write, whose blank nodes need stored IDs even in a dry
   * run.
   */
  private boolean isGraphWrite;

  private CompletableFuture<?> runningCommit = CompletableFuture.completedFuture(null);

  /**
   * With {@code dryRun}, {@code options} must name a snapshot, and the last call is {@link
   * #finishDryRun}.
   */
  UpdateTransaction(
      QueryRunner runner,
      BulkWriters bulkWriters,
      RequestOptions options,
      RequestDigest digest,
      @Nullable DryRun dryRun) {
    this(runner, bulkWriters, options, digest, dryRun, null);
  }

  /** Like the other form. With {@code chainMember}, it reads the changes of its predecessors. */
  UpdateTransaction(
      QueryRunner runner,
      BulkWriters bulkWriters,
      RequestOptions options,
      RequestDigest digest,
      @Nullable DryRun dryRun,
      UpdateChain.@Nullable Member chainMember) {
    this.digest = digest;
    this.dryRun = dryRun;
    this.runner = runner;
    shapes = bulkWriters.getShapes();
    this.options = options;
    readRecorder = ReadRecorder.createForUpdate(options.deadline().getMemory());
    changes = new ChangeSet(bulkWriters, options, this::getTableMemory, dryRun);
    documentEncoder = bulkWriters.getDocumentEncoder();
    termAdmission = new TermAdmission(runner.getGateway(), options.deadline());
    TermDictionary stored =
        new RequestDictionary(runner.getGateway().getTermResolver(), options.deadline());
    chain = chainMember == null ? null : new ChainedUpdate(chainMember, stored);
    dictionary =
        new TransactionDictionary(
            chain == null ? stored : chain.getDictionary(),
            termAdmission,
            changes::retainsAdds,
            options,
            readRecorder,
            this::getTableMemory,
            () -> dryRun == null || dryRun.decodesTerms() || isGraphWrite);
    templateWriter = new TemplateWriter(changes, dictionary, options.deadline());
    if (options.snapshot().isPresent()) {
      // It must not be collected while documents arrive.
      requestSnapshot();
    }
  }

  RequestOptions getOptions() {
    return options;
  }

  /**
   * Lets the replicas read the large graphs of {@link #transferGraph}, unless {@code scanServer} is
   * null.
   */
  void setScanServer(@Nullable ScanServer scanServer) {
    changes.setScanServer(scanServer);
  }

  /** Records a SERVICE or a LOAD, which must neither see nor delay the other updates of a chain. */
  void recordRemoteCall() {
    hasRemoteCalls = true;
  }

  /** Returns whether another evaluation of this request may be part of a chain. */
  boolean isChainable() {
    return !hasRemoteCalls && !changes.isBulk();
  }

  /** Starts an operation, given whether any later one reads or retracts statements. */
  void beginOperation(boolean laterOperationReads, boolean laterOperationRetracts) {
    options.deadline().checkActive();
    changes.beginOperation(laterOperationReads, laterOperationRetracts);
  }

  /** Like {@link #commitChanges}, for a request whose changes are {@code data}. */
  CompletableFuture<Long> commitData(DataUpdate data, @Nullable ConflictRetry retry) {
    checkData(data);
    if (!fitsTransaction(data)) {
      applyData(data);
      return commitChanges(retry);
    }
    termAdmission.admitTerms(data.terms());
    return keepSnapshotDuring(commitTransaction(createTransaction(data), retry));
  }

  /** Reports the effect that a commit would have, with {@code data} as further changes. */
  void finishDryRun(@Nullable DataUpdate data) {
    if (data != null) {
      checkData(data);
      applyData(data);
    }
    finishDocuments();
    requireNonNull(dryRun).setSnapshot(getBaseSnapshot());
    ChangeLog.Overlay overlay = changes.createOverlay();
    if (overlay != null) {
      NetChanges.reportChanges(
          overlay.getChanges(IndexOrder.SPO),
          runner.getEngine().openSource(getSnapshot(), options.deadline()),
          dryRun,
          options.deadline());
    }
  }

  /** Makes a dry run intern the terms of its documents as a commit does. */
  void markGraphWrite() {
    isGraphWrite = true;
  }

  private void checkData(DataUpdate data) {
    for (DataUpdate.Block block : data.blocks()) {
      for (int cell = WIDTH - 1; cell < block.quadTerms().length; cell += WIDTH) {
        if (block.quadTerms()[cell] < 0) {
          options.access().checkWritable(null);
        } else {
          options.access().checkWritable(data.terms(), block.quadTerms()[cell]);
        }
      }
      for (int termIndex : block.quadTerms()) {
        if (block.inserts() && termIndex >= 0) {
          ParseLimits.checkTermLength(data.terms().getLength(termIndex));
        }
      }
    }
  }

  /** Returns false if {@code data} is too large for the log, or may retract its own adds. */
  private static boolean fitsTransaction(DataUpdate data) {
    long quadCount = 0;
    boolean hasAdds = false;
    for (DataUpdate.Block block : data.blocks()) {
      if (hasAdds && !block.inserts()) {
        return false;
      }
      hasAdds |= block.inserts() && block.quadTerms().length > 0;
      quadCount += block.quadTerms().length / WIDTH;
    }
    return quadCount <= Transaction.QUAD_LIMIT && data.terms().getByteCount() <= DATA_BATCH_BYTES;
  }

  /** A condition that has read no statement leaves the base open, as that of DELETE DATA is. */
  private Transaction createTransaction(DataUpdate data) {
    boolean hasBase =
        options.snapshot().isPresent() || readRecorder.getReads().patterns().length > 0;
    LongArrayList adds = new LongArrayList();
    LongArrayList retractions = new LongArrayList();
    for (DataUpdate.Block block : data.blocks()) {
      int[] quadTerms = block.quadTerms();
      LongArrayList quads = block.inserts() ? adds : retractions;
      quads.ensureCapacity(quads.size() + quadTerms.length);
      for (int termIndex : quadTerms) {
        quads.add(termIndex < 0 ? IndexOrder.DEFAULT_GRAPH : Placeholders.create(termIndex));
      }
    }

    return new Transaction(
        digest.getKey(),
        options.user(),
        hasBase ? getSnapshot().getTimestamp() : Transaction.CURRENT_SNAPSHOT,
        adds.toLongArray(),
        retractions.toLongArray(),
        data.terms());
  }

  /** Applies INSERT DATA and DELETE DATA operations, in batches of terms and of quads. */
  private void applyData(DataUpdate data) {
    int lastDelete = -1;
    for (int index = 0; index < data.blocks().size(); index++) {
      DataUpdate.Block block = data.blocks().get(index);
      lastDelete = block.inserts() || block.quadTerms().length == 0 ? lastDelete : index;
    }
    if (lastDelete >= 0) {
      // It arrives while the terms are interned.
      requestSnapshot();
    }
    long[] termIds = internInBatches(data.terms());
    for (int index = 0; index < data.blocks().size(); index++) {
      DataUpdate.Block block = data.blocks().get(index);
      beginOperation(false, index < lastDelete);
      applyBlock(block, data.terms(), termIds);
    }
  }

  private long[] internInBatches(TermBatch terms) {
    long[] ids = new long[terms.getCount()];
    for (int start = 0, end = 1; start < ids.length; start = end++) {
      while (end < ids.length
          && end - start < WIDTH * Transaction.QUAD_LIMIT
          && terms.getEnd(end) - terms.getStart(start) <= DATA_BATCH_BYTES) {
        end++;
      }
      options.deadline().checkActive();
      TermBatch batch = TermShards.select(terms, IntStream.range(start, end).toArray());
      System.arraycopy(dictionary.internTerms(batch), 0, ids, start, end - start);
    }
    return ids;
  }

  private void applyBlock(DataUpdate.Block block, TermBatch terms, long[] termIds) {
    int[] quadTerms = block.quadTerms();
    // One more than fits a transaction, so that a large block goes to the bulk writer at once.
    int batchLength = WIDTH * (Transaction.QUAD_LIMIT + 1);
    for (int start = 0; start < quadTerms.length; start += batchLength) {
      options.deadline().checkActive();
      long[] ids =
          Arrays.stream(quadTerms, start, Math.min(quadTerms.length, start + batchLength))
              .mapToLong(termIndex -> termIndex < 0 ? IndexOrder.DEFAULT_GRAPH : termIds[termIndex])
              .toArray();
      int firstCell = start;
      changes.nameNewGraphs(ids, terms, cell -> quadTerms[firstCell + cell]);
      if (block.inserts()) {
        changes.addQuads(ids, ids.length / WIDTH);
      } else {
        changes.retractQuads(ids, ids.length / WIDTH);
      }
    }
  }

  /** Applies the templates to each solution of the pattern in the state before this call. */
  void modifyStatements(Modification modification, DatasetClause dataset, TermBatch parameters) {
    hasRemoteCalls |= modification.plan().hasService();
    Evaluation evaluation =
        createEvaluation()
            .setDataset(dataset)
            .setParameters(parameters, modification.resolvedParameterIndexes());
    TemplateTerms terms = new TemplateTerms(evaluation.getTerms());
    ResultSink deleter =
        modification
            .deleted()
            .createInstantiator(
                evaluation, terms, (ids, count) -> templateWriter.retractQuads(terms, ids, count));
    ResultSink inserter =
        modification
            .inserted()
            .createInstantiator(
                evaluation, terms, (ids, count) -> templateWriter.addQuads(terms, ids, count));
    evaluation.runPlan(
        modification.plan(),
        modification.inserted().hasBlankNodes() ? Determinism.SEQUENCE : Determinism.SOLUTIONS,
        (columns, rowCount) ->
            deleter.acceptRows(columns, rowCount) && inserter.acceptRows(columns, rowCount));
  }

  /** Retracts every statement of {@code graph}; a variable stands for all named graphs. */
  void clearGraph(Node graph) {
    transferGraph(graph, null, true);
  }

  /**
   * Clears {@code graph} for the documents that are added next, and returns whether it existed.
   *
   * @param blankNodes those of the documents, which all evaluations of a request share
   */
  boolean prepareReplacement(Node graph, boolean hasDocuments, ProvisionalNodes blankNodes) {
    beginOperation(false, false);
    boolean exists = GraphPatterns.isDefaultGraph(graph) || hasStatements(graph);
    if (hasDocuments && (exists || blankNodes.hasNodes())) {
      blankQuads = new BlankQuadBuffer(options.deadline().getMemory());
      provisionalQuads = new ProvisionalQuadBuffer(blankQuads, () -> blankNodes);
    }
    if (exists) {
      changes.markReplacement(blankQuads);
      clearGraph(graph);
    }
    if (hasDocuments) {
      requireStatementsOf(graph);
    }
    return exists;
  }

  /**
   * Makes the commit fail if the documents that are added next have statements only for other
   * graphs.
   */
  private void requireStatementsOf(Node graph) {
    replacementCheck = new ReplacementCheck(internGraph(graph));
  }

  private long internGraph(Node graph) {
    return GraphPatterns.isDefaultGraph(graph)
        ? IndexOrder.DEFAULT_GRAPH
        : dictionary.internTerms(TermBatch.fromNodes(List.of(graph)))[0];
  }

  /** Adds the statements of {@code source} to {@code destination}, if any, and may retract them. */
  void transferGraph(Node source, @Nullable Node destination, boolean retracts) {
    if (retracts) {
      clearedGraphs.add(source);
    }
    long sourceId = findLargeGraphId(source);
    if (sourceId != TermIds.UNBOUND) {
      readRecorder.recordPatterns(GraphTransfers.createGraphPattern(sourceId));
      changes.transferGraph(
          sourceId, destination == null ? null : internGraph(destination), retracts);
      return;
    }
    modifyStatements(
        Modification.compileTransfer(runner.getEngine(), source, destination, retracts),
        DatasetClause.STORED,
        TermBatch.EMPTY);
  }

  /**
   * Returns the ID of a named graph that its replicas should read, or else {@link TermIds#UNBOUND}.
   */
  private long findLargeGraphId(Node graph) {
    if (!changes.mayTransferGraphs()
        || chain != null
        || graph.isVariable()
        || GraphPatterns.isDefaultGraph(graph)) {
      return TermIds.UNBOUND;
    }
    long graphId =
        dictionary.findIds(TermBatch.fromNodes(List.of(graph)), getSnapshot().getTimestamp())[0];
    // A graph that the user may not read has no statements.
    return graphId != TermIds.UNBOUND && changes.isLargeGraph(graphId) && hasStatements(graph)
        ? graphId
        : TermIds.UNBOUND;
  }

  /**
   * Prepares the condition of a later {@link #commitData}. The lookup of the terms overlaps its
   * reads, and those of a small update first wait for no current snapshot.
   */
  void prepareCondition(DataUpdate data, @Nullable ConflictRetry retry) {
    if (chain != null) {
      return;
    }
    earlyLookup =
        runner
            .getGateway()
            .startEarlyLookup(data.terms(), data.listQuads(true), data.listQuads(false));
    if (retry != null && snapshot == null && fitsTransaction(data)) {
      snapshot = runner.getGateway().openBaseSnapshot(retry, options.deadline().getRemaining());
    }
  }

  boolean hasSolution(PreparedQuery plan, TermBatch parameters) {
    hasRemoteCalls |= plan.hasService();
    return createEvaluation()
        .setDataset(DatasetClause.fromOptions(options, DatasetClause.STORED))
        .setParameters(parameters)
        .hasSolution(plan);
  }

  boolean hasStatements(Node graph) {
    return createEvaluation().hasStatements(graph);
  }

  /** Like {@link #hasStatements}, if the answer does not affect the changes. */
  boolean hasStatementsUnchecked(Node graph) {
    return runner.createEvaluation(getSnapshot(), options).hasStatements(graph);
  }

  /** Documents are parsed one at a time, so only the largest {@code byteCount} stays reserved. */
  void reserveParserMemory(long byteCount) {
    if (byteCount > reservedParserBytes) {
      options.deadline().getMemory().reserveBytes(byteCount - reservedParserBytes);
      reservedParserBytes = byteCount;
    }
  }

  /** Adds a batch of the quads of a document. */
  void addDocumentQuads(long[] quads) {
    options.deadline().checkActive();
    if (replacementCheck != null) {
      replacementCheck.observeQuads(quads);
    }
    addQuads(provisionalQuads == null ? quads : provisionalQuads.addNewQuads(quads));
  }

  private void addQuads(long[] quads) {
    changes.addQuads(quads, quads.length / WIDTH);
  }

  void addDocument(InputStream content, RdfSource source) {
    encodeDocument(content, source, this::addDocumentQuads);
  }

  /** Parses a document, and passes its quads to {@code addQuads} in batches. */
  void encodeDocument(InputStream content, RdfSource source, Consumer<long[]> addQuads) {
    ParseBudget budget = options.createParseBudget();
    try {
      if (changes.retainsAdds() || (dryRun != null && !isGraphWrite)) {
        // Only the dictionary of this transaction keeps terms for later operations, or mints none.
        QuadEncoder encoder = new QuadEncoder(dictionary);
        RdfParser.parseDocument(
            content,
            source,
            budget,
            batch ->
                addQuads.accept(
                    changes.nameNewGraphs(encoder.encodeQuads(batch), batch, cell -> cell)));
      } else {
        documentEncoder.encodeDocument(
            content,
            source,
            budget,
            termAdmission::admitStatements,
            provisionalQuads == null ? null : provisionalQuads.getNodes(),
            addQuads);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Applies the rows of an RDF Patch in their order. */
  void applyPatch(InputStream content) {
    try {
      PatchParser.parsePatch(
          content,
          "request body",
          options.createParseBudget(),
          new PatchApplier(changes, new QuadEncoder(dictionary), options.deadline()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    if (changes.getRetractedCount() > 0) {
      // Requested last, so that commits during the upload do not conflict.
      requestSnapshot();
    }
  }

  /**
   * Returns the commit timestamp. The transaction may be closed before the future completes. Blocks
   * only for a bulk commit.
   *
   * @param retry present if the caller can evaluate the request again
   */
  CompletableFuture<Long> commitChanges(@Nullable ConflictRetry retry) {
    finishDocuments();
    CompletableFuture<Long> commit =
        changes.isBulk()
            ? CompletableFuture.completedFuture(commitInBulk(retry))
            : commitTransaction(
                changes.createTransaction(getBaseSnapshot(), digest.getKey(), options.user()),
                retry);
    if (!clearedGraphs.isEmpty()
        || changes.getAddedCount() + changes.getRetractedCount() > Transaction.QUAD_LIMIT) {
      // The commit completes on a protocol thread, which must not wait for the log's output.
      commit.thenAcceptAsync(this::logCommit, Thread::startVirtualThread);
    }
    return keepSnapshotDuring(commit);
  }

  private void finishDocuments() {
    if (replacementCheck != null) {
      replacementCheck.checkComplete();
    }
    if (provisionalQuads != null) {
      addQuads(provisionalQuads.removeNewQuads());
    }
  }

  private CompletableFuture<Long> commitTransaction(
      Transaction transaction, @Nullable ConflictRetry retry) {

    options.deadline().checkActive();
    ReadRecorder.Reads reads = readRecorder.getReads();
    ReadSet readSet = createReadSet(reads.patterns(), readRecorder.getKeys(reads), retry);
    // A validation against shapes reads the replicas, which lack the changes of the predecessors.
    if (chain != null
        && readSet != null
        && runner.getGateway().getClusterState().getMetadata().shapeBindings().isEmpty()) {
      transaction = chain.startSuccessor(transaction);
    }
    return shapes.commitTransaction(
        readSet == null ? transaction : transaction.withReads(readSet, reads.terms()),
        earlyLookup,
        options.access().readable(),
        options.deadline());
  }

  private long commitInBulk(@Nullable ConflictRetry retry) {
    if (chain != null) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED, "the update is too large for a chain");
    }

    options.deadline().checkActive();
    ReadRecorder.Reads reads = readRecorder.getReads();
    ReadSet readSet =
        createReadSet(
            templateWriter.internTerms(reads.terms(), reads.patterns()),
            readRecorder.getKeys(reads),
            retry);
    return changes.commitInBulk(dictionary, getBaseSnapshot(), readSet, digest.getKey(), options);
  }

  /** A request that names its snapshot asks for a conflict if anything that it read has changed. */
  private @Nullable ReadSet createReadSet(
      long[] patterns, @Nullable ReadKeys keys, @Nullable ConflictRetry retry) {
    boolean isSnapshotFixed = options.snapshot().isPresent();
    return patterns.length == 0
        ? null
        : new ReadSet(
            getBaseSnapshot(),
            patterns,
            isSnapshotFixed ? null : retry,
            options.access().readable(),
            keys);
  }

  private long getBaseSnapshot() {
    return snapshot == null ? 0 : getSnapshot().getTimestamp();
  }

  private void logCommit(long timestamp) {
    String graphNames =
        clearedGraphs.stream()
            .map(graph ->
                graph.isVariable()
                    ? "named"
                    : GraphPatterns.isDefaultGraph(graph) ? "default" : graph.getURI())
            .distinct()
            .collect(Collectors.joining(" "));
    AuditLog.startEvent("update", options.user())
        .addKeyValue("snapshot", runner.getGateway().getTimelines().toTimestamp(timestamp))
        .addKeyValue("added", changes.getAddedCount())
        .addKeyValue("retracted", changes.getRetractedCount())
        .addKeyValue("cleared_graphs", graphNames)
        .log();
  }

  @Override
  public void close() {
    try (changes;
        BlankQuadBuffer _ = blankQuads;
        QueryMemory _ = tableMemory) {
      if (snapshot != null) {
        snapshot.thenAccept(opened -> runningCommit.whenComplete((_, _) -> opened.close()));
      }
    }
  }

  /** The validation of a commit reads the versions after its base snapshot. */
  private CompletableFuture<Long> keepSnapshotDuring(CompletableFuture<Long> commit) {
    runningCommit = commit;
    return commit;
  }

  private Evaluation createEvaluation() {
    return runner
        .createEvaluation(getSnapshot(), options, dictionary)
        .setReadRecorder(readRecorder)
        .setPendingCommits(chain == null ? null : chain.getPendingCommits(this::getTableMemory))
        .setOverlay(changes.createOverlay());
  }

  /** Most requests never need it. */
  private synchronized QueryMemory getTableMemory() {
    if (tableMemory == null) {
      tableMemory = runner.getEngine().createMemory(options.deadline());
    }
    return tableMemory;
  }

  private Snapshot getSnapshot() {
    return Futures.await(requestSnapshot());
  }

  private CompletableFuture<Snapshot> requestSnapshot() {
    if (snapshot == null) {
      snapshot =
          chain == null
              ? runner.requestSnapshot(options)
              : runner
                  .getGateway()
                  .openPeerSnapshot(chain.getSnapshot())
                  .thenCompose(opened -> opened.authorizeRead(options.deadline()));
    }
    return snapshot;
  }
}
