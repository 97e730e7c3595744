package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.out.NodeFmtLib;
import org.apache.jena.shacl.engine.ShaclPaths;
import org.apache.jena.shacl.vocabulary.SHACL;
import org.apache.jena.system.G;
import org.apache.jena.vocabulary.RDF;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the W3C SHACL Core suite under {@code NUNATAK_TEST_DATA}, on stored data and at commit. */
@Timeout(300)
class ShaclConformanceTest {
  private static final String MANIFEST =
      "http://www.w3.org/2001/sw/DataAccess/tests/test-manifest#";
  private static final String TEST = "http://www.w3.org/ns/shacl-test#";
  private static final String BINDING = "?shapes=urn:shapes&graph=urn:data";

  @RegisterExtension static final ClusterExtension CLUSTER = ClusterExtension.createOpenCluster(1);

  @TestFactory
  List<DynamicTest> passesTheCoreSuite() throws IOException {
    String directory = System.getenv("NUNATAK_TEST_DATA");
    assumeTrue(directory != null, "NUNATAK_TEST_DATA is not set");
    Path root = Path.of(directory, "w3c/shacl/core");
    assumeTrue(Files.isDirectory(root), "NUNATAK_TEST_DATA has no w3c/shacl/core");
    try (Stream<Path> files = Files.walk(root)) {
      List<DynamicTest> tests = new ArrayList<>();
      for (Path file : files.filter(path -> path.toString().endsWith(".ttl")).sorted().toList()) {
        Graph manifest = RDFParser.source(file).checking(false).toGraph();
        for (Node entry :
            G.listPO(manifest, RDF.Nodes.type, NodeFactory.createURI(TEST + "Validate"))) {
          tests.add(
              DynamicTest.dynamicTest(
                  root.relativize(file).toString(), () -> runEntry(manifest, entry)));
        }
      }
      assertThat(tests).hasSize(98);
      return tests;
    }
  }

  private static void runEntry(Graph manifest, Node entry) throws Exception {
    TestClient client = CLUSTER.createClient(0);
    Node action = getValue(manifest, entry, MANIFEST + "action");
    Node dataFile = getValue(manifest, action, TEST + "dataGraph");
    List<String> expected = listResults(manifest, getValue(manifest, entry, MANIFEST + "result"));
    client.sendRequest("DELETE", "/shapes?shapes=urn:shapes");
    assertThat(
            putFile(client, "urn:shapes", getValue(manifest, action, TEST + "shapesGraph"))
                .statusCode())
        .isIn(201, 204);
    assertThat(putFile(client, "urn:data", dataFile).statusCode()).isIn(201, 204);

    assertThat(parseResults(client.sendRequest("POST", "/validate" + BINDING), 200))
        .isEqualTo(expected);

    client.sendUpdate("DROP GRAPH <urn:data>");
    assertThat(client.sendRequest("PUT", "/shapes" + BINDING + "*").statusCode()).isEqualTo(204);
    HttpResponse<String> response = putFile(client, "urn:data", dataFile);
    assertThat(response.statusCode() == 201 ? List.<String>of() : parseResults(response, 422))
        .isEqualTo(
            expected.stream()
                .filter(result -> !result.matches(".*shacl#(Warning|Info)>.*"))
                .toList());
  }

  private static HttpResponse<String> putFile(TestClient client, String graphIri, Node file)
      throws Exception {
    return client.sendText(
        "PUT",
        "/data?graph=" + graphIri,
        "text/turtle",
        "@base <" + file.getURI() + "> .\n" + Files.readString(Path.of(URI.create(file.getURI()))));
  }

  private static List<String> parseResults(HttpResponse<String> response, int expectedStatus) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
    Graph graph = RDFParser.fromString(response.body(), Lang.TURTLE).checking(false).toGraph();
    Node report = G.getOnePO(graph, RDF.Nodes.type, SHACL.ValidationReport);
    List<String> results = listResults(graph, report);
    assertThat(G.getOneSP(graph, report, SHACL.conforms).getLiteralValue())
        .isEqualTo(results.isEmpty());
    return results;
  }

  /** The store relabels blank nodes, so all of them compare equal. */
  private static List<String> listResults(Graph graph, Node report) {
    return G.listSP(graph, report, SHACL.result).stream()
        .map(result ->
            Stream.of(
                        SHACL.focusNode,
                        SHACL.value,
                        SHACL.resultSeverity,
                        SHACL.sourceShape,
                        SHACL.sourceConstraintComponent)
                    .map(property ->
                        Lists.transform(
                            G.listSP(graph, result, property),
                            node -> node.isBlank() ? "[]" : NodeFmtLib.strNT(node)))
                    .toList()
                + " "
                + Lists.transform(
                    G.listSP(graph, result, SHACL.resultPath),
                    path -> ShaclPaths.parsePath(graph, path)))
        .sorted()
        .toList();
  }

  private static Node getValue(Graph graph, Node subject, String predicateIri) {
    return G.getOneSP(graph, subject, NodeFactory.createURI(predicateIri));
  }
}
