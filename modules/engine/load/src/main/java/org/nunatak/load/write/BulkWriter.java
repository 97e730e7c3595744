package org.nunatak.load.write;

import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.bulk.BulkCommit;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.gateway.bulk.BulkCommits.Receipt;
import org.nunatak.gateway.bulk.BulkCommits.RetractionCheck;
import org.nunatak.gateway.commit.ReadSet;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.KeySample;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.PatternSet;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.segment.SegmentEncoder;

/**
 * Collects any number of quads to add or retract, sorts them to disk in bounded memory, and commits
 * them atomically. An add wins over a retraction of the same quad. Thread-safe; methods block.
 * Closing it before the commit discards everything.
 */
public final class BulkWriter implements AutoCloseable {
  /** The number of key samples per index order that pre-split the ranges. */
  public static final int SAMPLE_COUNT = 2048;

  private static final int WIDTH = IndexOrder.COLUMN_COUNT;
  private static final int PREDICATE_COLUMN = 1;
  private static final int GRAPH_COLUMN = 3;
  private static final int ROWS_PER_SAMPLE = 1024;

  /**
   * The segments of a commit, with the arguments of {@link BulkCommits.Publication} that describe
   * their rows.
   */
  public record StagedRows(
      List<Receipt> receipts, long[] addScope, @Nullable RetractionCheck check) {}

  private final BulkWriters node;
  private final RunFile file;
  private final KeySampler sampler = new KeySampler();
  private final Queue<RunFile.Run> runs = new ConcurrentLinkedQueue<>();
  private final LongAdder sortedRowCount = new LongAdder();
  private final LongAdder stagedRowCount = new LongAdder();
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private final PendingQuads adds = new PendingQuads(false);
  private final PendingQuads retractions = new PendingQuads(true);
  private final List<CompletableFuture<Void>> sorts = new ArrayList<>();

  // The sorters fill these, each under its own lock.
  private final PatternSet addScope = PatternSet.createScope();
  private final PatternSet retractionScope = PatternSet.createScope();

  private boolean isReplacement;
  private volatile GraphScope readableGraphs = GraphScope.NONE;
  private volatile LongConsumer publicationGuard = _ -> {};
  private final LongSet replacedGraphIds = new LongOpenHashSet();

  BulkWriter(BulkWriters node, RunFile file) {
    this.node = node;
    this.file = file;
  }

  /** Adds a copy of the first {@code quadCount} quads: subject, predicate, object and graph IDs. */
  public void addQuads(long[] quads, int quadCount) {
    appendQuads(adds, quads, quadCount);
  }

  /** Like {@link #addQuads}, for quads to retract. */
  public void retractQuads(long[] quads, int quadCount) {
    if (quadCount == 0) {
      return;
    }
    synchronized (this) {
      for (int index = 0; isReplacement && index < quadCount; index++) {
        replacedGraphIds.add(quads[index * WIDTH + WIDTH - 1]);
      }
    }
    appendQuads(retractions, quads, quadCount);
  }

  /**
   * Promises, before the first retraction, that the retracted quads are all those that their graphs
   * have at the base snapshot. A quad that is also added then gets no new version.
   */
  public synchronized void markReplacement() {
    isReplacement = true;
  }

  /** Like {@link #markReplacement}, and records {@code graphIds} even if they have no quads. */
  public synchronized void markReplacedGraphs(long[] graphIds) {
    markReplacement();
    replacedGraphIds.addAll(LongList.of(graphIds));
  }

  /** Sets the shapes graphs whose results a validation report may show. Initially none. */
  public void setReadableGraphs(GraphScope graphs) {
    readableGraphs = graphs;
  }

  /**
   * Sets the receiver of the load's ID just before its publication. If it throws, nothing commits.
   */
  public void setPublicationGuard(LongConsumer guard) {
    publicationGuard = guard;
  }

  private void checkOpen() {
    if (isClosed.get()) {
      throw new StoreException(StoreException.Code.CANCELLED, "the load was cancelled");
    }
  }

  private void appendQuads(PendingQuads pending, long[] quads, int quadCount) {
    checkOpen();
    ReplicaDiskSpace.checkReserve(node.getGateway());
    node.acquireQuads(quadCount, pending.isRetraction);
    for (int start = 0; start < quadCount; ) {
      int end = Math.min(quadCount, start + node.getPendingQuadLimit());
      pending.append(Arrays.copyOfRange(quads, start * WIDTH, end * WIDTH));
      start = end;
    }
  }

