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
import java.util.stream.Stream;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.FileFormat;

/** The exclusive use of a node's directory. */
public final class DataDirectory implements AutoCloseable {
  private static final String LOCK_FILE_NAME = "lock";
  private static final String DECOMMISSIONED_FILE_NAME = "decommissioned";
  private static final FileFormat DECOMMISSIONED_FORMAT = new FileFormat("decommission-marker", 1);

  private final Path directory;
  private final FileDisk disk;
  private final FileChannel lockChannel;

  /** Durably creates the directory if necessary, and locks it. */
  public DataDirectory(Path directory) throws IOException {
    this.directory = directory;
    if (isDecommissioned(directory)) {
      throw new IOException(
          directory + " belongs to a decommissioned node; delete it to join as a new node");
    }
    try {
      disk = new FileDisk(directory);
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
  }

  public static boolean isDecommissioned(Path directory) {
    return Files.exists(directory.resolve(DECOMMISSIONED_FILE_NAME));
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
      DECOMMISSIONED_FORMAT.writeFile(disk, DECOMMISSIONED_FILE_NAME, new byte[0]);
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
    Path scratchDirectory = directory.resolve("scratch").resolve(name);
    if (Files.exists(scratchDirectory)) {
      MoreFiles.deleteRecursively(scratchDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return Files.createDirectories(scratchDirectory);
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  private static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }
}
