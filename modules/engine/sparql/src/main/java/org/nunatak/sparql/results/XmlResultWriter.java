package org.nunatak.sparql.results;

import static org.nunatak.sparql.results.OutputBuffer.encodeText;

import java.util.List;
import java.util.stream.Collectors;
import org.nunatak.sparql.ResponseSink;
import org.nunatak.term.TermBytes;

/** SPARQL Query Results XML Format. */
final class XmlResultWriter extends RowWriter {
  static final String DOCUMENT_START =
      """
      <?xml version="1.0" encoding="UTF-8"?>
      <sparql xmlns="http://www.w3.org/2005/sparql-results#">
      """;

  private static final byte[] ROW_START = encodeText("<result>");
  private static final byte[] ROW_END = encodeText("</result>\n");
  private static final byte[] IRI_START = encodeText("<uri>");
  private static final byte[] IRI_END = encodeText("</uri></binding>");
  private static final byte[] BLANK_START = encodeText("<bnode>");
  private static final byte[] BLANK_END = encodeText("</bnode></binding>");
  private static final byte[] LITERAL_START = encodeText("<literal");
  private static final byte[] LITERAL_END = encodeText("</literal></binding>");
  private static final byte[] LANGUAGE = encodeText(" xml:lang=\"");
  private static final byte[] DATATYPE = encodeText(" datatype=\"");

  private final List<byte[]> bindingStarts;

  XmlResultWriter(ResponseSink sink, List<String> names) {
    super(
        sink,
        names.stream()
            .map(name -> "<variable name=\"" + name + "\"/>")
            .collect(Collectors.joining("", DOCUMENT_START + "<head>", "</head>\n<results>\n")),
        "</results>\n</sparql>\n");
    bindingStarts =
        names.stream().map(name -> encodeText("<binding name=\"" + name + "\">")).toList();
  }

  @Override
  void writeRow(int[] termIndexes, int offset) {
    output.writeBytes(ROW_START);
    for (int column = 0; column < bindingStarts.size(); column++) {
      if (termIndexes[offset + column] >= 0) {
        output.writeBytes(bindingStarts.get(column));
        writeTerm(cursor.moveTo(termIndexes[offset + column]));
      }
    }
    output.writeBytes(ROW_END);
  }

  private void writeTerm(byte typeByte) {
    if (typeByte == TermBytes.IRI || typeByte == TermBytes.BLANK) {
      output.writeBytes(typeByte == TermBytes.IRI ? IRI_START : BLANK_START);
      cursor.writeText(Escapes.XML).writeBytes(typeByte == TermBytes.IRI ? IRI_END : BLANK_END);
      return;
    }
    output.writeBytes(LITERAL_START);
    if (typeByte != TermBytes.STRING) {
      output.writeBytes(typeByte == TermBytes.LANGUAGE_STRING ? LANGUAGE : DATATYPE);
      cursor.writeSuffix(Escapes.XML).writeByte('"');
    }
    output.writeByte('>');
    cursor.writeText(Escapes.XML).writeBytes(LITERAL_END);
  }
}
