package org.nunatak.log;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.FileStamp;
import org.nunatak.runtime.lifecycle.LogEvidence;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads what {@link IntegrityFiles} has left in the directory of a log. It decides nothing. */
final class LogInspector {
  /** Release 0.3.0 has this file in place of {@link LogRunFile.Name#wasUnverified}. */
  static final String RESTORED_MARKER_NAME = "restored";

  private static final Logger LOGGER = LoggerFactory.getLogger(LogInspector.class);

  private final Disk directory;
  private final LogRunFile runFile;
  private final @Nullable SyncMark mark;

  LogInspector(Disk directory) {
    this.directory = directory;
    runFile = new LogRunFile(directory);
    mark = readMark(directory);
  }

  /** Returns the stored mark, or {@link SyncMark#NONE} if it is missing or damaged. */
  SyncMark getMark() {
    return mark == null ? SyncMark.NONE : mark;
  }

  /** {@code contents} describes the recovered state and segments, which the stored mark may lag. */
  LogEvidence readEvidence(SyncMark contents) {
    if (mark == null) {
      return new LogEvidence(false, false, false, false, false);
    }
    FileStamp markStamp = directory.getStamp(SyncMark.FILE_NAME);
    long expectedHash = mark.stampHash();
    List<LogRunFile.Name> recordedNames =
        runFile.listNames().stream()
            .filter(name -> computeStampHash(markStamp, runFile.getStamp(name)) == expectedHash)
            .toList();
    return new LogEvidence(
        true,
        !recordedNames.isEmpty(),
        runFile.isAheadOf(contents),
        !markStamp.isLastChangeAWrite(),
        markStamp.hasBirthTime() || recordedNames.stream().anyMatch(runFile::hasOwnGeneration));
  }

  /** Returns whether the files record {@link ReplicatedLog#hasBeenUnverified}. */
  boolean hasBeenUnverified() {
    List<LogRunFile.Name> names = runFile.listNames();
    return names.stream().anyMatch(LogRunFile.Name::wasUnverified)
        || directory.exists(RESTORED_MARKER_NAME);
  }

  /**
   * Returns a {@link SyncMark#stampHash}, which no change of owner or mode affects. It covers the
   * inode of the mark too, because rsync replaces only the files that differ.
   */
  static long computeStampHash(FileStamp markStamp, FileStamp runStamp) {
    return Hashing.xxh3_64()
        .hashStream()
        .putLong(markStamp.inodeNumber())
        .putLong(runStamp.inodeNumber())
        .putLong(runStamp.birthNanos())
        .putLong(runStamp.modificationNanos())
        .getAsLong();
  }

  private static @Nullable SyncMark readMark(Disk directory) {
    try {
      byte[] bytes = SyncMark.FORMAT.readFile(directory, SyncMark.FILE_NAME);
      return bytes == null ? null : SyncMark.decode(bytes);
    } catch (CorruptDataException failure) {
      LOGGER.warn("The log's file '{}' is damaged", SyncMark.FILE_NAME, failure);
      return null;
    }
  }
}
