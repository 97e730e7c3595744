package org.nunatak.load.parse;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.nunatak.runtime.StoreException;

/**
 * The buffered section of a line that is too long to buffer as a whole. It starts at index 0 of the
 * part's data, and a line end follows it, so that every scan stops there.
 */
final class LineWindow {
  /** Exceeds the longest unit that a scan decodes at once, a surrogate pair of two escapes. */
  private static final int LOOKAHEAD_BYTES = 24;

  private final byte[] data;
  private final InputStream continuation;
  private int length;
  private boolean isAtEnd;

  LineWindow(byte[] data, int length, InputStream continuation) {
    this.data = data;
    this.length = length;
    this.continuation = continuation;
    data[length] = '\n';
  }

  /** Returns whether the character or escape at {@code index} may be buffered only in part. */
  boolean isExhaustedAt(int index) {
    return !isAtEnd && index >= length - LOOKAHEAD_BYTES;
  }

  /** Moves the byte at {@code index} to index 0, and reads more of the line. */
  void advanceTo(int index) {
    length -= index;
    System.arraycopy(data, index, data, 0, length);
    try {
      int readCount = continuation.readNBytes(data, length, index);
      length += readCount;
      isAtEnd |= readCount < index;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    data[length] = '\n';
  }

  /**
   * Skips the spaces from {@code start}, and returns the new index of the next token. A token
   * without escapes is then buffered whole, unless it exceeds the limit of a term.
   */
  int advanceToToken(int start) throws LineSyntaxException {
    advanceTo(start);
    int index = LineTermScanner.skipSpaces(data, 0);
    checkBuffered(index);
    advanceTo(index);
    return 0;
  }

  /** Fails if the spaces or the comment that end at {@code index} may continue. */
  void checkBuffered(int index) throws LineSyntaxException {
    if (!isAtEnd && index == length) {
      throw new LineSyntaxException(
          StoreException.Code.LIMIT_EXCEEDED,
          index,
          "a comment or a run of spaces exceeds the limit of %d bytes"
              .formatted(ParseLimits.MAX_STATEMENT_BYTES));
    }
  }
}
