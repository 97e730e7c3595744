package org.nunatak.load.parse;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.function.Consumer;
import org.apache.jena.sys.JenaSystem;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.TermBatch;

/**
 * Parses RDF documents within {@link ParseLimits}. It never reads an external entity or context.
 * Errors are {@link StoreException}s with the code {@code INVALID_INPUT} or {@code LIMIT_EXCEEDED}
 * that name the line and column.
 */
public final class RdfParser {
  static {
    JenaSystem.init();
  }

  private static final int PIECE_BYTES = 1 << 20;

  /** Turtle holds several times as many statements per byte. */
  private static final int TURTLE_PIECE_BYTES = 256 << 10;

  private static final int OVERSIZED_PIECE_BYTES =
      Math.min(3 << 20, ParseLimits.MAX_TERM_BYTES / 3);

  private record UnparsedText(DocumentPart part, ExpansionAccount account)
      implements DocumentPiece {
    @Override
    public boolean isOversized() {
      return part.length() > OVERSIZED_PIECE_BYTES;
    }

    @Override
    public void parsePiece(Consumer<TermBatch> consumer) {
      QuadBatcher batcher = new QuadBatcher(consumer, account::reserveBatch);
      if (part.source().format().isLineBased()) {
        new LineParser(part.source(), batcher, null).parseChunk(part.data(), part.length());
      } else {
        // The piece is small, so its buffers need no reservation.
        try {
          new DocumentParser(part.source(), batcher).parseDocument(part.openStream(), _ -> {});
        } catch (IOException impossible) {
          throw new UncheckedIOException(impossible);
        }
      }
      batcher.flush();
    }
  }

  private record ParsedQuads(TermBatch batch) implements DocumentPiece {
    @Override
    public boolean isOversized() {
      return batch.data().length > OVERSIZED_PIECE_BYTES;
    }

    @Override
    public void parsePiece(Consumer<TermBatch> consumer) {
      consumer.accept(batch);
    }
  }

  private RdfParser() {}

  /**
   * Cuts a document into pieces. Text that cannot be cut is parsed on the calling thread. That
   * thread's batches end before they need more memory, because concurrent requests that each hold a
   * part of what they need can all fail.
   */
  public static void splitDocument(
      InputStream input, RdfSource source, ParseBudget budget, Consumer<DocumentPiece> consumer)
      throws IOException {
    int pieceBytes = source.format().isLineBased() ? PIECE_BYTES : TURTLE_PIECE_BYTES;
    ExpansionAccount account = new ExpansionAccount(input, budget.memoryReserver());
    try (BufferReservation buffers = new BufferReservation(source.format(), budget)) {
      DocumentSplitter splitter =
          DocumentSplitter.create(
              ForeignFormats.checkStart(account.getInput(), source),
              source,
              pieceBytes,
              buffers::prepareToBuffer);
      for (DocumentPart part = splitter.readPart(null);
          part != null;
          part = splitter.readPart(null)) {
        if (part.continuation() == null) {
          consumer.accept(new UnparsedText(part, account));
          if (part.length() <= OVERSIZED_PIECE_BYTES) {
            // After a longer part, the splitter may still hold a long remainder.
            buffers.releaseBuffers();
          }
        } else if (source.format().isLineBased()) {
          // The batcher is not reused, so its batch stays valid.
          QuadBatcher batcher =
              new QuadBatcher(
                  batch -> consumer.accept(new ParsedQuads(batch)), account::reserveBatch);
          new LineParser(part.source(), batcher, null)
              .parseLongLine(part.data(), part.length(), part.continuation());
          batcher.flush();
        } else {
          QuadBatcher batcher =
              new QuadBatcher(batch -> consumer.accept(copyQuads(batch)), account::reserveBatch);
          parseStream(part.openStream(), part.source(), budget, batcher, null, null);
        }
      }
    }
  }

  private static ParsedQuads copyQuads(TermBatch batch) {
    if (batch.getByteCount() > OVERSIZED_PIECE_BYTES) {
      // An oversized piece is parsed before the parser reuses its buffer.
      return new ParsedQuads(batch);
    }
    return new ParsedQuads(
        new TermBatch(
            Arrays.copyOf(batch.data(), batch.getStart(batch.getCount())), batch.offsets()));
  }

  /**
   * Passes the statements to {@code consumer} in batches of four terms each: subject, predicate,
   * object and graph, which is empty for the default graph. A batch is valid only during the call,
   * and may be empty.
   */
  public static void parseDocument(
      InputStream input, RdfSource source, ParseBudget budget, Consumer<TermBatch> consumer)
      throws IOException {
    parseDocument(input, source, budget, consumer, null);
  }

  /**
   * Also skips invalid lines of a line-based format, if {@code invalidLineHandler} is given.
   * Returns a warning about other ignored input, or null.
   */
  public static @Nullable String parseDocument(
      InputStream input,
      RdfSource source,
      ParseBudget budget,
      Consumer<TermBatch> consumer,
      @Nullable InvalidLineHandler invalidLineHandler)
      throws IOException {
    return parseDocument(input, source, budget, consumer, invalidLineHandler, null);
  }

  /**
   * In a line-based format, also passes a {@link StoredTermReference} for each term above the limit
   * that {@code storedTermFinder} has.
   */
  public static @Nullable String parseDocument(
      InputStream input,
      RdfSource source,
      ParseBudget budget,
      Consumer<TermBatch> consumer,
      @Nullable InvalidLineHandler invalidLineHandler,
      StoredTermReference.@Nullable Finder storedTermFinder)
      throws IOException {
    ExpansionAccount account = new ExpansionAccount(input, budget.memoryReserver());
    // The consumer may cache the terms of many batches, so small batches would not bound them.
    QuadBatcher batcher =
        new QuadBatcher(
            consumer,
            batchBytes -> {
              account.reserveBatch(batchBytes);
              return false;
            });
    return parseStream(
        account.getInput(), source, budget, batcher, invalidLineHandler, storedTermFinder);
  }

  private static @Nullable String parseStream(
      InputStream rawInput,
      RdfSource source,
      ParseBudget budget,
      QuadBatcher batcher,
      @Nullable InvalidLineHandler invalidLineHandler,
      StoredTermReference.@Nullable Finder storedTermFinder)
      throws IOException {
    InputStream input = ForeignFormats.checkStart(rawInput, source);
    String warning = null;
    try (BufferReservation buffers = new BufferReservation(source.format(), budget)) {
      if (source.format().isLineBased()) {
        LineParser parser = new LineParser(source, batcher, invalidLineHandler);
        parser.getScanner().setStoredTermFinder(storedTermFinder);
        parser.parseLines(input, buffers);
      } else {
        warning =
            new DocumentParser(source, batcher).parseDocument(input, buffers::prepareToBuffer);
      }
      batcher.flush();
    }
    return warning;
  }
}
