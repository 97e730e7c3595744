package org.nunatak.sparql.results;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import org.nunatak.load.parse.LoadableTerms;
import org.nunatak.term.TermBatch;

/** Writes terms in N-Triples syntax, for line-based formats. Buffered; not thread-safe. */
public final class NTriplesOutput {
  private final OutputBuffer output;
  private final TermCursor cursor;

  /** Failures of {@code stream} are thrown as {@link UncheckedIOException}. */
  public NTriplesOutput(OutputStream stream) {
    output =
        new OutputBuffer((data, length, _) -> {
          try {
            stream.write(data, 0, length);
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        });
    cursor = new TermCursor(output);
  }

  /** Replaces a term that a load would refuse, which versions before 0.3.0 could store. */
  public void writeTerm(TermBatch terms, int index) {
    if (LoadableTerms.hasValidSyntax(terms.data(), terms.getStart(index), terms.getEnd(index))) {
      cursor.setBatch(terms);
      cursor.writeNTriples(index);
    } else {
      cursor.setBatch(TermBatch.fromNodes(List.of(LoadableTerms.repairNode(terms.getNode(index)))));
      cursor.writeNTriples(0);
    }
    // The caller releases the memory of the batch.
    cursor.setBatch(TermBatch.EMPTY);
  }

  /** Writes {@code bytes} unchanged. */
  public void writeBytes(byte[] bytes) {
    output.writeBytes(bytes);
  }

  /** Passes the buffered bytes to the stream, but does not flush the stream. */
  public void drainBuffer() {
    output.drainBuffer();
  }
}
