package org.nunatak.server.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.query.Query;
import org.apache.jena.query.QueryFactory;
import org.apache.jena.rdf.model.Resource;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.RDFWriter;
import org.apache.jena.riot.ResultSetMgr;
import org.apache.jena.riot.resultset.ResultSetLang;
import org.apache.jena.sparql.core.DatasetGraph;
import org.apache.jena.sparql.core.DatasetGraphFactory;
import org.apache.jena.sparql.core.Quad;
import org.apache.jena.sparql.exec.RowSet;
import org.apache.jena.sparql.util.IsoMatcher;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.server.EmbeddedCluster;
import org.nunatak.server.conformance.TestCase.GraphFile;
import org.nunatak.sparql.ResultFormat;

/**
 * Runs the W3C SPARQL query, update and syntax suites over HTTP, on each of four nodes in turn, and
 * again with every query divided into stages.
 */
@EnabledIfEnvironmentVariable(named = "NUNATAK_TEST_DATA", matches = ".+")
@ParameterizedClass
@ValueSource(strings = {"auto", "always"})
class SparqlConformanceTest {
  private static final int CLUSTER_SIZE = 4;

  private static EmbeddedCluster cluster;
  private static HttpClient client;
  private static int requestCount;

  @Parameter String distributionMode;

  @BeforeParameterizedClassInvocation
  static void startCluster(String mode, @TempDir Path directory) throws Exception {
    cluster = EmbeddedCluster.start(directory, CLUSTER_SIZE, Map.of("distributed-queries", mode));
    client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  }

  @AfterParameterizedClassInvocation(injectArguments = false)
  static void stopCluster() throws IOException {
    client.close();
    cluster.close();
  }

  @TestFactory
  List<DynamicTest> passesSuites() throws IOException {
    try (Stream<Path> files =
        Files.walk(Path.of(System.getenv("NUNATAK_TEST_DATA"), "w3c", "sparql"))) {
      return files
          .filter(file -> file.endsWith("manifest.ttl"))
          .sorted()
          .flatMap(manifest -> TestCase.readManifest(manifest).stream())
          .filter(testCase -> testCase.type().matches(".*(Syntax|Evaluation|ResultFormat).*"))
          .map(testCase -> DynamicTest.dynamicTest(testCase.name(), () -> runNamedTest(testCase)))
          .toList();
    }
  }

  @TestFactory
  List<DynamicTest> passesRdfsEntailmentSuite() {
    Path manifest =
        Path.of(System.getenv("NUNATAK_TEST_DATA"), "w3c", "entailment", "manifest.ttl");
    assumeTrue(Files.exists(manifest), manifest + " does not exist");
    return TestCase.readManifest(manifest).stream()
        .filter(testCase -> testCase.hasEntailmentRegime("RDFS"))
        .map(testCase ->
            DynamicTest.dynamicTest(
                testCase.name(), () -> runQueryTest(testCase, "/sparql?inference=true")))
        .toList();
  }

  private static void runNamedTest(TestCase testCase) throws Exception {

    try {
      if (testCase.type().contains("Syntax")) {
        runSyntaxTest(testCase);
      } else if (testCase.type().startsWith("Update")) {
        runUpdateTest(testCase);
      } else {
        runQueryTest(testCase, "/sparql");
      }
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError(testCase.name() + ": " + failure.getMessage(), failure);
    }
  }

  /** A valid request may still be refused, for example a LOAD from a host that is not allowed. */
  private static void runSyntaxTest(TestCase testCase) throws Exception {
    String fileIri = testCase.getAction().getURI();
    String text = TestCase.readRequest(fileIri);
    HttpResponse<String> response =
        fileIri.endsWith(".ru")
            ? sendRequest("/update", "application/sparql-update", "*/*", text)
            : sendRequest("/sparql", "application/sparql-query", "*/*", text);
    boolean isSyntaxError =
        response.statusCode() == 400 && response.body().contains("syntax error");
    assertThat(response.statusCode()).as(response.body()).isLessThan(500);
    assertThat(isSyntaxError).as(response.body()).isEqualTo(testCase.type().startsWith("Negative"));
  }

