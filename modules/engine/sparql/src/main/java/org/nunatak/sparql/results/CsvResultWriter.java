package org.nunatak.sparql.results;

import java.util.List;
import java.util.regex.Pattern;
import org.nunatak.sparql.ResponseSink;
import org.nunatak.term.TermBytes;

/** SPARQL 1.1 Query Results CSV Format. */
final class CsvResultWriter extends RowWriter {
  /** The texts that a spreadsheet evaluates; a signed number is harmless. */
  private static final Pattern FORMULA_START =
      Pattern.compile("(?![+-](\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d+)?\\z)[=+\\-@\\t\\r]");

  private final int columnCount;
  private final boolean escapesFormulas;

  CsvResultWriter(ResponseSink sink, List<String> names, boolean escapesFormulas) {
    super(sink, String.join(",", names) + "\r\n", "");
    columnCount = names.size();
    this.escapesFormulas = escapesFormulas;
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
      } else if (escapesFormulas && FORMULA_START.matcher(cursor.decodeText()).lookingAt()) {
        output.writeByte('"').writeByte('\'');
        cursor.writeText(Escapes.CSV).writeByte('"');
      } else if (cursor.needsEscapes(Escapes.CSV) || (columnCount == 1 && cursor.hasEmptyText())) {
        // Readers of CSV skip an empty line.
        output.writeByte('"');
        cursor.writeText(Escapes.CSV).writeByte('"');
      } else {
        cursor.writeText(Escapes.CSV);
      }
    }
    output.writeByte('\r').writeByte('\n');
  }
}
