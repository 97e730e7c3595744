package org.nunatak.readcopy;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.cache.RowCache;
import org.nunatak.gateway.context.ReadCopies;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.lexicon.PrefixSearch;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.replica.LocalRead;
import org.nunatak.replica.Replica;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermIds;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link ReadCopies} of a node. It creates them when queries need them, and discards them. */
public final class NodeReadCopies implements ReadCopies {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeReadCopies.class);
  private static final String DIRECTORY_NAME = "read-copies";
  private static final Duration UPDATE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration FAILURE_DELAY = Duration.ofSeconds(10);
  private static final int CHUNKS_PER_RANGE = 64;
  private static final int MAX_CHUNK_BYTES = 4 << 20;

  /** The output of a compaction, which exists beside its input. It is no larger than the copies. */
  private static final long COMPACTION_BYTES = 32 << 20;

  private final CopyContext context;
  private final ClusterSettings settings;
  private final long memoryBytes;
  private final LookupSampler sampler = new LookupSampler();
  private final CopySources sources;
  private final CopySelector selector;
  private final CellDirectory cellDirectory;
  private final LoadAnnouncer loadAnnouncer;

  private volatile @Nullable CopySession session;
  private volatile SpanSet localShards = SpanSet.EMPTY;
  private volatile Statistics statistics = Statistics.NONE;

  // Confined to the copy loop.
  private @Nullable CopyEnvironment sessionEnvironment;
  private long sessionCount;
  private long retryNanos;

  /**
   * Deletes the copies of an earlier run in the background, and registers the messages.
   *
   * @param memoryBytes the heap for the copies' memtables and recent terms
   */
  public NodeReadCopies(
      Environment environment,
      Transport transport,
      Peer self,
      LeaderTracker leaderTracker,
      Replica replica,
      RangeReader reader,
      ClusterSettings settings,
      long memoryBytes) {
    this.settings = settings;
    this.memoryBytes = memoryBytes;
    EventLoop loop = environment.createEventLoop("read-copy");
    int chunkBytes = Math.clamp(settings.rangeByteLimit() / CHUNKS_PER_RANGE, 1, MAX_CHUNK_BYTES);
    context =
        new CopyContext(environment, loop, transport, self, leaderTracker, replica, chunkBytes);
    sources = new CopySources(context, reader);
    selector = new CopySelector(context, sources, settings.rangeByteLimit());
    cellDirectory = new CellDirectory(context, this::listServedSpans);
    loadAnnouncer = new LoadAnnouncer(context, this::prefetchLoad);
    retryNanos = loop.getNanoTime();
    Futures.onCompletion(deleteFiles(), loop, _ -> update(), _ -> update());
  }

  @Override
  public Statistics getStatistics() {
    return statistics;
  }

  @Override
  public void recordLookup(IndexOrder order, Key key) {
    sampler.recordLookup(order, key);
  }

  @Override
  public CompletableFuture<Void> waitForApplied(long position) {
    CopySession current = session;
    return current == null
        ? CompletableFuture.completedFuture(null)
        : current.statements.waitForApplied(position);
  }

  @Override
  public @Nullable LocalRead openRead(long timestamp) {
    CopySession current = session;
    try {
      return current == null ? null : current.statements.openRead(timestamp);
    } catch (StoreException closed) {
      return null;
    }
  }

  @Override
  public @Nullable RowCache getRowCache() {
    CopySession current = session;
    return current == null ? null : current.getRowCache();
  }

  @Override
  public long[] findIds(TermBatch terms) {
    CopySession current = session;
    return current == null ? new long[terms.getCount()] : current.termFiles.findIds(terms);
  }

  @Override
  public TermBatch getTerms(long[] ids, int count, int byteLimit) {
    CopySession current = session;
    return current == null
        ? new TermBatch(new byte[0], new int[count + 1])
        : current.termFiles.getTerms(ids, count, byteLimit);
  }

  @Override
  public boolean copyRecentTerm(long id, TermBatchBuilder target) {
    CopySession current = session;
    return current != null && current.recentTerms.copyTerm(id, target) > 0;
  }

  @Override
  public long getTermCount(int shard) {
    CopySession current = session;
    return current == null ? 0 : current.termFiles.getTermCount(shard);
  }

  @Override
  public PrefixSearch searchPrefixes(TermBatch terms) {
    CopySession current = session;
    return current == null
        ? new PrefixSearch(new long[terms.getCount()], new long[TermIds.SHARD_COUNT])
        : current.termFiles.searchPrefixes(terms);
  }

  @Override
  public SpanSet getLocalShards() {
    return localShards;
  }

  @Override
  public List<CellMember> getCellMembers() {
    return cellDirectory.getMembers();
  }

  @Override
  public CompletableFuture<Void> announceLoad(LogRecord.Publish publish) {
    return loadAnnouncer.announceLoad(publish);
  }

  @Override
  public void close() {
    CopySession current = session;
    session = null;
    if (current != null) {
      current.close();
    }
  }

  private CompletableFuture<Empty> prefetchLoad(LogRecord.Publish publish) {
    CopySession current = session;
    return current == null
        ? CompletableFuture.completedFuture(Empty.INSTANCE)
        : current.prefetchLoad(publish);
  }

  private List<Span> listServedSpans() {
    CopySession current = session;
    return current == null
        ? List.of()
        : Stream.concat(
                current.statements.getCoverage().served().getSpans().stream(),
                localShards.getSpans().stream())
            .toList();
  }

  private void update() {
    context.loop().schedule(UPDATE_INTERVAL, this::update);
    loadAnnouncer.observeLoads();
    sources.loadRows.removeEndedLoads();
    boolean isActive = selector.updateDemand(sampler) && settings.localCopyByteLimit() > 0;
    CopySession current = session;
    if (current == null) {
      if (isActive
          && sessionEnvironment == null
          && context.loop().getNanoTime() - retryNanos >= 0) {
        openSession();
      }
    } else if (isActive) {
      requireNonNull(sessionEnvironment).execute(() -> updatePlan(current));
    } else {
      discardSession();
    }
  }

  private void updatePlan(CopySession current) {
    long statementBytes = current.getStatementBytes();
    long usedBytes = current.budget.getUsedBytes();
    long termBytes = current.termFiles.getByteCount();
    ClusterState state = context.getState();
    // The replicas keep at least half of the free space, also where nodes share a machine.
    long freeBytes =
        context.environment().getDisk().getUsableBytes()
            / Math.max(1, state.countColocatedNodes(context.self().nodeId()));
    long diskBytes = Math.min(settings.localCopyByteLimit(), freeBytes / 2 + usedBytes / 2);
    long budgetBytes = diskBytes - Math.min(diskBytes / 2, COMPACTION_BYTES);
    current.budget.setLimits(budgetBytes, diskBytes);
    context.replica().setReclaimableBytes(usedBytes);
    if (current.budget.pollExceeded()) {
      selector.expireSizes();
    }
    Cell cell = Cell.findCell(state, context.self().nodeId());
    CopyPlan plan = selector.updatePlan(cell, budgetBytes);
    current.setPlan(plan);
    cellDirectory.pollMembers(plan.isComplete() ? List.of() : cell.members());
    localShards =
        SpanSet.of(context.replica().getServedSpans().intersect(Span.ofAll(Keyspace.LEXICON)))
            .add(current.listCopiedShards());
    boolean isFilling =
        current.isFilling()
            || plan.chunks().isEmpty()
            || !plan.lexicon().subtract(localShards).getSpans().isEmpty();
    statistics = new Statistics(statementBytes, termBytes, budgetBytes, isFilling);
  }

  private void openSession() {
    CopyEnvironment environment =
        new CopyEnvironment(context.environment(), context.loop(), this::handleFailure);
    sessionEnvironment = environment;
    // Tasks of an earlier session may still write to its directory.
    String name = Long.toString(++sessionCount);
    Futures.onCompletion(
        CompletableFuture.supplyAsync(
            () ->
                new CopySession(
                    context.withEnvironment(environment, environment),
                    sources,
                    new QuotaDisk(
                        environment.getDisk().openDirectory(DIRECTORY_NAME).openDirectory(name),
                        settings.localCopyByteLimit()),
                    memoryBytes,
                    settings.copyBytesPerSecond()),
            environment.getBackgroundExecutor()),
        environment,
        opened -> {
          session = opened;
          opened.start();
        },
        environment::halt);
  }

  private void handleFailure(Throwable failure) {
    LOGGER.warn("discarding the read copies", failure);
    discardSession();
  }

  private void discardSession() {
    requireNonNull(sessionEnvironment).stopTasks();
    localShards = SpanSet.EMPTY;
    statistics = Statistics.NONE;
    context.replica().setReclaimableBytes(0);
    selector.expireSizes();
    cellDirectory.pollMembers(List.of());
    close();
    retryNanos = context.loop().getNanoTime() + FAILURE_DELAY.toNanos();
    Futures.onCompletion(
        deleteFiles(),
        context.loop(),
        _ -> sessionEnvironment = null,
        _ -> sessionEnvironment = null);
  }

  private CompletableFuture<Void> deleteFiles() {
    return CompletableFuture.runAsync(
            () -> context.environment().getDisk().delete(DIRECTORY_NAME),
            context.environment().getBackgroundExecutor())
        .whenComplete((_, failure) -> {
          if (failure != null) {
            LOGGER.warn("cannot delete {}", DIRECTORY_NAME, failure);
          }
        });
  }
}
