package org.nunatak.runtime;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Makes the files that a command writes to a user's path survive a power loss. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Like {@link Files#createDirectories}, and syncs the parent of each new directory. */
  public static Path createDirectories(Path directory) throws IOException {
    try {
      new FileDisk(directory);
    } catch (UncheckedIOException failure) {
      throw requireNonNull(failure.getCause());
    }
    return directory;
  }

  /** Syncs the contents and the name of {@code file}, unless it is a pipe or a device. */
  public static void syncFile(Path file) throws IOException {
    if (Files.isRegularFile(file)) {
      syncPath(file);
      syncParent(file.toRealPath());
    }
  }

  /** Renames {@code source}, so that {@code target} never has a part of its contents. */
  public static void replaceFile(Path source, Path target) throws IOException {
    syncPath(source);
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncParent(target);
  }

  public static void syncParent(Path file) throws IOException {
    syncPath(requireNonNull(file.toAbsolutePath().getParent()));
  }

  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
