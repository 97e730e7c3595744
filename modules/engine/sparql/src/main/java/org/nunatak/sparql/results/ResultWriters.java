package org.nunatak.sparql.results;

import java.util.List;
import org.nunatak.sparql.ResponseSink;
import org.nunatak.sparql.ResultFormat;

/** Creates the writers of results. */
public final class ResultWriters {
  private ResultWriters() {}

  /** {@code names} are SPARQL variable names, which need no escapes in any format. */
  public static RowWriter createTableWriter(
      List<String> names, ResultFormat format, ResponseSink response) {
    return RowWriter.createWriter(
        switch (format) {
          case JSON -> sink -> new JsonResultWriter(sink, names);
          case XML -> sink -> new XmlResultWriter(sink, names);
          case CSV -> sink -> new CsvResultWriter(sink, names, response.isForSpreadsheets());
          case TSV -> sink -> new TsvResultWriter(sink, names);
          default -> throw new IllegalArgumentException("not a table format: " + format);
        },
        response);
  }

  public static RowWriter createGraphWriter(ResultFormat format, ResponseSink sink) {
    return RowWriter.createWriter(
        switch (format) {
          case TURTLE -> TurtleWriter::new;
          case N_TRIPLES -> NTriplesWriter::new;
          case JSON_LD -> JsonLdWriter::new;
          case RDF_XML -> RdfXmlWriter::new;
          default -> throw new IllegalArgumentException("not a graph format: " + format);
        },
        sink);
  }

  /** Writes an ASK result. CSV and TSV define none, so they get the table that Jena reads. */
  public static void writeBoolean(ResultFormat format, ResponseSink sink, boolean value) {
    String document =
        switch (format) {
          case JSON -> "{\"head\":{},\"boolean\":" + value + "}\n";
          case XML ->
              XmlResultWriter.DOCUMENT_START
                  + "<head/>\n<boolean>"
                  + value
                  + "</boolean>\n</sparql>\n";
          case CSV -> "_askResult\r\n" + value + "\r\n";
          case TSV -> "?_askResult\n" + value + "\n";
          default -> throw new IllegalArgumentException("not a table format: " + format);
        };
    byte[] bytes = OutputBuffer.encodeText(document);
    sink.write(bytes, bytes.length, true);
  }
}
