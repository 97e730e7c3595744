package org.nunatak.lexicon;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.MoreExecutors;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.DamagedReplicaException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskAccount;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermSignature;

/**
 * A log-structured {@link Lexicon}. New terms go to a {@link MemoryRun} per shard, a checkpoint
 * writes those of all shards to one compressed {@link LexiconSegment}, and segments are merged in
 * the background. A read of damaged data throws {@link CorruptDataException}, and records the shard
 * for {@link #findDamagedShards}.
 */
public final class LexiconStore implements Lexicon {
  private static final int REWRITE_CHUNK_BYTES = 4 << 20;

  private final Environment environment;
  private final Disk directory;
  private final long termByteLimit;
  private final ShardTable shards = new ShardTable();
  private final MemoryRunPool runPool;
  private final SegmentSet segments;
  private final LexiconVerifier verifier;
  private final Executor mergeExecutor;

  /** Held for reading by a running flush or merge, so that {@link #close} can await it. */
  private final ReadWriteLock taskLock = new ReentrantReadWriteLock();

  private final AtomicLong frozenByteCount = new AtomicLong();

  /** Incremented before and after a shard is dropped. */
  private final AtomicLong dropCount = new AtomicLong();

  private final @Nullable MemoryRun[] activeRuns = new MemoryRun[TermIds.SHARD_COUNT];
  private UnflushedChanges unflushedChanges = new UnflushedChanges();
  private long unflushedByteCount;
  private CompletableFuture<Void> lastCheckpoint = CompletableFuture.completedFuture(null);

  private LexiconStore(Environment environment, Disk directory, long memoryByteLimit) {
    this.environment = environment;
    this.directory = directory;
    termByteLimit = memoryByteLimit * 5 / 8;
    runPool = new MemoryRunPool(memoryByteLimit / 8);
    Executor executor = environment.getBackgroundExecutor();
    segments = new SegmentSet(directory, executor, shards, memoryByteLimit / 4);
    verifier = new LexiconVerifier(directory, segments);
    mergeExecutor = MoreExecutors.newSequentialExecutor(executor);
  }

  /**
   * Recovers the last checkpoint in {@code directory}, which the lexicon uses exclusively.
   *
   * @param memoryByteLimit the heap for terms that are not yet in a segment, and for filters
   * @throws CorruptDataException if the manifest is damaged
   */
  public static Lexicon open(Environment environment, Disk directory, long memoryByteLimit) {
    return new LexiconStore(environment, directory, memoryByteLimit);
  }

  /**
   * Returns whether {@code directory} has a manifest, which the first checkpoint of a term creates.
   */
  public static boolean hasManifest(Disk directory) {
    return SegmentSet.hasManifest(directory);
  }

  @Override
  public long[] intern(TermBatch terms, SearchStarts starts) {
    return read(lookup -> lookup.findIds(terms, starts, this::mintId));
  }

  @Override
  public SearchStarts findSearchStarts(TermBatch terms, SearchStarts knownStarts) {
    Supplier<SearchStarts> shardEnds = recordShardEnds();
    long[] ids = findIds(terms, knownStarts);
    long[] indexByShard = shardEnds.get().combineWith(knownStarts).indexByShard();
    for (long id : ids) {
      if (id != TermIds.UNBOUND) {
        int shard = TermIds.getShard(id);
        indexByShard[shard] = Math.min(indexByShard[shard], TermIds.getCounter(id));
      }
    }
    return new SearchStarts(indexByShard);
  }

  @Override
  public Supplier<SearchStarts> recordShardEnds() {
    long dropCountBefore = dropCount.get();
    long[] indexByShard = new long[TermIds.SHARD_COUNT];
    Arrays.setAll(indexByShard, shards::getTermCount);
    // A lookup misses the terms of a shard that is dropped after it was counted.
    return () ->
        dropCount.get() == dropCountBefore && dropCountBefore % 2 == 0
            ? new SearchStarts(indexByShard)
            : SearchStarts.NONE;
  }

  private long mintId(byte[] bytes, int start, int end, int shard, long hash) {
    MemoryRun run = activeRuns[shard];
    if (run == null || run.isFull()) {
      run = runPool.createRun(shard, shards.getTermCount(shard));
      unflushedByteCount += run.getCapacityBytes();
      activeRuns[shard] = run;
      unflushedChanges.addMemoryRun(shard, run);
      shards.appendRun(shard, run);
    }
    long id = TermIds.createMintedId(bytes[start], run.getEndIndex(), shard);
    unflushedByteCount += run.append(bytes, start, end, hash);
    return id;
  }

