package org.nunatak.load.parse;

import com.google.common.base.Throwables;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;

/** Parses one Turtle, TriG, RDF/XML or JSON-LD document within {@link ParseLimits}. */
record DocumentParser(RdfSource source, QuadBatcher batcher) {
  private static final String STATEMENT = "the text of one statement";

  /**
   * Calls {@code growthListener} with the number of bytes that the parser may be buffering. Returns
   * a warning about ignored input, or null.
   */
  @Nullable String parseDocument(InputStream rawInput, LongConsumer growthListener)
      throws IOException {
    GuardedInput input = guardInput(rawInput, growthListener);
    StatementSink sink = new StatementSink(source, batcher, input::resetByteCount);
    String warning = null;
    try {
      switch (source.format()) {
        case TURTLE, TRIG -> TurtleParser.parseDocument(input, source, sink, growthListener);
        case RDF_XML -> RdfXmlParser.parseDocument(input, source, sink, growthListener);
        case JSON_LD ->
            warning = new JsonLdParser(source, sink, growthListener).parseDocuments(input);
        case NTRIPLES, NQUADS ->
            throw new IllegalArgumentException("line-based format " + source.format());
      }
    } catch (RuntimeException failure) {
      input.rethrowFailure();
      sink.rethrowConsumerFailure();
      throw Throwables.getCausalChain(failure).stream()
          .filter(StoreException.class::isInstance)
          .map(StoreException.class::cast)
          .findFirst()
          .orElseGet(() -> sink.createError(Throwables.getRootCause(failure).getMessage()));
    } catch (StackOverflowError _) {
      throw source.createLimitError(0, 0, "the document is nested too deeply");
    }
    input.rethrowFailure();
    return warning;
  }

  private GuardedInput guardInput(InputStream rawInput, LongConsumer growthListener)
      throws IOException {
    if (source.format() == RdfFormat.RDF_XML) {
      InputStream input = new XmlTranscoder(rawInput, source);
      byte[] prefix = input.readNBytes(XmlEntityGuard.MAX_PROLOG_BYTES);
      int byteLimit = ParseLimits.MAX_STATEMENT_BYTES / XmlEntityGuard.checkProlog(prefix, source);
      return new GuardedInput(
          new SequenceInputStream(new ByteArrayInputStream(prefix), input),
          source,
          growthListener,
          byteLimit + (32 << 10),
          STATEMENT);
    }
    return source.format() == RdfFormat.JSON_LD
        ? new GuardedInput(
            rawInput, source, growthListener, ParseLimits.MAX_JSON_LD_BYTES, "the JSON-LD document")
        : new GuardedInput(
            rawInput, source, growthListener, ParseLimits.MAX_STATEMENT_BYTES, STATEMENT);
  }
}
