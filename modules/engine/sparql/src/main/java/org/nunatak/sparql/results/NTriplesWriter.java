package org.nunatak.sparql.results;

import org.nunatak.sparql.ResponseSink;

/** N-Triples. */
final class NTriplesWriter extends RowWriter {
  NTriplesWriter(ResponseSink sink) {
    super(sink, "", "");
  }

  @Override
  void writeRow(int[] termIndexes, int offset) {
    for (int column = 0; column < 3; column++) {
      cursor.writeNTriples(termIndexes[offset + column]);
      output.writeByte(' ');
    }
    output.writeByte('.').writeByte('\n');
  }
}
