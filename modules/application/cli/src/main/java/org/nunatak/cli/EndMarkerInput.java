package org.nunatak.cli;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** A response body without its end marker. It fails at its end if the marker is missing. */
final class EndMarkerInput extends InputStream {
  private static final int BUFFER_BYTES = 64 << 10;

  private final InputStream input;
  private final byte[] marker;

  /** The last {@code marker.length} of the remaining bytes are withheld until more arrive. */
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES).flip();

  EndMarkerInput(InputStream input, String marker) {
    this.input = input;
    this.marker = marker.getBytes(StandardCharsets.US_ASCII);
  }

  @Override
  public int read() throws IOException {
    return fillBuffer() ? buffer.get() & 0xFF : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length > 0 && !fillBuffer()) {
      return -1;
    }
    int byteCount = Math.min(length, countContentBytes());
    buffer.get(target, offset, byteCount);
    return byteCount;
  }

  @Override
  public int available() throws IOException {
    return Math.max(0, buffer.remaining() + input.available() - marker.length);
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private int countContentBytes() {
    return Math.max(0, buffer.remaining() - marker.length);
  }

  private int readInput(int offset) throws IOException {
    try {
      return input.read(buffer.array(), offset, buffer.capacity() - offset);
    } catch (InterruptedIOException timeout) {
      throw timeout;
    } catch (IOException failure) {
      throw new IOException(
          "the response is incomplete: the node aborted it, and logs the reason, or the connection failed (%s)"
              .formatted(failure.getMessage()),
          failure);
    }
  }

  /** Returns false at the end of a complete body. */
  private boolean fillBuffer() throws IOException {
    while (countContentBytes() == 0) {
      buffer.compact().flip();
      int end = buffer.limit();
      int byteCount = readInput(end);
      if (byteCount < 0) {
        if (!buffer.equals(ByteBuffer.wrap(marker))) {
          throw new EOFException("the response ended before its end marker");
        }
        return false;
      }
      buffer.limit(end + byteCount);
    }
    return true;
  }
}
