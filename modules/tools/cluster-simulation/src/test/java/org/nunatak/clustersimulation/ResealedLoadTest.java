package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.simulatedruntime.SimulatedDisk;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.Key;

/** A publication names a node whose seal a later attempt has replaced by one of fewer segments. */
final class ResealedLoadTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, 3, ClusterSettings.DEFAULTS));
  private final Simulation simulation = settled.context().simulation();
  private final Loaders loaders = settled.workload().getLoaders();
  private final List<BulkCommits.Receipt> receipts = new ArrayList<>();
  private final List<CompletableFuture<Void>> delayedSubmissions = new ArrayList<>();

  @Test
  void aNodeCopiesTheRowsThatItsSecondSealLacks() {
    SimulatedCluster cluster = settled.context().cluster();
    List<Member> followers =
        cluster.listMembers().stream()
            .filter(member -> member.getNodeId() != settled.status().leaderId())
            .toList();
    Session session = followers.getFirst().getSession();
    Member victim = followers.getLast();
    Change change = simulation.await(settled.workload().getWriters().createChange(session, 40, 0));
    Loaders.Load load = simulation.await(loaders.beginLoad(session, change));
    settled.context().history().registerLoad(load.loadId(), change);
    stageQuads(load, change.adds().subList(0, 10));
    SimulatedDisk olderDisk = victim.getMachine().getDisk().copy();
    stageQuads(load, change.adds().subList(10, change.adds().size()));
    session
        .getTransport()
        .setSubmissionDelay(() -> {
          delayedSubmissions.add(new CompletableFuture<>());
          return delayedSubmissions.getLast();
        });
    CompletableFuture<Long> firstOutcome = sealLoad(load);

    victim.getMachine().crash();
    victim.getMachine().getDisk().restoreFrom(olderDisk);
    cluster.startMember(victim);
    simulation.runFor(Duration.ofSeconds(3));
    CompletableFuture<Long> secondOutcome = sealLoad(load);
    session.getTransport().setSubmissionDelay(null);
    releaseSubmissions(session, delayedSubmissions.subList(0, 1));
    long timestamp = simulation.await(firstOutcome);
    releaseSubmissions(session, delayedSubmissions);

    assertThat(simulation.await(secondOutcome)).isEqualTo(timestamp);
    settled.recovery().checkRecovery();
  }

  private void stageQuads(Loaders.Load load, List<Key> quads) {
    receipts.addAll(
        simulation.await(
            loaders.stageChange(load.session(), load.loadId(), new Change(0, quads, List.of()))));
  }

  /**
   * Runs an attempt to publish {@code load} until every node has sealed it. Returns its outcome.
   */
  private CompletableFuture<Long> sealLoad(Loaders.Load load) {
    CompletableFuture<Long> outcome =
        load.session()
            .call(
                "publish",
                gateway ->
                    gateway
                        .getBulkCommits()
                        .resumeLoad(load.loadId())
                        .publishLoad(receipts, null, null, "loader"));
    simulation.runUntil(
        () ->
            settled.context().cluster().listMembers().stream()
                .allMatch(ResealedLoadTest::hasSealedLoad),
        TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(delayedSubmissions).isNotEmpty();
    return outcome;
  }

  static boolean hasSealedLoad(Member member) {
    return member.getMachine().getDisk().getFileSizes().keySet().stream()
        .anyMatch(path -> path.endsWith(".load"));
  }

  private void releaseSubmissions(Session session, List<CompletableFuture<Void>> submissions) {
    simulation.await(
        session.call(
            "release submissions",
            _ -> {
              submissions.forEach(submission -> submission.complete(null));
              return CompletableFuture.completedFuture(true);
            }));
  }
}
