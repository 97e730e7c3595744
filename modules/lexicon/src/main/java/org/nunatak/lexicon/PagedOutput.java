package org.nunatak.lexicon;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.nunatak.runtime.Checksums;
import org.nunatak.runtime.DiskFile;

/** Writes a file sequentially and computes the checksum of each page. */
final class PagedOutput {
  /** Bounds the dirty pages that the final sync, or another file's sync, must wait for. */
  private static final int SYNC_INTERVAL_BYTES = 4 << 20;

  private final DiskFile file;
  private final ByteBuffer buffer;
  private final IntArrayList checksums = new IntArrayList();
  private long flushedByteCount;
  private long syncedByteCount;

  PagedOutput(DiskFile file, long expectedByteCount) {
    this.file = file;
    int pageCount = Math.clamp(expectedByteCount / LexiconSegment.PAGE_SIZE, 1, 64);
    buffer =
        ByteBuffer.allocate(pageCount * LexiconSegment.PAGE_SIZE).order(ByteOrder.LITTLE_ENDIAN);
  }

  long getOffset() {
    return flushedByteCount + buffer.position();
  }

  void writeBytes(byte[] bytes, int length) {
    for (int offset = 0; offset < length; ) {
      int copyLength = Math.min(length - offset, buffer.remaining());
      buffer.put(bytes, offset, copyLength);
      offset += copyLength;
      flushIfFull();
    }
  }

  /** Pads to a multiple of 4 bytes, so that no integer spans two pages. */
  void alignToInt() {
    writeBytes(new byte[Integer.BYTES], -buffer.position() & (Integer.BYTES - 1));
  }

  /** Writes little-endian integers at an aligned offset. */
  void writeInts(int[] values, int count) {
    for (int index = 0; index < count; index++) {
      buffer.putInt(values[index]);
      flushIfFull();
    }
  }

  /** Appends the page checksums and then {@code footer}, and syncs the file. */
  void finish(ByteBuffer footer) {
    flush();
    ByteBuffer table =
        ByteBuffer.allocate(checksums.size() * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    table.asIntBuffer().put(checksums.elements(), 0, checksums.size());
    file.write(flushedByteCount, table);
    file.write(flushedByteCount + table.capacity(), footer);
    file.sync();
  }

  private void flushIfFull() {
    if (!buffer.hasRemaining()) {
      flush();
    }
  }

  private void flush() {
    int length = buffer.position();
    for (int offset = 0; offset < length; offset += LexiconSegment.PAGE_SIZE) {
      checksums.add(
          Checksums.computeChecksum(
              buffer.array(), offset, Math.min(LexiconSegment.PAGE_SIZE, length - offset)));
    }
    file.write(flushedByteCount, buffer.flip());
    buffer.clear();
    flushedByteCount += length;
    if (flushedByteCount - syncedByteCount >= SYNC_INTERVAL_BYTES) {
      file.sync();
      syncedByteCount = flushedByteCount;
    }
  }
}
