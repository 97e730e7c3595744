package org.nunatak.sparql.results;

import static org.nunatak.sparql.results.OutputBuffer.encodeText;

import java.util.List;
import org.nunatak.sparql.ResponseSink;
import org.nunatak.term.TermBytes;

/** SPARQL 1.1 Query Results JSON Format. */
final class JsonResultWriter extends RowWriter {
  private static final byte[] LANGUAGE = encodeText("\",\"xml:lang\":\"");
  private static final byte[] DATATYPE = encodeText("\",\"datatype\":\"");
  private static final byte[] TERM_END = encodeText("\"}");

  private static final List<String> TERM_TYPES = List.of("uri", "bnode", "literal");

  /** For each variable, the text before the value of an IRI, a blank node and a literal. */
  private final byte[][] termStarts;

  JsonResultWriter(ResponseSink sink, List<String> names) {
    super(sink, formatHeader(names), "]}}\n");
    termStarts = new byte[3 * names.size()][];
    for (int index = 0; index < termStarts.length; index++) {
      termStarts[index] =
          encodeText(
              ",\""
                  + names.get(index / 3)
                  + "\":{\"type\":\""
                  + TERM_TYPES.get(index % 3)
                  + "\",\"value\":\"");
    }
  }

  private static String formatHeader(List<String> names) {
    String variables = names.isEmpty() ? "" : '"' + String.join("\",\"", names) + '"';
    return "{\"head\":{\"vars\":[" + variables + "]},\"results\":{\"bindings\":[";
  }

  @Override
  void writeRow(int[] termIndexes, int offset) {
    (isFirstRow ? output : output.writeByte(',')).writeByte('\n').writeByte('{');
    int skippedComma = 1;
    for (int column = 0; 3 * column < termStarts.length; column++) {
      int index = termIndexes[offset + column];
      if (index < 0) {
        continue;
      }
      byte typeByte = cursor.moveTo(index);
      byte[] termStart =
          termStarts[3 * column + Math.min(typeByte, TermBytes.STRING) - TermBytes.IRI];
      output.writeBytes(termStart, skippedComma, termStart.length);
      skippedComma = 0;
      cursor.writeText(Escapes.JSON);
      if (typeByte > TermBytes.STRING) {
        output.writeBytes(typeByte == TermBytes.LANGUAGE_STRING ? LANGUAGE : DATATYPE);
        cursor.writeSuffix(Escapes.JSON);
      }
      output.writeBytes(TERM_END);
    }
    output.writeByte('}');
  }
}
