package org.nunatak.sparql.results;

import java.util.List;
import org.nunatak.sparql.ResponseSink;
import org.nunatak.term.TermBytes;

/** SPARQL 1.1 Query Results CSV Format. */
final class CsvResultWriter extends RowWriter {
  private final int columnCount;

  CsvResultWriter(ResponseSink sink, List<String> names) {
    super(sink, String.join(",", names) + "\r\n", "");
    columnCount = names.size();
  }

  @Override
  void writeRow(int[] termIndexes, int offset) {
    for (int column = 0; column < columnCount; column++) {
      if (column > 0) {
        output.writeByte(',');
      }
      int index = termIndexes[offset + column];
      if (index < 0) {
        continue;
      }
      if (cursor.moveTo(index) == TermBytes.BLANK) {
        cursor.writeNTriples(index);
      } else if (cursor.needsEscapes(Escapes.CSV)) {
        output.writeByte('"');
        cursor.writeText(Escapes.CSV).writeByte('"');
      } else {
        cursor.writeText(Escapes.CSV);
      }
    }
    output.writeByte('\r').writeByte('\n');
  }
}
