package org.nunatak.load.parse;

import java.util.function.Consumer;
import org.nunatak.term.TermBatch;

/** A piece of a document that any thread can turn into batches of terms, once. */
public interface DocumentPiece {
  /** Returns whether it holds a statement so large that pieces like it must not be queued. */
  boolean isOversized();

  /** Like {@link RdfParser#parseDocument}. */
  void parsePiece(Consumer<TermBatch> consumer);
}
