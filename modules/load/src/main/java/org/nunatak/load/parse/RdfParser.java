package org.nunatak.load.parse;

import java.io.IOException;
import java.io.InputStream;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.TermBatch;

/**
 * Parses RDF documents within {@link ParseLimits}. It never reads an external entity or context.
 * Errors are {@link StoreException}s with the code {@code INVALID_INPUT} or {@code LIMIT_EXCEEDED}
 * that name the line and column.
 */
public final class RdfParser {
  private RdfParser() {}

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
