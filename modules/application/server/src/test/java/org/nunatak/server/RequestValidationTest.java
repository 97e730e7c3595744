package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No parameter, header or part of a body is ignored. Every test leaves the data unchanged. */
@Timeout(300)
class RequestValidationTest {
  private static final List<String> STORED_QUADS =
      List.of(
          "<urn:s> <urn:p> <urn:default> .",
          "<urn:s> <urn:p> <urn:first> <urn:g1> .",
          "<urn:s> <urn:p> <urn:second> <urn:g2> .");
  private static final String STATEMENT = "<urn:s> <urn:p> <urn:new> .";
  private static final String PART_HEADER =
      "--b\r\nContent-Disposition: form-data; name=\"f\"; filename=\"a.ttl\"\r\n";
  private static final String PART = PART_HEADER + "\r\n" + STATEMENT + "\r\n";
  private static final String MULTIPART_TYPE = "multipart/form-data; boundary=b";

  @RegisterExtension static final ClusterExtension CLUSTER = ClusterExtension.createOpenCluster(3);

  private final TestClient client = CLUSTER.createClient(0);

  @BeforeEach
  void storeQuads() throws Exception {
    client.sendText("POST", "/data", "application/n-quads", String.join("\n", STORED_QUADS));
  }

  @AfterEach
  void checkQuadsUnchanged() throws Exception {
    assertThat(CLUSTER.createClient(1).sendRequest("GET", "/export").body().lines())
        .containsExactlyInAnyOrderElementsOf(STORED_QUADS);
  }

  @ParameterizedTest
  @CsvSource({
    "HTTP/1.0, Accept: */*, 411",
    "HTTP/1.1, Connection: close, 411",
    "HTTP/1.0, Transfer-Encoding: chunked, 400",
    "HTTP/1.1, Transfer-Encoding: identity, 400",
    "HTTP/1.1, Transfer-Encoding: gzip, 400",
    "HTTP/1.1, 'Transfer-Encoding: gzip, chunked', 400",
    "HTTP/1.1, Content-Length: -1, 400"
  })
  void refusesABodyWithoutUsableFraming(String version, String header, int expectedStatus)
      throws Exception {
    assertThat(
            client.sendRaw(
                "PUT /data?default %s\r\nHost: localhost\r\nContent-Type: text/turtle\r\n%s\r\n\r\n%s"
                    .formatted(version, header, STATEMENT)))
        .containsPattern("^HTTP/1.. " + expectedStatus);
  }

  @ParameterizedTest
  @CsvSource({
    "Content-Range, bytes 0-26/99",
    "If-None-Match, *",
    "If-Match, \"1\"",
    "Content-Type, application/n-triples"
  })
  void refusesAHeaderThatAWriteWouldIgnore(String name, String value) throws Exception {
    assertRefused(
        client.withHeaders(name, value).sendText("PUT", "/data?default", "text/turtle", STATEMENT),
        name);
  }

  @ParameterizedTest
  @CsvSource({"DELETE, /data?default", "GET, /export", "POST, /check"})
  void refusesABodyThatItWouldIgnore(String method, String target) throws Exception {
    assertRefused(client.sendText(method, target, "text/turtle", STATEMENT), "takes no body");
  }

  @ParameterizedTest
  @CsvSource({
    "GET, /sparql?query=ASK%7B%7D&union_graph=true, union_graph",
    "GET, /sparql?query=ASK%7B%7D&using-graph-uri=urn:g1, using-graph-uri",
    "GET, /sparql?query=ASK%7B%7D&default-graph-uri=g1, default-graph-uri",
    "GET, /sparql?query=ASK%7B%7D&default-graph-uri=urn:g1&union-graph=true, union-graph",
    "GET, /sparql?query=ASK%7B%7D&should-sponge=soft, should-sponge",
    "GET, /sparql?query=ASK%7B%7D&format=turtle, format",
    "GET, /sparql?query=ASK%7B%7D&format=csv&output=json, format",
    "GET, /sparql?qeury=ASK%7B%7D, qeury",
    "GET, /data?default&union-graph=true, union-graph",
    "GET, /data?default&inference=true, inference",
    "GET, /sparql?query=ASK%7B%7D&inference=owl-full, owl-full",
    "DELETE, /data?default&subject=urn:s, subject",
    "GET, /export?grpah=urn:g1, grpah",
    "GET, /export?graph=urn:absent, urn:absent",
    "GET, /export?graph=, graph",
    "GET, /changes?after=1&object=urn:o1, object",
    "GET, /health?setled, setled",
    "POST, /check?graph=urn:g1, graph",
    "POST, /backup?graph=urn:g1, graph"
  })
  void refusesAParameterThatItCannotApply(String method, String target, String expectedName)
      throws Exception {
    assertRefused(client.sendRequest(method, target), expectedName);
  }

  @Test
  void refusesTheDatasetOfAQueryOnAnUpdate() throws Exception {
    assertRefused(
        client.sendText(
            "POST",
            "/update",
            "application/x-www-form-urlencoded",
            "update=CLEAR+DEFAULT&default-graph-uri=urn:g1"),
        "default-graph-uri");
  }

