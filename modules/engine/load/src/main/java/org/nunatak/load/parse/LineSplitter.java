package org.nunatak.load.parse;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Cuts N-Triples and N-Quads between lines. A line above {@link ParseLimits#MAX_STATEMENT_BYTES} is
 * a part of its own with a continuation, and its line end starts the next part. Otherwise only the
 * last line may lack a line end.
 */
final class LineSplitter implements DocumentSplitter {
  /** The bytes after a part that a parser may read or overwrite. */
  static final int PADDING = 16;

  private static final int INITIAL_BYTE_COUNT = 16 << 10;

  private final RdfSource source;
  private final InputStream input;
  private final int targetLength;
  private final LongConsumer growthListener;
  private byte[] remainder = new byte[0];
  private boolean isAtEnd;
  private int partCount;
  private long lineNumber = 1;

  /** Calls {@code growthListener} with the new size before it buffers a longer line. */
  LineSplitter(InputStream input, RdfSource source, int targetLength, LongConsumer growthListener) {
    this.growthListener = growthListener;
    this.input = input;
    this.source = source;
    this.targetLength = targetLength;
  }

  @Override
  public @Nullable DocumentPart readPart(byte @Nullable [] spareBuffer) throws IOException {
    int length = remainder.length;
    byte[] data =
        spareBuffer != null && spareBuffer.length >= length + INITIAL_BYTE_COUNT
            ? spareBuffer
            : new byte[length + INITIAL_BYTE_COUNT];
    System.arraycopy(remainder, 0, data, 0, length);
    int limit = length + targetLength;
    while (!isAtEnd) {
      if (length == data.length - PADDING) {
        data =
            Arrays.copyOf(
                data, (int) Math.min(16L * length, limit + (long) INITIAL_BYTE_COUNT) + PADDING);
      }
      int requestedCount = Math.min(limit, data.length - PADDING) - length;
      int readCount = input.readNBytes(data, length, requestedCount);
      length += readCount;
      isAtEnd = readCount < requestedCount;
      if (length == limit) {
        int end = findLastLineEnd(data, length);
        if (end > 0) {
          remainder = Arrays.copyOfRange(data, end, length);
          return createPart(data, end);
        }
        if (length > ParseLimits.MAX_STATEMENT_BYTES) {
          return createLongLinePart(data, length);
        }
        limit =
            Math.min(
                limit + Math.max(targetLength, limit / 2), ParseLimits.MAX_STATEMENT_BYTES + 2);
        growthListener.accept(limit);
      }
    }
    remainder = new byte[0];
    return length == 0 ? null : createPart(data, length);
  }

  private DocumentPart createPart(byte[] data, int length) {
    DocumentPart part =
        new DocumentPart(source.forPart(partCount++, lineNumber), data, length, null);
    lineNumber += TextScanner.countLines(data, length);
    return part;
  }

  private DocumentPart createLongLinePart(byte[] data, int length) {
    boolean isComplete = data[length - 1] == '\r';
    remainder = isComplete ? new byte[] {'\r'} : new byte[0];
    return new DocumentPart(
        source.forPart(partCount++, lineNumber),
        data,
        length - remainder.length,
        isComplete ? InputStream.nullInputStream() : new LineContinuation());
  }

  /** Reads up to the next line end, and leaves that and any further bytes in {@link #remainder}. */
  private final class LineContinuation extends InputStream {
    private boolean isFinished;

    @Override
    public int read() throws IOException {
      byte[] buffer = new byte[1];
      return readNBytes(buffer, 0, 1) == 0 ? -1 : buffer[0] & 0xFF;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      if (isFinished) {
        return -1;
      }
      int readCount = input.read(buffer, offset, Math.min(length, INITIAL_BYTE_COUNT));
      for (int index = offset; index < offset + readCount; index++) {
        if (TextScanner.isLineEnd(buffer[index])) {
          isFinished = true;
          remainder = Arrays.copyOfRange(buffer, index, offset + readCount);
          return index == offset ? -1 : index - offset;
        }
      }
      return readCount;
    }
  }

  /** Returns the end of the last complete line. A final CR may be the first half of a CRLF. */
  private static int findLastLineEnd(byte[] data, int length) {
    int end = data[length - 1] == '\r' ? length - 1 : length;
    while (end > 0 && !TextScanner.isLineEnd(data[end - 1])) {
      end--;
    }
    return end;
  }
}
