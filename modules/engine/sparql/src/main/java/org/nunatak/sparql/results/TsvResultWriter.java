package org.nunatak.sparql.results;

import java.util.List;
import java.util.stream.Collectors;
import org.nunatak.sparql.ResponseSink;

/** SPARQL 1.1 Query Results TSV Format. */
final class TsvResultWriter extends RowWriter {
  private final int columnCount;

  TsvResultWriter(ResponseSink sink, List<String> names) {
    super(
        sink,
        names.stream().map(name -> "?" + name).collect(Collectors.joining("\t", "", "\n")),
        "");
    columnCount = names.size();
  }

  @Override
  void writeRow(int[] termIndexes, int offset) {
    for (int column = 0; column < columnCount; column++) {
      if (column > 0) {
        output.writeByte('\t');
      }
      if (termIndexes[offset + column] >= 0) {
        cursor.writeTurtle(termIndexes[offset + column]);
      }
    }
    output.writeByte('\n');
  }
}
