package org.nunatak.load.parse;

import java.io.IOException;
import java.io.InputStream;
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
  private static final int OVERSIZED_PIECE_BYTES = 3 << 20;

  private record Lines(RdfSource source, LineChunker.Chunk chunk) implements DocumentPiece {
    @Override
    public boolean isOversized() {
      return chunk.length() > OVERSIZED_PIECE_BYTES;
    }

    @Override
    public void parsePiece(Consumer<TermBatch> consumer) {
      QuadBatcher batcher = new QuadBatcher(consumer);
      new LineParser(source, batcher, null).parseChunk(chunk.data(), chunk.length());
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

  /** Cuts a document into pieces of about a megabyte. Only lines are left to be parsed later. */
  public static void splitDocument(
      InputStream input, RdfSource source, Consumer<DocumentPiece> consumer) throws IOException {
    if (!source.format().isLineBased()) {
      parseDocument(
          input,
          source,
          batch ->
              consumer.accept(
                  new ParsedQuads(
                      new TermBatch(
                          Arrays.copyOf(batch.data(), batch.getStart(batch.getCount())),
                          batch.offsets()))));
      return;
    }
    try (LargeBufferPermit permit = new LargeBufferPermit(source.format())) {
      LineChunker chunker = new LineChunker(input, source, PIECE_BYTES, permit::prepareToBuffer);
      long lineNumber = source.firstLineNumber();
      for (LineChunker.Chunk chunk = chunker.readChunk(null, lineNumber);
          chunk != null;
          chunk = chunker.readChunk(null, lineNumber)) {
        Lines lines = new Lines(source.withFirstLineNumber(lineNumber), chunk);
        lineNumber += chunk.countLines();
        consumer.accept(lines);
      }
    }
  }

  /**
   * Passes the statements to {@code consumer} in batches of four terms each: subject, predicate,
   * object and graph, which is empty for the default graph. A batch is valid only during the call.
   */
  public static void parseDocument(
      InputStream input, RdfSource source, Consumer<TermBatch> consumer) throws IOException {
    parseDocument(input, source, consumer, null);
  }

  /** Also skips invalid lines of a line-based format, if {@code invalidLineHandler} is given. */
  public static void parseDocument(
      InputStream input,
      RdfSource source,
      Consumer<TermBatch> consumer,
      @Nullable InvalidLineHandler invalidLineHandler)
      throws IOException {
    QuadBatcher batcher = new QuadBatcher(consumer);
    try (LargeBufferPermit permit = new LargeBufferPermit(source.format())) {
      if (source.format().isLineBased()) {
        new LineParser(source, batcher, invalidLineHandler).parseLines(input, permit);
      } else {
        new JenaParser(source, batcher).parseDocument(input, permit);
      }
      batcher.flush();
    }
  }
}
