package org.nunatak.sparql.results;

import static org.nunatak.sparql.results.OutputBuffer.encodeText;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.nunatak.sparql.ResponseSink;
import org.nunatak.term.TermBytes;

/** SPARQL 1.1 Query Results JSON Format. */
final class JsonResultWriter extends RowWriter {
  private static final byte[] LANGUAGE = encodeText("\",\"xml:lang\":\"");
  private static final byte[] DATATYPE = encodeText("\",\"datatype\":\"");
  private static final byte[] TERM_END = encodeText("\"}");

  /** The constant text for one list of variables. */
  static final class Layout {
    private final String header;

    /** For each variable, the text before the value of an IRI, a blank node and a literal. */
    private final byte[][] termStarts;

    Layout(List<String> names) {
      header =
          names.stream()
              .map(name -> '"' + name + '"')
              .collect(
                  Collectors.joining(
                      ",", "{\"head\":{\"vars\":[", "]},\"results\":{\"bindings\":["));
      termStarts =
          names.stream()
              .flatMap(name ->
                  Stream.of("uri", "bnode", "literal")
                      .map(type -> ",\"" + name + "\":{\"type\":\"" + type + "\",\"value\":\""))
              .map(OutputBuffer::encodeText)
              .toArray(byte[][]::new);
    }
  }

  private final byte[][] termStarts;

  JsonResultWriter(ResponseSink sink, Layout layout) {
    super(sink, layout.header, "]}}\n");
    termStarts = layout.termStarts;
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
