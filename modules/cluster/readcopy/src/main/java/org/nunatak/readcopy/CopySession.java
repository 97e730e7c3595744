package org.nunatak.readcopy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.cache.RowCache;
import org.nunatak.gateway.cache.TermCache;
import org.nunatak.lexicon.TermFileSet;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.OverloadController;
import org.nunatak.storage.LsmStore;
import org.nunatak.storage.StoreMaintenance;

/**
 * The copies in one directory, from their creation until they are discarded. Confined to the copy
 * loop, apart from the methods that say otherwise.
 */
final class CopySession implements AutoCloseable {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(20);

  /** The log that may wait for the copy loop. Beyond it the copies skip and fetch the changes. */
  private static final long MAX_QUEUED_BYTES = 8 << 20;

  /**
   * Queries are slow until the copies are filled, so that is worth more than a move. Only the
   * leader slows down for it, because all commits pass through it.
   */
  private static final int FILL_RATE_FACTOR = 4;

  /** By default this leaves 16 MB/s under pressure, five times what a nightly load produces. */
  private static final int PREFETCH_RATE_FACTOR = 2;

  /** The memtables, the recent terms and the row cache get equal shares of the memory. */
  private static final int MEMORY_SHARE_COUNT = 3;

  final StatementCopies statements;
  final TermFileSet termFiles;
  final CopyBudget budget;

  /** The terms of recent commits, which are in no file yet. Thread-safe. */
  final TermCache recentTerms;

  private final CopyContext context;
  private final long shareBytes;
  private final VersionFetcher versionFetcher;
  private final TermFileFetcher termFileFetcher;
  private final LoadPrefetcher loadPrefetcher;
  private final AtomicLong queuedBytes = new AtomicLong();

  /** The end of the newest part of the log that the replica has passed on, or left out. */
  private volatile long offeredPosition;

  /** Null while the plan holds everything that the queries read. */
  private volatile @Nullable RowCache rowCache;

  /** Creates the files, blocking. {@code context} has a {@link CopyEnvironment}. */
  CopySession(
      CopyContext context,
      CopySources sources,
      QuotaDisk directory,
      long memoryBytes,
      long copyBytesPerSecond) {
    this.context = context;
    shareBytes = memoryBytes / MEMORY_SHARE_COUNT;
    Environment environment = context.environment();
    termFiles =
        new TermFileSet(directory.openDirectory("lexicon"), environment.getBackgroundExecutor());
    recentTerms = new TermCache(environment.getMemory(), shareBytes);
    statements =
        new StatementCopies(
            context, LsmStore.open(environment, directory.openDirectory("statements"), shareBytes));
    budget = new CopyBudget(this::getStoredBytes, directory::getUsedBytes);
    statements.getStore().setCompactionAdmission(budget::hasDiskSpace);
    OverloadController overloadController = environment.getOverloadController();
    TransferPacer pacer =
        new TransferPacer(
            context.loop()::getNanoTime,
            FILL_RATE_FACTOR * copyBytesPerSecond,
            () ->
                context.isLeader(context.self().nodeId()) && overloadController.isUnderPressure());
    versionFetcher = new VersionFetcher(context, sources, statements, pacer, budget);
    termFileFetcher =
        new TermFileFetcher(
            context,
            termFiles,
            budget,
            pacer,
            new TransferPacer(
                context.loop()::getNanoTime,
                copyBytesPerSecond,
                overloadController::isUnderPressure));
    loadPrefetcher =
        new LoadPrefetcher(
            context,
            statements,
            sources.loadRows,
            budget,
            new TransferPacer(
                context.loop()::getNanoTime,
                PREFETCH_RATE_FACTOR * copyBytesPerSecond,
                overloadController::isUnderPressure));
    statements.setDropListener(versionFetcher::cancelFetches);
  }

  /** Starts to follow the log and to fetch what plans name. */
  void start() {
    context.replica().setLogListener(this::offerLog, SpanSet.ALL);
    context.loop().execute(this::tick);
  }

