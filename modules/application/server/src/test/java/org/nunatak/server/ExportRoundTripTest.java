package org.nunatak.server;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.apache.jena.vocabulary.RDF;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nunatak.server.http.Json;

/**
 * Whatever a write route accepts is exported unchanged, as N-Quads that the parser of loads
 * accepts.
 */
@Timeout(120)
class ExportRoundTripTest {
  private static final int CASE_COUNT = 40;
  private static final List<String> IRI_STARTS = List.of("urn:", "urn:", "http://e/", "_:", "");
  private static final List<String> IRI_PARTS =
      List.of("a", "/", "#", "%", "|", "{", "\\", "\"", "é", "𝄞", "\u00a0", " ", ">", "\n", "\0");

  private static final HttpServer REMOTE = createRemoteServer();
  private static final String REMOTE_HOST = "127.0.0.1:" + REMOTE.getAddress().getPort();

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      ClusterExtension.createOpenCluster(1).withSetting("allowed-remote-hosts", REMOTE_HOST);

  private final TestClient client = CLUSTER.createClient(0);

  enum Route {
    INSERT_DATA,
    DATATYPE,
    INSERT_WHERE,
    IRI_FUNCTION,
    SERVICE,
    LOAD,
    GRAPH_PARAMETER,
    N_TRIPLES,
    TURTLE,
    JSON_LD,
    RDF_XML
  }

  @AfterAll
  static void stopRemoteServer() {
    REMOTE.stop(0);
  }

  @ParameterizedTest
  @EnumSource
  void exportLoadsAsTheSameStatements(Route route) throws Exception {
    client.sendUpdate("DROP ALL");
    Random random = new Random(route.ordinal());
    for (int index = 0; index < CASE_COUNT; index++) {
      String iri =
          IRI_STARTS.get(random.nextInt(IRI_STARTS.size()))
              + random.ints(2, 0, IRI_PARTS.size()).mapToObj(IRI_PARTS::get).collect(joining());
      assertThat(writeIri(route, iri).statusCode())
          .as("seed %d, IRI %s", route.ordinal(), iri)
          .isIn(200, 201, 204, 400);
    }
    List<String> stored = selectStatements();
    assertThat(stored).isNotEmpty();

    String export = client.sendRequest("GET", "/export").body();
    client.sendUpdate("DROP ALL");
    HttpResponse<String> response = client.sendText("POST", "/data", "application/n-quads", export);

    assertThat(response.statusCode()).as(response.body()).isLessThan(300);
    assertThat(selectStatements()).containsExactlyInAnyOrderElementsOf(stored);
  }

  private HttpResponse<String> writeIri(Route route, String iri) throws Exception {
    String escaped =
        iri.codePoints()
            .mapToObj(point ->
                point < 128 && !Character.isLetter(point) && point != ':'
                    ? "\\U%08X".formatted(point)
                    : Character.toString(point))
            .collect(joining());
    String triple = "<urn:s> <urn:p> <" + escaped + "> .";
    String json = Json.MAPPER.writeValueAsString(iri);
    String insert = "INSERT { <urn:s> <urn:p> ?o } WHERE { %s }";
    return switch (route) {
      case INSERT_DATA -> client.sendUpdate("INSERT DATA { " + triple + " }");
      case DATATYPE -> client.sendUpdate("INSERT DATA { <urn:s> <urn:p> '1'^^<" + escaped + "> }");
      case INSERT_WHERE -> client.sendUpdate(insert.formatted("VALUES ?o { <" + escaped + "> }"));
      case IRI_FUNCTION ->
          client.sendUpdate(insert.formatted("BIND(IRI('" + escaped + "') AS ?o)"));
      case SERVICE ->
          client.sendUpdate(
              insert.formatted(
                  "SERVICE <" + createEchoUrl("result", formatResult(json)) + "> { ?s ?p ?o }"));
      case LOAD -> client.sendUpdate("LOAD <" + createEchoUrl("data.nt", triple) + ">");
      case GRAPH_PARAMETER ->
          client.sendText(
              "POST",
              "/data?graph=" + URLEncoder.encode(iri, StandardCharsets.UTF_8),
              "text/turtle",
              "<urn:s> <urn:p> 1 .");
      case N_TRIPLES -> postDocument("application/n-triples", triple);
      case TURTLE -> postDocument("text/turtle", triple);
      case JSON_LD ->
          postDocument(
              "application/ld+json",
              "{\"@id\":\"urn:s\",\"urn:p\":{\"@value\":\"1\",\"@type\":" + json + "}}");
      case RDF_XML ->
          postDocument(
              "application/rdf+xml",
              "<r:RDF xmlns:r='%s'><r:Bag r:about='%s'/></r:RDF>"
                  .formatted(
                      RDF.uri, iri.codePoints().mapToObj("&#%d;"::formatted).collect(joining())));
    };
  }

  private HttpResponse<String> postDocument(String mediaType, String body) throws Exception {
    return client.sendText("POST", "/data?default", mediaType, body);
  }

  private List<String> selectStatements() throws Exception {
    return client
        .sendQuery("SELECT * { { ?s ?p ?o } UNION { GRAPH ?g { ?s ?p ?o } } }", "format=tsv")
        .body()
        .lines()
        .skip(1)
        .toList();
  }

  private static String formatResult(String jsonString) {
    return "{\"head\":{\"vars\":[\"o\"]},\"results\":{\"bindings\":[{\"o\":{\"type\":\"uri\",\"value\":%s}}]}}"
        .formatted(jsonString);
  }

  private static String createEchoUrl(String fileName, String body) {
    return "http://%s/%s?%s"
        .formatted(
            REMOTE_HOST, fileName, HexFormat.of().formatHex(body.getBytes(StandardCharsets.UTF_8)));
  }

  /** Returns a server that answers with the bytes of its query string, which are hexadecimal. */
  private static HttpServer createRemoteServer() {
    try {
      HttpServer server =
          HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
      server.createContext(
          "/",
          exchange -> {
            try (exchange) {
              exchange.sendResponseHeaders(200, 0);
              exchange
                  .getResponseBody()
                  .write(HexFormat.of().parseHex(exchange.getRequestURI().getQuery()));
            }
          });
      server.start();
      return server;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
