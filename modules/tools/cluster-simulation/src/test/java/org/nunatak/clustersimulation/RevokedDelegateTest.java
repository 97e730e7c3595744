package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.TermProbe;
import org.nunatak.runtime.Empty;
import org.nunatak.simulatedruntime.Simulation;

/** Voters fail while the leader has delegated its snapshots. */
final class RevokedDelegateTest {
  private static final Duration PROBE_INTERVAL = Duration.ofNanos(100_000);
  private static final int PROBE_COUNT = 5000;

  private final SettledCluster settled = SettledCluster.startCluster(createScenario());
  private final Simulation simulation = settled.context().simulation();
  private final SimulatedCluster cluster = settled.context().cluster();
  private final Member leader = cluster.findMember(settled.status().leaderId());

  /**
   * The entry that ends a snapshot delegation is on a bare majority, one voter of which loses it.
   */
  @Test
  void aRolledBackVoterNeverConfirmsTheRevokedOffer() {
    Member delegate = commitUntilDelegation();
    List<Member> followers =
        settled.status().metadata().logVoters().stream()
            .map(cluster::findMember)
            .filter(member -> !member.equals(leader) && !member.equals(delegate))
            .toList();
    Member rolledBack = followers.getFirst();
    Member lagging = followers.getLast();
    Runnable rollback = rolledBack.getMachine().getDisk().takeDeviceSnapshot();
    simulation.getNetwork().blockLink(leader.getMachine(), delegate.getMachine());
    simulation.getNetwork().blockLink(leader.getMachine(), lagging.getMachine());
    simulation.runFor(Duration.ofMillis(300));
    TermProbe.Offer revokedOffer = simulation.await(sendProbe(delegate, delegate)).offer();
    assertThat(simulation.await(sendProbe(delegate, lagging)).confirms(revokedOffer)).isTrue();
    assertThat(simulation.await(sendProbe(delegate, rolledBack)).confirms(revokedOffer)).isFalse();

    rolledBack.getMachine().crash();
    rolledBack.setDiskLossNanos(simulation.getNanoTime());
    rollback.run();
    cluster.startMember(rolledBack);
    List<TermProbe> answers = new ArrayList<>();
    for (int count = 0; count < PROBE_COUNT; count++) {
      var _ = sendProbe(delegate, rolledBack).thenAccept(answers::add);
      simulation.runFor(PROBE_INTERVAL);
    }

    assertThat(answers).noneMatch(answer -> answer.confirms(revokedOffer));
    assertThat(answers.getLast().term()).isEqualTo(revokedOffer.term());
    assertThat(answers.getLast().voterChangeBound()).isLessThan(Long.MAX_VALUE);
  }

  @Test
  void aFollowerThatDoesNotAnswerDelaysAtMostOneSnapshotOfTheLeader() {
    Member delegate = commitUntilDelegation();
    // The first request learns the voters.
    measureSnapshotLatency();
    for (long nodeId : settled.status().metadata().logVoters()) {
      if (nodeId != leader.getNodeId() && nodeId != delegate.getNodeId()) {
        simulation
            .getNetwork()
            .blockLink(leader.getMachine(), cluster.findMember(nodeId).getMachine());
        assertThat(Stream.generate(this::measureSnapshotLatency).limit(5))
            .filteredOn(latency -> latency.toMillis() >= 5)
            .hasSizeLessThanOrEqualTo(1);
        simulation.getNetwork().heal();
      }
    }
  }

  private Duration measureSnapshotLatency() {
    long startNanos = simulation.getNanoTime();
    simulation.await(settled.workload().getReaders().requestTimestamp(leader.getSession()));
    return Duration.ofNanos(simulation.getNanoTime() - startNanos);
  }

  private Member commitUntilDelegation() {
    for (int count = 0; count < 1000; count++) {
      simulation.await(settled.workload().getWriters().runPlainTransaction(leader.getSession()));
      TermProbe.Offer offer = simulation.await(sendProbe(leader, leader)).offer();
      simulation.runFor(Duration.ofMillis(20));
      if (offer.delegate() != null) {
        return cluster.findMember(offer.delegate().nodeId());
      }
    }
    throw new AssertionError("the leader has not delegated after 1000 commits");
  }

  private static CompletableFuture<TermProbe> sendProbe(Member sender, Member receiver) {
    return sender
        .getMachine()
        .getTransport()
        .call(
            receiver.getMachine().createPeer(receiver.getNodeId()),
            TermProbe.METHOD,
            Empty.INSTANCE,
            Duration.ofSeconds(1));
  }

  /** Returns seven nodes with a relay threshold and a round size at which the leader delegates. */
  private static Scenario createScenario() {
    ClusterSettings defaults = ClusterSettings.DEFAULTS;
    return Scenario.createLarge(
        1,
        7,
        new ClusterSettings(
            3,
            defaults.retention(),
            defaults.maximumQueryAge(),
            defaults.logByteLimit(),
            defaults.repairDelay(),
            defaults.loadTimeout(),
            defaults.rangeByteLimit(),
            true,
            0,
            0,
            /* relayThreshold= */ 6,
            /* directRoundSize= */ 1));
  }
}
