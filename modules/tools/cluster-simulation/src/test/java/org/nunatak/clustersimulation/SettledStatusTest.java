package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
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