  /**
   * Commits everything and returns the commit timestamp.
   *
   * @throws StoreException {@code CONFLICT} if a retracted quad changed after {@code baseSnapshot}
   */
  public long commit(long baseSnapshot, @Nullable IdempotencyKey idempotencyKey, String user) {
    return commit(baseSnapshot, idempotencyKey, user, Deadline.createUnlimited());
  }

  /**
   * Like the other form, within {@code deadline}. If that ends the wait for the publication, the
   * outcome is unknown; if it ends an earlier step, nothing commits.
   */
  public long commit(
      long baseSnapshot, @Nullable IdempotencyKey idempotencyKey, String user, Deadline deadline) {
    return commit(baseSnapshot, null, idempotencyKey, user, deadline);
  }

  /** Like the other forms, and also fails with {@code CONFLICT} if {@code reads} no longer hold. */
  public long commit(
      long baseSnapshot,
      @Nullable ReadSet reads,
      @Nullable IdempotencyKey idempotencyKey,
      String user,
      Deadline deadline) {
    return commitRows(
        finishSorting(),
        loadId ->
            new StagedRows(
                stage(loadId, deadline), listAddScope(), getRetractionCheck(baseSnapshot)),
        reads,
        idempotencyKey,
        user,
        deadline);
  }

  /**
   * Like {@link #commit}, for the rows that {@code stager} stages in the load with the given ID.
   */
  public long commitRows(
      List<KeySample> samples,
      LongFunction<StagedRows> stager,
      @Nullable ReadSet reads,
      @Nullable IdempotencyKey idempotencyKey,
      String user,
      Deadline deadline) {
    BulkCommit commit = node.getGateway().getBulkCommits().beginLoad(samples, Duration.ZERO);
    StagedRows rows;
    try {
      long loadId = Futures.await(commit.getLoadId(), deadline);
      rows = stager.apply(loadId);
      publicationGuard.accept(loadId);
      deadline.beginCommit();
    } catch (RuntimeException | Error failure) {
      commit.abortLoad(StoreException.from(failure));
      throw failure;
    }
    // A cancellation would claim that nothing was applied, so only the time limit still counts.
    return Futures.await(
        node.getShapes()
            .publishLoad(
                commit,
                new BulkCommits.Publication(
                        rows.receipts(), rows.addScope(), rows.check(), reads, idempotencyKey, user)
                    .withAuthorization(deadline.getAuthorization())
                    .withMessage(deadline.getCommitMessage()),
                readableGraphs,
                deadline.getRemaining()),
        deadline.createDetached());
  }

  /** Sorts all quads so far to disk and returns their key samples. A step of {@link #commit}. */
  public synchronized List<KeySample> finishSorting() {
    sortPendingQuads();
    return sampler.getSamples(SAMPLE_COUNT);
  }

  private synchronized void sortPendingQuads() {
    adds.startSort();
    retractions.startSort();
    sorts.forEach(Futures::await);
    sorts.clear();
  }

  /** Returns patterns that cover all added quads. */
  public long[] listAddScope() {
    return listPatterns(addScope);
  }

  private long[] listPatterns(PatternSet scope) {
    sortPendingQuads();
    synchronized (scope) {
      return scope.toArray();
    }
  }

  /** Stages all quads so far in an open load. A step of {@link #commit}. */
  public List<Receipt> stage(long loadId) {
    return stage(loadId, Deadline.createUnlimited());
  }

  private List<Receipt> stage(long loadId, Deadline deadline) {
    List<RunFile.Run> sortedRuns = listCompleteRuns();
    return sortedRuns.isEmpty()
        ? List.of()
        : createMerger(deadline).stageRuns(loadId, sortedRuns, sampler);
  }

  /**
   * Returns all quads so far, for merging with those of other writers. The caller closes the
   * result.
   */
  public SortedRuns openRuns() {
    checkOpen();
    return createMerger(Deadline.createUnlimited()).openRuns(listCompleteRuns());
  }

  /** Without the lock, the sort of a concurrent add may have written only some index orders. */
  private synchronized List<RunFile.Run> listCompleteRuns() {
    sortPendingQuads();
    return List.copyOf(runs);
  }

  private RunMerger createMerger(Deadline deadline) {
    return new RunMerger(node, file, deadline, isClosed::get, stagedRowCount::add);
  }

  /** Returns the condition for publishing, or null without retractions and replaced graphs. */
  public synchronized @Nullable RetractionCheck getRetractionCheck(long baseSnapshot) {
    long[] scope = listPatterns(retractionScope);
    return scope.length == 0 && replacedGraphIds.isEmpty()
        ? null
        : new RetractionCheck(
            baseSnapshot, scope, isReplacement, replacedGraphIds.longStream().sorted().toArray());
  }

