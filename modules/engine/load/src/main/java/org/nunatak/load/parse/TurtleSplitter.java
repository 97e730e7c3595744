package org.nunatak.load.parse;

import com.google.common.base.CharMatcher;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Cuts Turtle and TriG between statements. Each part is a complete document: it repeats the
 * directives before it, and reopens and closes a graph block that it shares with its neighbours.
 */
final class TurtleSplitter implements DocumentSplitter {
  private static final int BUFFER_BYTES = 64 << 10;

  /** A part is buffered if it exceeds its target length by less than this. */
  private static final int MAX_EXCESS_BYTES = 1 << 20;

  private final InputStream input;
  private final RdfSource source;
  private final int targetLength;
  private final TurtleScanner scanner = new TurtleScanner();
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int offset;
  private int end;
  private int partCount;
  private long addedByteCount;
  private boolean isAtEnd;
  private InputStream currentBody = InputStream.nullInputStream();

  TurtleSplitter(InputStream input, RdfSource source, int targetLength) {
    this.input = input;
    this.source = source;
    this.targetLength = targetLength;
  }

  @Override
  public @Nullable DocumentPart readPart(byte @Nullable [] spareBuffer) throws IOException {
    currentBody.transferTo(OutputStream.nullOutputStream());
    if (isAtEnd) {
      return null;
    }
    String prologue = scanner.getPrologue();
    RdfSource partSource =
        source.forPart(
            partCount++, scanner.getLineNumber() - CharMatcher.is('\n').countIn(prologue));
    addedByteCount += prologue.length();
    currentBody = new PartBody();
    InputStream text =
        new SequenceInputStream(
            new ByteArrayInputStream(prologue.getBytes(StandardCharsets.ISO_8859_1)), currentBody);
    int limit = targetLength + MAX_EXCESS_BYTES;
    byte[] data = text.readNBytes(limit);
    return new DocumentPart(partSource, data, data.length, data.length < limit ? null : text);
  }

  @Override
  public long getAddedByteCount() {
    return addedByteCount;
  }

  private boolean fillBuffer() throws IOException {
    if (offset == end && !isAtEnd) {
      offset = 0;
      end = input.readNBytes(buffer, 0, buffer.length);
      isAtEnd = end == 0;
    }
    return !isAtEnd;
  }

  /** The text up to the first boundary after the target length. */
  private final class PartBody extends InputStream {
    private long byteCount;
    private @Nullable InputStream epilogue;

    @Override
    public int read() throws IOException {
      byte[] bytes = readNBytes(1);
      return bytes.length == 0 ? -1 : bytes[0] & 0xff;
    }

    @Override
    public int read(byte[] target, int targetOffset, int length) throws IOException {
      if (length == 0) {
        return 0;
      }
      if (epilogue != null) {
        return epilogue.read(target, targetOffset, length);
      }
      if (!fillBuffer()) {
        return -1;
      }
      int scanEnd = offset + Math.min(length, end - offset);
      int minBoundary = offset + Math.clamp(targetLength - byteCount, 0, BUFFER_BYTES + 1);
      int boundary = scanner.findBoundary(buffer, offset, scanEnd, minBoundary);
      if (boundary >= 0) {
        byte[] closingBrace = scanner.isInGraph() ? new byte[] {'}'} : new byte[0];
        addedByteCount += closingBrace.length;
        epilogue = new ByteArrayInputStream(closingBrace);
      }
      int count = (boundary >= 0 ? boundary : scanEnd) - offset;
      System.arraycopy(buffer, offset, target, targetOffset, count);
      offset += count;
      byteCount += count;
      return count;
    }
  }
}
