package org.nunatak.load.parse;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Cuts a document into parts that can be parsed in parallel. Equal documents give equal parts. */
public interface DocumentSplitter {
  /** Returns a splitter for parts of about {@code targetLength} bytes. */
  static DocumentSplitter create(InputStream input, RdfSource source, int targetLength) {
    return create(input, source, targetLength, _ -> {});
  }

  /** Calls {@code growthListener} with the new size before it buffers a longer line. */
  static DocumentSplitter create(
      InputStream input, RdfSource source, int targetLength, LongConsumer growthListener) {
    return switch (source.format()) {
      case NTRIPLES, NQUADS -> new LineSplitter(input, source, targetLength, growthListener);
      case TURTLE, TRIG -> new TurtleSplitter(input, source, targetLength);
      case RDF_XML, JSON_LD -> {
        Queue<DocumentPart> parts =
            new ArrayDeque<>(List.of(new DocumentPart(source, new byte[0], 0, input)));
        yield _ -> parts.poll();
      }
    };
  }

  /**
   * Returns the next part, or null at the end.
   *
   * @param spareBuffer the data of an earlier part, which may be overwritten
   */
  @Nullable DocumentPart readPart(byte @Nullable [] spareBuffer) throws IOException;

  /** Returns how many bytes of the parts so far are not in the document, such as directives. */
  default long getAddedByteCount() {
    return 0;
  }
}
