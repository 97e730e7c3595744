package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.gateway.context.ReadCopies;
import org.nunatak.node.LocalCluster;
import org.nunatak.query.distributed.DistributionMode;
import org.nunatak.query.distributed.StageCoordinator;
import org.nunatak.runtime.Deadline;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/** The leader of nine nodes hands the fragments of its queries to other nodes. */
class DelegatedStagesTest {
  private static final int NODE_COUNT = 9;
  private static final String JOIN = "SELECT (COUNT(*) AS ?n) { ?s ?p ?o . ?o ?q ?r }";

  @Test
  void delegateWithAnOldDirectoryRunsTheStagesOnReadCopies(@TempDir Path directory)
      throws InterruptedException {
    try (TestCluster cluster =
        new TestCluster(
            directory,
            NODE_COUNT,
            DifferentialTest.createSettings(16 << 10, 1 << 30),
            _ -> false)) {
      cluster.runUpdate("INSERT DATA { :a :p :b . :b :p :c }");
      DifferentialTest.setMode(cluster, DistributionMode.ALWAYS);
      // Every node polls the others before they have copies.
      IntStream.range(0, NODE_COUNT).forEach(_ -> cluster.explainQuery(JOIN));
      int leaderIndex = findLeaderIndex(cluster.getCluster());
      StageCoordinator leader = cluster.getCoordinators().get(leaderIndex);
      SparqlService service = cluster.getService(leaderIndex);
      Deadline deadline = new Deadline(Duration.ofMinutes(1));
      while (!leader.hasCopyHolders()) {
        deadline.checkActive();
        requestCopies(cluster.getCluster());
        RequestOptions options = TestCluster.createOptions();
        service.explainQuery(service.parseQuery(JOIN, options), options, false);
        Thread.sleep(10);
      }

      RequestOptions options = TestCluster.createOptions();
      service.executeQuery(
          service.parseQuery(JOIN, options), options, ResultFormat.TSV, (_, _, _) -> {});

      assertThat(leader.getFailedAttemptCount()).isZero();
      assertThat(leader.getSlicedFragmentCount()).isEqualTo(1);
    }
  }

  /** The second fragment fails in any piece: the text of one subject is larger than a block. */
  @Test
  void failureOfALaterFragmentOnReadCopiesRepeatsAllOnTheOwners(@TempDir Path directory)
      throws InterruptedException {
    try (TestCluster cluster =
        new TestCluster(
            directory,
            NODE_COUNT,
            DifferentialTest.createSettings(16 << 10, 1 << 30),
            _ -> false)) {
      cluster.runUpdate(
          IntStream.range(0, 10)
              .mapToObj(":s%d :p %<d ."::formatted)
              .collect(Collectors.joining(" ", "INSERT DATA {", "}")));
      DifferentialTest.setMode(cluster, DistributionMode.ALWAYS);
      requestCopies(cluster.getCluster());
      cluster.waitForCopyHolders();

      assertThat(
              cluster.selectLines(
                  """
                  SELECT ?n ?length {
                    { SELECT (COUNT(*) AS ?n) { ?s :p ?o } }
                    { SELECT (STRLEN(GROUP_CONCAT(CONCAT('%s', STR(?x + ?y + 100)); SEPARATOR='')) AS ?length)
                      { ?a :p ?x . ?b :p ?y } }
                  }
                  """
                      .formatted("x".repeat(199_997))))
          .containsExactly("10 20000000");
      assertThat(cluster.getCoordinators())
          .as("coordinators that have finished a fragment on the owners")
          .anyMatch(node -> node.getFinishedFragmentCount() > node.getSlicedFragmentCount());
    }
  }

  private static void requestCopies(LocalCluster cluster) {
    for (int lookup = 0; lookup < 100 * NODE_COUNT; lookup++) {
      ReadCopies copies = cluster.getGateway(lookup % NODE_COUNT).getReadCopies();
      List.of(IndexOrder.SPO, IndexOrder.POS).forEach(order -> copies.recordLookup(order, Key.MIN));
    }
  }

  private static int findLeaderIndex(LocalCluster cluster) {
    long leaderId = cluster.getGateway(0).getLeaderTracker().getLeader().nodeId();
    return IntStream.range(0, NODE_COUNT)
        .filter(index -> cluster.getGateway(index).getNodeId() == leaderId)
        .findFirst()
        .orElseThrow();
  }
}
