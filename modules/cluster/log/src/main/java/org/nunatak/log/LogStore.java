package org.nunatak.log;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DivergenceException;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.VerifiableFiles;

/**
 * A member's entries and durable state. Changes are visible at once and become durable in order.
 * Methods run on the event loop unless noted.
 */
final class LogStore {
  private static final long REPLAY_ENTRY_COUNT = 20_000;

  private final EventLoop loop;
  private final Executor ioExecutor;
  private final Consumer<Throwable> haltHandler;
  private final LogOptions options;
  private final LogFiles files;
  private final LogWriter writer;
  private final Runnable writeListener;
  private final LogOutline outline = new LogOutline();
  private final EntryCache cache = new EntryCache();
  private final List<Entry> stagedEntries = new ArrayList<>();
  private volatile DurableState state;
  private volatile long commitPosition;
  private volatile long deliveredPosition;
  private long recoveredCommitPosition;
  private @Nullable String unverifiedReason;
  private boolean hasBeenUnverified;
  private boolean hasUnverifiedPeer;

  /**
   * Recovers the log in {@code directory}, or creates one that starts with {@code initialVoters}.
   *
   * @param syncListener called on the loop whenever writes have become durable
   * @param writeListener called on the loop whenever the write of entries starts
   * @throws CorruptDataException if the files have damage other than a torn tail
   */
  LogStore(
      Environment environment,
      EventLoop loop,
      Disk directory,
      long nodeId,
      LogOptions options,
      Voters initialVoters,
      Runnable syncListener,
      Runnable writeListener) {
    this.writeListener = writeListener;
    this.loop = loop;
    this.options = options;
    ioExecutor = environment.getIoExecutor();
    haltHandler = environment::halt;
    files = new LogFiles(directory, nodeId, environment.getBackgroundExecutor(), options);
    try {
      state = recoverFiles(files, outline, initialVoters);
    } catch (RuntimeException failure) {
      files.close();
      throw failure;
    }
    commitPosition = outline.getBasePosition();
    recoveredCommitPosition = Math.min(files.getCommitPosition(), outline.getLastPosition());
    unverifiedReason = files.getUnverifiedReason();
    hasBeenUnverified = files.hasBeenUnverified();
    cache.reset(outline.getLastPosition() + 1);
    writer =
        new LogWriter(
            files,
            loop,
            environment,
            outline.getLastPosition(),
            this::getKnownCommitPosition,
            syncListener);
  }

  /** Returns the outline, which callers only read. */
  LogOutline getOutline() {
    return outline;
  }

  /** Thread-safe. */
  DurableState getState() {
    return state;
  }

  long getTerm() {
    return state.term();
  }

  /** Returns why the log may lack entries or votes that it had synced, or null if it cannot. */
  @Nullable String getUnverifiedReason() {
    return unverifiedReason;
  }

  boolean isVerified() {
    return unverifiedReason == null;
  }

  /** See {@link ReplicatedLog#hasBeenUnverified}. */
  boolean hasBeenUnverified() {
    return hasBeenUnverified;
  }

  /** See {@link ReplicatedLog#hasUnverifiedPeer}. */
  boolean hasUnverifiedPeer() {
    return hasUnverifiedPeer;
  }

  void recordUnverifiedPeer() {
    hasUnverifiedPeer = true;
  }

  void clearUnverifiedHistory() {
    if (hasBeenUnverified && isVerified()) {
      hasBeenUnverified = false;
      writer.clearUnverifiedHistory();
    }
  }

  void markUnverified(String reason) {
    hasBeenUnverified = true;
    unverifiedReason = reason;
    writer.markUnverified(reason);
  }

  /** Records that the entries and the state so far cover all that this member has promised. */
  void markVerified() {
    unverifiedReason = null;
    writer.markVerified();
  }

  /** Runs {@code callback} once a restore of any earlier copy would leave the log unverified. */
  void invalidateCopies(Runnable callback) {
    writer.invalidateCopies();
    writer.runAfterSync(callback);
  }

  void setVote(long term, long votedNodeId) {
    state = state.withVote(term, votedNodeId);
    writer.writeVote(state);
  }

  void raiseVoteFloor(EntryId floor) {
    if (state.voteFloor().isBefore(floor)) {
      saveState(state.withVoteFloor(floor));
    }
  }

  /** Adds {@code entry} in place of any entries at or after its position. */
  void addEntry(Entry entry) {
    stageEntry(entry);
    writeStagedEntries();
  }

  /** Like {@link #addEntry}, but the write waits for {@link #writeStagedEntries}. */
  void stageEntry(Entry entry) {
    checkReplaceable(new EntryId(entry.term(), entry.position()));
    outline.addEntry(entry);
    cache.addEntry(entry);
    stagedEntries.add(entry);
  }

  /**
   * Checks that the leader's entry {@code id}, which this log lacks, contradicts no committed one.
   *
   * @throws DivergenceException if it does
   */
  void checkReplaceable(EntryId id) {
    if (id.position() <= getKnownCommitPosition()) {
      throw new DivergenceException(
          "the leader's entry %d of term %d conflicts with this log, which is committed through %d"
              .formatted(id.position(), id.term(), getKnownCommitPosition()));
    }
  }

  void writeStagedEntries() {
    if (!stagedEntries.isEmpty()) {
      stagedEntries.forEach(writer::writeEntry);
      stagedEntries.clear();
      writeListener.run();
    }
  }

  boolean hasStagedEntries() {
    return !stagedEntries.isEmpty();
  }

  /** Returns the last position that is not staged. */
  long getWrittenPosition() {
    return outline.getLastPosition() - stagedEntries.size();
  }

