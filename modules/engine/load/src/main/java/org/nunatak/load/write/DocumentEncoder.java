package org.nunatak.load.write;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.dictionary.RequestDictionary;
import org.nunatak.gateway.dictionary.TermResolver;
import org.nunatak.load.encode.ProvisionalNodes;
import org.nunatak.load.encode.QuadEncoder;
import org.nunatak.load.parse.DocumentPiece;
import org.nunatak.load.parse.InvalidLineHandler;
import org.nunatak.load.parse.JsonLdContext;
import org.nunatak.load.parse.ParseBudget;
import org.nunatak.load.parse.RdfParser;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.WorkClass;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.TermSource;

/** Turns documents into quads of term IDs on the parser threads of a node. Thread-safe. */
public final class DocumentEncoder {
  /** The buffers of a worker, apart from its term cache. */
  private static final long WORKER_BUFFER_BYTES = 4 << 20;

  private static final long MIN_CACHE_BYTES = 1 << 20;
  private static final long MAX_CACHE_BYTES = 8 << 20;

  /** The term cache of a request's thread, which the request's fixed reservation covers. */
  private static final long CALLER_CACHE_BYTES = 32 << 10;

  /** Enough batches for a whole part of a loader to need only one lexicon request. */
  private static final int MAX_UNRESOLVED_BATCH_COUNT = 5;

  /** A small machine in a large cluster needs this many workers to hide the lexicon's latency. */
  private static final int MIN_WORKER_LIMIT = 16;

  /** Each request to the lexicon waits for the slowest of all nodes, so workers mostly wait. */
  private static final int WORKERS_PER_CORE = 5;

  private static final int MAX_PIECES_PER_DOCUMENT = 8;

  /** Passes batches of parsed quads to its argument. */
  @FunctionalInterface
  private interface BatchSource {
    void readBatches(Consumer<TermBatch> consumer) throws IOException;
  }

  private record ValidatedPiece(DocumentPiece piece, Consumer<TermBatch> batchValidator)
      implements DocumentPiece {
    @Override
    public boolean isOversized() {
      return piece.isOversized();
    }

    @Override
    public void parsePiece(Consumer<TermBatch> consumer) {
      piece.parsePiece(batchValidator.andThen(consumer));
    }
  }

  private final TermResolver resolver;
  private final InternBatcher internBatcher;
  private final TermSource termSource;
  private final ParseBudget loadBudget;
  private final StoredTermFinder storedTermFinder;
  private final int workerCount;
  private final ExecutorService workers;
  private final ThreadLocal<QuadEncoder> encoders;
  private final Semaphore piecePermits;
  private volatile List<JsonLdContext> nodeContexts = List.of();

  DocumentEncoder(Gateway gateway, long memoryByteLimit) {
    resolver = gateway.getTermResolver();
    loadBudget = ParseBudget.createForLoads(gateway.getMemory());
    storedTermFinder = new StoredTermFinder(gateway, Thread::startVirtualThread);
    TermDictionary dictionary = gateway.getDictionary();
    internBatcher =
        new InternBatcher(
            terms ->
                gateway
                    .getRetrier()
                    .retryBlocking(RetryPolicy.BULK, () -> dictionary.internTerms(terms)),
            () -> gateway.getClusterState().getNodes().size(),
            gateway.getOverloadController()::isServingClients,
            gateway.getBackgroundScheduler().getAccount(WorkClass.LOAD)::getDelayNanos);
    termSource =
        (ids, count, byteLimit) ->
            gateway
                .getRetrier()
                .retryBlocking(RetryPolicy.BULK, () -> dictionary.getTerms(ids, count, byteLimit));

    workerCount =
        Math.clamp(
            memoryByteLimit / (WORKER_BUFFER_BYTES + MIN_CACHE_BYTES),
            2,
            Math.max(
                MIN_WORKER_LIMIT, WORKERS_PER_CORE * Runtime.getRuntime().availableProcessors()));
    long cacheBytes =
        Math.clamp(
            memoryByteLimit / workerCount - WORKER_BUFFER_BYTES, MIN_CACHE_BYTES, MAX_CACHE_BYTES);
    workers = LoadThreads.createPool("load-parse-", workerCount);
    encoders =
        ThreadLocal.withInitial(() -> new QuadEncoder(internBatcher::internTerms, cacheBytes));
    piecePermits = new Semaphore(workerCount, true);
  }

  public void setNodeContexts(List<JsonLdContext> contexts) {
    nodeContexts = contexts;
  }

  /** Returns {@code source} with the JSON-LD contexts of this node's settings. */
  public RdfSource addNodeContexts(RdfSource source) {
    return source.addContexts(nodeContexts);
  }

  public ProvisionalNodes createProvisionalNodes() {
    return new ProvisionalNodes(internBatcher::internTerms, termSource);
  }

  public int getWorkerCount() {
    return workerCount;
  }

  /**
   * Reads and encodes {@code input} on one worker, which also calls the handler and the consumer.
   * Returns a warning about ignored input, or null.
   *
   * @param acceptsStoredTerms whether a term may exceed the limit if the cluster has it, which the
   *     outcome then reveals
   */
  public @Nullable String encodePart(
      InputStream input,
      RdfSource source,
      @Nullable InvalidLineHandler invalidLineHandler,
      boolean acceptsStoredTerms,
      @Nullable ProvisionalNodes blankNodes,
      Consumer<long[]> consumer) {
    AtomicReference<@Nullable String> warning = new AtomicReference<>();
    BatchSource batches =
        batchConsumer ->
            warning.set(
                RdfParser.parseDocument(
                    input,
                    addNodeContexts(source),
                    loadBudget,
                    batchConsumer,
                    invalidLineHandler,
                    acceptsStoredTerms ? storedTermFinder : null));
    Futures.await(
        CompletableFuture.runAsync(() -> encodeBatches(batches, blankNodes, consumer), workers));
    return warning.get();
  }

