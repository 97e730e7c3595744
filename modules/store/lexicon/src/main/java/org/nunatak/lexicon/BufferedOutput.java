package org.nunatak.lexicon;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.nunatak.runtime.DiskFile;

/** Writes a file sequentially, with little-endian numbers. */
final class BufferedOutput {
  /** Bounds the dirty pages that the final sync, or another file's sync, must wait for. */
  private static final int SYNC_INTERVAL_BYTES = 1 << 20;

  private final DiskFile file;
  private final ByteBuffer buffer;
  private long flushedByteCount;
  private long syncedByteCount;

  BufferedOutput(DiskFile file, long expectedByteCount) {
    this.file = file;
    int pageCount = Math.clamp(expectedByteCount >> 12, 1, 64);
    buffer = ByteBuffer.allocate(pageCount << 12).order(ByteOrder.LITTLE_ENDIAN);
  }

  long getOffset() {
    return flushedByteCount + buffer.position();
  }

  void writeBytes(byte[] bytes, int length) {
    writeBytes(bytes, 0, length);
  }

  void writeBytes(byte[] bytes, int start, int length) {
    for (int offset = 0; offset < length; ) {
      int copyLength = Math.min(length - offset, buffer.remaining());
      buffer.put(bytes, start + offset, copyLength);
      offset += copyLength;
      flushIfFull();
    }
  }

  /** Pads to a multiple of {@code byteCount}, a power of two. */
  void alignTo(int byteCount) {
    writeBytes(new byte[byteCount], -buffer.position() & (byteCount - 1));
  }

  /** Writes integers at an aligned offset. */
  void writeInts(IntArrayList values) {
    for (int index = 0; index < values.size(); index++) {
      buffer.putInt(values.getInt(index));
      flushIfFull();
    }
  }

  /** Writes longs at an aligned offset. */
  void writeLongs(long[] values) {
    for (long value : values) {
      buffer.putLong(value);
      flushIfFull();
    }
  }

  /** Writes the remaining bytes and syncs the file. */
  void finish() {
    flush();
    file.sync();
  }

  private void flushIfFull() {
    if (!buffer.hasRemaining()) {
      flush();
      if (flushedByteCount - syncedByteCount >= SYNC_INTERVAL_BYTES) {
        file.sync();
        syncedByteCount = flushedByteCount;
      }
    }
  }

  private void flush() {
    int length = buffer.position();
    file.write(flushedByteCount, buffer.flip());
    buffer.clear();
    flushedByteCount += length;
  }
}
