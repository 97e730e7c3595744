package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.snapshot.CommitHistory;

/** A replacement conflicts alike whether it fits a log record or is committed like a load. */
@Timeout(180)
class ReplacementConflictTest {
  private static final int LARGE_COUNT = 30_000;

  /**
   * A PUT of {@link #LARGE_COUNT} blank nodes holds 47 MB. It compares them only within 30% of the
   * shared memory, which is 115 MB of this heap, but as little as 49 MB of the default one.
   */
  private static final long NODE_HEAP_BYTES = 768 << 20;

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      ClusterExtension.createOpenCluster(1)
          .withCollectedHistory()
          .withNodeHeapBytes(NODE_HEAP_BYTES)
          .withSetting("max-log-size", "1m");

  @ParameterizedTest
  @ValueSource(ints = {10, LARGE_COUNT})
  void abortsOnlyTheRetractionsOfWhatItKept(int statementCount) throws Exception {
    String graph = "urn:kept" + statementCount;
    putGraph(graph, statementCount);
    long base =
        getSnapshot(
            CLUSTER
                .createClient(0)
                .sendUpdate(
                    "INSERT DATA { GRAPH <%s-other> { <urn:s> <urn:p> 7 } }".formatted(graph)));
    long replaced = putGraph(graph, statementCount);

    assertThat(deleteStatement(graph, 7, base)).isEqualTo(409);
    assertThat(
            CLUSTER
                .createClient(0)
                .sendUpdate("DROP GRAPH <%s>".formatted(graph), "snapshot=" + base)
                .statusCode())
        .isEqualTo(409);
    assertThat(deleteStatement(graph, -1, base)).isEqualTo(204);
    assertThat(deleteStatement(graph + "-other", 7, base)).isEqualTo(204);
    assertThat(deleteStatement(graph, 7, replaced)).isEqualTo(204);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, LARGE_COUNT})
  void changesOnlyTheBlankNodesThatDiffer(int nodeCount) throws Exception {
    String path = "/data?graph=urn:blank" + nodeCount;
    String document =
        IntStream.range(0, nodeCount)
            .mapToObj("<urn:s> <urn:p> [ <urn:q> %d ] .\n"::formatted)
            .collect(Collectors.joining());
    TestClient client = CLUSTER.createClient(0);
    long base = getSnapshot(client.sendText("PUT", path, "text/turtle", document));

    getSnapshot(client.sendText("PUT", path, "text/turtle", document.replace(" 7 ", " -7 ")));

    assertThat(client.sendRequest("GET", "/changes?after=" + base).body().lines())
        .filteredOn(line -> line.startsWith("A ") || line.startsWith("D "))
        .hasSize(4);
  }

  @Test
  void abortsALargeRetraction() throws Exception {
    long base = putGraph("urn:large", 2 * LARGE_COUNT);
    putGraph("urn:large", 2 * LARGE_COUNT);

    assertThat(
            CLUSTER
                .createClient(0)
                .sendUpdate("DROP GRAPH <urn:large>", "snapshot=" + base)
                .statusCode())
        .isEqualTo(409);
  }

  @Test
  void abortsAfterTheLogHasReleasedItAndTheNodeHasRestarted() throws Exception {
    long base = putGraph("urn:released", LARGE_COUNT);
    long replaced = putGraph("urn:released", LARGE_COUNT);
    CommitHistory commits = CLUSTER.getCluster().getNode(0).getGateway().getCommitHistory();
    long position =
        CLUSTER
            .getCluster()
            .getNode(0)
            .getGateway()
            .getTimelines()
            .getTimeline()
            .toPosition(replaced);
    for (int index = 0;
        !commits.readPage(position - 1, position).join().entries().isEmpty();
        index++) {
      // A much longer term would bypass the log.
      CLUSTER
          .createClient(0)
          .sendUpdate(
              "INSERT DATA { <urn:s> <urn:text> '%d %s' }".formatted(index, "x".repeat(10_000)));
    }
    CLUSTER.getCluster().stopNode(0);
    CLUSTER.getCluster().startNodes(0);

    assertThat(deleteStatement("urn:released", 7, base)).isEqualTo(409);
  }

  private static long putGraph(String graph, int statementCount) throws Exception {
    String document =
        IntStream.range(0, statementCount)
            .mapToObj("<urn:s> <urn:p> %d .\n"::formatted)
            .collect(Collectors.joining());
    return getSnapshot(
        CLUSTER.createClient(0).sendText("PUT", "/data?graph=" + graph, "text/turtle", document));
  }

  private static int deleteStatement(String graph, int object, long baseSnapshot) throws Exception {
    return CLUSTER
        .createClient(0)
        .sendUpdate(
            "DELETE DATA { GRAPH <%s> { <urn:s> <urn:p> %d } }".formatted(graph, object),
            "snapshot=" + baseSnapshot)
        .statusCode();
  }

  private static long getSnapshot(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isBetween(200, 204);
    return response.headers().firstValueAsLong("Nunatak-Snapshot").orElseThrow();
  }
}
