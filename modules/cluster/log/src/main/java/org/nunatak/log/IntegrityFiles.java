package org.nunatak.log;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.FileStamp;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The two files that show whether a log still has all that it synced. See journal/voter-files.md.
 *
 * <p>{@code synced} holds a {@link SyncMark} within one sector. It is overwritten after each sync
 * of the log, before anything is acknowledged, and synced later. {@code origin} is written once and
 * the mark records its stamp, which no copy shares. Without a matching {@code origin} or {@link
 * StopRecord} the log is <em>unverified</em>: it may lack entries and votes that this member has
 * promised to keep.
 *
 * <p>One thread at a time may call the methods, and another one {@link #syncMark}.
 */
final class IntegrityFiles implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(IntegrityFiles.class);
  private static final String MARK_FILE_NAME = "synced";
  private static final String ORIGIN_FILE_NAME = "origin";
  private static final FileFormat MARK_FORMAT = new FileFormat("log sync mark", 1);
  private static final FileFormat ORIGIN_FORMAT = new FileFormat("log origin", 1);

  private final Disk directory;
  private volatile @Nullable DiskFile markFile;
  private volatile long stampHash;
  private @Nullable String unverifiedReason;

  IntegrityFiles(Disk directory) {
    this.directory = directory;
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
    } else if (isUnchangedSinceStop) {
      stampHash = computeStampHash();
    } else if (!matchesStamps(mark)) {
      markUnverified("the files were copied, restored or changed by another program");
    }
    return mark;
  }

  /** Writes a {@link StopRecord} for a closed log, or returns false if none would be valid. */
  boolean recordStop() {
    byte[] bytes = MARK_FORMAT.readFile(directory, MARK_FILE_NAME);
    if (bytes != null
        && directory.exists(ORIGIN_FILE_NAME)
        && matchesStamps(SyncMark.decode(bytes))
        && directory.getStamp(MARK_FILE_NAME).hasBirthTime()) {
      openMarkFile().sync();
      StopRecord.writeRecord(directory);
      return true;
    }
    return false;
  }

  /** Returns whether another program has changed the files of a verified log. Thread-safe. */
  boolean hasChangedStamps() {
    try {
      return stampHash != computeStampHash();
    } catch (UncheckedIOException _) {
      return false; // An unverified log has no origin.
    }
  }

  /** Returns why the log is unverified, or null if it is verified. */
  @Nullable String getUnverifiedReason() {
    return unverifiedReason;
  }

  /** Makes the log unverified until {@link #markVerified}, across restarts too. */
  void markUnverified(String reason) {
    unverifiedReason = reason;
    directory.delete(ORIGIN_FILE_NAME);
    directory.syncDirectory();
  }

  /** Makes the log verified from the next durable mark on. */
  void markVerified() {
    openMarkFile();
    ORIGIN_FORMAT.writeFile(directory, ORIGIN_FILE_NAME, new byte[0]);
    stampHash = computeStampHash();
    unverifiedReason = null;
  }

  /** Overwrites the mark. It survives the end of the process, but not yet a power loss. */
  void writeMark(long voteRank, long segmentNumber, long segmentSize, long commitPosition) {
    SyncMark mark = new SyncMark(stampHash, voteRank, segmentNumber, segmentSize, commitPosition);
    openMarkFile().write(0, MARK_FORMAT.encodeFile(mark.encode()));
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
    return mark.stampHash() == computeStampHash()
        && directory.getStamp(MARK_FILE_NAME).isLastChangeAWrite();
  }

  /** Covers the inode of the mark too, because rsync replaces only the files that differ. */
  private long computeStampHash() {
    FileStamp origin = directory.getStamp(ORIGIN_FILE_NAME);
    return Hashing.xxh3_64()
        .hashLongLongLongToLong(
            origin.inodeNumber(),
            origin.changeNanos(),
            directory.getStamp(MARK_FILE_NAME).inodeNumber());
  }
}
