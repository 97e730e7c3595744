package org.nunatak.sparql.results;

import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.nunatak.sparql.ResponseSink;

/** Collects output and sends it to a {@link ResponseSink} in chunks. */
final class OutputBuffer {
  private static final int CHUNK_SIZE = 64 << 10;

  /** Buffers of finished results. Requests run on new virtual threads, which cannot keep one. */
  private static final AtomicReferenceArray<byte @Nullable []> IDLE_BUFFERS =
      new AtomicReferenceArray<>(64);

  private final ResponseSink sink;
  private final byte[] buffer = takeBuffer();
  private int size;
  private long sentByteCount;

  OutputBuffer(ResponseSink sink) {
    this.sink = sink;
  }

  static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  OutputBuffer writeByte(char value) {
    if (size == buffer.length) {
      drainBuffer();
    }
    buffer[size++] = (byte) value;
    return this;
  }

  OutputBuffer writeText(String text) {
    return writeBytes(encodeText(text));
  }

  OutputBuffer writeBytes(byte[] data) {
    return writeBytes(data, 0, data.length);
  }

  OutputBuffer writeBytes(byte[] data, int start, int end) {
    int position = start;
    while (end - position > buffer.length - size) {
      int length = buffer.length - size;
      System.arraycopy(data, position, buffer, size, length);
      position += length;
      size += length;
      drainBuffer();
    }
    System.arraycopy(data, position, buffer, size, end - position);
    size += end - position;
    return this;
  }

  OutputBuffer writeEscaped(Escapes escapes, byte[] data, int start, int end) {
    int position = start;
    for (int index = escapes.findEscaped(data, position, end);
        index < end;
        index = escapes.findEscaped(data, position, end)) {
      writeBytes(data, position, index).writeBytes(escapes.getReplacement(data[index]));
      position = index + 1;
    }
    return writeBytes(data, position, end);
  }

  long getByteCount() {
    return sentByteCount + size;
  }

  /** Writes {@code chunk} without copying it. */
  void writeChunk(byte[] chunk) {
    if (size > 0) {
      drainBuffer();
    }
    sink.write(chunk, chunk.length, false);
    sentByteCount += chunk.length;
  }

  void drainBuffer() {
    sentByteCount += size;
    sink.write(buffer, size, false);
    size = 0;
  }

  /** Sends the last chunk. The buffer must not be used afterwards. */
  void finishOutput() {
    sink.write(buffer, size, true);
    for (int index = 0; index < IDLE_BUFFERS.length(); index++) {
      if (IDLE_BUFFERS.get(index) == null && IDLE_BUFFERS.compareAndSet(index, null, buffer)) {
        return;
      }
    }
  }

  private static byte[] takeBuffer() {
    for (int index = 0; index < IDLE_BUFFERS.length(); index++) {
      byte[] idle = IDLE_BUFFERS.get(index);
      if (idle != null && IDLE_BUFFERS.compareAndSet(index, idle, null)) {
        return idle;
      }
    }
    return new byte[CHUNK_SIZE];
  }
}