  @Override
  public void dropShard(int shard) {
    removeRuns(shard, 0);
  }

  @Override
  public void truncateShard(int shard, long termCount) {
    long firstIndex = findRewriteStart(shard, termCount);
    Deque<TermBatch> batches = new ArrayDeque<>();
    for (long index = firstIndex; index < termCount; index += batches.getLast().getCount()) {
      long batchIndex = index;
      batches.add(
          read(lookup -> lookup.readTerms(shard, batchIndex, termCount, REWRITE_CHUNK_BYTES)));
    }
    removeRuns(shard, firstIndex);
    while (!batches.isEmpty()) {
      TermBatch terms = batches.removeFirst();
      for (int index = 0; index < terms.getCount(); index++) {
        int start = terms.getStart(index);
        int end = terms.getEnd(index);
        mintId(terms.data(), start, end, shard, TermBytes.computeHash(terms.data(), start, end));
      }
    }
  }

  /**
   * Returns the first index of the file, or of the heap, that holds the term at {@code index}. The
   * manifest lists either all runs of a shard in a file or none.
   */
  private long findRewriteStart(int shard, long index) {
    TermRun cutRun = requireNonNull(shards.findRun(shard, index));
    return Arrays.stream(shards.getRuns(shard))
        .filter(run -> Objects.equals(findSegment(run), findSegment(cutRun)))
        .findFirst()
        .orElseThrow()
        .getFirstIndex();
  }

  private static @Nullable LexiconSegment findSegment(TermRun run) {
    return run instanceof SegmentRun stored ? stored.getSegment() : null;
  }

  /** Removes the runs from {@code firstIndex} on, which include all those on the heap. */
  private void removeRuns(int shard, long firstIndex) {
    activeRuns[shard] = null;
    unflushedChanges.removeRuns(shard, firstIndex);
    dropCount.incrementAndGet();
    shards.removeRuns(shard, firstIndex);
    dropCount.incrementAndGet();
  }

  @Override
  public long getDropCount() {
    return dropCount.get();
  }

  @Override
  public BitSet findDamagedShards() {
    return segments.findDamagedShards();
  }

  @Override
  public boolean hasLostSegments() {
    return segments.hasLostSegments();
  }

  @Override
  public void deleteUnusedFiles() {
    segments.deleteUnusedFiles();
  }

  @Override
  public void checkFileSizes() {
    verifier.checkFileSizes();
  }

  @Override
  public List<Task> listVerificationTasks() {
    return verifier.listVerificationTasks();
  }

  @Override
  public CompletableFuture<Void> checkpoint(CompletableFuture<Void> prerequisite) {
    UnflushedChanges changes = unflushedChanges;
    long byteCount = unflushedByteCount;
    unflushedChanges = new UnflushedChanges();
    unflushedByteCount = 0;
    Arrays.fill(activeRuns, null);
    frozenByteCount.addAndGet(byteCount);
    lastCheckpoint =
        CompletableFuture.allOf(lastCheckpoint, prerequisite)
            .thenRunAsync(
                () -> {
                  if (!runTask(() -> segments.flushChanges(changes))) {
                    throw new StoreException(
                        StoreException.Code.CANCELLED, "the lexicon is closed");
                  }
                  frozenByteCount.addAndGet(-byteCount);
                  shards.releaseAfterReaders(() -> runPool.retireRuns(changes.memoryRunsByShard));
                  mergeExecutor.execute(() -> runTask(this::mergeSegments));
                },
                environment.getBackgroundExecutor());
    return lastCheckpoint;
  }

  private void mergeSegments() {
    boolean hasMerged;
    do {
      hasMerged = segments.mergeSegments();
    } while (hasMerged);
  }

  /** Returns whether {@code task} completed. A failure halts the node and cancels later tasks. */
  private boolean runTask(Runnable task) {
    Throwable failure = null;
    taskLock.readLock().lock();
    try {
      if (!segments.isClosed()) {
        task.run();
      }
    } catch (RuntimeException exception) {
      segments.cancelWrites();
      failure = exception;
    } finally {
      taskLock.readLock().unlock();
    }
    if (failure != null) {
      environment.halt(failure);
    }
    return !segments.isClosed();
  }

  @Override
  public boolean needsCheckpoint() {
    return unflushedByteCount >= termByteLimit / 2;
  }

  @Override
  public void setClusterVersion(IntSupplier activeVersion) {
    segments.setClusterVersion(activeVersion);
  }

