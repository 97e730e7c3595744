package org.nunatak.log;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.FileFormat;
import org.nunatak.runtime.FileStamp;

/**
 * The file in the directory {@code run}, whose name states how much of the log has been synced. It
 * is renamed before each acknowledgement. A restore can overwrite, add or delete files, but does
 * not give an inode its former name. See journal/voter-files.md.
 *
 * <p>It has a directory of its own, so that a program that traverses the files of a running node
 * opens it right after it has read its name.
 *
 * <p>One thread at a time may call the methods.
 */
final class LogRunFile {
  private static final String DIRECTORY_NAME = "run";
  private static final FileFormat FORMAT = new FileFormat("log run", 1);

  /**
   * The vote rank, segment number and segment size are those of a {@link SyncMark}.
   *
   * @param serialNumber distinguishes a file from the one that it replaces
   * @param wasUnverified see {@link ReplicatedLog#hasBeenUnverified}
   */
  record Name(
      long serialNumber,
      long voteRank,
      long segmentNumber,
      long segmentSize,
      boolean wasUnverified) {
    private static final String UNVERIFIED_SUFFIX = "-restored";
    private static final Pattern PATTERN =
        Pattern.compile("[0-9a-f]{1,16}(-[0-9a-f]{1,16}){3}(" + UNVERIFIED_SUFFIX + ")?");

    private static Name parseName(String text) {
      long[] values =
          Arrays.stream(text.split("-", -1))
              .limit(4)
              .mapToLong(digits -> Long.parseUnsignedLong(digits, 16))
              .toArray();
      return new Name(values[0], values[1], values[2], values[3], text.endsWith(UNVERIFIED_SUFFIX));
    }

    private boolean isAheadOf(SyncMark mark) {
      return voteRank > mark.voteRank()
          || segmentNumber > mark.segmentNumber()
          || (segmentNumber == mark.segmentNumber() && segmentSize > mark.segmentSize());
    }

    @Override
    public String toString() {
      return "%x-%x-%x-%x".formatted(serialNumber, voteRank, segmentNumber, segmentSize)
          + (wasUnverified ? UNVERIFIED_SUFFIX : "");
    }
  }

  private final Disk logDirectory;
  private final Supplier<Disk> directory;

  /** Null while this process has no file. */
  private volatile @Nullable Name currentName;

  LogRunFile(Disk logDirectory) {
    this.logDirectory = logDirectory;
    directory = Suppliers.memoize(() -> logDirectory.openDirectory(DIRECTORY_NAME));
  }

  /** There are several after a restore, or after a crash in {@link #replaceFile}. */
  List<Name> listNames() {
    return directory.get().listNames().stream()
        .filter(Name.PATTERN.asMatchPredicate())
        .map(Name::parseName)
        .toList();
  }

  /** Returns whether a name states a vote or entries that {@code mark} lacks. */
  boolean isAheadOf(SyncMark mark) {
    return listNames().stream().anyMatch(name -> name.isAheadOf(mark));
  }

  FileStamp getStamp(Name name) {
    return directory.get().getStamp(name.toString());
  }

  /** Returns whether the file holds the generation of its own inode, which no copy of it does. */
  boolean hasOwnGeneration(Name name) {
    long generation = getStamp(name).generation();
    try {
      return generation != 0
          && Arrays.equals(
              FORMAT.readFile(directory.get(), name.toString()), Longs.toByteArray(generation));
    } catch (CorruptDataException _) {
      return false;
    }
  }

  /**
   * Keeps the old file until {@code stampSaver} has durably recorded the stamp of the new one.
   *
   * @param recordsGeneration whether to prepare {@link #hasOwnGeneration}, which takes a sync
   */
  void replaceFile(
      boolean wasUnverified, boolean recordsGeneration, Consumer<FileStamp> stampSaver) {
    Disk disk = logDirectory.openDirectory(DIRECTORY_NAME);
    List<String> oldNames = disk.listNames();
    long serialNumber = listNames().stream().mapToLong(Name::serialNumber).max().orElse(0) + 1;
    Name name = new Name(serialNumber, 0, 0, 0, wasUnverified);
    FORMAT.writeFile(disk, name.toString(), new byte[0]);
    if (recordsGeneration) {
      try (DiskFile file = disk.openFile(name.toString())) {
        file.write(0, FORMAT.encodeFile(Longs.toByteArray(getStamp(name).generation())));
        file.sync();
      }
    }
    currentName = name;
    stampSaver.accept(getStamp(name));
    oldNames.forEach(disk::delete);
    disk.syncDirectory();
  }

  /** Durably deletes the files, whose inodes no restore brings back. */
  void deleteFiles() {
    currentName = null;
    logDirectory.delete(DIRECTORY_NAME);
    logDirectory.syncDirectory();
  }

  /** Makes the name state {@code mark}, durably. */
  void renameFile(SyncMark mark) {
    Name oldName = currentName;
    if (oldName == null) {
      return;
    }
    Name name =
        new Name(
            oldName.serialNumber(),
            mark.voteRank(),
            mark.segmentNumber(),
            mark.segmentSize(),
            oldName.wasUnverified());
    if (name.equals(oldName)) {
      return;
    }
    try {
      directory.get().rename(oldName.toString(), name.toString());
      currentName = name;
      directory.get().syncDirectory();
    } catch (UncheckedIOException failure) {
      // A deleted file needs no change, because the next start finds the log unverified.
      if (!(failure.getCause() instanceof NoSuchFileException)) {
        throw failure;
      }
    }
  }
}
