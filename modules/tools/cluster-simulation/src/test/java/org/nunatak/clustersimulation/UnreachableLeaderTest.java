package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.rpc.Peer;
import org.nunatak.simulatedruntime.Simulation;

/** A node that hears the leader but cannot call it is not ready, and its commits do not wait. */
final class UnreachableLeaderTest {
  /** With 20 nodes the heartbeats come through a relay. */
  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void refusesRequestsUntilTheLinkWorksAgain(int nodeCount) {
    SettledCluster settled =
        SettledCluster.startCluster(Scenario.createLarge(1, nodeCount, ClusterSettings.DEFAULTS));
    Simulation simulation = settled.context().simulation();
    SimulatedCluster cluster = settled.context().cluster();
    Writers writers = settled.workload().getWriters();
    Member leader = cluster.findMember(settled.status().leaderId());
    Session session =
        cluster.listSessions().stream()
            .filter(other -> !other.getMember().equals(leader))
            .max(Comparator.comparing(UnreachableLeaderTest::hasOtherRelay))
            .orElseThrow();
    assertThat(hasOtherRelay(session)).isEqualTo(nodeCount == 20);
    Change change = simulation.await(writers.createChange(session, 1, 0));

    simulation.getNetwork().blockLink(session.getMember().getMachine(), leader.getMachine());
    if (hasOtherRelay(session)) {
      simulation.getNetwork().blockLink(leader.getMachine(), session.getMember().getMachine());
    }
    CompletableFuture<Long> commit = writers.commitChange(session, change, Duration.ofMinutes(1));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(session.getNode().getGateway().getLeaderTracker().hasServingLeader()).isTrue();
    assertThat(cluster.listSessions())
        .filteredOn(other -> !other.getNode().isReady())
        .containsExactly(session);
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(commit).isDone();

    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(session.getNode().isReady()).isTrue();
    simulation.await(writers.runPlainTransaction(session));
  }

  private static boolean hasOtherRelay(Session session) {
    Peer relay = session.getNode().getGateway().getLeaderTracker().getRelay();
    return relay != null && relay.nodeId() != session.getMember().getNodeId();
  }
}