  /**
   * Sets the fraction of a load, and so of its guaranteed rate, that this writer has. Initially 1.
   */
  public void setRateShare(double share) {
    node.updateRateShare(this, share);
  }

  long getRunByteCount() {
    return file.getByteCount();
  }

  /** Returns the number of rows on disk, in all index orders. */
  public long getSortedRowCount() {
    return sortedRowCount.sum();
  }

  /** Returns the number of distinct rows that {@link #stage} has sent, in all index orders. */
  public long getStagedRowCount() {
    return stagedRowCount.sum();
  }

  @Override
  public void close() {
    if (isClosed.compareAndSet(false, true)) {
      node.releaseWriter(this);
      file.close();
    }
  }

  /** Adds the graphs and predicates of rows that are sorted by predicate to {@code scope}. */
  private static void extendScope(PatternSet scope, QuadSorter sorter, int firstRow, int endRow) {
    PatternSet runScope = PatternSet.createScope();
    long[] pattern = PatternSet.createUniversalPattern();
    for (int row = firstRow; row < endRow; row++) {
      long predicate = sorter.getColumn(row, PREDICATE_COLUMN);
      long graph = sorter.getColumn(row, GRAPH_COLUMN);
      if (predicate != pattern[PREDICATE_COLUMN] || graph != pattern[GRAPH_COLUMN]) {
        pattern[PREDICATE_COLUMN] = predicate;
        pattern[GRAPH_COLUMN] = graph;
        runScope.addPattern(pattern, 0);
      }
    }
    synchronized (scope) {
      scope.addPatterns(runScope.toArray());
    }
  }

  private void writeRun(
      QuadSorter sorter, IndexOrder order, int firstRow, int endRow, boolean isRetraction) {
    if (order == IndexOrder.POS) {
      extendScope(isRetraction ? retractionScope : addScope, sorter, firstRow, endRow);
    }

    int first = order.getQuadColumn(0);
    int second = order.getQuadColumn(1);
    int third = order.getQuadColumn(2);
    int fourth = order.getQuadColumn(3);
    // No other node or release reads this file.
    SegmentEncoder encoder = new SegmentEncoder(/* hasFilter= */ false, /* isCompact= */ true);
    for (int row = firstRow; row < endRow; row++) {
      encoder.add(
          sorter.getColumn(row, first),
          sorter.getColumn(row, second),
          sorter.getColumn(row, third),
          sorter.getColumn(row, fourth),
          isRetraction);
    }
    sortedRowCount.add(encoder.getRowCount());
    byte[] segment = encoder.finish();
    IntFunction<Key> getKey =
        row ->
            new Key(
                sorter.getColumn(row, first),
                sorter.getColumn(row, second),
                sorter.getColumn(row, third),
                sorter.getColumn(row, fourth));
    runs.add(
        new RunFile.Run(
            order,
            List.of(
                file.appendSegment(segment, getKey.apply(firstRow), getKey.apply(endRow - 1)))));
    List<KeySample> samples = new ArrayList<>();
    for (int row = firstRow; row < endRow; row += ROWS_PER_SAMPLE) {
      long byteCount =
          (long) segment.length * Math.min(ROWS_PER_SAMPLE, endRow - row) / (endRow - firstRow);
      samples.add(new KeySample(Keyspace.of(order), getKey.apply(row), byteCount));
    }
    sampler.addSamples(samples);
  }

  /** The unsorted adds or retractions, guarded by the writer. */
  private final class PendingQuads {
    private final boolean isRetraction;
    private List<long[]> batches = new ArrayList<>();
    private int quadCount;

    PendingQuads(boolean isRetraction) {
      this.isRetraction = isRetraction;
    }

    void append(long[] quads) {
      synchronized (BulkWriter.this) {
        checkOpen();
        if (quadCount + quads.length / WIDTH > node.getPendingQuadLimit()) {
          startSort();
        }
        batches.add(quads);
        quadCount += quads.length / WIDTH;
      }
    }

    /** Holds the writer's lock while all sorters are busy, which stops the producers. */
    void startSort() {
      // A failed sort stays in the list, so that every later call fails too.
      sorts.removeIf(sort -> sort.isDone() && !sort.isCompletedExceptionally());
      sorts.stream().filter(CompletableFuture::isCompletedExceptionally).forEach(Futures::await);
      if (quadCount > 0) {
        List<long[]> input = batches;
        sorts.add(
            node.startSort(sorter ->
                sorter.sortQuads(
                    input,
                    (order, firstRow, endRow) ->
                        writeRun(sorter, order, firstRow, endRow, isRetraction))));
        batches = new ArrayList<>();
        quadCount = 0;
      }
    }
  }
}
