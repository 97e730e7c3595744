package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.TermProbe;
import org.nunatak.runtime.Empty;
import org.nunatak.simulatedruntime.Simulation;

/** Voters fail while the leader has delegated its snapshots. */
final class SnapshotDelegationTest {
  private static final Duration PROBE_INTERVAL = Duration.ofNanos(100_000);
  private static final int PROBE_COUNT = 5000;

  private final SettledCluster settled = SettledCluster.startCluster(createScenario());
  private final Simulation simulation = settled.context().simulation();
  private final SimulatedCluster cluster = settled.context().cluster();
  private final Member leader = cluster.findMember(settled.status().leaderId());

  /** An acknowledged position is on a bare majority, one voter of which loses it. */
  @Test
  void aRolledBackVoterNeverConfirmsAnOutdatedOffer() {
    commitUntilDelegation();
    List<Member> followers = listFollowers();
    Member rolledBack = followers.get(0);
    Member delegate = followers.get(1);
    Member lagging = followers.get(2);
    Runnable rollback = rolledBack.getMachine().getDisk().takeDeviceSnapshot();
    simulation.getNetwork().blockLink(leader.getMachine(), delegate.getMachine());
    simulation.getNetwork().blockLink(leader.getMachine(), lagging.getMachine());
    var _ = settled.workload().getWriters().runPlainTransaction(leader.getSession());
    simulation.runFor(Duration.ofMillis(300));
    TermProbe.Offer outdatedOffer = simulation.await(sendProbe(delegate, delegate)).offer();
    assertThat(simulation.await(sendProbe(delegate, lagging)).confirms(outdatedOffer)).isTrue();
    assertThat(simulation.await(sendProbe(delegate, rolledBack)).confirms(outdatedOffer)).isFalse();

    rolledBack.getMachine().crash();
    rolledBack.setDiskLossNanos(simulation.getNanoTime());
    rollback.run();
    cluster.startMember(rolledBack);
    List<TermProbe> answers = new ArrayList<>();
    for (int count = 0; count < PROBE_COUNT; count++) {
      var _ = sendProbe(delegate, rolledBack).thenAccept(answers::add);
      simulation.runFor(PROBE_INTERVAL);
    }

    assertThat(answers).noneMatch(answer -> answer.confirms(outdatedOffer));
    assertThat(answers.getLast().term()).isEqualTo(outdatedOffer.term());
    assertThat(answers.getLast().offer().snapshot()).isGreaterThan(outdatedOffer.snapshot());
  }

  @Test
  void aFollowerThatDoesNotAnswerDelaysAtMostOneSnapshotOfTheLeader() {
    commitUntilDelegation();
    // The first request learns the voters.
    measureSnapshotLatency();

    for (Member follower : listFollowers()) {
      simulation.getNetwork().blockLink(leader.getMachine(), follower.getMachine());
      assertThat(Stream.generate(this::measureSnapshotLatency).limit(5))
          .filteredOn(latency -> latency.toMillis() >= 5)
          .hasSizeLessThanOrEqualTo(1);
      simulation.getNetwork().heal();
    }
  }

  @Test
  void snapshotsNeverDecreaseWhileFollowersMissUpdates() {
    commitUntilDelegation();
    RandomGenerator random = settled.context().getRandom();
    AtomicLong highestTimestamp = new AtomicLong();
    List<CompletableFuture<Long>> margins = new ArrayList<>();
    for (int index = 0; index < 4 * PROBE_COUNT; index++) {
      if (index % 10 == 0) {
        simulation.getNetwork().heal();
        for (Member follower : Choices.pickSeveral(random, listFollowers(), random.nextInt(4))) {
          simulation.getNetwork().blockLink(leader.getMachine(), follower.getMachine());
        }
        var _ =
            settled
                .workload()
                .getWriters()
                .runPlainTransaction(leader.getSession())
                .thenAccept(timestamp -> highestTimestamp.accumulateAndGet(timestamp, Math::max));
      }
      long lowerBound = highestTimestamp.get();
      margins.add(
          cluster
              .pickSession()
              .call(
                  "snapshot",
                  gateway -> gateway.requestTimestamp(gateway.getSnapshotTicket(), Readers.TIMEOUT))
              .thenApply(timestamp -> {
                highestTimestamp.accumulateAndGet(timestamp, Math::max);
                return timestamp - lowerBound;
              }));
      simulation.runFor(PROBE_INTERVAL);
    }
    simulation.getNetwork().heal();

    assertThat(Collections.min(simulation.await(Futures.collect(margins)))).isNotNegative();
  }

  private List<Member> listFollowers() {
    return settled.status().metadata().logVoters().stream()
        .map(cluster::findMember)
        .filter(member -> !member.equals(leader))
        .toList();
  }

  private Duration measureSnapshotLatency() {
    long startNanos = simulation.getNanoTime();
    simulation.await(settled.workload().getReaders().requestTimestamp(leader.getSession()));
    return Duration.ofNanos(simulation.getNanoTime() - startNanos);
  }

  private void commitUntilDelegation() {
    for (int count = 0; count < 1000; count++) {
      simulation.await(settled.workload().getWriters().runPlainTransaction(leader.getSession()));
      TermProbe.Offer offer = simulation.await(sendProbe(leader, leader)).offer();
      simulation.runFor(Duration.ofMillis(20));
      if (offer.role() == TermProbe.Role.DELEGATING_LEADER) {
        return;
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
