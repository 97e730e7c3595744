package org.nunatak.readcopy;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.ReadCopies;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.ClusterSettings;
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
import org.nunatak.runtime.DerivedSpace;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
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

  /** The output of a compaction, which exists beside its input. */
  private static final long COMPACTION_BYTES = 32 << 20;

  /** Smaller copies consist of smaller files, and keep this part of their space for compactions. */
  private static final int COMPACTION_SHARE_DIVISOR = 8;

  private final CopyContext context;
  private final ClusterSettings settings;
  private final long memoryBytes;
  private final Disk disk;
  private final DerivedSpace space;
  private final WholeCopyPolicy wholeCopyPolicy = new WholeCopyPolicy();
  private final CopySources sources;
  private final SizeEstimator sizes;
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
    Disk copyDisk = environment.getCopyDisk();
    disk = copyDisk == null ? environment.getExpendableDisk() : copyDisk;
    space =
        copyDisk == null ? replica.getDerivedSpace() : new DerivedSpace(copyDisk::getUsableBytes);
    EventLoop loop = environment.createEventLoop("read-copy");
    int chunkBytes = Math.clamp(settings.rangeByteLimit() / CHUNKS_PER_RANGE, 1, MAX_CHUNK_BYTES);
    context =
        new CopyContext(environment, loop, transport, self, leaderTracker, replica, chunkBytes);
    sources = new CopySources(context, reader);
    sizes = new SizeEstimator(context, sources);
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
    wholeCopyPolicy.recordLookup(order);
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
  public SpanSet getLocalShards() {
    return localShards;
  }

  @Override
  public CompletableFuture<Void> announceLoad(LogRecord.Publish publish) {
    return loadAnnouncer.announceLoad(publish, session != null);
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

  private void update() {
    context.loop().schedule(UPDATE_INTERVAL, this::update);
    loadAnnouncer.observeLoads();
    sources.loadRows.removeEndedLoads();
    CopySession current = session;
    long spaceBytes =
        space.updateLimit(
            DerivedSpace.Kind.READ_COPIES, current == null ? 0 : current.budget.getUsedBytes());
    long diskBytes = computeDiskBytes(spaceBytes);
    long budgetBytes = diskBytes - Math.min(diskBytes / COMPACTION_SHARE_DIVISOR, COMPACTION_BYTES);
    List<Keyspace> keyspaces =
        wholeCopyPolicy.chooseKeyspaces(
            sizes.getBytesByKeyspace(),
            budgetBytes,
            context.replica().getAppliedPosition(),
            context.loop().getNanoTime());
    if (budgetBytes > 0 && wholeCopyPolicy.needsSizes()) {
      sizes.updateSizes(budgetBytes);
    }
    CopyPlan plan = new CopyPlan(keyspaces);
    boolean isActive = !plan.equals(CopyPlan.EMPTY);
    if (current == null) {
      if (isActive
          && sessionEnvironment == null
          && context.loop().getNanoTime() - retryNanos >= 0) {
        openSession();
      }
    } else if (isActive) {
      current.budget.setLimits(budgetBytes, diskBytes);
      requireNonNull(sessionEnvironment).execute(() -> applyPlan(current, plan, budgetBytes));
    } else {
      discardSession();
    }
  }

  private long computeDiskBytes(long limitBytes) {
    if (context.replica().getServedSpans().isComplete()
        || context.getState().isDedicatedNode(context.self().nodeId())) {
      return 0;
    }
    return Math.min(settings.localCopyByteLimit(), limitBytes);
  }

  private void applyPlan(CopySession current, CopyPlan plan, long budgetBytes) {
    current.setPlan(plan);
    localShards =
        SpanSet.of(context.replica().getServedSpans().intersect(Span.ofAll(Keyspace.LEXICON)))
            .add(current.listCopiedShards());
    boolean isFilling =
        current.isFilling() || !localShards.containsAll(plan.getLexiconSpans().getSpans());
    statistics =
        new Statistics(current.getStatementBytes(), current.getTermBytes(), budgetBytes, isFilling);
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
                        disk.openDirectory(DIRECTORY_NAME).openDirectory(name),
                        settings.localCopyByteLimit()),
                    space.createDiskAccount(),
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
            () -> disk.delete(DIRECTORY_NAME), context.environment().getCopyExecutor())
        .whenComplete((_, failure) -> {
          if (failure != null) {
            LOGGER.warn("cannot delete {}", DIRECTORY_NAME, failure);
          }
        });
  }
}
