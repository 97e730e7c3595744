package org.nunatak.sparql.results;

import org.nunatak.sparql.ResponseSink;

/** Writes a result, batch by batch. The rows of a graph are triples. Not thread-safe. */
public abstract class RowWriter {
  final OutputBuffer output;
  final TermCursor cursor;

  /** Whether no row has been written yet. */
  boolean isFirstRow = true;

  private final String footer;

  RowWriter(ResponseSink sink, String header, String footer) {
    output = new OutputBuffer(sink);
    cursor = new TermCursor(output);
    this.footer = footer;
    output.writeText(header);
  }

  public final void writeRows(TermRows rows) {
    cursor.setBatch(rows.terms());
    for (int row = 0; row < rows.rowCount(); row++) {
      writeRow(rows.termIndexes(), row * rows.columnCount());
      isFirstRow = false;
    }
  }

  /** Completes the document. Not called after a failure, so a partial result stays malformed. */
  public final void finishResult() {
    finishLastRow();
    output.writeText(footer).finishOutput();
  }

  /** Writes the row whose cells start at {@code termIndexes[offset]}. */
  abstract void writeRow(int[] termIndexes, int offset);

  /** Writes what must follow the last row, if any. */
  void finishLastRow() {}
}
