package org.nunatak.load.parse;

import static org.nunatak.load.parse.LineTermScanner.createMismatch;

import com.google.common.primitives.Booleans;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;

/**
 * Parses RDF Patch with one row per line. Terms are those of N-Quads, and Turtle's bare numbers and
 * booleans. Blank nodes keep their labels. Errors are as in {@link RdfParser}.
 */
public final class PatchParser {
  public static final String MEDIA_TYPE = "application/rdf-patch";

  /** Receives the A and D rows in their order. */
  @FunctionalInterface
  public interface RowConsumer {
    /**
     * {@code quads} is as in {@link RdfParser#parseDocument}; {@code addFlags} has one per quad.
     */
    void acceptRows(TermBatch quads, boolean[] addFlags);
  }

  private final RdfSource source;
  private final List<Boolean> addFlags = new ArrayList<>();
  private final QuadBatcher batcher;
  private final LineParser lineParser;
  private final LineTermScanner scanner;

  /** The line number of the open transaction's TX row, or 0. */
  private long transactionLineNumber;

  private PatchParser(String name, ExpansionAccount account, RowConsumer consumer) {
    source = new RdfSource(name, RdfFormat.NQUADS, null, null, "", 0, 0, List.of());
    batcher =
        new QuadBatcher(
            quads -> {
              consumer.acceptRows(quads, Booleans.toArray(addFlags));
              addFlags.clear();
            },
            account::reserveBatch);
    lineParser = new LineParser(source, batcher, null);
    scanner = lineParser.getScanner();
    scanner.acceptPatchSyntax();
    lineParser.setRowParser(this::parseRow);
  }

  /** {@code name} names the document in error messages. */
  public static void parsePatch(
      InputStream input, String name, ParseBudget budget, RowConsumer consumer) throws IOException {
    ExpansionAccount account = new ExpansionAccount(input, budget.memoryReserver());
    PatchParser parser = new PatchParser(name, account, consumer);
    try (BufferReservation buffers = new BufferReservation(RdfFormat.NQUADS, budget)) {
      parser.lineParser.parseLines(account.getInput(), buffers);
      if (parser.transactionLineNumber != 0) {
        throw parser.source.createSyntaxError(
            parser.transactionLineNumber, 0, "TX has no matching TC");
      }
      parser.batcher.flush();
    }
  }

  private int parseRow(byte[] data, int start) throws LineSyntaxException {
    int codeEnd = Math.min(skipName(data, start), start + 3);
    String code = new String(data, start, codeEnd - start, StandardCharsets.US_ASCII);
    int index = scanner.findToken(data, codeEnd);
    switch (code) {
      case "A", "D" -> {
        addFlags.add(code.equals("A"));
        return lineParser.parseStatement(data, index);
      }
      case "TX" -> {
        if (transactionLineNumber != 0) {
          throw new LineSyntaxException(
              start, "the TX of line %d has no matching TC".formatted(transactionLineNumber));
        }
        transactionLineNumber = lineParser.getLineNumber();
        // Many short transactions would otherwise keep one open at the end of every chunk.
        batcher.flushIfFull();
        batcher.retainTerms(batcher.getTerms().getCount());
      }
      case "TC", "TA" -> {
        if (transactionLineNumber == 0) {
          throw new LineSyntaxException(start, code + " has no matching TX");
        }
        if (code.equals("TA")) {
          discardTransaction(start);
        }
        transactionLineNumber = 0;
        batcher.retainTerms(-1);
      }
      case "Z" -> {} // Separates the segments of a transaction.

      case "H" -> index = skipArguments(data, index, 2, 2);
      case "PA" -> index = skipArguments(data, index, 2, 3);
      case "PD" -> index = skipArguments(data, index, 1, 2);
      default -> throw new LineSyntaxException(start, "expected A, D, TX, TC, TA, H, PA, PD or Z");
    }
    if (data[index] != '.') {
      throw createMismatch(data, index, "'.'");
    }
    return index + 1;
  }

  private void discardTransaction(int start) throws LineSyntaxException {
    if (!batcher.discardRetainedTerms()) {
      throw new LineSyntaxException(
          start,
          "TA aborts a transaction with more than 1 MiB of terms; remove its rows from line %d on"
              .formatted(transactionLineNumber));
    }
    addFlags
        .subList(batcher.getTerms().getCount() / IndexOrder.COLUMN_COUNT, addFlags.size())
        .clear();
  }

  /** Checks and discards {@code minCount} to {@code maxCount} names or terms. */
  private int skipArguments(byte[] data, int start, int minCount, int maxCount)
      throws LineSyntaxException {
    TermBatchBuilder terms = batcher.getTerms();
    int termCount = terms.getCount();
    int index = start;
    for (int count = 0; count < minCount || (count < maxCount && data[index] != '.'); count++) {
      if (data[index] == '<') {
        index = scanner.readIriOrBracketedBlankNode(data, index);
      } else if (data[index] == '"') {
        index = scanner.readLiteral(data, index);
      } else if (scanner.isNumberStart(data, index)) {
        index = scanner.readBareLiteral(data, index);
      } else if (isNameByte(data[index])) {
        index = skipName(data, index);
      } else {
        throw createMismatch(data, index, "a name or a term");
      }
      index = scanner.findToken(data, index);
    }
    terms.truncate(termCount);
    return index;
  }

  private static int skipName(byte[] data, int start) {
    int index = start;
    while (isNameByte(data[index])) {
      index++;
    }
    return index;
  }

  private static boolean isNameByte(byte value) {
    return value > 0 && (Character.isLetterOrDigit(value) || "_-:".indexOf(value) >= 0);
  }
}
