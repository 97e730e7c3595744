package org.nunatak.load.parse;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.Words;

/**
 * Protects a parser that buffers whole tokens and replaces invalid UTF-8 silently. It limits the
 * bytes that are read between two statements, and checks the encoding.
 */
final class GuardedInput extends InputStream {
  private static final int BUFFER_BYTES = 16 << 10;
  private static final int LOOKAHEAD_BYTES = 12;
  private static final Pattern SURROGATE_ESCAPES =
      Pattern.compile("\\\\u((?i)d[89ab]\\p{XDigit}{2})\\\\u((?i)d[c-f]\\p{XDigit}{2})");

  private final InputStream input;
  private final RdfSource source;
  private final LongConsumer growthListener;
  private final long byteLimit;
  private final String limitDescription;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int offset;
  private int checkedEnd;
  private int scannedEnd;
  private int end;
  private boolean isEscaped;
  private long byteCount;
  private long lineNumber = 1;
  private long columnNumber = 1;
  private @Nullable Exception readFailure;

  GuardedInput(
      InputStream input,
      RdfSource source,
      LongConsumer growthListener,
      long byteLimit,
      String limitDescription) {
    this.input = input;
    this.source = source;
    this.growthListener = growthListener;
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
    end -= scannedEnd;
    System.arraycopy(buffer, scannedEnd, buffer, 0, end);
    int readCount = input.readNBytes(buffer, end, buffer.length - end);
    end += readCount;
    byteCount += readCount;
    if (byteCount > byteLimit) {
      throw source.createLimitError(
          lineNumber, 0, "%s exceeds the limit of %d bytes".formatted(limitDescription, byteLimit));
    }
    growthListener.accept(byteCount);
    offset = 0;
    scanText(end == buffer.length ? end - LOOKAHEAD_BYTES : end);
    return checkedEnd > 0;
  }

  /** Moves the characters that start before {@code limit} to {@code buffer[0, checkedEnd)}. */
  private void scanText(int limit) {
    checkedEnd = 0;
    scannedEnd = 0;
    while (copyPlainText(limit)) {
      byte value = buffer[scannedEnd];
      int length = value < 0 ? TextScanner.getSequenceLength(buffer, scannedEnd, end) : 1;
      if (length == 0) {
        throw source.createSyntaxError(
            lineNumber, columnNumber, "expected UTF-8 text, found byte 0x%02X".formatted(value));
      }
      lineNumber += value == '\n' ? 1 : 0;
      columnNumber = value == '\n' ? 1 : columnNumber + 1;
      isEscaped = value == '\\' && !isEscaped;
      if (isEscaped && source.format().isTurtleFamily() && joinSurrogateEscapes()) {
        isEscaped = false;
        continue;
      }
      for (; length > 0; length--) {
        buffer[checkedEnd++] = buffer[scannedEnd++];
      }
    }
  }

  /**
   * Copies ASCII text without line ends and escapes, and returns whether it ends before {@code
   * limit}.
   */
  private boolean copyPlainText(int limit) {
    int index = scannedEnd;
    for (; index <= limit - Long.BYTES; index += Long.BYTES) {
      long word = Words.readWord(buffer, index);
      long mask =
          (word & Words.HIGH_BITS)
              | TextScanner.matchEqual(word, '\n')
              | TextScanner.matchEqual(word, '\\');
      if (mask != 0) {
        index += Words.getFirstOffset(mask);
        break;
      }
    }
    int length = index - scannedEnd;
    if (checkedEnd < scannedEnd) {
      System.arraycopy(buffer, scannedEnd, buffer, checkedEnd, length);
    }
    checkedEnd += length;
    scannedEnd = index;
    columnNumber += length;
    isEscaped &= length == 0;
    return scannedEnd < limit;
  }

  /** Rewrites an escaped surrogate pair, which Jena rejects, as one escape. */
  private boolean joinSurrogateEscapes() {
    Matcher pair =
        SURROGATE_ESCAPES.matcher(
            new String(
                buffer,
                scannedEnd,
                Math.min(LOOKAHEAD_BYTES, end - scannedEnd),
                StandardCharsets.ISO_8859_1));
    if (!pair.matches()) {
      return false;
    }
    int codePoint =
        Character.toCodePoint(
            (char) HexFormat.fromHexDigits(pair.group(1)),
            (char) HexFormat.fromHexDigits(pair.group(2)));
    byte[] escape = "\\U%08X".formatted(codePoint).getBytes(StandardCharsets.ISO_8859_1);
    System.arraycopy(escape, 0, buffer, checkedEnd, escape.length);
    checkedEnd += escape.length;
    scannedEnd += LOOKAHEAD_BYTES;
    columnNumber += LOOKAHEAD_BYTES - 1;
    return true;
  }
}
