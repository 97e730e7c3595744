package org.nunatak.replica;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.lexicon.SearchStarts;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.PositionWaiters;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.SpanSet;
import org.nunatak.runtime.CommitTimer;
import org.nunatak.runtime.DiskAccount;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.memory.SizeLimit;
import org.nunatak.term.TermIds;

/**
 * Makes delivered records durable: it writes them to the write-ahead log while it applies them,
 * takes checkpoints, and tracks the durable position. Confined to the apply loop, apart from {@link
 * #getProgress}.
 */
final class ReplicaWriter {
  private static final long WAL_CHECKPOINT_BYTES = 256L << 20;
  private static final long MIN_WAL_CHECKPOINT_BYTES = 1 << 20;

  /** A checkpoint starts when the write-ahead log exceeds the space for adds divided by this. */
  private static final int WAL_SHARE_DIVISOR = 8;

  private static final long UNSYNCED_BYTE_LIMIT = SizeLimit.UNSYNCED_WRITES.getValue();
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofMinutes(1);

  /** How often a node that receives no records saves its position, so that the log can be cut. */
  private static final Duration POSITION_SAVE_INTERVAL = Duration.ofMillis(500);

  /**
   * A log voter has fsynced each record in its copy of the log, from which it can replay it, so it
   * syncs its write-ahead log only this often.
   */
  private static final Duration VOTER_FLUSH_INTERVAL = Duration.ofMillis(100);

  /** A local log that is further behind is not about to sync a record. */
  private static final long VOTER_LAG_LIMIT = 1_000;

  /** The fields of a {@link ProgressReport} that the writer determines. */
  record Progress(
      AppliedState applied,
      long durablePosition,
      long resumePosition,
      List<Gap> gaps,
      long tentativeLeadershipId,
      long tentativePosition) {}

  private final Environment environment;
  private final EventLoop loop;
  private final ReplicaStorage storage;
  private final RecordApplier applier;
  private final LongSupplier logSyncedPosition;
  private final PositionWaiters appliedWaiters = new PositionWaiters();

  /** For each delivery that is not yet fsynced, the position that precedes it. */
  private final Deque<Long> unsyncedAfterPositions = new ArrayDeque<>();

  /** Copied gaps that a crash would reopen, because no completed checkpoint includes them. */
  private final List<Gap> unsavedGaps = new ArrayList<>();

  private final List<CompletableFuture<Void>> checkpointRequests = new ArrayList<>();
  private Runnable progressListener = () -> {};
  private volatile Progress progress;
  private CompletableFuture<Void> lastDeliverySync = CompletableFuture.completedFuture(null);
  private long loggedPosition;
  private long resumePosition;
  private long tentativeLeadershipId;
  private long tentativePosition;
  private int unsyncedTentativeCount;
  private long lastWriteNanos;
  private long lastFlushNanos;
  private long lastCheckpointNanos;
  private boolean isCheckpointRunning;
  private volatile long walByteLimit = WAL_CHECKPOINT_BYTES;

  /**
   * The staged terms and tentative entries that start the write-ahead log, and survive checkpoints.
   */
  private long repeatedWalBytes;

  ReplicaWriter(
      Environment environment,
      EventLoop loop,
      ReplicaStorage storage,
      LongSupplier logSyncedPosition) {
    this.logSyncedPosition = logSyncedPosition;
    this.environment = environment;
    this.loop = loop;
    this.storage = storage;
    applier = storage.applier;
    AppliedState state = applier.getState();
    loggedPosition = state.position();
    resumePosition = state.position();
    lastWriteNanos = loop.getNanoTime();
    lastCheckpointNanos = lastWriteNanos;
    lastFlushNanos = lastWriteNanos;
    progress = new Progress(state, resumePosition, resumePosition, state.coverage().gaps(), 0, 0);
    appliedWaiters.advanceTo(state.position());
  }

  /** Sets the callback for a possible change of the progress. */
  void setProgressListener(Runnable listener) {
    progressListener = listener;
  }

  /** Keeps the write-ahead log small relative to {@code availableDiskBytes}. Thread-safe. */
  void limitWalSize(long availableDiskBytes) {
    walByteLimit =
        Math.clamp(
            (availableDiskBytes - DiskAccount.Floor.GROWTH.getByteCount()) / WAL_SHARE_DIVISOR,
            MIN_WAL_CHECKPOINT_BYTES,
            WAL_CHECKPOINT_BYTES);
  }

  Progress getProgress() {
    return progress;
  }

  /** Thread-safe. The future completes on the apply loop. */
  CompletableFuture<Void> waitForApplied(long position) {
    return appliedWaiters.waitFor(position);
  }

  /** Returns whether more records must wait for the disk. */
  boolean isFull() {
    return storage.store.isFull()
        || storage.lexicon.isFull()
        || storage.wal.getUnsyncedBytes() > UNSYNCED_BYTE_LIMIT;
  }

  void apply(LogFetch.Advance advance) {
    apply(List.of(advance), null, false);
  }

