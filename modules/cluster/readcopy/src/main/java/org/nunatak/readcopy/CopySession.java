package org.nunatak.readcopy;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.nunatak.gateway.cache.TermCache;
import org.nunatak.lexicon.TermFileSet;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.runtime.DiskAccount;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.WorkAccount;
import org.nunatak.runtime.WorkClass;
import org.nunatak.runtime.memory.MemoryAccount;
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

  /** Queries are slow until the copies are filled, so they may exceed the rate limit of ranges. */
  private static final int FILL_RATE_FACTOR = 4;

  /** The memtables and the recent terms get equal shares of the memory. */
  private static final int MEMORY_SHARE_COUNT = 2;

  /** Longer than a stream of the log, which keeps the filter with which it began. */
  private static final Duration FILTER_CHANGE_DELAY = Duration.ofMillis(500);

  private record LogPart(
      long afterPosition,
      long position,
      List<LogFetch.Entry> entries,
      SpanSet deliveredSpans,
      long byteCount) {}

  final StatementCopies statements;

  final TermFileSet termFiles;
  final CopyBudget budget;

  /** The terms of recent commits, which are in no file yet. Thread-safe. */
  final TermCache recentTerms;

  private final CopyContext context;
  private final MemoryAccount versionMemory;
  private final VersionFetcher versionFetcher;
  private final TermFileFetcher termFileFetcher;
  private final LoadPrefetcher loadPrefetcher;
  private final Queue<LogPart> queuedParts = new ArrayDeque<>();
  private final AtomicLong queuedBytes = new AtomicLong();

  /** The end of the newest part of the log that the replica has passed on, or left out. */
  private volatile long offeredPosition;

  private CopyPlan plan = CopyPlan.EMPTY;
  private long filterChangeNanos;

  /** Creates the files, blocking. {@code context} has a {@link CopyEnvironment}. */
  CopySession(
      CopyContext context,
      CopySources sources,
      QuotaDisk directory,
      DiskAccount diskAccount,
      long memoryBytes,
      long copyBytesPerSecond) {
    this.context = context;
    long shareBytes = memoryBytes / MEMORY_SHARE_COUNT;
    Environment environment = context.environment();
    termFiles =
        new TermFileSet(directory.openDirectory("lexicon"), environment.getBackgroundExecutor());
    recentTerms = new TermCache(environment.getMemory(), shareBytes);
    statements =
        new StatementCopies(
            context, LsmStore.open(environment, directory.openDirectory("statements"), shareBytes));
    budget = new CopyBudget(this::getStoredBytes, directory::getUsedBytes);
    statements.getStore().setDiskAccount(diskAccount);
    statements.getStore().setCompactionAdmission(budget::hasDiskSpace);
    WorkAccount fillAccount = environment.getBackgroundScheduler().getAccount(WorkClass.READ_COPY);
    fillAccount.setMaxByteRate(FILL_RATE_FACTOR * copyBytesPerSecond);
    WorkAccount refreshAccount =
        environment.getBackgroundScheduler().getAccount(WorkClass.TERM_REFRESH);
    refreshAccount.setMaxByteRate(copyBytesPerSecond);

    versionMemory =
        environment.getMemory().getSystemAccount().openChild("memtables and queued log of copies");
    versionFetcher = new VersionFetcher(context, sources, statements, fillAccount, budget);
    termFileFetcher = new TermFileFetcher(context, termFiles, budget, fillAccount, refreshAccount);
    loadPrefetcher = new LoadPrefetcher(context, statements, sources.loadRows, budget, fillAccount);
    statements.setDropListener(versionFetcher::cancelFetches);
  }

  /** Starts to fetch what plans name. */
  void start() {
    context.loop().execute(this::tick);
  }

  /** Follows the log for {@code newPlan}. Its data is added by a later call with the same plan. */
  void setPlan(CopyPlan newPlan) {
    long nowNanos = context.loop().getNanoTime();
    if (plan.equals(CopyPlan.EMPTY)) {
      context.replica().setLogListener(this::offerLog, SpanSet.ALL);
      filterChangeNanos = nowNanos;
    }
    plan = newPlan;
    versionFetcher.setPlan(plan, nowNanos - filterChangeNanos >= FILTER_CHANGE_DELAY.toNanos());
    termFileFetcher.setPlan(plan);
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

  long getTermBytes() {
    return termFiles.getByteCount();
  }

  private long getStoredBytes() {
    return getStatementBytes() + getTermBytes();
  }

  /** Returns whether statements of the last plan are still being fetched. */
  boolean isFilling() {
    return !versionFetcher.isComplete();
  }

  @Override
  public void close() {
    context.replica().setLogListener(null, SpanSet.EMPTY);
    loadPrefetcher.close();
    statements.close();
    termFiles.close();
    recentTerms.close();
    versionMemory.close();
  }

  /** Runs on the replica's apply loop, which must never wait for the copies. */
  private void offerLog(
      long afterPosition, long position, List<LogFetch.Entry> entries, SpanSet deliveredSpans) {
    if (queuedBytes.get() < MAX_QUEUED_BYTES) {
      long byteCount = entries.stream().mapToLong(entry -> entry.payload().length + 1L).sum() + 1;
      queuedBytes.addAndGet(byteCount);
      context
          .loop()
          .execute(() -> {
            queuedParts.add(
                new LogPart(afterPosition, position, entries, deliveredSpans, byteCount));
            applyQueuedParts();
          });
    }
    offeredPosition = position;
  }

  /** Waits for a flush after a large commit, because a skip would take a call to every range. */
  private void applyQueuedParts() {
    while (!queuedParts.isEmpty() && !statements.getStore().isFull()) {
      LogPart part = queuedParts.remove();
      if (part.afterPosition() >= statements.getPosition()
          && part.deliveredSpans().containsAll(statements.getCoverage().stored().getSpans())) {
        applyLog(part.afterPosition(), part.position(), part.entries());
      }
      queuedBytes.addAndGet(-part.byteCount());
    }
  }

  private void applyLog(long afterPosition, long position, List<LogFetch.Entry> entries) {
    statements.skipTo(afterPosition);
    for (LogFetch.Entry entry : entries) {
      LogRecord record = LogRecord.decode(entry.payload());

      switch (record) {
        case LogRecord.Commit commit -> statements.addCommit(commit, entry.position());
        case LogRecord.Intern intern -> recentTerms.addTerms(intern.predictedIds(), intern.terms());
        case LogRecord.Publish publish -> {
          loadPrefetcher.publishLoad(publish, entry.position());
          if (publish.correction() != null) {
            statements.addCommit(publish.correction(), entry.position());
          }
        }
        default -> {}
      }
    }

    statements.advanceTo(position);
  }

  private void tick() {
    context.loop().schedule(TICK_INTERVAL, this::tick);
    // Parts stay queued while the memtable is full, and no further part may follow its flush.
    applyQueuedParts();
    // In this order, because a part is queued before it counts as offered.
    long position = offeredPosition;
    if (queuedBytes.get() == 0) {
      statements.skipTo(position);
    }
    statements.tick();

    versionMemory.forceSetBytes(statements.getStore().getMemtableBytes() + queuedBytes.get());
    ClusterState state = context.getState();
    // The replica offers a record before it applies it, so the state is no newer than this.
    loadPrefetcher.removeEndedLoads(state, offeredPosition);
    loadPrefetcher.startFetches();
    versionFetcher.startFetches(!loadPrefetcher.hasLoads());
    termFileFetcher.startFetches();
  }
}
