package org.nunatak.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.expression.QueryTerms;
import org.nunatak.gateway.Gateway;
import org.nunatak.node.Histories;
import org.nunatak.query.distributed.DistributionMode;

class DivergedCoordinatorTest {
  @Test
  void aStageReturnsNoRowsIfTheLeadershipEndsEarlyWhileItRuns(@TempDir Path directory) {
    try (EngineCluster cluster = new EngineCluster(directory, 3, 8 << 20, 1L << 30)) {
      cluster.insertQuads(SocialGraph.generateQuads().subList(0, 1000));
      cluster.getEngine().getCoordinator().setMode(DistributionMode.ALWAYS);
      String query = "SELECT * { ?s :livesIn ?city }";
      AtomicInteger taskCount = new AtomicInteger();
      for (int index = 0; index < cluster.getEngines().size(); index++) {
        Gateway gateway = cluster.getNodes().getGateway(index);
        cluster
            .getEngines()
            .get(index)
            .setTermsFactory((snapshot, deadline) -> {
              taskCount.incrementAndGet();
              Histories.endLeadership(gateway.getLeaderTracker(), 1);
              return new QueryTerms(gateway.getDictionary(), snapshot.getTimestamp(), deadline);
            });
      }

      assertThat(cluster.analyzeQuery(query))
          .as("the plan of the local fallback")
          .doesNotContain("Gather");
      assertThat(taskCount).hasPositiveValue();
    }
  }
}