  /**
   * Applies {@code advances} and stores {@code tentative}, with one fsync.
   *
   * @param tentative follows the applied or stored entries, and has only commits and terms, like
   *     all {@code advances} then
   * @param writesMarker whether to fsync the applied position even if no entry has led to it
   */
  void apply(
      List<? extends LogFetch.Advance> advances,
      LogFetch.@Nullable Batch tentative,
      boolean writesMarker) {
    long startNanos = loop.getNanoTime();
    long position = applier.getState().position();
    boolean needsSync = false;
    for (LogFetch.Advance advance : advances) {
      if (advance instanceof LogFetch.Reset reset) {
        checkReplaceable(reset);
      } else if (advance instanceof LogFetch.LineageReset reset) {
        checkReplaceable(reset.reset());
      }
      if (!(advance instanceof LogFetch.Batch batch && batch.entries().isEmpty())) {
        unsyncedAfterPositions.add(position);
        writeDelivery(advance, unsyncedAfterPositions::removeFirst);
        long syncedPosition = logSyncedPosition.getAsLong();
        needsSync |= syncedPosition == 0 || advance.position() - syncedPosition > VOTER_LAG_LIMIT;
      } else if (writesMarker) {
        writeDelivery(advance, () -> {});
        needsSync = true;
      }
      position = advance.position();
    }
    if (tentative != null) {
      writeTentative(tentative);
    }
    if ((needsSync || tentative != null) && !lastDeliverySync.isDone()) {
      lastDeliverySync.thenRun(() -> recordPhase(CommitTimer.Phase.WAL_SYNC, startNanos));
      storage.wal.flush();
    }
    if (!advances.isEmpty()) {
      advances.forEach(applier::apply);
      storage.tentativeEntries.removeObsoleteRecords(applier.getState());
      appliedWaiters.advanceTo(position);
      publishProgress();
      recordPhase(CommitTimer.Phase.APPLY, startNanos);
    }
  }

  private void writeTentative(LogFetch.Batch batch) {
    long leadershipId = applier.getState().lineage().getLastLeadershipId();
    WalRecord record = storage.tentativeEntries.addBatch(batch, leadershipId, loggedPosition);
    if (record != null) {
      lastDeliverySync = storage.wal.append(record);
    }
    unsyncedTentativeCount++;
    Futures.onCompletion(
        lastDeliverySync,
        loop,
        _ -> {
          unsyncedTentativeCount--;
          if (leadershipId == applier.getState().lineage().getLastLeadershipId()) {
            tentativePosition =
                Math.max(
                    leadershipId == tentativeLeadershipId ? tentativePosition : 0,
                    batch.position());
            tentativeLeadershipId = leadershipId;
          }
          updateProgress();
          progressListener.run();
        },
        environment::halt);
  }

  CompletableFuture<Void> stageTerms(ReplicaMethods.StagedTerms terms, SearchStarts starts) {
    applier.getStagedBatches().addBatch(terms, starts);
    return writeStagedTerms(terms);
  }

  private CompletableFuture<Void> writeStagedTerms(ReplicaMethods.StagedTerms terms) {
    CompletableFuture<Void> synced = storage.wal.append(new WalRecord.Staging(terms));
    storage.wal.flush();
    return synced;
  }

  /** Keeps reporting {@code gaps}, which have just been copied, until a checkpoint saves them. */
  void addUnsavedGaps(List<Gap> gaps) {
    unsavedGaps.addAll(gaps);
    startCheckpointIfNeeded();
  }

  /**
   * Completes when a checkpoint includes everything applied so far, or at once if damage rules one
   * out.
   */
  CompletableFuture<Void> requestCheckpoint() {
    CompletableFuture<Void> future = new CompletableFuture<>();
    checkpointRequests.add(future);
    startCheckpointIfNeeded();
    return future;
  }

  void tick() {
    if (loop.getNanoTime() - lastWriteNanos > POSITION_SAVE_INTERVAL.toNanos()) {
      writePosition();
    }
    if (loop.getNanoTime() - lastFlushNanos >= VOTER_FLUSH_INTERVAL.toNanos() || isFull()) {
      lastFlushNanos = loop.getNanoTime();
      storage.wal.flush();
    }
    startCheckpointIfNeeded();
  }

  /**
   * The fsync of tentative entries is imminent and causes a report, which then covers this change.
   */
  void publishProgress() {
    updateProgress();
    if (unsyncedTentativeCount == 0) {
      progressListener.run();
    }
  }

  private void updateProgress() {
    AppliedState state = applier.getState();
    long durablePosition =
        unsyncedAfterPositions.isEmpty() ? state.position() : unsyncedAfterPositions.getFirst();
    List<Gap> gaps = state.coverage().gaps();
    if (!unsavedGaps.isEmpty()) {
      gaps = Stream.concat(gaps.stream(), unsavedGaps.stream()).toList();
    }

    progress =
        new Progress(
            state, durablePosition, resumePosition, gaps, tentativeLeadershipId, tentativePosition);
  }

