package org.nunatak.log;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.FileStamp;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files that show whether a log still has all that it synced. See journal/voter-files.md.
 *
 * <p>{@code synced} holds a {@link SyncMark} within one sector. It is overwritten after each sync
 * of the log, before anything is acknowledged, and synced later. The mark records the stamp of a
 * {@link LogRunFile}, which no copy shares. Without the file {@code origin}, or without a matching
 * stamp or {@link StopRecord}, the log is <em>unverified</em>: it may lack entries and votes that
 * this member has promised to keep.
 *
 * <p>A restore in place keeps the inodes, but leaves the name of the run file ahead of the log.
 *
 * <p>One thread at a time may call the methods, and another one {@link #syncMark}.
 */
final class IntegrityFiles implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(IntegrityFiles.class);
  private static final String MARK_FILE_NAME = "synced";
  private static final String ORIGIN_FILE_NAME = "origin";
  private static final String RESTORED_FILE_NAME = "restored";
  private static final FileFormat MARK_FORMAT = new FileFormat("log sync mark", 1);
  private static final FileFormat ORIGIN_FORMAT = new FileFormat("log origin", 1);
  private static final FileFormat RESTORED_FORMAT = new FileFormat("log restored", 1);

  private final Disk directory;
  private final LogRunFile runFile;
  private volatile @Nullable DiskFile markFile;
  private long stampHash;

  /** The {@link #computeAttributeHash} when this process last knew the files to be its own. */
  private volatile long attributeHash;

  private @Nullable String unverifiedReason;

  IntegrityFiles(Disk directory) {
    this.directory = directory;
    runFile = new LogRunFile(directory);
  }

  /** Returns the stored mark, or {@link SyncMark#NONE}, and checks the stamps of the files. */
  SyncMark recoverMark() {
    boolean isUnchangedSinceStop = StopRecord.consumeRecord(directory);
    byte[] bytes;
    try {
      bytes = MARK_FORMAT.readFile(directory, MARK_FILE_NAME);
    } catch (CorruptDataException failure) {
      LOGGER.warn("Replacing the log's file '{}'", MARK_FILE_NAME, failure);
      directory.delete(MARK_FILE_NAME);
      bytes = null;
    }
    if (bytes == null) {
      markUnverified("the file '%s' is missing or damaged".formatted(MARK_FILE_NAME));
      return SyncMark.NONE;
    }
    SyncMark mark = SyncMark.decode(bytes);
    stampHash = mark.stampHash();
    if (!directory.exists(ORIGIN_FILE_NAME)) {
      markUnverified("the file '%s' is missing".formatted(ORIGIN_FILE_NAME));
    } else if (!isUnchangedSinceStop && !matchesStamps(mark)) {
      markUnverified("the files were copied, restored or changed by another program");
    }
    return mark;
  }

  /** Writes a {@link StopRecord} for a closed log, or returns false if none would be valid. */
  boolean recordStop() {
    byte[] bytes = MARK_FORMAT.readFile(directory, MARK_FILE_NAME);
    if (bytes == null
        || !directory.exists(ORIGIN_FILE_NAME)
        || !directory.getStamp(MARK_FILE_NAME).hasBirthTime()) {
      return false;
    }
    SyncMark mark = SyncMark.decode(bytes);
    if (!matchesStamps(mark) || runFile.isAheadOf(mark)) {
      return false;
    }
    replaceRunFile(() -> {
      writeMark(
          new SyncMark(
              stampHash,
              mark.voteRank(),
              mark.segmentNumber(),
              mark.segmentSize(),
              mark.commitPosition()));
      syncMark();
    });
    StopRecord.writeRecord(directory);
    return true;
  }

  /** Returns whether another program has changed the files of a verified log. Thread-safe. */
  boolean hasChangedStamps() {
    try {
      return attributeHash != computeAttributeHash();
    } catch (UncheckedIOException _) {
      return false; // An unverified log has no origin.
    }
  }

  /** Returns why the log is unverified, or null if it is verified. */
  @Nullable String getUnverifiedReason() {
    return unverifiedReason;
  }

  /** Returns whether the log is unverified, or was since {@link #clearUnverifiedHistory}. */
  boolean hasBeenUnverified() {
    return unverifiedReason != null || directory.exists(RESTORED_FILE_NAME);
  }

  void clearUnverifiedHistory() {
    directory.delete(RESTORED_FILE_NAME);
    directory.syncDirectory();
  }

  /** Makes the log unverified until {@link #markVerified}, across restarts too. */
  void markUnverified(String reason) {
    unverifiedReason = reason;
    directory.delete(ORIGIN_FILE_NAME);
    // A restore can bring back origin, but not the inode of the run file.
    directory.delete(LogRunFile.DIRECTORY_NAME);
    directory.syncDirectory();
  }

  /** Makes the log verified. {@code markSaver} must write and sync a mark. */
  void markVerified(Runnable markSaver) {
    if (unverifiedReason != null) {
      RESTORED_FORMAT.writeFile(directory, RESTORED_FILE_NAME, new byte[0]);
    }
    openMarkFile();
    replaceRunFile(markSaver);
    // Written last, so that a crash does not make an earlier mark valid.
    ORIGIN_FORMAT.writeFile(directory, ORIGIN_FILE_NAME, new byte[0]);
    unverifiedReason = null;
    attributeHash = computeAttributeHash();
  }

  /**
   * Runs {@code markSaver} at a start, and makes all earlier marks invalid.
   *
   * @param contents describes the recovered state and segments, which the stored mark may lag
   */
  void beginRun(SyncMark contents, Runnable markSaver) {
    if (unverifiedReason == null && runFile.isAheadOf(contents)) {
      markUnverified("the files hold less than was synced, as after a restore in place");
    }
    if (unverifiedReason != null) {
      markSaver.run();
    } else if (runFile.listNames().isEmpty()) {
      // The marks of an earlier release depend on origin alone.
      markVerified(markSaver);
    } else {
      attributeHash = computeAttributeHash();
      replaceRunFile(markSaver);
    }
  }

  /** Makes all earlier marks of an open, verified log invalid. */
  void invalidateCopies(Runnable markSaver) {
    if (markFile != null && unverifiedReason == null && directory.exists(MARK_FILE_NAME)) {
      replaceRunFile(markSaver);
    }
  }

  private void replaceRunFile(Runnable markSaver) {
    runFile.replaceFile(stamp -> {
      stampHash = computeStampHash(stamp);
      markSaver.run();
    });
  }

  /** Returns the {@link SyncMark#stampHash} of the next mark. */
  long getStampHash() {
    return stampHash;
  }

  /** Overwrites the mark. It survives the end of the process, but not yet a power loss. */
  void writeMark(SyncMark mark) {
    openMarkFile().write(0, MARK_FORMAT.encodeFile(mark.encode()));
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

  private DiskFile openMarkFile() {
    DiskFile file = markFile;
    if (file == null) {
      file = directory.openFile(MARK_FILE_NAME);
      markFile = file;
    }
    return file;
  }

  private boolean matchesStamps(SyncMark mark) {
    FileStamp markStamp = directory.getStamp(MARK_FILE_NAME);
    List<LogRunFile.Name> names = findRunFileNames(mark);
    if (markStamp.isLastChangeAWrite()) {
      return !names.isEmpty() || mark.stampHash() == computeAttributeHash();
    }
    // The run file tells a chmod from a restore, unless a new file can have a deleted one's stamp.
    return markStamp.hasBirthTime() && !names.isEmpty();
  }

  private List<LogRunFile.Name> findRunFileNames(SyncMark mark) {
    return runFile.listNames().stream()
        .filter(name -> mark.stampHash() == computeStampHash(runFile.getStamp(name)))
        .toList();
  }

  /** Covers the inode of the mark too, because rsync replaces only the files that differ. */
  private long computeStampHash(FileStamp runStamp) {
    return Hashing.xxh3_64()
        .hashStream()
        .putLong(directory.getStamp(MARK_FILE_NAME).inodeNumber())
        .putLong(runStamp.inodeNumber())
        .putLong(runStamp.birthNanos())
        .putLong(runStamp.modificationNanos())
        .getAsLong();
  }

  /** Changes with the attributes of the files. It is the stamp hash of release 0.2.0. */
  private long computeAttributeHash() {
    FileStamp origin = directory.getStamp(ORIGIN_FILE_NAME);
    return Hashing.xxh3_64()
        .hashLongLongLongToLong(
            origin.inodeNumber(),
            origin.changeNanos(),
            directory.getStamp(MARK_FILE_NAME).inodeNumber());
  }
}
