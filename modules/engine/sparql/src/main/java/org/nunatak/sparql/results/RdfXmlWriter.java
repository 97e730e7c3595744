package org.nunatak.sparql.results;

import org.apache.jena.vocabulary.RDF;
import org.nunatak.load.parse.RdfXmlNames;
import org.nunatak.runtime.StoreException;
import org.nunatak.sparql.ResponseSink;
import org.nunatak.term.TermBytes;

/** RDF/XML, with one description per triple so that it streams. */
final class RdfXmlWriter extends RowWriter {
  RdfXmlWriter(ResponseSink sink) {
    super(
        sink,
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<rdf:RDF xmlns:rdf=\"" + RDF.uri + "\">\n",
        "</rdf:RDF>\n");
  }

  @Override
  void writeRow(int[] termIndexes, int offset) {
    cursor.moveTo(termIndexes[offset + 1]);
    String predicate = cursor.decodeText();
    int splitIndex = RdfXmlNames.findLocalName(predicate);
    if (splitIndex < 0) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "RDF/XML cannot express the predicate <%s>; request another format".formatted(predicate));
    }
    String element = "p:" + predicate.substring(splitIndex);
    byte[] namespace = OutputBuffer.encodeText(predicate.substring(0, splitIndex));

    output.writeText("<rdf:Description");
    writeResource(cursor.moveTo(termIndexes[offset]), " rdf:about=\"");
    output.writeText("><" + element + " xmlns:p=\"");
    output.writeEscaped(Escapes.XML, namespace, 0, namespace.length).writeByte('"');
    byte typeByte = cursor.moveTo(termIndexes[offset + 2]);
    if (typeByte < TermBytes.STRING) {
      writeResource(typeByte, " rdf:resource=\"");
      output.writeText("/>");
    } else {
      if (typeByte > TermBytes.STRING) {
        output.writeText(
            typeByte == TermBytes.LANGUAGE_STRING ? " xml:lang=\"" : " rdf:datatype=\"");
        cursor.writeSuffix(Escapes.XML).writeByte('"');
      }
      output.writeByte('>');
      cursor.writeText(Escapes.XML).writeText("</" + element + ">");
    }
    output.writeText("</rdf:Description>\n");
  }

  /** A node ID must start with a letter, which a label need not. */
  private void writeResource(byte typeByte, String iriAttribute) {
    output.writeText(typeByte == TermBytes.IRI ? iriAttribute : " rdf:nodeID=\"b");
    cursor.writeText(Escapes.XML).writeByte('"');
  }
}