  /**
   * No peer could fill the gap of a sole replica, for which the log is kept unless it lost files.
   */
  private void checkReplaceable(LogFetch.Reset reset) {
    if (applier.mayHavePeerCopies()) {
      return;
    }
    AppliedState state = applier.getState();
    for (Range range : reset.metadata().ranges()) {
      if (range.getReplicas().equals(List.of(storage.nodeId))
          && !state.coverage().served().intersect(range.span()).isEmpty()) {
        throw new IllegalStateException(
            "the files of this node end at position %d, the log starts at %d, and no other node has %s; put back the missing files or restore a backup"
                .formatted(state.position(), reset.position(), range.span()));
      }
    }
  }

  private void recordPhase(CommitTimer.Phase phase, long startNanos) {
    environment.getCommitTimer().recordPhase(phase, loop.getNanoTime() - startNanos);
  }

  /** Appends the applied position, if only empty deliveries have led to it. */
  private void writePosition() {
    AppliedState state = applier.getState();
    if (state.position() > loggedPosition) {
      writeDelivery(new LogFetch.Batch(List.of(), state.position(), state.hash(), false), () -> {});
    }
  }

  private void writeDelivery(LogFetch.Advance advance, Runnable onSynced) {
    CompletableFuture<Void> synced =
        storage.wal.append(new WalRecord.Delivery(loggedPosition, advance));
    lastDeliverySync = synced;
    loggedPosition = advance.position();
    lastWriteNanos = loop.getNanoTime();
    Futures.onCompletion(
        synced,
        loop,
        _ -> {
          // Records are synced in order, so every completion proves the oldest one durable.
          onSynced.run();
          resumePosition = Math.max(resumePosition, advance.position());
          publishProgress();
        },
        environment::halt);
  }

  private void startCheckpointIfNeeded() {
    if (!storage.unconfirmedSpans.getSpans().isEmpty()) {
      while (!checkpointRequests.isEmpty()) {
        checkpointRequests.removeFirst().complete(null);
      }
      return;
    }
    long walBytes = storage.wal.getBytesSinceRoll();
    boolean isOld = loop.getNanoTime() - lastCheckpointNanos > CHECKPOINT_INTERVAL.toNanos();
    if (!isCheckpointRunning
        && (walBytes - repeatedWalBytes > walByteLimit
            || (walBytes > 0 && isOld)
            || !unsavedGaps.isEmpty()
            || !checkpointRequests.isEmpty()
            || storage.store.needsCheckpoint()
            || storage.lexicon.needsCheckpoint())) {
      startCheckpoint();
    }
  }

  private void startCheckpoint() {
    isCheckpointRunning = true;
    int savedGapCount = unsavedGaps.size();
    List<CompletableFuture<Void>> requests = List.copyOf(checkpointRequests);
    checkpointRequests.clear();
    SpanSet savedSpans = applier.getState().coverage().stored();
    writePosition();
    storage.checkpointWalBytes = storage.wal.getBytesSinceRoll();
    ReplicaCheckpoint checkpoint = applier.createCheckpoint(storage.wal.roll());
    // The manifest is encoded on the heap, so the new file of the log repeats the staged terms.
    List<CompletableFuture<Void>> prerequisites = new ArrayList<>();
    for (ReplicaMethods.StagedTerms terms : applier.getStagedBatches().listStagedTerms()) {
      prerequisites.add(writeStagedTerms(terms));
    }
    for (WalRecord record : storage.tentativeEntries.listRecords()) {
      prerequisites.add(storage.wal.append(record));
    }
    storage.wal.flush();
    repeatedWalBytes = storage.wal.getBytesSinceRoll();
    // The lexicon has its own manifest, and the history check covers only the recovered position.
    prerequisites.add(storage.lexicon.checkpoint(lastDeliverySync));
    Futures.onCompletion(
        storage.store.checkpoint(
            SavedCheckpoint.of(
                    checkpoint,
                    storage.lexicon,
                    applier.getState().lineage(),
                    storage.nodeId,
                    storage.lexiconGeneration)
                .encode(),
            CompletableFuture.allOf(prerequisites.toArray(CompletableFuture<?>[]::new))),
        loop,
        _ -> {
          isCheckpointRunning = false;
          storage.checkpointWalBytes = 0;
          lastCheckpointNanos = loop.getNanoTime();
          resumePosition = Math.max(resumePosition, checkpoint.position());
          unsavedGaps.subList(0, savedGapCount).clear();
          dropUnusedShards(savedSpans);
          environment
              .getBackgroundExecutor()
              .execute(() -> storage.wal.deleteFilesBefore(checkpoint.walFileNumber()));
          publishProgress();
          requests.forEach(request -> request.complete(null));
          startCheckpointIfNeeded();
        },
        environment::halt);
  }

  /** A replay from the checkpoint mints into the shards that it stores, so those must stay. */
  private void dropUnusedShards(SpanSet savedSpans) {
    SpanSet stored = applier.getState().coverage().stored();
    for (int shard = 0; shard < TermIds.SHARD_COUNT; shard++) {
      if (!savedSpans.containsShard(shard)
          && !stored.containsShard(shard)
          && storage.lexicon.getTermCount(shard) > 0) {
        storage.lexicon.dropShard(shard);
      }
    }
  }
}
