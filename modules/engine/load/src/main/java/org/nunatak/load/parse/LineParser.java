package org.nunatak.load.parse;

import static java.util.Objects.requireNonNull;
import static org.nunatak.load.parse.LineTermScanner.createMismatch;
import static org.nunatak.load.parse.TextScanner.isLineEnd;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;

/** Parses N-Triples and N-Quads. */
final class LineParser {
  private static final int CHUNK_BYTES = 128 << 10;
  private static final byte[] VERSION = "VERSION".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  /** Parses the content of a line from {@code start}, and returns the index after its final dot. */
  @FunctionalInterface
  interface RowParser {
    int parseRow(byte[] data, int start) throws LineSyntaxException;
  }

  private final RdfSource source;
  private final QuadBatcher batcher;
  private final TermBatchBuilder terms;
  private final LineTermScanner scanner;
  private final byte[] defaultGraph;
  private final @Nullable InvalidLineHandler invalidLineHandler;
  private RowParser rowParser = this::parseStatement;
  private boolean acceptsVersion = true;
  private long lineNumber = 1;

  LineParser(
      RdfSource source, QuadBatcher batcher, @Nullable InvalidLineHandler invalidLineHandler) {
    this.source = source;
    this.batcher = batcher;
    this.invalidLineHandler = invalidLineHandler;
    terms = batcher.getTerms();
    scanner = new LineTermScanner(terms, source.blankNodeScope());
    defaultGraph = source.getGraphTerm();
  }

  void setRowParser(RowParser rowParser) {
    this.rowParser = rowParser;
    acceptsVersion = false;
  }

  LineTermScanner getScanner() {
    return scanner;
  }

  long getLineNumber() {
    return lineNumber;
  }

  void parseLines(InputStream input, BufferReservation buffers) throws IOException {
    LineSplitter splitter = new LineSplitter(input, source, CHUNK_BYTES, buffers::prepareToBuffer);
    for (DocumentPart part = splitter.readPart(null);
        part != null;
        part = splitter.readPart(part.data())) {
      InputStream continuation = part.continuation();
      if (continuation == null) {
        parseChunk(part.data(), part.length());
      } else {
        parseLongLine(part.data(), part.length(), continuation);
      }
      batcher.flushIfFull();
    }
  }

  void parseChunk(byte[] data, int length) {
    data[length] = '\n';
    for (int start = 0; start < length; lineNumber++) {
      int termCount = terms.getCount();
      int textStart = skipByteOrderMark(data, start);
      int end;
      try {
        end = parseLine(data, textStart);
      } catch (LineSyntaxException error) {
        terms.truncate(termCount);
        end = findLineEnd(data, textStart);
        rejectLine(data, textStart, end, error);
      }
      start = end + (data[end] == '\r' && data[end + 1] == '\n' ? 2 : 1);
    }
  }

  /**
   * Parses one line without its line end, of which {@code data} holds the start. Its text is not
   * kept, so an error has no column and the line cannot be skipped.
   */
  void parseLongLine(byte[] data, int length, InputStream continuation) throws IOException {
    LineWindow window = new LineWindow(data, length, continuation);
    scanner.setWindow(window);
    try {
      window.checkBuffered(parseLine(data, skipByteOrderMark(data, 0)));
    } catch (LineSyntaxException error) {
      throw new StoreException(
          error.getCode(), source.describeError(lineNumber, 0, requireNonNull(error.getMessage())));
    } catch (UncheckedIOException failure) {
      throw requireNonNull(failure.getCause());
    } finally {
      scanner.setWindow(null);
    }
  }

  /** Concatenated files have a byte order mark at the start of any line. */
  private static int skipByteOrderMark(byte[] data, int start) {
    return data[start] < 0 && Arrays.equals(data, start, start + 3, BYTE_ORDER_MARK, 0, 3)
        ? start + 3
        : start;
  }

  /** Returns the index of the line end. */
  private int parseLine(byte[] data, int start) throws LineSyntaxException {
    int index = scanner.findToken(data, start);
    if (data[index] == 'V'
        && acceptsVersion
        && Arrays.equals(data, index, index + VERSION.length, VERSION, 0, VERSION.length)) {
      index = scanner.findToken(data, skipVersion(data, index + VERSION.length));
    } else if (!isLineEnd(data[index]) && data[index] != '#') {
      index = scanner.findToken(data, rowParser.parseRow(data, index));
    }
    if (data[index] == '#') {
      return findLineEnd(data, index);
    }
    if (!isLineEnd(data[index])) {
      throw createMismatch(data, index, "the end of the line after '.'");
    }
    return index;
  }

  /** Skips the string of an RDF 1.2 directive, which is only a hint. */
  private int skipVersion(byte[] data, int start) throws LineSyntaxException {
    int index = scanner.findToken(data, start);
    if (data[index] != '"') {
      throw createMismatch(data, index, "a string after VERSION");
    }
    int termCount = terms.getCount();
    int end = scanner.readLiteral(data, index);
    if (terms.getData()[terms.getStart(termCount)] != TermBytes.STRING) {
      throw new LineSyntaxException(
          index, "expected a string without a language or datatype after VERSION");
    }
    terms.truncate(termCount);
    return end;
  }

  int parseStatement(byte[] data, int start) throws LineSyntaxException {
    int index =
        scanner.findToken(data, readResource(data, start, "an IRI or a blank node as the subject"));
    if (data[index] != '<') {
      throw createMismatch(data, index, "an IRI as the predicate");
    }
    index = scanner.findToken(data, scanner.readIri(data, index));
    index = data[index] == '"' ? scanner.readLiteral(data, index) : readOtherObject(data, index);
    index = scanner.findToken(data, index);
    if (data[index] != '.' && source.format() == RdfFormat.NQUADS) {
      index = scanner.findToken(data, readResource(data, index, "'.' or a graph name"));
    } else {
      terms.addTerm(defaultGraph, 0, defaultGraph.length);
    }
    if (data[index] != '.') {
      boolean mayBeQuad = data[index] == '<' && source.format() == RdfFormat.NTRIPLES;
      throw createMismatch(
          data, index, mayBeQuad ? "'.' (a graph name needs the format N-Quads)" : "'.'");
    }
    return index + 1;
  }

  private int readOtherObject(byte[] data, int index) throws LineSyntaxException {
    return data[index] != '<' && scanner.isBareLiteralStart(data, index)
        ? scanner.readBareLiteral(data, index)
        : readResource(data, index, "an IRI, a blank node or a literal as the object");
  }

  private int readResource(byte[] data, int index, String expected) throws LineSyntaxException {
    return switch (data[index]) {
      case '<' -> scanner.readIriOrBracketedBlankNode(data, index);
      case '_' -> scanner.readBlankNode(data, index);
      default -> throw createMismatch(data, index, expected);
    };
  }

  private static int findLineEnd(byte[] data, int start) {
    int index = start;
    while (!isLineEnd(data[index])) {
      index++;
    }
    return index;
  }

  private void rejectLine(byte[] data, int start, int end, LineSyntaxException error) {
    int columnNumber = 1;
    for (int index = start; index < error.getOffset(); index++) {
      columnNumber += (data[index] & 0xC0) == 0x80 ? 0 : 1;
    }
    String message =
        source.describeError(lineNumber, columnNumber, requireNonNull(error.getMessage()));
    if (invalidLineHandler == null) {
      throw new StoreException(error.getCode(), message);
    }
    invalidLineHandler.handleLine(message, data, start, end);
  }
}
