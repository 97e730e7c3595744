package org.nunatak.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Sends requests whose data exceeds the heap of real node processes, which must keep running. */
@Timeout(600)
class SmallHeapTest {
  @RegisterExtension final ProgramExtension program = new ProgramExtension();

  @Test
  void readsBackLongLiteralsFromOtherNodes() throws Exception {
    startCluster(2);
    // The longest literals are just below the limit of a load.
    loadLiterals(1000, 200_000, 5_500_000);
    assertThat(
            program
                .runSuccessfully(
                    """
                    query() { bin/nunatak query --format csv "$1" | tail -n +2 | tr -d '\\r'; }
                    query 'SELECT * { ?s ?p ?o }' | wc -l
                    query 'SELECT (UCASE(?o) AS ?text) { ?s ?p ?o }' | wc -l
                    query 'SELECT ?s { ?s ?p ?o FILTER(CONTAINS(UCASE(?o), "0A")) }' | wc -l
                    query 'SELECT (SUM(STRLEN(?o)) AS ?length) { ?s ?p ?o }'
                    query 'SELECT ?s { ?s ?p ?o } ORDER BY DESC(?o) OFFSET 997'
                    query 'SELECT (SUBSTR(MAX(?o), 1, 4) AS ?start) { ?s ?p ?o }'
                    bin/nunatak export | wc -l
                    bin/nunatak changes --after 0 | grep -c '^A '
                    bin/nunatak check > /dev/null
                    """)
                .lines())
        .containsExactly(
            "1000",
            "1000",
            "100",
            "221200000",
            "urn:s:2",
            "urn:s:1",
            "urn:s:0",
            "0999",
            "1000",
            "1000");
  }

  @Test
  void refusesExpressionThatHoldsManyLongStrings() throws Exception {
    startCluster(1);
    loadLiterals(1, 0, 4_000_000);
    String sum =
        IntStream.range(0, 80)
            .mapToObj("STRLEN(CONCAT(?o, '%d'))"::formatted)
            .collect(Collectors.joining(" + "));
    assertThat(runFailingQuery("SELECT (%s AS ?sum) { ?s ?p ?o }".formatted(sum)))
        .contains("for the strings that it needs at once");
    assertThat(
            program.runSuccessfully(
                "bin/nunatak query 'SELECT (STRLEN(CONCAT(?o, \"x\")) AS ?n) { ?s ?p ?o }'"))
        .contains("4000001");
  }

  @Test
  void laterOperationFindsComputedTermsThatExceedTheHeap() throws Exception {
    startCluster(1);
    loadLiterals(1000, 200_000, 200_000);
    assertThat(
            program.runSuccessfully(
                """
                bin/nunatak update '
                  INSERT { ?s <urn:upper> ?text } WHERE { ?s <urn:p> ?o BIND(UCASE(?o) AS ?text) };
                  INSERT { ?t <urn:found> true }
                  WHERE { ?s <urn:p> ?o BIND(UCASE(?o) AS ?text) ?t <urn:upper> ?text }' > /dev/null
                bin/nunatak query --format csv 'SELECT (COUNT(*) AS ?n) { ?t <urn:found> true }'
                """))
        .contains("1000");
  }

