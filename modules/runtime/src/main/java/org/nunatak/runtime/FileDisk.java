package org.nunatak.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** A directory of the file system. */
public final class FileDisk implements Disk {
  private final Path directory;

  /** Opens {@code directory}, creating it and its parents durably if they are absent. */
  public FileDisk(Path directory) {
    this.directory = directory.toAbsolutePath();
    Path parent = this.directory.getParent();
    if (parent != null && !Files.isDirectory(this.directory)) {
      FileDisk parentDisk = new FileDisk(parent);
      IoOperation.run(() -> Files.createDirectories(this.directory));
      parentDisk.syncDirectory();
    }
  }

  public Path getPath() {
    return directory;
  }

  @Override
  public FileDisk openDirectory(String name) {
    return new FileDisk(resolveName(name));
  }

  @Override
  public DiskFile openFile(String name) {
    return new ChannelFile(resolveName(name));
  }

  @Override
  @SuppressWarnings("MustBeClosedChecker") // The returned file owns the arena.
  public MappedFile mapFile(String name) {
    Arena arena = Arena.ofShared();
    try (FileChannel channel = FileChannel.open(resolveName(name))) {
      return new ArenaFile(
          arena, channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena));
    } catch (IOException failure) {
      arena.close();
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public boolean exists(String name) {
    return Files.exists(resolveName(name));
  }

  @Override
  public List<String> listNames() {
    return IoOperation.run(() -> MoreFiles.listFiles(directory)).stream()
        .map(path -> path.getFileName().toString())
        .sorted()
        .toList();
  }

  @Override
  public void rename(String sourceName, String targetName) {
    IoOperation.run(() ->
        Files.move(
            resolveName(sourceName), resolveName(targetName), StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void delete(String name) {
    Path path = resolveName(name);
    try {
      if (Files.isDirectory(path)) {
        MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
      } else {
        Files.deleteIfExists(path);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void syncDirectory() {
    ChannelFile.syncDirectory(directory);
  }

  @Override
  public long getUsableBytes() {
    return directory.toFile().getUsableSpace();
  }

  @Override
  public String toString() {
    return directory.toString();
  }

  private Path resolveName(String name) {
    checkArgument(
        !name.isEmpty() && !name.contains("/") && !name.equals(".") && !name.equals(".."),
        "invalid file name '%s'",
        name);
    return directory.resolve(name);
  }

  private record ArenaFile(Arena arena, MemorySegment memory) implements MappedFile {
    @Override
    public MemorySegment getMemory() {
      return memory;
    }

    @Override
    public void disableReadAhead() {
      PageCache.disableReadAhead(memory);
    }

    @Override
    public boolean isCacheCold() {
      return PageCache.isCold();
    }

    @Override
    public void prefetch(long offset, long byteCount) {
      PageCache.prefetch(memory, offset, byteCount);
    }

    @Override
    public void close() {
      if (arena.scope().isAlive()) {
        arena.close();
      }
    }
  }
}
