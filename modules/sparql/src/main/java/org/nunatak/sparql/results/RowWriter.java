package org.nunatak.sparql.results;

import java.util.Arrays;
import org.nunatak.runtime.StoreException;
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

  /** Decodes the first {@code rowCount} rows of some columns. */
  public interface RowDecoder {
    TermRows decodeRows(long[][] columns, int rowCount);
  }

  /** Decodes and writes rows. A batch whose terms exceed a size limit is written in halves. */
  public final void writeColumns(long[][] columns, int rowCount, RowDecoder decoder) {
    TermRows rows;
    try {
      rows = decoder.decodeRows(columns, rowCount);
    } catch (StoreException failure) {
      if (failure.getCode() != StoreException.Code.LIMIT_EXCEEDED || rowCount <= 1) {
        throw failure;
      }
      int half = rowCount / 2;
      long[][] secondHalf = new long[columns.length][];
      Arrays.setAll(secondHalf, column -> Arrays.copyOfRange(columns[column], half, rowCount));
      writeColumns(columns, half, decoder);
      writeColumns(secondHalf, rowCount - half, decoder);
      return;
    }
    writeRows(rows);
  }

  /** Writes the first {@code rowCount} rows of three columns. */
  public final void writeTriples(long[][] columns, int rowCount, TermRows.Decoder decoder) {
    writeColumns(
        columns, rowCount, (part, count) -> TermRows.decodeColumns(decoder, part, 3, count));
  }

  private void writeRows(TermRows rows) {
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
