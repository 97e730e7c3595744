package org.nunatak.sparql.results;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.nunatak.sparql.ResponseSink;

/** Collects output and sends it to a {@link ResponseSink} in chunks. */
final class OutputBuffer {
  private static final int INITIAL_SIZE = 2048;
  private static final int CHUNK_SIZE = 128 << 10;

  private final ResponseSink sink;
  private byte[] buffer = new byte[INITIAL_SIZE];
  private int size;

  OutputBuffer(ResponseSink sink) {
    this.sink = sink;
  }

  static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  /** Grows the buffer once for about {@code byteCount} more bytes. */
  void expectBytes(long byteCount) {
    int capacity = (int) Math.min(CHUNK_SIZE, size + byteCount);
    if (capacity > buffer.length) {
      buffer = Arrays.copyOf(buffer, capacity);
    }
  }

  OutputBuffer writeByte(char value) {
    if (size == buffer.length) {
      makeSpace();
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
      makeSpace();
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

  void drainBuffer() {
    sink.write(buffer, size, false);
    size = 0;
  }

  void finishOutput() {
    sink.write(buffer, size, true);
  }

  private void makeSpace() {
    if (buffer.length < CHUNK_SIZE) {
      expectBytes(size);
    } else {
      drainBuffer();
    }
  }
}
