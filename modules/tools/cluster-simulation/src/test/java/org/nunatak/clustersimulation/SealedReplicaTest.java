package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.simulatedruntime.Simulation;

class SealedReplicaTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, 3, ClusterSettings.DEFAULTS));
  private final Simulation simulation = settled.context().simulation();
  private final Loaders loaders = settled.workload().getLoaders();

  @Test
  void givesItsSegmentsToAReplicaThatMissedTheSeal() {
    SimulatedCluster cluster = settled.context().cluster();
    List<Member> members =
        cluster.listMembers().stream()
            .sorted(
                Comparator.comparing(member -> member.getNodeId() != settled.status().leaderId()))
            .toList();
    Session session = members.getFirst().getSession();
    Member absent = members.get(1);
    Member sealed = members.get(2);
    Change change = simulation.await(settled.workload().getWriters().createChange(session, 40, 0));
    Loaders.Load load = simulation.await(loaders.beginLoad(session, change));
    settled.context().history().registerLoad(load.loadId(), change);
    absent.getMachine().crash();
    List<BulkCommits.Receipt> receipts =
        simulation.await(loaders.stageChange(session, load.loadId(), change));
    // The first attempt seals the load on two replicas, but never reaches the leader.
    session.getTransport().setSubmissionDelay(CompletableFuture::new);
    publishLoad(load, receipts);
    simulation.runUntil(
        () ->
            ResealedLoadTest.hasSealedLoad(members.getFirst())
                && ResealedLoadTest.hasSealedLoad(sealed),
        TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));

    cluster.startMember(absent);
    simulation.runFor(Duration.ofSeconds(3));
    sealed.getMachine().crash();
    session.getTransport().setSubmissionDelay(null);

    assertThat(simulation.await(publishLoad(load, receipts))).isGreaterThan(load.loadId());
    cluster.startMember(sealed);
    settled.recovery().checkRecovery();
  }

  private static CompletableFuture<Long> publishLoad(
      Loaders.Load load, List<BulkCommits.Receipt> receipts) {
    return load.session()
        .call(
            "publish",
            gateway ->
                gateway
                    .getBulkCommits()
                    .resumeLoad(load.loadId())
                    .publishLoad(receipts, null, null, "loader"));
  }
}
