package org.nunatak.runtime;

import static java.util.Objects.requireNonNull;

import java.io.EOFException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A file of an {@link OverlayDisk}: the changed pages, over a file that is only read. */
final class OverlayFile implements DiskFile {
  private static final int PAGE_BYTES = 1 << 16;

  private final @Nullable Supplier<DiskFile> baseOpener;
  private final NavigableMap<Long, byte[]> pagesByIndex = new TreeMap<>();
  private @Nullable DiskFile baseFile;

  /** The length of the prefix of the base file that no truncation has removed. */
  private long baseSize;

  private long size;
  private boolean isChanged;

  /** {@code baseOpener} is null for a new file. */
  OverlayFile(@Nullable Supplier<DiskFile> baseOpener) {
    this.baseOpener = baseOpener;
    baseSize = baseOpener == null ? 0 : openBaseFile().getSize();
    size = baseSize;
  }

  @Override
  public synchronized void read(long offset, ByteBuffer target) {
    long endOffset = offset + target.remaining();
    if (endOffset > size) {
      throw new UncheckedIOException(
          new EOFException("cannot read to offset %d of %d bytes".formatted(endOffset, size)));
    }
    while (target.hasRemaining()) {
      long position = endOffset - target.remaining();
      int start = (int) (position % PAGE_BYTES);
      int byteCount = Math.min(target.remaining(), PAGE_BYTES - start);
      byte[] page = pagesByIndex.get(position / PAGE_BYTES);
      if (page == null) {
        target.put(readBaseBytes(position, byteCount));
      } else {
        target.put(page, start, byteCount);
      }
    }
  }

  @Override
  public synchronized void write(long offset, ByteBuffer source) {
    isChanged = true;
    long endOffset = offset + source.remaining();
    while (source.hasRemaining()) {
      long position = endOffset - source.remaining();
      int start = (int) (position % PAGE_BYTES);
      byte[] page =
          pagesByIndex.computeIfAbsent(
              position / PAGE_BYTES, index -> readBaseBytes(index * PAGE_BYTES, PAGE_BYTES));
      source.get(page, start, Math.min(source.remaining(), PAGE_BYTES - start));
      size = Math.max(size, endOffset);
    }
  }

  @Override
  public synchronized long getSize() {
    return size;
  }

  @Override
  public synchronized void truncate(long newSize) {
    if (newSize >= size) {
      return;
    }
    isChanged = true;
    size = newSize;
    baseSize = Math.min(baseSize, newSize);
    pagesByIndex.tailMap(newSize / PAGE_BYTES, false).clear();
    byte[] lastPage = pagesByIndex.get(newSize / PAGE_BYTES);
    if (lastPage != null) {
      Arrays.fill(lastPage, (int) (newSize % PAGE_BYTES), PAGE_BYTES, (byte) 0);
    }
  }

  @Override
  public void sync() {}

  /** Closes the base file, which a later read opens again. */
  @Override
  public synchronized void close() {
    if (baseFile != null) {
      baseFile.close();
      baseFile = null;
    }
  }

  synchronized boolean isChanged() {
    return isChanged;
  }

  synchronized MemorySegment copyToMemory() {
    MemorySegment memory = Arena.ofAuto().allocate(size, Long.BYTES);
    read(0, memory.asByteBuffer());
    return memory;
  }

  /** Returns zeros for the bytes past {@link #baseSize}. */
  private byte[] readBaseBytes(long offset, int byteCount) {
    byte[] bytes = new byte[byteCount];
    if (offset < baseSize) {
      openBaseFile()
          .read(offset, ByteBuffer.wrap(bytes, 0, (int) Math.min(byteCount, baseSize - offset)));
    }
    return bytes;
  }

  private DiskFile openBaseFile() {
    if (baseFile == null) {
      baseFile = requireNonNull(baseOpener).get();
    }
    return baseFile;
  }
}
