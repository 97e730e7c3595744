package org.nunatak.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.node.Histories;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.Lineage;
import org.nunatak.query.distributed.DistributionMode;
import org.nunatak.runtime.StoreException;

class DivergedCoordinatorTest {
  @Test
  void aStageReturnsNoRowsIfTheLeadershipEndsEarlyWhileItRuns(@TempDir Path directory) {
    try (EngineCluster cluster = new EngineCluster(directory, 3, 8 << 20, 1L << 30)) {
      cluster.insertQuads(SocialGraph.generateQuads().subList(0, 1000));
      cluster.getEngine().getCoordinator().setMode(DistributionMode.ALWAYS);
      String query = "SELECT * { ?s :livesIn ?city }";
      AtomicInteger taskCount = new AtomicInteger();
      cluster.setTaskListener((index, _) -> {
        taskCount.incrementAndGet();
        Histories.endLeadership(cluster.getNodes().getGateway(index).getLeaderTracker(), 1);
      });

      assertThat(cluster.analyzeQuery(query))
          .as("the plan of the local fallback")
          .doesNotContain("Gather");
      assertThat(taskCount).hasPositiveValue();
    }
  }

  /** The other nodes have not heard of the new leader, so their rows hold IDs of lost commits. */
  @Test
  void aCoordinatorRejectsTheRowsOfStagesOnceItKnowsThatTheirCommitsAreLost(
      @TempDir Path directory) {
    try (EngineCluster cluster = new EngineCluster(directory, 3, 8 << 20, 1L << 30)) {
      cluster.insertQuads(SocialGraph.generateQuads().subList(0, 1000));
      cluster.getEngine().getCoordinator().setMode(DistributionMode.ALWAYS);
      LeaderTracker coordinator = cluster.getNodes().getGateway(2).getLeaderTracker();
      AtomicInteger taskCount = new AtomicInteger();
      cluster.setTaskListener((_, _) -> {
        if (taskCount.getAndIncrement() == 0) {
          Histories.endLeadership(coordinator, 1);
        }
      });

      assertThat(cluster.analyzeQuery("SELECT * { ?s :livesIn ?city }")).doesNotContain("Gather");
    }
  }

  @Test
  void aCoordinatorRemembersTheCommitsThatItsStagesHaveRead(@TempDir Path directory) {
    try (EngineCluster cluster = new EngineCluster(directory, 3, 8 << 20, 1L << 30)) {
      cluster.insertQuads(SocialGraph.generateQuads().subList(0, 1000));
      cluster.getEngine().getCoordinator().setMode(DistributionMode.ALWAYS);
      LeaderTracker peer = cluster.getNodes().getGateway(1).getLeaderTracker();
      Lineage.Point point = new Lineage.Point(peer.getAppliedPoint().leadershipId(), 1_000_000, 0);
      // The coordinator can learn the point only from a reply, so it must not run all pieces
      // itself.
      cluster.setTaskListener((index, _) -> {
        if (index == 2) {
          throw new StoreException(StoreException.Code.UNAVAILABLE, "the test refuses this task");
        }
      });
      for (int index = 0; index < 2; index++) {
        cluster.getNodes().getGateway(index).getLeaderTracker().setVisiblePoint(() -> point);
      }

      assertThat(cluster.analyzeQuery("SELECT * { ?s :livesIn ?city }")).contains("Gather");
      assertThat(cluster.getNodes().getGateway(2).getLeaderTracker().getSourcePoints())
          .contains(point);
    }
  }
}
