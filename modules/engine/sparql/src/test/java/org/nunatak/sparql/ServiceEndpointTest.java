package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.runtime.StoreException;

/** SERVICE against endpoints with fixed responses, of which some are faulty. */
class ServiceEndpointTest {
  private static TestCluster cluster;
  private static HttpServer server;

  /** Has a port that refuses connections. */
  private static Socket boundSocket;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws IOException {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    boundSocket = new Socket();
    boundSocket.bind(address);
    server = HttpServer.create(address, 0);
    server.start();
    List<Integer> ports = List.of(server.getAddress().getPort(), boundSocket.getLocalPort());
    cluster =
        new TestCluster(
            directory, 1, ClusterSettings.DEFAULTS, url -> ports.contains(url.getPort()));
    serveSolution("/active", "\"year\":{\"type\":\"literal\",\"value\":\"1999\"}");
    cluster.runUpdate(
        expandUrls(
            """
            INSERT DATA {
              :a :endpoint <URL/active> ; :topic :drugs ; :covers 1, 2, 3 .
              :b :endpoint <URL/retired> ; :status :retired .
              :d0 a :Drug ; :source <URL/active> . :d1 a :Drug . :d2 a :Drug . :d3 a :Drug
            }
            """));
  }

  @AfterAll
  static void stopServers() throws IOException {
    cluster.close();
    server.stop(0);
    boundSocket.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "VALUES ?e { <URL/active> <URL/active?2> } SERVICE SILENT ?e { ?s :year ?year }",
        "VALUES ?e { <URL/active> <URL/active?2> } SERVICE ?e { ?s :year ?year }",
        "SERVICE SILENT ?e { ?s :year ?year } VALUES ?e { <URL/active> <URL/active?2> }"
      })
  void callFollowsEveryPatternThatCanBindItsEndpoint(String pattern) {
    assertThat(
            selectLines(
                "SELECT (COUNT(?year) AS ?count) { ?s a :Drug OPTIONAL { ?s :source ?e } %s }"
                    .formatted(pattern)))
        .containsExactly("7");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "?s :endpoint ?e ; :covers ?n . CALL",
        "?s :covers ?n { ?s :endpoint ?e } { CALL FILTER(?year != 0) }",
        "{ SELECT ?e { ?s :endpoint ?e ; :covers ?n } } CALL",
        "?s :endpoint ?e OPTIONAL { ?s :topic ?t } FILTER(BOUND(?t)) CALL",
        "{ ?s :endpoint ?e OPTIONAL { ?s :topic ?t } FILTER(BOUND(?t)) } CALL",
        "{ ?s :endpoint ?e BIND(STR(?e) AS ?url) FILTER(STRENDS(?url, 'active')) } CALL",
        "?s :endpoint ?url BIND(IRI(STR(?url)) AS ?e) FILTER(?e != <URL/retired>) CALL",
        "?s :endpoint ?e MINUS { ?s :status :retired } CALL",
        "?s :endpoint ?e ; :covers ?n { CALL } UNION { ?s :absent ?year }",
        "?s :endpoint ?e ; :covers ?n . CALL CALL",
        "?s :endpoint ?e ; :covers ?n . CALL { ?s :covers ?m OPTIONAL { ?s :topic ?t } }",
        "CALL OPTIONAL { ?year :absent ?x } :a :endpoint ?e",
        "CALL { :a :endpoint ?e . CALL OPTIONAL { ?year :absent ?x } }",
        "?s :endpoint ?e ; :covers ?n FILTER EXISTS { SERVICE ?e { :drug :year ?y } } BIND('1999' AS ?year)",
        ":a :endpoint ?e OPTIONAL { CALL CALL }"
      })
  void callsOnlyTheEndpointsThatTheQuerySelects(String pattern) {
    String group = pattern.replace("CALL", "SERVICE ?e { :drug :year ?year }");
    assertThat(selectLines("SELECT DISTINCT ?year { %s }".formatted(group)))
        .containsExactly("\"1999\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BIND(<URL/active> AS ?f) CALL",
        ":a :endpoint ?f . CALL",
        ":a :endpoint ?url BIND(IRI(STR(?url)) AS ?f) CALL",
        "SELECT DISTINCT ?e { :a :endpoint ?f . CALL }"
      })
  void callFollowsAGroupThatBindsTheEndpointOfItsOwnService(String pattern) {
    String group =
        pattern.replace("CALL", "SERVICE ?f { :drug :year 1999 } BIND(IRI(STR(?f)) AS ?e)");
    assertThat(
            selectLines(
                "SELECT (COUNT(?year) AS ?count) { ?s a :Drug OPTIONAL { ?s :source ?e } { %s } SERVICE SILENT ?e { ?s :year ?year } }"
                    .formatted(group)))
        .containsExactly("4");
  }

  @Test
  void groupThatBindsItsEndpointInOneBranchFollowsALaterServiceThatBindsIt() {
    String url = "http://127.0.0.1:%d/active".formatted(server.getAddress().getPort());
    serveSolution("/registry", "f", "\"f\":{\"type\":\"uri\",\"value\":\"%s\"}".formatted(url));
    assertThat(
            selectLines(
                """
                SELECT (COUNT(?year) AS ?count) {
                  VALUES (?s ?e) { (:a <URL/registry>) }
                  { ?s :endpoint ?f } UNION { SERVICE ?f { :drug :year ?year } }
                  SERVICE ?e { :registry :endpoint ?f }
                }
                """))
        .containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"FILTER EXISTS { CALL }", "OPTIONAL { CALL }", "CALL"})
  void earlierServiceDoesNotBringItsEndpointIntoScope(String pattern) {
    String query =
        "SELECT * { { ?s :absent ?x CALL } UNION { ?s a :Drug } %s }"
            .formatted(pattern)
            .replace("CALL", "SERVICE SILENT ?e { ?s :year ?year }");
    assertThatThrownBy(() -> selectLines(query)).hasMessageContaining("?e is not in scope");
  }

  @Test
  void silentDoesNotCallAnUnreachableEndpointForEachSubstitutedValue() {
    AtomicInteger callCount = new AtomicInteger();
    Headers headers = Headers.of("Location", "http://127.0.0.1:" + boundSocket.getLocalPort());
    server.createContext(
        "/unreachable",
        exchange -> {
          callCount.incrementAndGet();
          HttpHandlers.of(307, headers, "").handle(exchange);
        });
    assertThat(
            selectLines(
                "SELECT ?n { :a :covers ?n FILTER EXISTS { SERVICE SILENT <URL/unreachable> { ?s :year ?year FILTER(?year > ?n) } } }"))
        .hasSize(3);
    assertThat(callCount).hasValue(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '→',
      quoteCharacter = '`',
      textBlock =
          """
          /*"*/"year" → {},
          '"' → {},
          "year" → 1;1;
          """)
  void lenientJsonReservesMemoryForEachValue(String name, String element) {
    serveSolution("/dense", "%s:[%s 1]".formatted(name, element.repeat(4_000_000)));
    try {
      assertThatThrownBy(() -> selectLines("SELECT * { SERVICE <URL/dense> { ?s :year ?year } }"))
          .hasFieldOrPropertyWithValue("code", StoreException.Code.LIMIT_EXCEEDED);
    } finally {
      server.removeContext("/dense");
    }
  }

  @Test
  void longEndpointReservesMemoryForItsCopies(@TempDir Path directory) {
    try (TestCluster smallCluster =
        new TestCluster(directory, 1, ClusterSettings.DEFAULTS, _ -> false, 16 << 20)) {
      smallCluster.runUpdate(
          "INSERT DATA { :long :endpoint <urn:%s> . :short :endpoint <urn:a> }"
              .formatted("a".repeat(1 << 20)));
      String query =
          "SELECT (COUNT(*) AS ?n) { %s :endpoint ?e SERVICE SILENT ?e { :drug :year ?year } }";

      assertThat(smallCluster.selectLines(query.formatted(":short"))).hasSize(1);
      assertThatThrownBy(() -> smallCluster.selectLines(query.formatted(":long")))
          .hasMessageContaining("exceeds its memory limit");
    }
  }

  /** A query keeps the failure of each endpoint of a SERVICE SILENT. */
  @ParameterizedTest
  @ValueSource(strings = {"urn:", "URL/|"})
  void failureAbbreviatesALongEndpoint(String prefix) {
    assertThatThrownBy(() ->
            selectLines(
                "SELECT * { SERVICE <%s%s> { ?s ?p ?o } }".formatted(prefix, "a".repeat(100_000))))
        .message()
        .startsWith("the request to")
        .hasSizeLessThan(3000);
  }

  @Test
  void acceptsLenientJson() {
    serveSolution("/lenient", "year: {'type': 'literal'; 'value': '1999'} /* comment */");
    assertThat(selectLines("SELECT ?year { SERVICE <URL/lenient> { :drug :year ?year } }"))
        .containsExactly("\"1999\"");
  }

  private static void serveSolution(String path, String members) {
    serveSolution(path, "year", members);
  }

  private static void serveSolution(String path, String variableName, String members) {
    server.createContext(
        path,
        HttpHandlers.of(
            200,
            Headers.of("Content-Type", ResultFormat.JSON.getMediaType()),
            "{\"head\":{\"vars\":[\"%s\"]},\"results\":{\"bindings\":[{%s}]}}"
                .formatted(variableName, members)));
  }

  private static List<String> selectLines(String query) {
    return cluster.selectLines(expandUrls(query));
  }

  private static String expandUrls(String text) {
    return text.replace("<URL", "<http://127.0.0.1:" + server.getAddress().getPort());
  }
}
