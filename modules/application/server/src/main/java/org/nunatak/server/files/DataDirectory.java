package org.nunatak.server.files;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.lifecycle.NodeStateFile;
import org.nunatak.runtime.lifecycle.NodeStateFile.Flag;

/** The exclusive use of a node's directory. */
public final class DataDirectory implements AutoCloseable {
  private static final String LOCK_FILE_NAME = "lock";

  private final Path directory;
  private final FileDisk disk;
  private final FileChannel lockChannel;

  /** No other file can get this key while {@link #lockChannel} is open. */
  private final @Nullable Object lockFileKey;

  /** Durably creates the directory if necessary, and locks it. */
  public DataDirectory(Path directory) throws IOException {
    this.directory = directory;
    try {
      disk = new FileDisk(directory, this::checkOwnership);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    lockChannel =
        FileChannel.open(
            directory.resolve(LOCK_FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!tryLock(lockChannel)) {
      lockChannel.close();
      throw new IOException(directory + " is in use by another node");
    }
    lockFileKey = readLockFileKey();
  }

  /** Returns a disk that refuses changes once the lock file is deleted or replaced. */
  public FileDisk getDisk() {
    return disk;
  }

  public static boolean isDecommissioned(Path directory) {
    String[] names = directory.toFile().list();
    return names != null && NodeStateFile.parseFlags(List.of(names)).contains(Flag.DECOMMISSIONED);
  }

  /** Returns whether another process has locked {@code directory}. */
  public static boolean isInUse(Path directory) throws IOException {
    try (FileChannel channel =
        FileChannel.open(directory.resolve(LOCK_FILE_NAME), StandardOpenOption.WRITE)) {
      return !tryLock(channel);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Durably records that the node has left its cluster. */
  public void markDecommissioned() throws IOException {
    try {
      NodeStateFile.writeFlag(disk, Flag.DECOMMISSIONED, true);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Returns the total length of the files. No other thread may be changing them. */
  public long countBytes() throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.mapToLong(path -> path.toFile().length()).sum();
    }
  }

  /** Returns an empty directory for spill and sort files. */
  public Path createScratchDirectory(String name) throws IOException {
    checkOwnership();
    Path scratchDirectory = getScratchPath(name);
    if (Files.exists(scratchDirectory)) {
      MoreFiles.deleteRecursively(scratchDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return Files.createDirectories(scratchDirectory);
  }

  /** Returns a directory for expendable files, which may hold those of an earlier process. */
  public Path getScratchPath(String name) {
    return directory.resolve("scratch").resolve(name);
  }

  /** Like {@link #createScratchDirectory}, with the ownership check of {@link #getDisk}. */
  public FileDisk createScratchDisk(String name) throws IOException {
    return new FileDisk(createScratchDirectory(name), this::checkOwnership);
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  private void checkOwnership() {
    try {
      if (!Objects.equals(readLockFileKey(), lockFileKey)) {
        throw new IOException(
            "this process no longer owns %s: its lock file was deleted or replaced"
                .formatted(directory));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Does not open the file, because closing any of its descriptors would release the lock. */
  private @Nullable Object readLockFileKey() throws IOException {
    try {
      return Files.readAttributes(directory.resolve(LOCK_FILE_NAME), BasicFileAttributes.class)
          .fileKey();
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  private static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }
}
