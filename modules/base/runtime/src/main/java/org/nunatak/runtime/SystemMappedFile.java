package org.nunatak.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A mapped file of the file system. */
final class SystemMappedFile implements MappedFile {
  private final Arena arena;
  private final MemorySegment memory;

  private SystemMappedFile(Arena arena, MemorySegment memory) {
    this.arena = arena;
    this.memory = memory;
  }

  @SuppressWarnings("MustBeClosedChecker") // The returned file owns the arena.
  static MappedFile map(Path path) {
    Arena arena = Arena.ofShared();
    try (FileChannel channel = FileChannel.open(path)) {
      return new SystemMappedFile(
          arena, channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena));
    } catch (IOException failure) {
      arena.close();
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public MemorySegment getMemory() {
    return memory;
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