  void setPlan(CopyPlan plan) {
    context
        .loop()
        .execute(() -> {
          versionFetcher.setPlan(plan);
          termFileFetcher.setPlan(plan);
          if (plan.isComplete()) {
            closeRowCache();
          } else if (rowCache == null) {
            rowCache =
                new RowCache(
                    context.environment().getMemory(), shareBytes, statements.getPosition());
          }
        });
  }

  /** Thread-safe. */
  @Nullable RowCache getRowCache() {
    return rowCache;
  }

  /** See {@link LoadPrefetcher#addLoad}. */
  CompletableFuture<Empty> prefetchLoad(LogRecord.Publish publish) {
    return loadPrefetcher.addLoad(publish);
  }

  /** See {@link TermFileFetcher#listCopiedShards}. */
  List<Span> listCopiedShards() {
    return termFileFetcher.listCopiedShards();
  }

  long getStatementBytes() {
    StoreMaintenance.Statistics store = statements.getStore().getStatistics();
    return store.currentBytes() + store.historyBytes();
  }

  private long getStoredBytes() {
    return getStatementBytes() + termFiles.getByteCount();
  }

  /** Returns whether statements of the last plan are still being fetched. */
  boolean isFilling() {
    return !versionFetcher.isIdle();
  }

  @Override
  public void close() {
    context.replica().setLogListener(null, SpanSet.EMPTY);
    loadPrefetcher.close();
    statements.close();
    termFiles.close();
    recentTerms.close();
    closeRowCache();
  }

  private void closeRowCache() {
    RowCache closedCache = rowCache;
    rowCache = null;
    if (closedCache != null) {
      closedCache.close();
    }
  }

  /** Runs on the replica's apply loop, which must never wait for the copies. */
  private void offerLog(
      long afterPosition, long position, List<LogFetch.Entry> entries, SpanSet deliveredSpans) {
    if (deliveredSpans.isComplete() && queuedBytes.get() < MAX_QUEUED_BYTES) {
      long byteCount = entries.stream().mapToLong(entry -> entry.payload().length + 1L).sum() + 1;
      queuedBytes.addAndGet(byteCount);
      context
          .loop()
          .execute(() -> {
            applyLog(afterPosition, position, entries);
            queuedBytes.addAndGet(-byteCount);
          });
    }
    offeredPosition = position;
  }

  private void applyLog(long afterPosition, long position, List<LogFetch.Entry> entries) {
    if (statements.getStore().isFull() || afterPosition < statements.getPosition()) {
      return;
    }
    skipTo(afterPosition);
    RowCache rows = rowCache;
    for (LogFetch.Entry entry : entries) {
      LogRecord record = LogRecord.decode(entry.payload());
      if (rows != null) {
        rows.applyRecord(record, entry.position());
      }
      switch (record) {
        case LogRecord.Commit commit -> statements.addCommit(commit, entry.position());
        case LogRecord.Intern intern -> recentTerms.addTerms(intern.predictedIds(), intern.terms());
        case LogRecord.Publish publish -> loadPrefetcher.publishLoad(publish, entry.position());
        default -> {}
      }
    }
    if (rows != null) {
      rows.advanceTo(position);
    }
    statements.advanceTo(position);
  }

  private void skipTo(long position) {
    RowCache rows = rowCache;
    if (rows != null) {
      rows.skipTo(position);
    }
    statements.skipTo(position);
  }

  private void tick() {
    context.loop().schedule(TICK_INTERVAL, this::tick);
    // In this order, because a part is queued before it counts as offered.
    long position = offeredPosition;
    if (queuedBytes.get() == 0) {
      skipTo(position);
    }
    statements.tick();
    ClusterState state = context.getState();
    // The replica offers a record before it applies it, so the state is no newer than this.
    loadPrefetcher.removeEndedLoads(state, offeredPosition);
    loadPrefetcher.startFetches();
    boolean isLexiconNext = !versionFetcher.hasDemandedChunks();
    versionFetcher.startFetches(
        !loadPrefetcher.hasLoads() && !(isLexiconNext && termFileFetcher.isBusy()));
    if (isLexiconNext || termFiles.getByteCount() > 0) {
      termFileFetcher.startFetches();
    }
  }
}
