package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.sparql.core.DatasetGraph;
import org.apache.jena.sparql.core.DatasetGraphFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.load.parse.RdfFormat;

/** Loads published life-science files and compares query answers with Jena's. */
@EnabledIfEnvironmentVariable(named = "NUNATAK_TEST_DATA", matches = ".+")
class RealDataTest {
  private static final String PREFIXES =
      """
      PREFIX rdf: <http://www.w3.org/1999/02/22-rdf-syntax-ns#>
      PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#>
      PREFIX owl: <http://www.w3.org/2002/07/owl#>
      PREFIX dcterms: <http://purl.org/dc/terms/>
      PREFIX wp: <http://vocabularies.wikipathways.org/wp#>
      PREFIX np: <http://www.nanopub.org/nschema#>
      """;

  private static final List<String> QUERIES =
      List.of(
          "SELECT * { ?s ?p ?o }",
          "SELECT * { GRAPH ?g { ?s ?p ?o } }",
          "SELECT ?type (COUNT(*) AS ?n) { ?s a ?type } GROUP BY ?type ORDER BY DESC(?n) ?type LIMIT 20",
          "SELECT ?p (COUNT(DISTINCT ?s) AS ?n) (COUNT(DISTINCT ?o) AS ?m) { ?s ?p ?o } GROUP BY ?p",
          "SELECT * { ?s rdfs:subPropertyOf+ ?ancestor . ?ancestor rdfs:label ?label }",
          "SELECT * { ?s owl:propertyChainAxiom/rdf:rest*/rdf:first ?member }",
          "SELECT * { ?s rdfs:label ?label FILTER(REGEX(?label, '^regul.*of$', 'i') || CONTAINS(LCASE(?label), 'kinase')) }",
          "SELECT * { ?s a owl:ObjectProperty OPTIONAL { ?s rdfs:domain ?d } FILTER NOT EXISTS { ?s owl:inverseOf|^owl:inverseOf [] } }",
          "SELECT DISTINCT ?from ?to { ?i wp:source ?a; wp:target ?b . ?a rdfs:label ?from . ?b rdfs:label ?to }",
          "SELECT ?s { ?s a wp:DataNode MINUS { ?s a wp:Metabolite } }",
          "SELECT ?datatype ?language (COUNT(*) AS ?n) (SUM(STRLEN(STR(?o))) AS ?length) { ?s ?p ?o FILTER(isLiteral(?o)) } GROUP BY (DATATYPE(?o) AS ?datatype) (LANG(?o) AS ?language)",
          "SELECT * { ?s ?p ?o FILTER(?o > '2020-06-01T00:00:00Z'^^xsd:dateTime) }",
          "SELECT ?np (COUNT(*) AS ?n) { GRAPH ?head { ?np np:hasAssertion ?g } GRAPH ?g { ?s ?p ?o } } GROUP BY ?np",
          "SELECT DISTINCT ?label { ?s rdfs:label ?label } ORDER BY ?label LIMIT 500 OFFSET 100");

  @TempDir Path directory;

  @Test
  void agreesWithJena() throws IOException {
    DatasetGraph expected = DatasetGraphFactory.createTxnMem();
    try (TestCluster cluster = new TestCluster(directory, 5);
        Stream<Path> files = Files.list(Path.of(System.getenv("NUNATAK_TEST_DATA"), "real-data"))) {
      for (Path file : files.filter(path -> !path.endsWith("README.md")).toList()) {
        RDFParser.source(file.toString()).parse(expected);
        String name = file.getFileName().toString();
        try (InputStream bytes = Files.newInputStream(file)) {
          RdfDocument document =
              new RdfDocument(
                  name.endsWith(".gz") ? new GZIPInputStream(bytes) : bytes,
                  RdfFormat.findByFileName(name).getMediaType());
          cluster
              .getService()
              .getGraphStore()
              .appendGraph(null, List.of(document), TestCluster.createOptions());
        }
      }
      for (String query : QUERIES) {
        var actual = cluster.selectRows(PREFIXES + query, TestCluster.createOptions());
        assertThat(actual.size()).as(query).isPositive();
        assertThat(new JenaOracle(PREFIXES + query, expected).findDifference(actual)).isEmpty();
      }
    }
  }
}
