package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.LogStream;
import org.nunatak.simulatedruntime.Simulation;

/** The cluster is settled only if it is safe to stop any one node. */
final class SettledStatusTest {
  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, 3, ClusterSettings.DEFAULTS));
  private final Simulation simulation = settled.context().simulation();
  private final SimulatedCluster cluster = settled.context().cluster();
  private final Session leader = cluster.findMember(settled.status().leaderId()).getSession();
  private final Member follower =
      cluster.listMembers().stream()
          .filter(member -> member != leader.getMember())
          .findFirst()
          .orElseThrow();

  @Test
  void isNotSettledWhileANodeHasYetToApplyALoad() {
    stallReplica();
    simulation.await(settled.workload().getLoaders().runLoad(leader, 0, true));

    assertThat(isSettledInStatus()).isFalse();
    assertThat(confirmSettled()).isFalse();

    cluster.startMember(follower);
    settled.recovery().awaitSettled();
    assertThat(confirmSettled()).isTrue();
  }

  @Test
  void isNotSettledWhileANodeHasYetToApplyACommit() {
    stallReplica();
    simulation.await(settled.workload().getWriters().runPlainTransaction(leader));

    assertThat(confirmSettled()).isFalse();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(isSettledInStatus()).isFalse();
  }

  @Test
  void isNotConfirmedRightAfterANodeHasStopped() {
    follower.getMachine().kill();
    simulation.runFor(Duration.ofMillis(1));

    assertThat(confirmSettled()).isFalse();
  }

  @Test
  void isConfirmedBesideCommitsAndLoads() {
    settled.workload().start();

    for (int count = 0; count < 20; count++) {
      simulation.runFor(Duration.ofMillis(100));
      assertThat(confirmSettled()).isTrue();
    }
  }

  @Test
  void isNotSettledWhileAZoneLacksItsReplicas() {
    SettledCluster zoned = SettledCluster.startCluster(Scenario.createLarge(1, 6));
    SimulatedCluster members = zoned.context().cluster();
    Simulation clock = zoned.context().simulation();
    List<Member> zone =
        members.listMembers().stream().filter(member -> member.getZone().equals("zone2")).toList();
    Session session = members.listMembers().getFirst().getSession();
    zone.forEach(member -> member.getMachine().kill());
    clock.runFor(Duration.ofSeconds(15));
    // No voter moves while a load is staging.
    Change change = clock.await(zoned.workload().getWriters().createChange(session, 20, 0));
    Loaders.Load load = clock.await(zoned.workload().getLoaders().beginLoad(session, change));
    List<BulkCommits.Receipt> receipts =
        clock.await(zoned.workload().getLoaders().stageChange(session, load.loadId(), change));
    zone.forEach(members::startMember);
    clock.runFor(Duration.ofSeconds(8));

    assertThat(clock.await(members.requestStatus()).orElseThrow().isSettled()).isFalse();

    clock.await(zoned.workload().getLoaders().publishLoad(load, receipts));
    zoned.recovery().awaitSettled();
  }

  /** The node keeps answering heartbeats, and its replica gets no further record. */
  private void stallReplica() {
    TappedTransport transport = follower.getSession().getTransport();
    transport.setCallDelay(LogFetch.METHOD.name(), CompletableFuture::new);
    transport.setCallDelay(LogStream.FROM_VOTER.open().name(), CompletableFuture::new);
    simulation.runFor(Duration.ofSeconds(1));
  }

  private boolean isSettledInStatus() {
    return simulation
        .await(leader.call("status", _ -> leader.getNode().getClusterStatus()))
        .isSettled();
  }

  private boolean confirmSettled() {
    return simulation.await(leader.call("confirm", _ -> leader.getNode().confirmSettled()));
  }
}
