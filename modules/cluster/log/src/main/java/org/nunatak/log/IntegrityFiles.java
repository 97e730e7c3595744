package org.nunatak.log;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;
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
 * <p>A restore may skip {@code origin}, which never differs. So the mark also records the stamp of
 * a file {@code run-N}, which each start and each clean stop replaces.
 *
 * <p>One thread at a time may call the methods, and another one {@link #syncMark}.
 */
final class IntegrityFiles implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(IntegrityFiles.class);
  private static final String MARK_FILE_NAME = "synced";
  private static final String ORIGIN_FILE_NAME = "origin";
  private static final String RUN_FILE_PREFIX = "run-";
  private static final FileFormat MARK_FORMAT = new FileFormat("log sync mark", 1);
  private static final FileFormat ORIGIN_FORMAT = new FileFormat("log origin", 1);

  private final Disk directory;
  private volatile @Nullable DiskFile markFile;
  private volatile long stampHash;

  /** Null until this process has written one. */
  private volatile @Nullable String runFileName;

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
    } else if (!isUnchangedSinceStop && !matchesStamps(mark)) {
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
      SyncMark mark = SyncMark.decode(bytes);
      replaceRunFile(() -> {
        writeMark(mark.voteRank(), mark.segmentNumber(), mark.segmentSize(), mark.commitPosition());
        syncMark();
      });
      StopRecord.writeRecord(directory);
      return true;
    }
    return false;
  }

  /** Returns whether another program has changed the files of a verified log. Thread-safe. */
  boolean hasChangedStamps() {
    try {
      return stampHash != computeStampHash(runFileName);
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

  /** Makes the log verified. {@code markSaver} must write and sync a mark. */
  void markVerified(Runnable markSaver) {
    openMarkFile();
    ORIGIN_FORMAT.writeFile(directory, ORIGIN_FILE_NAME, new byte[0]);
    unverifiedReason = null;
    replaceRunFile(markSaver);
  }

  /** Runs {@code markSaver} at a start, and makes all earlier marks invalid. */
  void beginRun(Runnable markSaver) {
    if (unverifiedReason != null) {
      markSaver.run();
    } else if (listRunFiles().isEmpty()) {
      // The marks of an earlier release depend on origin alone.
      markVerified(markSaver);
    } else {
      replaceRunFile(markSaver);
    }
  }

  /** Keeps the old file until the new mark is durable, so that a crash leaves the log verified. */
  private void replaceRunFile(Runnable markSaver) {
    List<String> oldNames = listRunFiles();
    String name =
        IntStream.rangeClosed(0, oldNames.size())
            .mapToObj(number -> RUN_FILE_PREFIX + number)
            .filter(candidate -> !oldNames.contains(candidate))
            .findFirst()
            .orElseThrow();
    ORIGIN_FORMAT.writeFile(directory, name, new byte[0]);
    runFileName = name;
    stampHash = computeStampHash(name);
    markSaver.run();
    oldNames.forEach(directory::delete);
    directory.syncDirectory();
  }

  private List<String> listRunFiles() {
    return directory.listNames().stream()
        .filter(name -> name.matches(RUN_FILE_PREFIX + "[0-9]+"))
        .toList();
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
    return (mark.stampHash() == computeStampHash(null)
            || listRunFiles().stream().anyMatch(name -> mark.stampHash() == computeStampHash(name)))
        && directory.getStamp(MARK_FILE_NAME).isLastChangeAWrite();
  }

  /** Covers the inode of the mark too, because rsync replaces only the files that differ. */
  private long computeStampHash(@Nullable String runName) {
    FileStamp origin = directory.getStamp(ORIGIN_FILE_NAME);
    long hash =
        Hashing.xxh3_64()
            .hashLongLongLongToLong(
                origin.inodeNumber(),
                origin.changeNanos(),
                directory.getStamp(MARK_FILE_NAME).inodeNumber());
    if (runName == null) {
      return hash;
    }
    FileStamp run = directory.getStamp(runName);
    return Hashing.xxh3_64().hashLongLongLongToLong(hash, run.inodeNumber(), run.changeNanos());
  }
}
