package org.nunatak.sparql.results;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFLanguages;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.ResultSetMgr;
import org.apache.jena.sparql.exec.RowSet;
import org.apache.jena.sparql.graph.GraphFactory;
import org.apache.jena.sparql.sse.SSE;
import org.apache.jena.vocabulary.RDF;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.runtime.Deadline;
import org.nunatak.sparql.ResponseSink;
import org.nunatak.sparql.ResultFormat;
import org.nunatak.term.MemoryDictionary;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.TermNodes;

class ResultWritersTest {
  private static final List<Node> OBJECTS =
      List.of(
          NodeFactory.createURI("http://example.org/a?b=1&c='é'"),
          NodeFactory.createLiteralString(""),
          NodeFactory.createLiteralString(" \"a\",\t\\n\r\n</literal>&]]> \uD83E\uDDEC"),
          NodeFactory.createLiteralString("long \"text\" ".repeat(30_000)),
          NodeFactory.createLiteralLang("a@b", "en-GB"),
          SSE.parseNode("'x'^^<http://example.org/type?a&b>"),
          SSE.parseNode("007"),
          SSE.parseNode("-7"),
          SSE.parseNode("1.50"),
          SSE.parseNode("'1'^^xsd:decimal"),
          SSE.parseNode("'1.5'^^xsd:double"),
          SSE.parseNode("true"));

  private final TermDictionary dictionary = new MemoryDictionary();
  private final long[] objectIds = dictionary.internTerms(TermBatch.fromNodes(OBJECTS));
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();
  private final ResponseSink sink = (data, length, _) -> body.write(data, 0, length);

  @ParameterizedTest
  @EnumSource(names = {"JSON", "XML", "TSV", "CSV"})
  void tablesRoundTripThroughJena(ResultFormat format) {
    writeColumns(
        ResultWriters.createTableWriter(List.of("unbound", "ö"), format, sink),
        new long[objectIds.length],
        objectIds);
    List<Node> actual =
        RowSet.adapt(
                ResultSetMgr.read(
                    new ByteArrayInputStream(body.toByteArray()), getLanguage(format)))
            .stream()
            .map(row -> row.get("ö"))
            .toList();
    assertThat(actual)
        .isEqualTo(
            format == ResultFormat.CSV
                ? Lists.transform(OBJECTS, ResultWritersTest::toPlainString)
                : OBJECTS);
  }

  @ParameterizedTest
  @EnumSource(names = {"TURTLE", "N_TRIPLES", "JSON_LD", "RDF_XML"})
  void graphsRoundTripThroughJena(ResultFormat format) {
    List<Node> nodes =
        List.of(NodeFactory.createBlankNode("0a"), NodeFactory.createURI("http://example.org/p_1"));
    long[] ids = dictionary.internTerms(TermBatch.fromNodes(nodes));
    long[][] columns = {new long[objectIds.length], new long[objectIds.length], objectIds};
    Arrays.fill(columns[0], ids[0]);
    Arrays.fill(columns[1], ids[1]);
    writeColumns(ResultWriters.createGraphWriter(format, sink), columns);
    Graph expected = GraphFactory.createDefaultGraph();
    OBJECTS.forEach(object -> expected.add(nodes.get(0), nodes.get(1), object));
    Graph actual =
        RDFParser.source(new ByteArrayInputStream(body.toByteArray()))
            .lang(getLanguage(format))
            .toGraph();
    assertThat(actual.isIsomorphicWith(expected)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        RDF.uri + "li",
        RDF.uri + "about",
        "http://www.w3.org/2000/xmlns/a",
        "urn:ora\u0219"
      })
  void rdfXmlRefusesAPredicateThatParsersWouldMisread(String predicate) {
    long[] ids =
        dictionary.internTerms(TermBatch.fromNodes(List.of(NodeFactory.createURI(predicate))));
    long[] column = new long[objectIds.length];
    Arrays.fill(column, ids[0]);
    assertThatThrownBy(() ->
            writeColumns(
                ResultWriters.createGraphWriter(ResultFormat.RDF_XML, sink),
                column,
                column,
                column))
        .hasMessageContaining("cannot express the predicate");
  }

  @Test
  void exportRepairsTermsThatALoadRefuses() {
    TermBatch terms =
        TermBatch.fromNodes(
            List.of(
                NodeFactory.createURI("_:b1"),
                NodeFactory.createURI("urn:a b>"),
                TermNodes.createTypedLiteral("1", "relative"),
                NodeFactory.createLiteralLang("a", "1")));
    NTriplesOutput output = new NTriplesOutput(body);
    for (int index = 0; index < terms.getCount(); index++) {
      output.writeTerm(terms, index);
    }
    output.drainBuffer();
    assertThat(body.toString(StandardCharsets.UTF_8))
        .isEqualTo(
            "<http://nunatak.invalid/_:b1><urn:a%20b%3E>\"1\"^^<http://nunatak.invalid/relative>\"a\"@und");
  }

  @Test
  void decodesWideRowsInSlicesOfFewCells() {
    long[][] columns = new long[1000][];
    Arrays.fill(columns, LongStream.range(0, 100).toArray());
    List<Long> lastColumn = new ArrayList<>();

    ResultWriters.createTableWriter(List.of(), ResultFormat.CSV, sink)
        .writeColumns(
            columns,
            100,
            (slice, rowCount, _) -> {
              assertThat(rowCount * slice.length).isLessThan(20_000);
              Arrays.stream(slice[999], 0, rowCount).forEach(lastColumn::add);
            });

    assertThat(lastColumn).isEqualTo(LongStream.range(0, 100).boxed().toList());
  }

  private void writeColumns(RowWriter writer, long[]... columns) {
    writer.writeColumns(
        columns,
        objectIds.length,
        (part, rowCount, consumer) ->
            TermRows.decodeColumns(
                (ids, count, byteLimit) -> dictionary.getTerms(ids, Math.min(count, 4), byteLimit),
                Deadline.createUnlimited(),
                part,
                part.length,
                rowCount,
                (rows, _) -> consumer.accept(rows)));
    writer.finishResult();
  }

  private static Node toPlainString(Node node) {
    return NodeFactory.createLiteralString(
        node.isURI() ? node.getURI() : node.getLiteralLexicalForm());
  }

  private static Lang getLanguage(ResultFormat format) {
    return RDFLanguages.contentTypeToLang(format.getMediaType());
  }
}
