package org.nunatak.log;

import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.FileStamp;
import org.nunatak.runtime.lifecycle.TrustPolicy.LogVerdict;

/**
 * Writes the files that show whether a log still has all that it synced. {@link LogInspector} reads
 * them. See journal/node-lifecycle.md.
 *
 * <p>The {@link SyncMark} is overwritten after each sync of the log, before anything is
 * acknowledged, and synced later. It records the stamp of a {@link LogRunFile}, which no copy
 * shares. A log without that file is <em>unverified</em>: it may lack entries and votes that this
 * member has promised to keep.
 *
 * <p>One thread at a time may call the methods, and another one {@link #syncMark}.
 */
final class IntegrityFiles implements AutoCloseable {
  /** The files of releases 0.2.0 and 0.3.0 that the run file replaces. */
  private static final List<String> MARKER_NAMES =
      List.of("origin", "stopped", LogInspector.RESTORED_MARKER_NAME);

  private final Disk directory;
  private final LongFunction<SyncMark> markFactory;
  private final LogRunFile runFile;
  private volatile @Nullable DiskFile markFile;
  private long stampHash;
  private @Nullable String unverifiedReason;
  private boolean hasBeenUnverified;

  /** {@code markFactory} describes all that is synced, in a mark with the given stamp hash. */
  IntegrityFiles(Disk directory, LongFunction<SyncMark> markFactory) {
    this.directory = directory;
    this.markFactory = markFactory;
    runFile = new LogRunFile(directory);
  }

  /** Durably applies {@code verdict} at a start, and makes all earlier copies invalid. */
  void beginRun(LogVerdict verdict, boolean wasUnverified) {
    hasBeenUnverified |= wasUnverified;
    if (verdict != LogVerdict.INTACT && unverifiedReason == null) {
      markUnverified(verdict.getDescription());
    }
    if (verdict == LogVerdict.NO_SYNC_MARK) {
      directory.delete(SyncMark.FILE_NAME);
    }
    if (unverifiedReason == null) {
      replaceRunFile();
    } else {
      saveMark();
    }
    MARKER_NAMES.forEach(directory::delete);
  }

  /** Returns why the log is unverified, or null if it is verified. */
  @Nullable String getUnverifiedReason() {
    return unverifiedReason;
  }

  /** Returns whether the log is unverified, or was since {@link #clearUnverifiedHistory}. */
  boolean hasBeenUnverified() {
    return hasBeenUnverified;
  }

  /** The log must be verified. */
  void clearUnverifiedHistory() {
    hasBeenUnverified = false;
    invalidateCopies();
  }

  /** Makes the log unverified until {@link #markVerified}, across restarts too. */
  void markUnverified(String reason) {
    unverifiedReason = reason;
    hasBeenUnverified = true;
    stampHash = SyncMark.NONE.stampHash();
    runFile.deleteFiles();
  }

  void markVerified() {
    unverifiedReason = null;
    replaceRunFile();
  }

  /** Makes all earlier copies of an open, verified log unverified. */
  void invalidateCopies() {
    if (markFile != null && unverifiedReason == null && directory.exists(SyncMark.FILE_NAME)) {
      replaceRunFile();
    }
  }

  /** Overwrites the mark. It survives the end of the process, but not yet a power loss. */
  void writeMark() {
    SyncMark mark = markFactory.apply(stampHash);
    openMarkFile().write(0, SyncMark.FORMAT.encodeFile(mark.encode()));
    runFile.renameFile(mark);
  }

  /** Makes the last mark durable, unless the files are closed. */
  synchronized void syncMark() {
    DiskFile file = markFile;
    if (file != null) {
      file.sync();
    }
  }

  @Override
  public synchronized void close() {
    DiskFile file = markFile;
    markFile = null;
    if (file != null) {
      file.close();
    }
  }

  private void replaceRunFile() {
    openMarkFile();
    FileStamp markStamp = directory.getStamp(SyncMark.FILE_NAME);
    runFile.replaceFile(
        hasBeenUnverified,
        !markStamp.hasBirthTime() && markStamp.generation() != 0,
        stamp -> {
          stampHash = LogInspector.computeStampHash(markStamp, stamp);
          saveMark();
        });
  }

  private void saveMark() {
    writeMark();
    syncMark();
    directory.syncDirectory();
  }

  private DiskFile openMarkFile() {
    DiskFile file = markFile;
    if (file == null) {
      file = directory.openFile(SyncMark.FILE_NAME);
      markFile = file;
    }
    return file;
  }
}
