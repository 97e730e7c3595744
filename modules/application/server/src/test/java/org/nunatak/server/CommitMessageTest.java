package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(300)
class CommitMessageTest {
  @RegisterExtension static final ClusterExtension CLUSTER = ClusterExtension.createOpenCluster(2);

  private final TestClient client = CLUSTER.createClient(1);

  @Test
  void storesTheMessageOfEachKindOfWrite() throws Exception {
    String largeDocument =
        IntStream.range(0, 60_000)
            .mapToObj(index -> "<u:s> <u:p> %d .\n".formatted(index))
            .collect(Collectors.joining());

    long first =
        checkMessage(
            "update", writer -> writer.sendUpdate("INSERT DATA { GRAPH <u:g> { <u:s> <u:p> 1 } }"));
    checkMessage(
        "modify", writer -> writer.sendUpdate("WITH <u:g> INSERT { ?s ?p 2 } WHERE { ?s ?p 1 }"));
    checkMessage(
        "patch",
        writer ->
            writer.sendText("POST", "/patch", "application/rdf-patch", "A <u:s> <u:p> 3 <u:g> ."));
    checkMessage(
        "large upload",
        writer -> writer.sendText("PUT", "/data?graph=u:large", "text/turtle", largeDocument));
    long copy = checkMessage("copy", writer -> writer.sendUpdate("COPY <u:large> TO <u:copy>"));
    checkMessage("undo", writer -> writer.sendRequest("POST", "/undo?commit=" + copy));
    checkMessage("revert", writer -> writer.sendRequest("POST", "/revert?graph=u:g&to=" + first));
    assertThat(readFeed(getTimestamp(client.sendUpdate("INSERT DATA { <u:s> <u:p> 9 }"))))
        .contains("H user")
        .doesNotContain("H message");
  }

  @Test
  void decodesPercentEscapesAndEscapesTheFeed() throws Exception {
    HttpResponse<String> response =
        client
            .withHeaders("Nunatak-Message", "50% of a+b, \"%C3%A9\"%0ATC .%24")
            .sendUpdate("INSERT DATA { <u:text> <u:p> 1 }");

    assertThat(readFeed(getTimestamp(response)))
        .contains("H message \"50% of a+b, \\\"é\\\"\\nTC .$\" .\n");
  }

  @Test
  void refusesAnInvalidMessageAndAppliesNothing() throws Exception {
    for (String message : List.of("x".repeat(2001), "%1B[2J", "%FF")) {
      assertThat(
              client
                  .withHeaders("Nunatak-Message", message)
                  .sendUpdate("INSERT DATA { <u:refused> <u:p> 1 }")
                  .statusCode())
          .isEqualTo(400);
    }
    assertThat(client.sendRequest("GET", "/export").body()).doesNotContain("u:refused");
  }

  private interface Write {
    HttpResponse<String> sendWrite(TestClient writer) throws Exception;
  }

  private long checkMessage(String message, Write write) throws Exception {
    long timestamp = getTimestamp(write.sendWrite(client.withHeaders("Nunatak-Message", message)));
    assertThat(readFeed(timestamp).lines().filter(line -> line.startsWith("H message")))
        .containsExactly("H message \"" + message + "\" .");
    return timestamp;
  }

  private String readFeed(long timestamp) throws Exception {
    return client
        .sendRequest("GET", "/changes?after=%d&snapshot=%d".formatted(timestamp - 1, timestamp))
        .body();
  }

  private static long getTimestamp(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isIn(200, 201, 204);
    return response.headers().firstValueAsLong("Nunatak-Snapshot").orElseThrow();
  }
}
