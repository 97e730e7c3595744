package org.nunatak.load.parse;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;

/**
 * Protects a parser that buffers whole tokens and replaces invalid UTF-8 silently. It limits the
 * bytes that are read between two statements, and optionally checks the encoding.
 */
final class GuardedInput extends InputStream {
  private static final int BUFFER_BYTES = 16 << 10;
  private static final int MAX_SEQUENCE_LENGTH = 4;

  private final InputStream input;
  private final RdfSource source;
  private final boolean checksUtf8;
  private final long byteLimit;
  private final String limitDescription;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int offset;
  private int checkedEnd;
  private int end;
  private long byteCount;
  private long lineNumber = 1;
  private long columnNumber = 1;
  private @Nullable Exception readFailure;

  GuardedInput(
      InputStream input,
      RdfSource source,
      boolean checksUtf8,
      long byteLimit,
      String limitDescription) {
    this.input = input;
    this.source = source;
    this.checksUtf8 = checksUtf8;
    this.byteLimit = byteLimit;
    this.limitDescription = limitDescription;
  }

  void resetByteCount() {
    byteCount = 0;
  }

  /** Throws the failure of an earlier read, which a parser may have wrapped or ignored. */
  void rethrowFailure() throws IOException {
    if (readFailure != null) {
      Throwables.throwIfUnchecked(readFailure);
      throw (IOException) readFailure;
    }
  }

  @Override
  public int read() throws IOException {
    return fillBuffer() ? buffer[offset++] & 0xff : -1;
  }

  @Override
  public int read(byte[] target, int targetOffset, int length) throws IOException {
    if (length > 0 && !fillBuffer()) {
      return -1;
    }
    int count = Math.min(length, checkedEnd - offset);
    System.arraycopy(buffer, offset, target, targetOffset, count);
    offset += count;
    return count;
  }

  private boolean fillBuffer() throws IOException {
    try {
      return offset < checkedEnd || readBuffer();
    } catch (IOException | RuntimeException failure) {
      readFailure = failure;
      throw failure;
    }
  }

  private boolean readBuffer() throws IOException {
    end -= checkedEnd;
    System.arraycopy(buffer, checkedEnd, buffer, 0, end);
    int readCount = input.readNBytes(buffer, end, buffer.length - end);
    end += readCount;
    byteCount += readCount;
    if (byteCount > byteLimit) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          source.describeError(
              lineNumber,
              0,
              "%s exceeds the limit of %d bytes".formatted(limitDescription, byteLimit)));
    }
    offset = 0;
    checkedEnd = scanText(end == buffer.length ? end - MAX_SEQUENCE_LENGTH : end);
    return checkedEnd > 0;
  }

  /** Scans the characters that start before {@code limit} and returns the end of the last. */
  private int scanText(int limit) {
    int index = 0;
    while (index < limit) {
      int length =
          buffer[index] < 0 && checksUtf8 ? TextScanner.getSequenceLength(buffer, index, end) : 1;
      if (length == 0) {
        throw new StoreException(
            StoreException.Code.INVALID_INPUT,
            source.describeError(
                lineNumber,
                columnNumber,
                "expected UTF-8 text, found byte 0x%02X".formatted(buffer[index])));
      }
      columnNumber++;
      if (buffer[index] == '\n') {
        lineNumber++;
        columnNumber = 1;
      }
      index += length;
    }
    return index;
  }
}
