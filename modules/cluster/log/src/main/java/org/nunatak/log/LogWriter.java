package org.nunatak.log;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.CommitTimer;
import org.nunatak.runtime.DiskSpaceMonitor;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;

/**
 * Performs the writes of a log in order, off the event loop. All entries that arrive during one
 * sync share the next one.
 */
final class LogWriter {
  private final LogFiles files;
  private final EventLoop loop;
  private final Executor syncExecutor;
  private final Executor markExecutor;
  private final LongSupplier commitPositionSupplier;
  private final Runnable syncListener;
  private final CommitTimer timer;
  private final DiskSpaceMonitor diskSpace;

  private List<Runnable> queuedWrites = new ArrayList<>();
  private List<Runnable> queuedCallbacks = new ArrayList<>();

  /** The entries of the last queued write, while more may join them. */
  private @Nullable List<Entry> openRun;

  private boolean isBusy;
  private boolean isClosed;
  private boolean isMarkSyncScheduled;
  private long queuedPosition;
  private long writingPosition;
  private volatile long syncedPosition;

  /** Creates a writer that calls {@code syncListener} on the loop after each group of writes. */
  LogWriter(
      LogFiles files,
      EventLoop loop,
      Environment environment,
      long lastPosition,
      LongSupplier commitPositionSupplier,
      Runnable syncListener) {
    this.files = files;
    this.loop = loop;
    syncExecutor = environment.createSyncExecutor("log-sync");
    markExecutor = environment.getIoExecutor();
    timer = environment.getCommitTimer();
    diskSpace = environment.getDiskSpaceMonitor();
    this.commitPositionSupplier = commitPositionSupplier;
    this.syncListener = syncListener;
    queuedPosition = lastPosition;
    syncedPosition = lastPosition;
  }

  /** Queues {@code entry} in place of any entries at or after its position. */
  void writeEntry(Entry entry) {
    if (entry.position() <= queuedPosition) {
      invalidateAfter(entry.position() - 1);
    }
    if (openRun == null) {
      List<Entry> run = new ArrayList<>();
      queueWrite(() -> files.appendEntries(run));
      openRun = run;
    }
    openRun.add(entry);
    queuedPosition = entry.position();
  }

  void writeState(DurableState state) {
    queueWrite(() -> files.writeState(state, false));
  }

  /** Like {@link #writeState}, for a new term or vote, which may use the vote reserve. */
  void writeVote(DurableState state) {
    diskSpace.beginVoteWrite();
    writeState(state);
    runAfterSync(diskSpace::endVoteWrite);
  }

  /** Queues {@code state} together with the removal of all entries. */
  void writeEmptyLog(DurableState state) {
    invalidateAfter(0);
    queueWrite(() -> files.writeState(state, true));
    queuedPosition = state.base().lastId().position();
  }

  void markUnverified(String reason) {
    queueWrite(() -> files.markUnverified(reason));
  }

  void clearUnverifiedHistory() {
    queueWrite(files::clearUnverifiedHistory);
  }

  void markVerified() {
    queueWrite(files::markVerified);
  }

  void invalidateCopies() {
    queueWrite(files::invalidateCopies);
  }

  /** Runs {@code callback} on the loop once everything queued so far is durable. */
  void runAfterSync(Runnable callback) {
    queuedCallbacks.add(callback);
    scheduleWrites();
  }

  /** Returns the position through which the current entries are durable. */
  long getSyncedPosition() {
    return syncedPosition;
  }

  /** Drops the queued writes, and closes the files once no write runs. */
  void close() {
    isClosed = true;
    if (!isBusy) {
      files.close();
    }
  }

  private void invalidateAfter(long position) {
    openRun = null;
    writingPosition = Math.min(writingPosition, position);
    syncedPosition = Math.min(syncedPosition, position);
  }

  private void queueWrite(Runnable write) {
    openRun = null;
    queuedWrites.add(write);
    scheduleWrites();
  }

  private void scheduleWrites() {
    if (!isBusy && !isClosed) {
      isBusy = true;
      // A later task, so that the rest of the current one and its neighbours share the sync.
      loop.execute(this::startWrites);
    }
  }

  private void startWrites() {
    List<Runnable> writes = queuedWrites;
    List<Runnable> callbacks = queuedCallbacks;
    queuedWrites = new ArrayList<>();
    queuedCallbacks = new ArrayList<>();
    openRun = null;
    writingPosition = queuedPosition;
    long commitPosition = Math.min(commitPositionSupplier.getAsLong(), writingPosition);
    long startNanos = loop.getNanoTime();
    syncExecutor.execute(() -> {
      diskSpace.runLogWrites(() -> {
        writes.forEach(Runnable::run);
        files.writeMark(commitPosition);
      });
      timer.recordPhase(CommitTimer.Phase.LOG_SYNC, loop.getNanoTime() - startNanos);
      loop.execute(() -> finishWrites(callbacks));
    });
  }

  private void finishWrites(List<Runnable> callbacks) {
    if (isClosed) {
      files.close();
      return;
    }
    syncedPosition = writingPosition;
    isBusy = !queuedWrites.isEmpty() || !queuedCallbacks.isEmpty();
    if (isBusy) {
      startWrites();
    }
    callbacks.forEach(Runnable::run);
    syncListener.run();
    scheduleMarkSync();
  }

  /** A sync of the mark before each acknowledgement would double the latency of a commit. */
  private void scheduleMarkSync() {
    if (!isMarkSyncScheduled) {
      isMarkSyncScheduled = true;
      loop.schedule(
          Timing.MARK_SYNC_DELAY,
          () -> {
            isMarkSyncScheduled = false;
            markExecutor.execute(files::syncMark);
          });
    }
  }
}
