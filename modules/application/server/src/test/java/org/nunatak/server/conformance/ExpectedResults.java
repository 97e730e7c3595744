package org.nunatak.server.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.irix.IRIs;
import org.apache.jena.query.Query;
import org.apache.jena.query.ResultSet;
import org.apache.jena.rdf.model.Model;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFDataMgr;
import org.apache.jena.riot.RDFLanguages;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.ResultSetMgr;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.engine.binding.BindingBuilder;
import org.apache.jena.sparql.exec.RowSet;
import org.apache.jena.sparql.exec.RowSetStream;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.resultset.RDFInput;
import org.apache.jena.sparql.resultset.ResultsCompare;
import org.apache.jena.sparql.vocabulary.ResultSetGraphVocab;
import org.nunatak.sparql.ResultFormat;

/** Compares a response with the result file of a test. */
record ExpectedResults(Query query, String fileIri, boolean hasLaxCardinality) {
  /** Returns the format to request: that of the result file, if it is a protocol format. */
  ResultFormat getFormat() {
    return switch (fileIri.substring(fileIri.lastIndexOf('.'))) {
      case ".srx" -> ResultFormat.XML;
      case ".tsv" -> ResultFormat.TSV;
      case ".csv" -> ResultFormat.CSV;
      default ->
          query.isConstructType() || query.isDescribeType()
              ? ResultFormat.TURTLE
              : ResultFormat.JSON;
    };
  }

  void checkResponse(String body) throws IOException {
    if (getFormat() == ResultFormat.TURTLE) {
      Graph actual = RDFParser.fromString(body, Lang.TURTLE).toGraph();
      assertThat(actual.isIsomorphicWith(RDFParser.source(fileIri).toGraph())).as(body).isTrue();
      return;
    }
    if (getFormat() == ResultFormat.CSV) {
      assertThat(normalizeCsv(body))
          .isEqualTo(normalizeCsv(Files.readString(Path.of(URI.create(fileIri)))));
      return;
    }
    Lang language = RDFLanguages.contentTypeToLang(getFormat().getMediaType());
    ByteArrayInputStream input = new ByteArrayInputStream(body.getBytes(StandardCharsets.UTF_8));
    Model model = fileIri.matches(".*\\.(ttl|rdf)") ? RDFDataMgr.loadModel(fileIri) : null;
    if (query.isAskType()) {
      boolean expected =
          model == null
              ? ResultSetMgr.readBoolean(fileIri)
              : model
                  .listObjectsOfProperty(ResultSetGraphVocab.p_boolean)
                  .next()
                  .asLiteral()
                  .getBoolean();
      assertThat(ResultSetMgr.readBoolean(input, language)).isEqualTo(expected);
      return;
    }
    RowSet expected =
        normalizeRows(
            model == null
                ? ResultSetMgr.read(
                    new ByteArrayInputStream(Files.readAllBytes(Path.of(URI.create(fileIri)))),
                    RDFLanguages.filenameToLang(fileIri))
                : RDFInput.fromRDF(model));
    RowSet actual = normalizeRows(ResultSetMgr.read(input, language));
    boolean matches =
        query.hasOrderBy()
            ? ResultsCompare.equalsByTermAndOrder(expected, actual)
            : ResultsCompare.equalsByTerm(expected, actual);
    assertThat(matches).as("expected %s, actual %s", fileIri, body).isTrue();
  }

  private static List<String> normalizeCsv(String text) {
    return text.replaceAll("_:\\w+", "_:").lines().toList();
  }

  private RowSet normalizeRows(ResultSet results) {
    Collection<Binding> rows = hasLaxCardinality ? new LinkedHashSet<>() : new ArrayList<>();
    while (results.hasNext()) {
      BindingBuilder row = BindingBuilder.create();
      results.nextBinding().forEach((variable, node) -> row.add(variable, normalizeNode(node)));
      rows.add(row.build());
    }
    return RowSetStream.create(
        Var.varList(results.getResultVars().stream().sorted().toList()), rows.iterator());
  }

  /** SPARQL fixes the value and the datatype of a computed number, but not its lexical form. */
  private Node normalizeNode(Node node) {
    if (node.isURI() && !node.getURI().contains(":")) {
      return NodeFactory.createURI(IRIs.resolve(fileIri, node.getURI()));
    }
    NodeValue value = NodeValue.makeNode(node);
    if (!value.isNumber()) {
      return node;
    }
    String lexicalForm =
        value.isDecimal()
            ? value.getDecimal().stripTrailingZeros().toPlainString()
            : Double.toString(value.getDouble());
    return NodeFactory.createLiteralDT(lexicalForm, node.getLiteralDatatype());
  }
}
