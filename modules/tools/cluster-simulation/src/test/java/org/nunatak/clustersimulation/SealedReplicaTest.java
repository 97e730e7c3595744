package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.replica.ReplicaMethods;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.Key;

class SealedReplicaTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, 3, ClusterSettings.DEFAULTS));
  private final Simulation simulation = settled.context().simulation();
  private final Loaders loaders = settled.workload().getLoaders();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givesItsSegmentsToAReplicaThatLacksThem(boolean hasIncompleteSeal) {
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
    List<Key> adds = change.adds();
    int earlyCount = hasIncompleteSeal ? adds.size() / 2 : 0;
    List<BulkCommits.Receipt> receipts =
        new ArrayList<>(stageQuads(load, adds.subList(0, earlyCount)));
    absent.getMachine().crash();
    receipts.addAll(stageQuads(load, adds.subList(earlyCount, adds.size())));
    if (hasIncompleteSeal) {
      cluster.startMember(absent);
      simulation.runFor(Duration.ofSeconds(3));
      StoreException failure = new StoreException(StoreException.Code.TIMEOUT, "the copy failed");
      session
          .getTransport()
          .setCallDelay(
              ReplicaMethods.STAGE_SEGMENT.name(), () -> CompletableFuture.failedFuture(failure));
    }
    // The first attempt seals the load on two replicas, but never reaches the leader.
    session.getTransport().setSubmissionDelay(CompletableFuture::new);
    publishLoad(load, receipts);
    simulation.runUntil(
        () ->
            ResealedLoadTest.hasSealedLoad(members.getFirst())
                && ResealedLoadTest.hasSealedLoad(sealed),
        TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(ResealedLoadTest.hasSealedLoad(absent)).isEqualTo(hasIncompleteSeal);
    absent.getMachine().crash();
    session.getTransport().setCallDelay(ReplicaMethods.STAGE_SEGMENT.name(), null);

    cluster.startMember(absent);
    simulation.runFor(Duration.ofSeconds(3));
    sealed.getMachine().crash();
    session.getTransport().setSubmissionDelay(null);

    assertThat(simulation.await(publishLoad(load, receipts))).isGreaterThan(load.loadId());
    cluster.startMember(sealed);
    settled.recovery().checkRecovery();
  }

  private List<BulkCommits.Receipt> stageQuads(Loaders.Load load, List<Key> quads) {
    return simulation.await(
        loaders.stageChange(load.session(), load.loadId(), new Change(0, quads, List.of())));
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
