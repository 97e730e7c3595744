package org.nunatak.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * A mapped file of the file system. Linux ignores accesses through a mapping without read-ahead
 * when it chooses pages to evict, so such a file has a second, ordinary mapping that only records
 * uses. See journal/page-cache.md.
 */
final class SystemMappedFile implements MappedFile {
  private static final VarHandle BYTE = ValueLayout.JAVA_BYTE.varHandle();

  private final Arena arena;
  private final MemorySegment memory;
  private final MemorySegment recencyMemory;

  private SystemMappedFile(Arena arena, FileChannel channel, boolean isRandomAccess)
      throws IOException {
    this.arena = arena;
    long size = channel.size();
    memory = channel.map(FileChannel.MapMode.READ_ONLY, 0, size, arena);
    if (isRandomAccess) {
      PageCache.disableReadAhead(memory);
      recencyMemory = channel.map(FileChannel.MapMode.READ_ONLY, 0, size, arena);
    } else {
      recencyMemory = memory;
    }
  }

  @SuppressWarnings("MustBeClosedChecker") // The returned file owns the arena.
  static MappedFile map(Path path, boolean isRandomAccess) {
    Arena arena = Arena.ofShared();
    try (FileChannel channel = FileChannel.open(path)) {
      return new SystemMappedFile(arena, channel, isRandomAccess);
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
  public void markAccessed(long offset) {
    if (PageCache.isCold() && offset >= 0 && offset < recencyMemory.byteSize()) {
      // The compiler keeps a volatile load although its result is unused.
      var _ = (byte) BYTE.getVolatile(recencyMemory, offset);
    }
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
