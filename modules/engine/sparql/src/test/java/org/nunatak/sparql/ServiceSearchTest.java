package org.nunatak.sparql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.protocol.ClusterSettings;

/** {@code bif:contains} in and beside a SERVICE whose endpoint is another cluster. */
class ServiceSearchTest {
  private static TestCluster localCluster;
  private static TestCluster remoteCluster;
  private static HttpServer server;

  @BeforeAll
  static void startClusters(@TempDir Path localDirectory, @TempDir Path remoteDirectory)
      throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", ServiceSearchTest::answerQuery);
    server.start();
    int port = server.getAddress().getPort();
    localCluster =
        new TestCluster(localDirectory, 1, ClusterSettings.DEFAULTS, url -> url.getPort() == port);
    localCluster.runUpdate(
        "INSERT DATA { :shared :label 'red kinase' . :local :label 'blue kinase' }");
    remoteCluster = new TestCluster(remoteDirectory, 1);
    remoteCluster.runUpdate(
        """
        INSERT DATA {
          :x :name 'red kinase' . :remote :name 'new gene' GRAPH :g { :x :name 'red kinase' } }
        """);
  }

  @AfterAll
  static void stopClusters() {
    localCluster.close();
    server.stop(0);
    remoteCluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?s :label ?t REMOTE { ?t <bif:contains> "kinase" } | :shared
          REMOTE { ?t <bif:contains> "kinase" } ?s :label ?t | :shared
          ?s :label ?t MINUS { REMOTE { ?t <bif:contains> "kinase" } } | :local
          ?s :label ?t FILTER EXISTS { REMOTE { ?t <bif:contains> "kinase" } } | :shared
          ?s :label ?t REMOTE { GRAPH ?g { ?t <bif:contains> "kinase" } } | :shared
          ?s :label ?t REMOTE { ?t <bif:contains> "kinase" OPTIONAL { ?x :name ?t } } | :shared
          ?s :label ?t REMOTE { SELECT ?t { ?t <bif:contains> "kinase" } } | :shared
          ?s :label ?t FILTER EXISTS { REMOTE { ?t <bif:contains> "kinase" . :x :name+ ?name BIND(STRLEN(?t) AS ?length) } } | :shared
          ?s :label ?t FILTER EXISTS { REMOTE { SELECT ?t { ?t <bif:contains> "kinase" } LIMIT 9 } } | :shared
          ?s :label ?t FILTER EXISTS { REMOTE { SELECT DISTINCT ?t { ?t <bif:contains> "kinase" } LIMIT 9 } } | :shared
          ?s :label ?t FILTER EXISTS { REMOTE { { SELECT DISTINCT ?t { OPTIONAL { ?x :name ?t } } } { ?t <bif:contains> "kinase" } } } | :shared
          ?s :label ?t FILTER EXISTS { REMOTE { SELECT ?t { { ?t <bif:contains> "kinase" } UNION { } } GROUP BY ?t HAVING(COUNT(*) = 2) } } | :shared
          ?s :label ?t FILTER EXISTS { REMOTE { OPTIONAL { ?t <bif:contains> "kinase" BIND(1 AS ?hit) } FILTER(!BOUND(?hit)) } } | :local
          ?s :label ?t FILTER EXISTS { REMOTE { FILTER NOT EXISTS { ?t <bif:contains> "kinase" } } } | :local
          ?s :label ?t FILTER EXISTS { REMOTE { { SELECT ?t { VALUES ?t { "blue kinase" } } LIMIT 9 } ?t <bif:contains> "kinase" } } | :local
          REMOTE { ?s :name ?t } MINUS { ?t <bif:contains> "gene" } | :x
          REMOTE { ?s :name ?t } { SELECT DISTINCT ?t { ?t <bif:contains> "gene" } } | :remote
          """)
  void findsExpectedSubject(String pattern, String expectedSubject) {
    String service = "SERVICE <http://127.0.0.1:%d/>".formatted(server.getAddress().getPort());

    assertThat(
            localCluster.selectLines(
                "SELECT ?s { %s }".formatted(pattern.replace("REMOTE", service))))
        .containsExactly(expectedSubject);
  }

  private static void answerQuery(HttpExchange exchange) throws IOException {
    try (exchange) {
      String form = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      String query = URLDecoder.decode(form.substring("query=".length()), UTF_8);
      byte[] body = remoteCluster.runQuery(query, ResultFormat.JSON, TestCluster.createOptions());
      exchange.getResponseHeaders().add("Content-Type", ResultFormat.JSON.getMediaType());
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
