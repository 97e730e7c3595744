package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.nunatak.gateway.bulk.BulkCommit;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.simulatedruntime.Simulation;

class ReleasedLoadTest {
  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, 3, ClusterSettings.DEFAULTS));
  private final Simulation simulation = settled.context().simulation();
  private final Loaders loaders = settled.workload().getLoaders();

  @Test
  void aReturningNodeDoesNotAbortALoadThatAnotherHasTakenOver() {
    List<Member> members = settled.context().cluster().listMembers();
    Session session = members.getFirst().getSession();
    Member cutOff = members.getLast();
    Change change = simulation.await(settled.workload().getWriters().createChange(session, 40, 0));
    Loaders.Load load = simulation.await(loaders.beginLoad(session, change));
    List<BulkCommits.Receipt> receipts =
        simulation.await(loaders.stageChange(session, load.loadId(), change));

    simulation.getNetwork().partition(List.of(cutOff.getMachine()));
    cutOff
        .getSession()
        .call(
            "publish and release",
            gateway -> {
              BulkCommit commit = gateway.getBulkCommits().resumeLoad(load.loadId());
              commit.publishLoad(receipts, null, null, "loader");
              commit.releaseLoad();
              return CompletableFuture.completedFuture(true);
            });
    // The node returns after it would have given up the publication, but not yet the abort.
    simulation.runFor(Duration.ofSeconds(90));
    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(session.getNode().getGateway().getClusterState().isLoadOpen(load.loadId())).isTrue();
  }

  @Test
  void aDeposedLeaderNeitherEndsNorPublishesALoadOfItsSuccessor() {
    Member deposed = settled.context().cluster().findMember(settled.status().leaderId());
    Session session =
        settled.context().cluster().listSessions().stream()
            .filter(other -> !other.getMember().equals(deposed))
            .findFirst()
            .orElseThrow();
    deposed.getMachine().pause(Duration.ofSeconds(5));
    simulation.getNetwork().partition(List.of(deposed.getMachine()));
    // A task that is queued first runs before the timer that ends the leadership.
    CompletableFuture<Long> loadId = new CompletableFuture<>();
    deposed
        .getSession()
        .call(
            "resume",
            gateway -> gateway.getBulkCommits().resumeLoad(loadId.resultNow()).getOutcome());
    simulation.runFor(Duration.ofSeconds(2));
    Change change = simulation.await(settled.workload().getWriters().createChange(session, 40, 0));
    Loaders.Load load = simulation.await(loaders.beginLoad(session, change));
    loadId.complete(load.loadId());
    List<BulkCommits.Receipt> receipts =
        simulation.await(loaders.stageChange(session, load.loadId(), change));

    simulation.runFor(Duration.ofSeconds(4));
    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(session.getNode().getGateway().getClusterState().isLoadOpen(load.loadId())).isTrue();
    simulation.await(loaders.publishLoad(load, receipts));
    settled.recovery().checkRecovery();
  }
}
