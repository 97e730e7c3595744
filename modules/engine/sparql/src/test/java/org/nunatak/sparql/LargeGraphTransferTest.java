package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.load.scan.GraphTransfers;
import org.nunatak.load.scan.ScanServer;
import org.nunatak.load.shuffle.ShuffleServer;
import org.nunatak.load.write.GraphScanner;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.GraphScope;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.WorkClass;
import org.nunatak.term.TermBatch;

/** The replicas of a graph that fills several ranges read it for the updates of node 0. */
@Timeout(180)
class LargeGraphTransferTest {
  private static final int NODE_COUNT = 3;
  private static final int SUBJECT_COUNT = 300;
  private static final int STATEMENT_COUNT = SUBJECT_COUNT * SUBJECT_COUNT;

  private final List<GraphScanner> scanners = new ArrayList<>();
  private final List<ShuffleServer> shuffleServers = new ArrayList<>();
  private final List<ScanServer> scanServers = new ArrayList<>();
  private TestCluster cluster;

  @BeforeEach
  void loadGraph(@TempDir Path directory) throws InterruptedException {
    cluster =
        new TestCluster(
            directory, NODE_COUNT, DifferentialTest.createSettings(32 << 10), _ -> false);
    for (int index = 0; index < NODE_COUNT; index++) {
      scanners.add(new GraphScanner(cluster.getCluster().getGateway(index)));
      shuffleServers.add(new ShuffleServer(cluster.getWriters(index)));
    }
    cluster.getService(0).setScanServer(startScanServer(0));
    String numbers =
        IntStream.range(0, SUBJECT_COUNT)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(" "));
    runUpdate(
        """
        INSERT { GRAPH <urn:a> { ?s <urn:p> ?o } } WHERE {
          VALUES ?i { %1$s } VALUES ?j { %1$s }
          BIND(IRI(CONCAT('urn:s', STR(?i))) AS ?s) BIND(MD5(CONCAT(STR(?i), '/', STR(?j))) AS ?o) }
        """
            .formatted(numbers));
    runUpdate(
        "INSERT DATA { GRAPH <urn:b> { <urn:old> <urn:p> 1 . <urn:s0> <urn:p> '%s' } }"
            .formatted(selectFirstObject()));
    waitUntilLarge("urn:a");
  }

  @AfterEach
  void stopCluster() {
    scanServers.forEach(ScanServer::close);
    shuffleServers.forEach(ShuffleServer::close);
    scanners.forEach(GraphScanner::close);
    cluster.close();
  }

  @Test
  void replicasReadTheGraphsOfEachOperation() throws InterruptedException {
    startScanServer(1);
    startScanServer(2);
    runOnReplicas("ADD <urn:a> TO <urn:b>");
    assertCounts(Map.of("urn:a", STATEMENT_COUNT, "urn:b", STATEMENT_COUNT + 1));

    // Both graphs are large, and most statements are retracted and added again.
    waitUntilLarge("urn:b");
    runOnReplicas("COPY <urn:a> TO <urn:b>");
    assertCounts(Map.of("urn:a", STATEMENT_COUNT, "urn:b", STATEMENT_COUNT));

    runOnReplicas("MOVE <urn:b> TO <urn:c>");
    assertCounts(Map.of("urn:a", STATEMENT_COUNT, "urn:c", STATEMENT_COUNT));
    assertThat(
            cluster.selectLines(
                "SELECT * { GRAPH <urn:a> { ?s ?p ?o } MINUS { GRAPH <urn:c> { ?s ?p ?o } } }"))
        .isEmpty();

    runOnReplicas(
        "DROP GRAPH <urn:a>; INSERT DATA { GRAPH <urn:a> { <urn:s0> <urn:p> '%s' } }"
            .formatted(selectFirstObject()));
    assertCounts(Map.of("urn:a", 1, "urn:c", STATEMENT_COUNT));

    waitUntilLarge("urn:c");
    long chargedNanos = getReplicaWorkNanos();
    cluster.getService(0).getGraphStore().deleteGraph("urn:c", TestCluster.createOptions());
    assertThat(getReplicaWorkNanos()).isGreaterThan(chargedNanos);
    assertCounts(Map.of("urn:a", 1));
  }

  @Test
  void theUpdatesNodeReadsTheGraphIfAReplicaFails() {
    // Node 2 refuses every request.
    startScanServer(1);
    runUpdate("MOVE <urn:a> TO <urn:b>");
    assertCounts(Map.of("urn:b", STATEMENT_COUNT));
  }

  @Test
  void otherOperationsOfTheRequestAndOtherCommitsCount() {
    startScanServer(1);
    startScanServer(2);
    long snapshot = runUpdate("INSERT DATA { GRAPH <urn:a> { <urn:first> <urn:q> 1 } }");
    runUpdate("INSERT DATA { GRAPH <urn:a> { <urn:second> <urn:r> 1 } }");
    assertFailure(
        "DROP GRAPH <urn:a>",
        TestCluster.createOptions(OptionalLong.of(snapshot), null),
        StoreException.Code.CONFLICT);

    runUpdate("INSERT DATA { GRAPH <urn:a> { <urn:third> <urn:p> 1 } }; COPY <urn:a> TO <urn:b>");
    assertCounts(Map.of("urn:a", STATEMENT_COUNT + 3, "urn:b", STATEMENT_COUNT + 3));
    runUpdate(
        "DROP GRAPH <urn:a>; INSERT { GRAPH <urn:c> { ?s ?p ?o } } WHERE { GRAPH <urn:a> { ?s ?p ?o } }");
    assertCounts(Map.of("urn:b", STATEMENT_COUNT + 3));
  }

  @Test
  void permissionsApply() {
    GraphScope both = new GraphScope(false, false, List.of("urn:a", "urn:b"), List.of());
    GraphScope onlyA = new GraphScope(false, false, List.of("urn:a"), List.of());
    GraphScope onlyB = new GraphScope(false, false, List.of("urn:b"), List.of());
    RequestOptions options = TestCluster.createOptions();
    assertFailure(
        "MOVE <urn:a> TO <urn:b>",
        options.withAccess(new GraphAccess(both, onlyB)),
        StoreException.Code.FORBIDDEN);
    assertFailure(
        "ADD <urn:a> TO <urn:b>",
        options.withAccess(new GraphAccess(both, onlyA)),
        StoreException.Code.FORBIDDEN);
    assertFailure(
        "ADD <urn:a> TO <urn:b>",
        options.withAccess(new GraphAccess(onlyB, onlyB)),
        StoreException.Code.INVALID_INPUT);
    assertCounts(Map.of("urn:a", STATEMENT_COUNT, "urn:b", 2));
  }

  private ScanServer startScanServer(int index) {
    scanServers.add(
        new ScanServer(cluster.getWriters(index), scanners.get(index), shuffleServers.get(index)));
    return scanServers.getLast();
  }

  private String selectFirstObject() {
    return cluster.selectLines("SELECT (MD5('0/0') AS ?o) {}").getFirst().replace("\"", "");
  }

  private void waitUntilLarge(String graphIri) throws InterruptedException {
    long graphId =
        cluster
            .getCluster()
            .getGateway(0)
            .getDictionary()
            .internTerms(TermBatch.fromNodes(List.of(NodeFactory.createURI(graphIri))))[0];
    while (!new GraphTransfers(scanServers.getFirst()).isLargeGraph(graphId)) {
      Thread.sleep(20);
    }
  }

  private long runUpdate(String text) {
    return Futures.await(cluster.getService(0).executeUpdate(text, TestCluster.createOptions()));
  }

  private void runOnReplicas(String text) {
    long chargedNanos = getReplicaWorkNanos();
    runUpdate(text);
    assertThat(getReplicaWorkNanos()).isGreaterThan(chargedNanos);
  }

  private long getReplicaWorkNanos() {
    return IntStream.range(1, NODE_COUNT)
        .mapToLong(index ->
            cluster
                .getCluster()
                .getGateway(index)
                .getBackgroundScheduler()
                .getAccount(WorkClass.LOAD)
                .getChargedNanos())
        .sum();
  }

  private void assertFailure(
      String text, RequestOptions options, StoreException.Code expectedCode) {
    assertThatThrownBy(() -> Futures.await(cluster.getService(0).executeUpdate(text, options)))
        .isInstanceOfSatisfying(
            StoreException.class, failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }

  private void assertCounts(Map<String, Integer> expectedCounts) {
    assertThat(
            cluster.selectLines(
                "SELECT ?g (COUNT(*) AS ?n) { GRAPH ?g { ?s ?p ?o FILTER(BOUND(?o)) } } GROUP BY ?g"))
        .containsExactlyInAnyOrderElementsOf(
            expectedCounts.entrySet().stream()
                .map(entry -> "<%s> %d".formatted(entry.getKey(), entry.getValue()))
                .toList());
  }
}