  @Test
  void ignoresBlankFieldsAndTheDefaultsOfClients() throws Exception {
    assertThat(
            client.selectRows(
                "SELECT ?o { ?s ?p ?o }",
                "default-graph-uri=&named-graph-uri=&should-sponge=&format=auto&debug=on",
                "queryLn=SPARQL&infer=true&_=1"))
        .containsExactly("urn:default");
  }

  @ParameterizedTest
  @CsvSource({
    "SELECT * {}, format=csv, text/csv",
    "SELECT * {}, format=tsv&format=text/tab-separated-values, text/tab-separated-values",
    "SELECT * {}, format=application/sparql-results+xml, application/sparql-results+xml",
    "DESCRIBE <urn:s>, format=xml&output=xml&results=xml, application/rdf+xml"
  })
  void prefersTheFormatParameterToAccept(String query, String parameters, String expectedType)
      throws Exception {
    assertThat(
            client
                .withHeaders("Accept", "application/json")
                .sendQuery(query, parameters)
                .headers()
                .firstValue("Content-Type")
                .orElseThrow())
        .startsWith(expectedType);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE WHERE { ?s ?p <urn:first> }",
        "DELETE DATA { <urn:s> <urn:p> <urn:first> }",
        "DELETE { <urn:s> <urn:p> <urn:first> } WHERE { ?s ?p <urn:first> }",
        "CLEAR ALL; DELETE { ?s ?p ?o } INSERT { ?s ?p 1 } WHERE { ?s ?p ?o }"
      })
  void refusesToDeleteFromTheUnionGraph(String update) throws Exception {
    assertRefused(client.sendUpdate(update, "union-graph=true"), "GRAPH or WITH");
    assertRefused(client.sendUpdate(update, "inference=true"), "only to queries");
  }

  @Test
  void deletesFromANamedGraphByAMatchInTheUnionGraph() throws Exception {
    client.sendUpdate(
        "DELETE { GRAPH <urn:g1> { ?s ?p <urn:first> } } WHERE { ?s ?p <urn:second> }",
        "union-graph=true");

    assertThat(client.sendRequest("GET", "/data?graph=urn:g1").statusCode()).isEqualTo(404);
    storeQuads();
  }

  @ParameterizedTest
  @ValueSource(strings = {"default", "graph=urn:g1", "graph=urn:absent"})
  void refusesToReplaceAGraphWithTheQuadsOfAnother(String target) throws Exception {
    assertRefused(
        client.sendText(
            "PUT", "/data?" + target, "application/trig", "<urn:g2> {" + STATEMENT + "}"),
        "none for the replaced graph");
  }

  @Test
  void exportsTheSelectedGraphs() throws Exception {
    assertThat(client.sendRequest("GET", "/export?graph=urn:g1").body().lines())
        .containsExactly(STORED_QUADS.get(1));
    assertThat(client.sendRequest("GET", "/export?default&graph=urn:g2").body().lines())
        .containsExactlyInAnyOrder(STORED_QUADS.get(0), STORED_QUADS.get(2));
  }

  static Stream<String> listMalformedMultipartBodies() {
    return Stream.of(
        PART + PART,
        STATEMENT + "\r\n" + PART + "--b--\r\n",
        PART + "--b--\r\n" + PART + "--b--\r\n",
        PART + "--b " + STATEMENT + "\r\n--b--\r\n",
        PART + PART_HEADER + STATEMENT + "\r\n\r\n--b--\r\n",
        PART + "--b\r\nContent-Type: text/turtle\r\n\r\n" + STATEMENT + "\r\n--b--\r\n",
        PART + PART_HEADER + "Content-Transfer-Encoding: base64\r\n\r\n\r\n--b--\r\n",
        PART + PART_HEADER + "Content-Type: text/turtle; charset=latin1\r\n\r\n\r\n--b--\r\n");
  }

  @ParameterizedTest
  @MethodSource("listMalformedMultipartBodies")
  void refusesAMultipartBodyWithInputOutsideItsFiles(String body) throws Exception {
    assertThat(client.sendText("PUT", "/data?default", MULTIPART_TYPE, body).statusCode())
        .isIn(400, 415);
  }

  @Test
  void storesEveryFileOfALargeMultipartBody() throws Exception {
    String body =
        IntStream.range(0, 200)
            .mapToObj(index -> PART_HEADER + "\r\n<urn:s> <urn:p> " + index + " .\r\n")
            .collect(Collectors.joining("", "", "--b--\r\n"));

    assertThat(client.sendText("PUT", "/data?graph=urn:files", MULTIPART_TYPE, body).statusCode())
        .isEqualTo(201);
    assertThat(client.selectRows("SELECT ?o FROM <urn:files> { ?s ?p ?o }")).hasSize(200);
    client.sendRequest("DELETE", "/data?graph=urn:files");
  }

  private static void assertRefused(HttpResponse<String> response, String expectedText) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(400);
    assertThat(response.body()).containsIgnoringCase(expectedText);
  }
}
