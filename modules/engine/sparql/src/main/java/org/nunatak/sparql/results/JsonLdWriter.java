package org.nunatak.sparql.results;

import org.nunatak.sparql.ResponseSink;
import org.nunatak.term.TermBytes;

/** JSON-LD in expanded form, with one node object per triple so that it streams. */
final class JsonLdWriter extends RowWriter {
  JsonLdWriter(ResponseSink sink) {
    super(sink, "[", "\n]\n");
  }

  @Override
  void writeRow(int[] termIndexes, int offset) {
    output.writeText(isFirstRow ? "\n{" : ",\n{");
    writeTerm(termIndexes[offset]);
    output.writeByte(',').writeByte('"');
    cursor.moveTo(termIndexes[offset + 1]);
    cursor.writeText(Escapes.JSON).writeText("\":[{");
    writeTerm(termIndexes[offset + 2]);
    output.writeText("}]}");
  }

  private void writeTerm(int index) {
    byte typeByte = cursor.moveTo(index);
    output.writeText(
        switch (typeByte) {
          case TermBytes.IRI -> "\"@id\":\"";
          case TermBytes.BLANK -> "\"@id\":\"_:";
          default -> "\"@value\":\"";
        });
    cursor.writeText(Escapes.JSON);
    if (typeByte > TermBytes.STRING) {
      output.writeText(
          typeByte == TermBytes.LANGUAGE_STRING ? "\",\"@language\":\"" : "\",\"@type\":\"");
      cursor.writeSuffix(Escapes.JSON);
    }
    output.writeByte('"');
  }
}
