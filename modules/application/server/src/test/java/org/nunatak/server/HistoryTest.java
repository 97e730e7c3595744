package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(300)
class HistoryTest {
  private static final Pattern PATCH_HEADERS =
      Pattern.compile("H time \"(.*)\"\\^\\^<.*#dateTime> \\.\nH user \"(.*)\" \\.\nTX");

  @RegisterExtension
  static final ClusterExtension CLUSTER = ClusterExtension.createSecuredCluster(3);

  @Test
  void reportsTheTimeAndTheUserOfEachCommit() throws Exception {
    Instant start = readSeparatingTime();
    CLUSTER.createClient(0, "write").sendUpdate("INSERT DATA { GRAPH <u:g> { <u:s> <u:p> 1 } }");
    CLUSTER.createClient(1, "admin").sendUpdate("DROP GRAPH <u:g>");
    Instant end = readSeparatingTime();

    String patch =
        CLUSTER.createClient(2, "read").sendRequest("GET", "/changes?after=" + start).body();
    assertThat(PATCH_HEADERS.matcher(patch).results().map(headers -> headers.group(2)))
        .containsExactly("write", "admin");
    assertThat(
            PATCH_HEADERS.matcher(patch).results().map(headers -> Instant.parse(headers.group(1))))
        .allSatisfy(time -> assertThat(time).isBetween(start, end));
  }

  @Test
  void readsAndRevertsToTheSnapshotOfATime() throws Exception {
    TestClient client = CLUSTER.createClient(1, "write");
    String query = "SELECT ?o { GRAPH <u:h> { ?s ?p ?o } }";
    client.sendText("PUT", "/data?graph=u:h", "text/turtle", "<u:s> <u:p> <u:old> .");
    Instant time = readSeparatingTime();
    client.sendText("PUT", "/data?graph=u:h", "text/turtle", "<u:s> <u:p> <u:new> .");

    assertHasOldObject(client.sendQuery(query, "snapshot=" + time));
    assertHasOldObject(client.sendRequest("GET", "/export?snapshot=" + time));
    assertHasOldObject(
        client.sendRequest(
            "GET", "/data?graph=u:h&snapshot=" + time.atOffset(ZoneOffset.ofHours(2))));
    assertThat(client.sendRequest("POST", "/revert?graph=u:h&to=" + time).statusCode())
        .isEqualTo(200);
    assertHasOldObject(client.sendQuery(query));
  }

  @Test
  void aRevertWithoutEffectHasItsOwnTimestamp() throws Exception {
    TestClient client = CLUSTER.createClient(1, "write");
    client.sendText("PUT", "/data?graph=u:reverted", "text/turtle", "<u:s> <u:p> <u:o> .");
    Instant time = readSeparatingTime();
    client.sendText("PUT", "/data?graph=u:foreign", "text/turtle", "<u:s> <u:p> <u:o> .");

    String timestamp =
        client
            .sendRequest("POST", "/revert?graph=u:reverted&to=" + time)
            .headers()
            .firstValue("Nunatak-Snapshot")
            .orElseThrow();

    assertThat(client.sendRequest("POST", "/undo?commit=" + timestamp).body())
        .startsWith("no statement changed");
  }

  @ParameterizedTest
  @CsvSource({
    "2001-01-01T00:00:00Z, 410, before the retained history",
    "2999-01-01T00:00:00Z, 400, in the future",
    "2001-01-01T00:00:00, 400, a time with its zone",
    "-999999999-01-01T00:00:00Z, 400, a time with its zone",
    "-1, 400, a non-negative integer"
  })
  void refusesATimeWithoutASnapshot(String time, int expectedStatus, String expectedText)
      throws Exception {
    HttpResponse<String> response =
        CLUSTER.createClient(0, "read").sendRequest("GET", "/export?snapshot=" + time);
    assertThat(response.body()).contains(expectedText);
    assertThat(response.statusCode()).isEqualTo(expectedStatus);
  }

  private static void assertHasOldObject(HttpResponse<String> response) {
    assertThat(response.body()).contains("u:old").doesNotContain("u:new");
  }

  /** Returns a time in a millisecond in which nothing commits. */
  private static Instant readSeparatingTime() throws InterruptedException {
    Thread.sleep(2);
    Instant time = Instant.now();
    Thread.sleep(2);
    return time;
  }
}