  /** Drops all entries, so that the log ends at {@code base}. */
  void resetEntries(LogBase base) {
    state = state.withBase(base);
    writer.writeEmptyLog(state);
    recoveredCommitPosition = 0;
    commitPosition = Math.min(commitPosition, base.lastId().position());
    outline.reset(base);
    cache.reset(outline.getLastPosition() + 1);
    commitPosition = outline.getLastPosition();
  }

  /** Returns the hash at {@code position}, which lies between the base and the last entry. */
  long readHash(long position) {
    return position == outline.getBasePosition()
        ? state.base().lastHash()
        : readEntries(position, position, 0).getFirst().hash();
  }

  /** Releases the entries through {@code position}, if they are retained and committed. */
  void releaseThrough(long position) {
    if (position > outline.getBasePosition() && position <= commitPosition) {
      LogBase base =
          new LogBase(outline.getId(position), readHash(position), outline.getVotersAt(position));
      outline.advanceBase(base);
      saveState(state.withBase(base));
    }
  }

  /** Thread-safe. */
  long getCommitPosition() {
    return commitPosition;
  }

  /** Like {@link #getCommitPosition}, but includes what was known before the last restart. */
  long getKnownCommitPosition() {
    return Math.max(commitPosition, recoveredCommitPosition);
  }

  EntryId getKnownCommitId() {
    return outline.getId(getKnownCommitPosition());
  }

  void advanceCommitPosition(long position) {
    commitPosition = Math.max(commitPosition, position);
  }

  /** Thread-safe. */
  long getDeliveredPosition() {
    return deliveredPosition;
  }

  void setDeliveredPosition(long position) {
    deliveredPosition = position;
  }

  /** Returns whether so much awaits delivery that this member would be slow to take the lead. */
  boolean isReplaying() {
    return commitPosition - Math.max(deliveredPosition, outline.getBasePosition())
        > REPLAY_ENTRY_COUNT;
  }

  long getSyncedPosition() {
    return writer.getSyncedPosition();
  }

  /** Runs {@code callback} once all changes so far are durable. */
  void runAfterSync(Runnable callback) {
    writer.runAfterSync(callback);
  }

  /** Returns the position through which entries are committed and locally durable. Thread-safe. */
  long getSettledPosition() {
    // In this order, a replaced entry's sync cannot be paired with its replacement's commit.
    long committedPosition = commitPosition;
    return Math.min(committedPosition, writer.getSyncedPosition());
  }

  long getPendingBytes() {
    return cache.countBytesAfter(getSettledPosition());
  }

  void trimCache() {
    cache.evictEntries(getSettledPosition(), options.cacheBytes());
  }

  /** Returns one batch from {@code position}, or null if that entry is only on disk. */
  @Nullable List<Entry> readCachedBatch(long position, long lastPosition) {
    return readCachedBatch(position, lastPosition, Integer.MAX_VALUE);
  }

  @Nullable List<Entry> readCachedBatch(long position, long lastPosition, int byteLimit) {
    return cache.readEntries(position, lastPosition, Math.min(byteLimit, options.batchBytes()));
  }

  /** Reads one batch off the loop and passes it to {@code callback}; it is empty if released. */
  void loadBatch(long position, long lastPosition, int byteLimit, Consumer<List<Entry>> callback) {
    ioExecutor.execute(() -> {
      List<Entry> entries =
          readEntries(position, lastPosition, Math.min(byteLimit, options.batchBytes()));
      loop.execute(() -> callback.accept(entries));
    });
  }

  /** Reads from memory if possible, or else blocks on the disk. Thread-safe. */
  List<Entry> readEntries(long position, long lastPosition, int byteLimit) {
    List<Entry> entries = cache.readEntries(position, lastPosition, byteLimit);
    if (entries != null) {
      return entries;
    }
    try {
      // From the cache's first position on, the disk may still hold superseded entries.
      return files.readEntries(
          position, Math.min(lastPosition, cache.getFirstPosition() - 1), byteLimit);
    } catch (CorruptDataException failure) {
      if (outline.getVoters().getPeers().size() == 1) {
        // The only copy would not open again, so the node keeps serving what it can.
        throw failure;
      }
      // The other voters take over, and the next start replaces the log.
      haltHandler.accept(failure);
      throw new StoreException(
          StoreException.Code.WRONG_NODE, "this voter's log is damaged: " + failure.getMessage());
    }
  }

  /** Thread-safe. */
  List<VerifiableFiles.Task> listVerificationTasks() {
    List<VerifiableFiles.Task> tasks = new ArrayList<>(files.listVerificationTasks());
    // Each group of writes, also an empty one, overwrites the sync mark and so repairs it.
    tasks.add(
        new VerifiableFiles.Task(
            FileFormat.HEADER_BYTES, () -> loop.execute(() -> runAfterSync(() -> {}))));
    return tasks;
  }

  /** Thread-safe. */
  boolean hasDamagedSegment() {
    return files.hasDamagedSegment();
  }

  void close() {
    writer.close();
  }

  private void saveState(DurableState newState) {
    state = newState;
    writer.writeState(newState);
  }

  private static DurableState recoverFiles(
      LogFiles files, LogOutline outline, Voters initialVoters) {
    LogFiles.StateFile stateFile = files.readStateFile();
    if (stateFile == null) {
      DurableState state =
          DurableState.INITIAL.withBase(new LogBase(EntryId.NONE, 0, initialVoters));
      files.createLog(state);
      outline.reset(state.base());
      return state;
    }
    LogRecovery recovery = new LogRecovery(outline, stateFile.state().base());
    files.recoverSegments(stateFile, recovery::visitEntry);
    recovery.verifyContinuity();
    return stateFile.state();
  }
}
