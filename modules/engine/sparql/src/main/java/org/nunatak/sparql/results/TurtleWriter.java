package org.nunatak.sparql.results;

import org.nunatak.sparql.ResponseSink;

/** Turtle, in which consecutive triples of a batch share their subject. */
final class TurtleWriter extends RowWriter {
  private static final byte[] SAME_SUBJECT = OutputBuffer.encodeText(" ;\n    ");
  private static final byte[] STATEMENT_END = OutputBuffer.encodeText(" .\n");

  TurtleWriter(ResponseSink sink) {
    super(sink, "", "");
  }

  @Override
  void writeRow(int[] termIndexes, int offset) {
    if (offset > 0 && termIndexes[offset] == termIndexes[offset - 3]) {
      output.writeBytes(SAME_SUBJECT);
    } else {
      finishLastRow();
      cursor.writeNTriples(termIndexes[offset]);
      output.writeByte(' ');
    }
    cursor.writeNTriples(termIndexes[offset + 1]);
    output.writeByte(' ');
    cursor.writeTurtle(termIndexes[offset + 2]);
  }

  @Override
  void finishLastRow() {
    if (!isFirstRow) {
      output.writeBytes(STATEMENT_END);
    }
  }
}