  @Override
  public void setDiskAccount(DiskAccount account) {
    segments.setDiskAccount(account);
  }

  @Override
  public boolean isFull() {
    return unflushedByteCount + frozenByteCount.get() >= termByteLimit;
  }

  @Override
  public long[] findIds(TermBatch terms, SearchStarts starts) {
    return read(lookup -> lookup.findIds(terms, starts, (_, _, _, _, _) -> TermIds.UNBOUND));
  }

  @Override
  public TermBatch getTerms(long[] ids, int count, int byteLimit) {
    return read(lookup -> lookup.getTerms(ids, count, byteLimit));
  }

  @Override
  public long findId(TermSignature signature) {
    return read(lookup -> lookup.findId(signature));
  }

  @Override
  public long getTermCount(int shard) {
    return shards.getTermCount(shard);
  }

  @Override
  public TermBatch readTerms(int shard, long firstIndex, int byteLimit) {
    checkArgument(firstIndex >= 0, "firstIndex %s is negative", firstIndex);
    return read(lookup -> lookup.readTerms(shard, firstIndex, Long.MAX_VALUE, byteLimit));
  }

  @Override
  public ShardDigest computeDigest(int shard, long termCount) {
    checkArgument(termCount >= 0, "termCount %s is negative", termCount);
    return read(lookup -> lookup.computeDigest(shard, termCount));
  }

  @Override
  public List<TermFile> listFiles() {
    return segments.listSegments().stream()
        .filter(segment -> segment.getDamagedRuns().isEmpty())
        .map(segment -> TermFile.describeSegment(segment, shards))
        .toList();
  }

  @Override
  public byte[] readFile(long number, long offset, int byteCount) {
    return read(_ -> {
      for (LexiconSegment segment : segments.listSegments()) {
        if (segment.getNumber() == number) {
          segment.getFile().prefetch(offset, byteCount);
          return segment.copyBytes(offset, byteCount);
        }
      }
      throw new StoreException(
          StoreException.Code.WRONG_NODE, "lexicon segment %d has been replaced".formatted(number));
    });
  }

  @Override
  public @Nullable ExtractChunk readExtract(
      int[] extractedShards, long[] firstIndexes, ExtractChunk.Position position, int byteLimit) {
    return read(_ ->
            Optional.ofNullable(
                SegmentExtract.readChunk(
                    shards, extractedShards, firstIndexes, position, byteLimit)))
        .orElse(null);
  }

  @Override
  public SegmentImport startImport() {
    Executor executor = MoreExecutors.newSequentialExecutor(environment.getBackgroundExecutor());
    return new SegmentImport(directory, segments, task -> executor.execute(() -> runTask(task)));
  }

  @Override
  public boolean addImport(SegmentImport segmentImport) {
    LexiconSegment segment = segmentImport.getVerifiedSegment();
    if (segment == null) {
      return false;
    }
    long[] endIndexes = new long[TermIds.SHARD_COUNT];
    Arrays.setAll(endIndexes, shards::getTermCount);
    for (SegmentRun run : segment.getRuns()) {
      if (run.getFirstIndex() != endIndexes[run.getShard()]
          || unflushedChanges.memoryRunsByShard.containsKey(run.getShard())) {
        return false;
      }
      endIndexes[run.getShard()] = run.getEndIndex();
    }
    segments.importSegment(segment);
    unflushedChanges.addImport(segment);
    return true;
  }

  private <T> T read(Function<TermLookup, T> operation) {
    try (var _ = shards.pinRuns()) {
      if (segments.isClosed()) {
        throw new StoreException(StoreException.Code.UNAVAILABLE, "the lexicon is closed");
      }
      return operation.apply(new TermLookup(shards));
    } catch (InternalError error) {
      // The JVM reports a disk error or a truncated file under a mapping this way.
      CorruptDataException failure =
          new CorruptDataException("cannot read a lexicon segment: " + error.getMessage());
      verifier.checkFileSizes();
      if (segments.listSegments().stream()
          .allMatch(segment -> segment.getDamagedRuns().isEmpty())) {
        // The error names no file, so the next start verifies all of them.
        environment.halt(failure);
      }
      throw new DamagedReplicaException(failure);
    }
  }

  @Override
  public long getByteCount(int shard) {
    return Arrays.stream(shards.getRuns(shard)).mapToLong(TermRun::getByteCount).sum();
  }

  @Override
  public void close() {
    segments.cancelWrites();
    taskLock.writeLock().lock();
    try {
      segments.close();
    } finally {
      taskLock.writeLock().unlock();
    }
  }
}