  private static void runQueryTest(TestCase testCase, String path) throws Exception {
    Resource action = testCase.getAction();
    String text =
        TestCase.readRequest(
            TestCase.getValues(action, TestCase.QUERY + "query").getFirst().getURI());
    Query query = QueryFactory.create(text);
    Set<GraphFile> files = new LinkedHashSet<>(TestCase.getGraphFiles(action, TestCase.QUERY));
    Stream.concat(query.getGraphURIs().stream(), query.getNamedGraphURIs().stream())
        .forEach(iri -> files.add(new GraphFile(iri, iri)));
    loadFiles(files);
    ExpectedResults expected =
        new ExpectedResults(query, testCase.getResult().getURI(), testCase.hasLaxCardinality());
    expected.checkResponse(runQuery(path, text, expected.getFormat()));
  }

  private static void runUpdateTest(TestCase testCase) throws Exception {
    Resource action = testCase.getAction();
    loadFiles(TestCase.getGraphFiles(action, TestCase.UPDATE));
    runUpdate(
        TestCase.readRequest(
            TestCase.getValues(action, TestCase.UPDATE + "request").getFirst().getURI()));

    DatasetGraph expected = DatasetGraphFactory.createTxnMem();
    for (GraphFile file : TestCase.getGraphFiles(testCase.getResult(), TestCase.UPDATE)) {
      RDFParser.source(file.fileIri())
          .parse(
              file.graphIri() == null
                  ? expected.getDefaultGraph()
                  : expected.getGraph(NodeFactory.createURI(file.graphIri())));
    }
    String body =
        runQuery(
            "/sparql",
            "SELECT * { { ?s ?p ?o } UNION { GRAPH ?g { ?s ?p ?o } } }",
            ResultFormat.JSON);
    DatasetGraph actual = DatasetGraphFactory.createTxnMem();
    RowSet.adapt(
            ResultSetMgr.read(
                new ByteArrayInputStream(body.getBytes(StandardCharsets.UTF_8)),
                ResultSetLang.RS_JSON))
        .forEachRemaining(row ->
            actual.add(
                row.contains("g") ? row.get("g") : Quad.defaultGraphIRI,
                row.get("s"),
                row.get("p"),
                row.get("o")));
    assertThat(IsoMatcher.isomorphic(expected, actual)).as(body).isTrue();
  }

  private static void loadFiles(Collection<GraphFile> files) throws Exception {
    runUpdate("DROP ALL");
    for (GraphFile file : files) {
      String target =
          file.graphIri() == null
              ? "default"
              : "graph=" + URLEncoder.encode(file.graphIri(), StandardCharsets.UTF_8);
      String text = Files.readString(Path.of(URI.create(file.fileIri())));
      String turtle =
          file.fileIri().endsWith(".rdf")
              ? RDFWriter.source(RDFParser.source(file.fileIri()).toGraph())
                  .lang(Lang.NTRIPLES)
                  .asString()
              : "BASE <" + file.fileIri() + "> " + text;
      getBody(sendRequest("/data?" + target, "text/turtle", "*/*", turtle));
    }
  }

  private static String runQuery(String path, String text, ResultFormat format) throws Exception {
    return getBody(sendRequest(path, "application/sparql-query", format.getMediaType(), text));
  }

  private static void runUpdate(String text) throws Exception {
    getBody(sendRequest("/update", "application/sparql-update", "*/*", text));
  }

  private static String getBody(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isBetween(200, 299);
    return response.body();
  }

  private static HttpResponse<String> sendRequest(
      String path, String contentType, String accept, String body)
      throws IOException, InterruptedException {
    return client.send(
        HttpRequest.newBuilder(URI.create(cluster.getUrl(requestCount++ % CLUSTER_SIZE) + path))
            .header("Content-Type", contentType)
            .header("Accept", accept)
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