  @Test
  void joinsConcurrentServiceResponsesThatExceedTheHeap() throws Exception {
    byte[] response =
        IntStream.range(0, 300_000)
            .mapToObj(index ->
                "{'a':{'type':'bnode','value':'b%d'},'b':{'type':'literal','value':'text %d'}}"
                    .formatted(index / 2, index))
            .collect(
                Collectors.joining(
                    ",", "{'results':{'bindings':[", "]},'head':{'vars':['a','b']}}"))
            .replace('\'', '"')
            .getBytes(StandardCharsets.UTF_8);
    HttpServer endpoint =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    endpoint.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, response.length);
            exchange.getResponseBody().write(response);
          }
        });
    endpoint.start();
    try {
      startCluster(1, "--allowed-remote-hosts", "127.0.0.1:" + endpoint.getAddress().getPort());
      assertThat(
              program
                  .runSuccessfully(
                      """
                      seq 4 | xargs -P 4 -I INDEX bin/nunatak query --format csv \
                      'SELECT (COUNT(DISTINCT ?a) AS ?n) { SERVICE <http://127.0.0.1:%d/> { ?a <urn:p> ?b } }'
                      """
                          .formatted(endpoint.getAddress().getPort()))
                  .lines()
                  .filter("150000"::equals))
          .hasSize(4);
    } finally {
      endpoint.stop(0);
    }
  }

  @Test
  void refusesRequestsWhoseParsedFormExceedsTheHeap() throws Exception {
    startCluster(1);
    String namespace = "http://example.org/%s/".formatted("v".repeat(40_000));
    String names = repeatFormat("p:a%d", " ", 20_000);
    assertRefused(
        "/sparql",
        "application/sparql-query",
        "PREFIX p: <%s> ASK { VALUES ?s { %s } }".formatted(namespace, names));
    assertRefused(
        "/sparql",
        "application/sparql-query",
        "BASE <%s> ASK { VALUES ?s { %s } }"
            .formatted(namespace, repeatFormat("<a%d>", " ", 20_000)));
    assertRefused(
        "/sparql",
        "application/sparql-query",
        "PREFIX p: <%s> ASK { %s }"
            .formatted(namespace.repeat(15), repeatFormat("?s ?p p:a%d .", " ", 500)));
    assertRefused(
        "/update",
        "application/sparql-update",
        "PREFIX p: <%s> INSERT DATA { p:s p:p %s }".formatted(namespace, names.replace(' ', ',')));
    assertRefused(
        "/update",
        "application/sparql-update",
        "INSERT DATA { <urn:s> <urn:p> 0%s }".formatted(",1".repeat(5_000_000)));
    assertRefused(
        "/data?default",
        "application/ld+json",
        "{\"@id\":\"urn:s\",\"urn:p\":{\"@list\":[0%s]}}".formatted(",1".repeat(1_000_000)));
    assertRefused(
        "/data?default",
        "application/ld+json",
        "{\"@context\":{\"@vocab\":\"%s\"},%s}"
            .formatted(namespace, repeatFormat("\"a%d\":1", ",", 20_000)));
    // A request below the limit is applied in several batches of terms and of quads.
    String objects = repeatFormat("'" + "x".repeat(50) + "%d'", ",", 120_000);
    assertThat(
            post(
                    "/update",
                    "application/sparql-update",
                    "INSERT DATA { <urn:s> <urn:p> %s }".formatted(objects))
                .statusCode())
        .isEqualTo(204);
    assertThat(
            post("/sparql", "application/sparql-query", "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }")
                .body())
        .contains("\"120000\"");
  }

  @Test
  void storesConcurrentUploadsOfLiteralsAtTheTermLimit() throws Exception {
    program.runSuccessfully(
        "bin/nunatak cluster start --nodes 3 --data-dir my-cluster --base-port $PORT --memory 256m --cores 2");
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<HttpResponse<String>>> responses = new ArrayList<>();
      for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
        int port = program.getBasePort() + nodeIndex;
        String line = "<urn:s> <urn:p> \"%d " + nodeIndex + "acgt".repeat(925_000) + "\" .";
        responses.add(
            clients.submit(() ->
                post(
                    port, "/data?default", "application/n-triples", repeatFormat(line, "\n", 12))));
      }
      for (Future<HttpResponse<String>> response : responses) {
        assertThat(response.get().statusCode()).as(response.get().body()).isEqualTo(204);
      }
    }

    assertThat(program.runSuccessfully("bin/nunatak check")).contains("36 statements");
  }

  @Test
  void refusesLongBasesAndWideSortsThatExceedTheHeap() throws Exception {
    startCluster(1);
    String base = "http://example.org/%s/".formatted("v".repeat(30_000));
    assertRefused(
        "/sparql",
        "application/sparql-query",
        "BASE <%s> ASK { ?s <urn:p> 1 FILTER(?s IN (%s)) }"
            .formatted(base, repeatFormat("IRI('%d')", ",", 3000)));
    assertRefused(
        "/data?default",
        "text/turtle",
        "BASE <%s> %s".formatted(base, repeatFormat("PREFIX p%1$d: <%1$d>", "\n", 20_000)));
    assertRefused(
        "/data?default",
        "text/turtle",
        "BASE <%s> <s> <p> %s 1 %s ."
            .formatted(base.repeat(40), "[ <p> ".repeat(200), "]".repeat(200)));
    assertRefused(
        "/sparql",
        "application/sparql-query",
        "SELECT * { VALUES ?a { %1$s } VALUES ?b { %1$s } VALUES (%2$s) { (%3$s) } } ORDER BY ?a LIMIT 16000"
            .formatted(
                repeatFormat("%d", " ", 200), repeatFormat("?v%d", " ", 1500), "1 ".repeat(1500)));

    String query =
        "BASE <http://example.org/%s> ASK { <../s> ?p ?o }".formatted("a/".repeat(2_000_000));
    assertThat(post("/sparql", "application/sparql-query", query).statusCode()).isEqualTo(200);
  }

  private static String repeatFormat(String format, String separator, int count) {
    return IntStream.range(0, count)
        .mapToObj(format::formatted)
        .collect(Collectors.joining(separator));
  }

  private void assertRefused(String path, String mediaType, String body) throws Exception {
    HttpResponse<String> response = post(path, mediaType, body);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(413);
  }

  private HttpResponse<String> post(String path, String mediaType, String body) throws Exception {
    return post(program.getBasePort(), path, mediaType, body);
  }

  private static HttpResponse<String> post(int port, String path, String mediaType, String body)
      throws Exception {
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return client.send(
          HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
              .header("Content-Type", mediaType)
              .POST(HttpRequest.BodyPublishers.ofString(body))
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  private void startCluster(int nodeCount, String... options) throws Exception {
    program.runSuccessfully(
        "bin/nunatak cluster start --nodes %d --data-dir my-cluster --base-port $PORT"
                .formatted(nodeCount)
            + " --memory 400m --cores 2 --replication-factor 1 "
            + String.join(" ", options));
  }

  private String runFailingQuery(String text) throws Exception {
    return program.runFailing("bin/nunatak query \"%s\"".formatted(text));
  }

  /** Loads literals of {@code length}, but every 250th of {@code maxLength}. */
  private void loadLiterals(int count, int length, int maxLength)
      throws IOException, InterruptedException {
    try (Writer writer = Files.newBufferedWriter(program.getDirectory().resolve("long.nt"))) {
      for (int index = 0; index < count; index++) {
        String text = "acgt".repeat((index % 250 == 0 ? maxLength : length) / 4 - 1);
        writer.write("<urn:s:%d> <urn:p> \"%04d%s\" .\n".formatted(index, index, text));
      }
    }
    program.runSuccessfully("bin/nunatak load long.nt");
  }
}
