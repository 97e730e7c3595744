package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class PatchInputTest {
  @RegisterExtension static final ClusterExtension SOURCE = ClusterExtension.createOpenCluster(1);
  @RegisterExtension static final ClusterExtension TARGET = ClusterExtension.createOpenCluster(2);

  @Test
  void copiesAClusterThroughItsFeed() throws Exception {
    TestClient source = SOURCE.createClient(0);
    TestClient target = TARGET.createClient(1);
    getTimestamp(target.sendUpdate("DROP ALL"));
    String turtle = "_:%s <u:p> 1, 'a\\n\"é'@en, [ <u:p> (1 2) ] .".formatted("b".repeat(250));
    getTimestamp(source.sendText("POST", "/data?default", "text/turtle", turtle));
    long afterTimestamp = 0;
    for (String update :
        List.of(
            "INSERT DATA { GRAPH <u:g> { [] <u:p> 1 } }",
            "DELETE { ?s ?p 1 } INSERT { ?s ?p 3 } WHERE { ?s ?p 1 }",
            "DELETE DATA { <u:absent> <u:p> 1 }",
            "MOVE DEFAULT TO <u:g>")) {
      getTimestamp(source.sendUpdate(update));
      HttpResponse<String> feed = source.sendRequest("GET", "/changes?after=" + afterTimestamp);
      afterTimestamp = getTimestamp(feed);
      getTimestamp(sendPatch(target, feed.body()));
      assertThat(readLines(target, "/export")).isNotEmpty().isEqualTo(readLines(source, "/export"));
    }
  }

  @ParameterizedTest
  @CsvSource({"100, 1", "200000, 1", "200000, 70000"})
  void appliesRowsInOrderAndOncePerKey(int rowCount, int runLength) throws Exception {
    Random random = new Random(1);
    String graphIri = "u:g" + rowCount + "-" + runLength;
    Set<String> expectedLines = new TreeSet<>();
    StringBuilder patch = new StringBuilder("H id <uuid:1> .\nPA \"u\" \"u:\" .\nPD u: .\n");
    for (int row = 0; row < rowCount; row++) {
      String line = "<u:s> <u:p> <u:o/%d> <%s> .".formatted(random.nextInt(rowCount), graphIri);
      boolean isAdd = row / runLength % 2 == 1;
      patch.append(isAdd ? "A " : "D ").append(line).append('\n');
      if (isAdd) {
        expectedLines.add(line);
      } else {
        expectedLines.remove(line);
      }
    }
    TestClient client = TARGET.createClient(0);
    TestClient keyedClient = TARGET.createClient(1).withHeaders("Idempotency-Key", graphIri);
    long timestamp = getTimestamp(sendPatch(keyedClient, patch.toString()));
    assertThat(readLines(client, "/export?graph=" + graphIri))
        .isEqualTo(List.copyOf(expectedLines));

    getTimestamp(client.sendUpdate("DROP ALL"));
    assertThat(getTimestamp(sendPatch(keyedClient, patch.toString()))).isEqualTo(timestamp);
    assertThat(sendPatch(keyedClient, "A <u:s> <u:p> <u:o> .").statusCode()).isEqualTo(422);
    assertThat(readLines(client, "/export")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TX .",
        "TC .",
        "TA .",
        "H id .",
        "X .",
        "<u:s> <u:p> <u:o> .",
        "A <u:s> <u:p> .",
        "D <u:s> <_:p> <u:o> .",
        "A <_:> <u:p> <u:o> .",
        "A <_:s <u:p> <u:o> .",
        "A <s> <u:p> <u:o> .",
        "A <u:s> <u:p> \"x",
        "H id 1 . A <u:s> <u:p> <u:o> ."
      })
  void refusesAnInvalidRowAndAppliesNothing(String row) throws Exception {
    TestClient client = TARGET.createClient(0);
    HttpResponse<String> response =
        sendPatch(client, "TX .\nA <u:refused> <u:p> <u:o> .\nTC .\n" + row);
    assertThat(response.body()).contains("line 4");
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(readLines(client, "/export")).noneMatch(line -> line.contains("u:refused"));
  }

  private static HttpResponse<String> sendPatch(TestClient client, String patch) throws Exception {
    return client.sendText("POST", "/patch", "application/rdf-patch", patch);
  }

  private static List<String> readLines(TestClient client, String target) throws Exception {
    return client.sendRequest("GET", target).body().lines().sorted().toList();
  }

  private static long getTimestamp(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isIn(200, 204);
    return response.headers().firstValueAsLong("Nunatak-Snapshot").orElseThrow();
  }
}
