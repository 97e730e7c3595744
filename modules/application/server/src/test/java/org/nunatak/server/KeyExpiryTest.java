package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Keyed requests at the end of the retention period. */
@Timeout(120)
class KeyExpiryTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      ClusterExtension.createOpenCluster(1).withSetting("retention", "6s");

  @ParameterizedTest
  @CsvSource({
    "/data?graph=urn:slow, text/turtle, [] <urn:upload> 1 ., urn:upload",
    "/update, application/sparql-update, INSERT DATA { GRAPH <urn:slow> { [] <urn:update> 1 } }, urn:update"
  })
  void aRetryThatOutlastsTheRetentionGetsTheFirstOutcome(
      String target, String mediaType, String body, String predicate) throws Exception {
    HttpResponse<String> first = createClient(predicate).sendText("POST", target, mediaType, body);

    String retry;
    try (Socket socket = sendHead(target, mediaType, predicate, body.length())) {
      waitUntilReleased(getSnapshot(first));
      socket.getOutputStream().write(body.getBytes(StandardCharsets.UTF_8));
      retry = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }

    assertThat(retry)
        .startsWith("HTTP/1.1 " + first.statusCode())
        .containsIgnoringCase("Nunatak-Snapshot: " + getSnapshot(first) + "\r\n");
    assertThat(
            CLUSTER
                .createClient(0)
                .selectRows("SELECT ?o { GRAPH ?g { ?s <%s> ?o } }".formatted(predicate)))
        .hasSize(1);
  }

  @Test
  void aRetriedGraphStoreWriteDoesNotNeedItsBaseSnapshot() throws Exception {
    TestClient client = CLUSTER.createClient(0);
    long base =
        getSnapshot(
            client.sendText("PUT", "/data?graph=urn:edited", "text/turtle", "<urn:s> <urn:p> 1 ."));
    String target = "/data?graph=urn:edited&snapshot=" + base;
    client.sendUpdate("INSERT DATA { <urn:later> <urn:p> 1 }");
    // The open snapshot keeps the log, and with it the key, but not the earlier base snapshot.
    try (var _ =
        CLUSTER.getCluster().getNode(0).getGateway().openSnapshot(Duration.ofMinutes(1)).join()) {
      HttpResponse<String> first =
          createClient("edit").sendText("PUT", target, "text/turtle", "<urn:s> <urn:p> 2 .");
      waitUntilCollected(base);

      HttpResponse<String> retry =
          createClient("edit").sendText("PUT", target, "text/turtle", "<urn:s> <urn:p> 2 .");

      assertThat(retry.statusCode()).as(retry.body()).isEqualTo(204);
      assertThat(getSnapshot(retry)).isEqualTo(getSnapshot(first));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "/data?default&, text/turtle, <urn:s> <urn:based> 1 .",
    "/update?, application/sparql-update, INSERT DATA { <urn:s> <urn:based> 1 }"
  })
  void anInsertNeedsTheSnapshotThatItNames(String target, String mediaType, String body)
      throws Exception {
    TestClient client = CLUSTER.createClient(0);
    long timestamp = getSnapshot(client.sendQuery("ASK { ?s ?p ?o }"));
    waitUntilCollected(timestamp);

    assertThat(
            client.sendText("POST", target + "snapshot=" + timestamp, mediaType, body).statusCode())
        .isEqualTo(410);
    assertThat(
            client
                .sendText("POST", target + "snapshot=" + (timestamp + 999_999_999), mediaType, body)
                .statusCode())
        .isEqualTo(400);
    assertThat(client.selectRows("SELECT ?o { ?s <urn:based> ?o }")).isEmpty();
  }

  @Test
  void anExpiredKeyAddsNothingToTheGraphThatItCreated() throws Exception {
    HttpResponse<String> first =
        createClient("job").sendText("POST", "/data", "text/turtle", "<urn:first> <urn:job> 1 .");
    waitUntilReleased(getSnapshot(first));

    HttpResponse<String> second =
        createClient("job").sendText("POST", "/data", "text/turtle", "<urn:second> <urn:job> 1 .");

    assertThat(second.statusCode()).as(second.body()).isEqualTo(422);
    assertThat(CLUSTER.createClient(0).selectRows("SELECT ?s { GRAPH ?g { ?s <urn:job> ?o } }"))
        .containsExactly("urn:first");
  }

  private static Socket sendHead(String target, String mediaType, String key, int contentLength)
      throws IOException {
    URI uri = URI.create(CLUSTER.getCluster().getUrl(0));
    Socket socket = new Socket(uri.getHost(), uri.getPort());
    OutputStream output = socket.getOutputStream();
    output.write(
        "POST %s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Type: %s\r\nIdempotency-Key: %s\r\nContent-Length: %d\r\n\r\n"
            .formatted(target, mediaType, key, contentLength)
            .getBytes(StandardCharsets.UTF_8));
    return socket;
  }

  /** The log is released at checkpoints, and so lags behind the watermark by a few positions. */
  private static void waitUntilReleased(long timestamp) throws Exception {
    waitUntilCollected(timestamp + 10);
  }

  /** {@code /status} has the leader's watermark, which the node's replica applies later. */
  private static void waitUntilCollected(long timestamp) throws Exception {
    ObjectMapper mapper = new ObjectMapper();
    while (mapper
            .readTree(CLUSTER.createClient(0).sendRequest("GET", "/session").body())
            .path("oldestSnapshot")
            .asLong()
        <= timestamp) {
      Thread.sleep(50);
    }
  }

  private static TestClient createClient(String key) {
    return CLUSTER.createClient(0).withHeaders("Idempotency-Key", key);
  }

  private static long getSnapshot(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isBetween(200, 204);
    return response.headers().firstValueAsLong("Nunatak-Snapshot").orElseThrow();
  }
}