  /**
   * Encodes {@code input} on several workers, and passes the quads to {@code consumer} in document
   * order on the calling thread. A small document needs no worker.
   */
  public void encodeDocument(
      InputStream input, RdfSource source, ParseBudget budget, Consumer<long[]> consumer)
      throws IOException {
    encodeDocument(input, source, budget, _ -> {}, null, consumer);
  }

  /**
   * Also passes each parsed batch to {@code batchValidator}, on any thread. If that throws, the
   * terms of the batch are not interned. The quads may have IDs of {@code blankNodes}.
   */
  public void encodeDocument(
      InputStream input,
      RdfSource source,
      ParseBudget budget,
      Consumer<TermBatch> batchValidator,
      @Nullable ProvisionalNodes blankNodes,
      Consumer<long[]> consumer)
      throws IOException {
    Queue<QueuedPiece> queue = new ArrayDeque<>();
    IntConsumer drainQueue =
        remainingCount -> {
          while (queue.size() > remainingCount) {
            queue.remove().finishPiece(budget.deadline(), consumer);
          }
        };
    AtomicBoolean isFirstPiece = new AtomicBoolean(true);
    RdfParser.splitDocument(
        input,
        addNodeContexts(source),
        budget,
        unvalidatedPiece -> {
          DocumentPiece piece = new ValidatedPiece(unvalidatedPiece, batchValidator);
          boolean usesWorker = !isFirstPiece.getAndSet(false) && !piece.isOversized();
          while (usesWorker && !piecePermits.tryAcquire()) {
            usesWorker = !queue.isEmpty();
            drainQueue.accept(Math.max(0, queue.size() - 1));
          }
          if (usesWorker) {
            QueuedPiece queued = new QueuedPiece(piece, blankNodes);
            queue.add(queued);
            workers.execute(queued::encodeOnWorker);
            drainQueue.accept(MAX_PIECES_PER_DOCUMENT);
          } else {
            drainQueue.accept(0);
            encodeOnCaller(piece, blankNodes, budget.deadline(), consumer);
          }
        });
    drainQueue.accept(0);
  }

  private void encodeOnCaller(
      DocumentPiece piece,
      @Nullable ProvisionalNodes blankNodes,
      Deadline deadline,
      Consumer<long[]> consumer) {
    QuadEncoder encoder =
        new QuadEncoder(new RequestDictionary(resolver, deadline)::internTerms, CALLER_CACHE_BYTES);
    piece.parsePiece(batch -> consumer.accept(encoder.encodeQuads(batch, blankNodes)));
  }

  /**
   * A piece that holds one of {@code piecePermits}. Its request never waits for a free worker:
   * loads may occupy all of them, and may wait for memory that the request holds.
   */
  private final class QueuedPiece {
    private final AtomicReference<@Nullable DocumentPiece> unclaimedPiece;
    private final @Nullable ProvisionalNodes blankNodes;
    private final CompletableFuture<List<long[]>> result = new CompletableFuture<>();

    QueuedPiece(DocumentPiece piece, @Nullable ProvisionalNodes blankNodes) {
      this.blankNodes = blankNodes;
      unclaimedPiece = new AtomicReference<>(piece);
    }

    void encodeOnWorker() {
      DocumentPiece piece = unclaimedPiece.getAndSet(null);
      if (piece != null) {
        result.completeAsync(
            () -> {
              List<long[]> quads = new ArrayList<>();
              encodeBatches(piece::parsePiece, blankNodes, quads::add);
              return quads;
            },
            Runnable::run);
        piecePermits.release();
      }
    }

    void finishPiece(Deadline deadline, Consumer<long[]> consumer) {
      DocumentPiece piece = unclaimedPiece.getAndSet(null);
      if (piece == null) {
        Futures.await(result, deadline).forEach(consumer);
      } else {
        try {
          encodeOnCaller(piece, blankNodes, deadline, consumer);
        } finally {
          piecePermits.release();
        }
      }
    }
  }

  private void encodeBatches(
      BatchSource source, @Nullable ProvisionalNodes blankNodes, Consumer<long[]> consumer) {
    QuadEncoder encoder = encoders.get();
    List<long[]> unresolvedQuads = new ArrayList<>();
    Runnable resolveQuads =
        () -> {
          encoder.resolveNewTerms(unresolvedQuads);
          unresolvedQuads.forEach(consumer);
          unresolvedQuads.clear();
        };
    try {
      source.readBatches(batch -> {
        unresolvedQuads.add(encoder.encodeKnownTerms(batch, blankNodes));
        if (encoder.hasNewTerms(internBatcher.getTargetTermCount())
            || unresolvedQuads.size() == MAX_UNRESOLVED_BATCH_COUNT) {
          resolveQuads.run();
        }
      });
    } catch (IOException failure) {
      throw new StoreException(
          StoreException.Code.CANCELLED, "cannot read the document: " + failure.getMessage());
    }
    resolveQuads.run();
  }

  void close() {
    workers.shutdown();
  }
}
