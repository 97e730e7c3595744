package org.nunatak.load.parse;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;

/** Cuts N-Triples and N-Quads between lines. Only the last line may lack a line end. */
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
          throw new StoreException(
              StoreException.Code.LIMIT_EXCEEDED,
              source.describeError(
                  lineNumber,
                  0,
                  "the line exceeds the limit of %d bytes"
                      .formatted(ParseLimits.MAX_STATEMENT_BYTES)));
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

  /** Returns the end of the last complete line. A final CR may be the first half of a CRLF. */
  private static int findLastLineEnd(byte[] data, int length) {
    int end = data[length - 1] == '\r' ? length - 1 : length;
    while (end > 0 && !TextScanner.isLineEnd(data[end - 1])) {
      end--;
    }
    return end;
  }
}
