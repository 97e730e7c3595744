package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.RelayMethods;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.TransactionId;
import org.nunatak.rpc.Peer;
import org.nunatak.simulatedruntime.Simulation;

/** A relay fails under all checkers, while one of its members has long been silent. */
final class RelayFailureTest {
  enum Fault {
    CRASH,
    PAUSE,
    LINK_TO_LEADER,
    LINK_FROM_LEADER,
    LINKS_TO_MEMBERS,
    LINKS_FROM_MEMBERS
  }

  private static final int NODE_COUNT = 11;
  private static final int RELAY_THRESHOLD = 3;

  private final SettledCluster settled =
      SettledCluster.startCluster(Scenario.createLarge(1, NODE_COUNT, createSettings()));
  private final Simulation simulation = settled.context().simulation();
  private final SimulatedCluster cluster = settled.context().cluster();
  private final Member leader = cluster.findMember(settled.status().leaderId());

  @ParameterizedTest
  @EnumSource
  void theMembersOfAFailedRelayFollowTheLeaderAndAreNotSuspected(Fault fault) {
    Member silentMember =
        cluster.listMembers().stream()
            .filter(member -> getRelayId(member) != Peer.ANY_NODE)
            .filter(member -> getRelayId(member) != member.getNodeId())
            .findFirst()
            .orElseThrow();
    Member relay = cluster.findMember(getRelayId(silentMember));
    List<Member> members =
        cluster.listMembers().stream()
            .filter(member -> getRelayId(member) != Peer.ANY_NODE && !member.equals(relay))
            .toList();

    silentMember.getMachine().pause(Duration.ofMillis(1500));
    simulation.runFor(Duration.ofMillis(1200));
    settled.workload().start();
    simulation.runFor(Duration.ofMillis(200));
    injectFault(fault, relay, members);
    simulation.runFor(Duration.ofMillis(1400));

    for (int sampleIndex = 0; sampleIndex < 22; sampleIndex++) {
      for (Member member : members) {
        assertThat(getTracker(member).hasServingLeader()).isTrue();
        assertThat(getTracker(leader).isSuspected(member.getNodeId())).isFalse();
      }
      simulation.runFor(Duration.ofMillis(50));
    }
    if (fault != Fault.LINKS_TO_MEMBERS && fault != Fault.LINKS_FROM_MEMBERS) {
      assertThat(members).noneMatch(member -> getRelayId(member) == relay.getNodeId());
    }

    simulation.getNetwork().heal();
    if (fault == Fault.CRASH) {
      cluster.startMember(relay);
    }
    settled.workload().stop();
    settled.recovery().checkRecovery();
  }

  @Test
  void aRestartedRelayPassesOnNoCopyOfAnEarlierSubmission() {
    Member relay =
        cluster.listMembers().stream()
            .filter(member -> getRelayId(member) == member.getNodeId())
            .findFirst()
            .orElseThrow();
    Submission earlierSubmission = createSubmission(1, relay);
    cluster.startMember(relay);
    settled.recovery().awaitSettled();
    simulation.runUntil(
        () -> getTracker(relay).getResponsiveRelay() != null, Duration.ofSeconds(1));

    assertThatThrownBy(() -> relaySubmission(relay, earlierSubmission))
        .hasMessageContaining("may precede the start of the relay");
    simulation.await(settled.workload().getWriters().runPlainTransaction(leader.getSession()));
    // The next submission names the committed position of the relay's last heartbeat.
    simulation.runFor(LeaderTracker.HEARTBEAT_INTERVAL.multipliedBy(2));
    settled.recovery().awaitSettled();
    assertThat(relaySubmission(relay, createSubmission(2, relay)))
        .isInstanceOf(Submission.Aborted.class);
  }

  /** Returns the submission of an abort, which the history of the workload need not know. */
  private static Submission createSubmission(long number, Member sender) {
    LogRecord.Abort abort = new LogRecord.Abort(new TransactionId(1, number, false), "conflict");
    return new Submission(abort, null, "user", getTracker(sender).getCommittedPosition(), 0, null);
  }

  private Submission.Result relaySubmission(Member relay, Submission submission) {
    return simulation.await(
        relay.getSession().getTransport().callHandler(RelayMethods.FORWARD_SUBMISSION, submission));
  }

  private void injectFault(Fault fault, Member relay, List<Member> members) {
    switch (fault) {
      case CRASH -> relay.getMachine().crash();
      case PAUSE -> relay.getMachine().pause(Duration.ofSeconds(4));
      case LINK_TO_LEADER -> blockLink(relay, leader);
      case LINK_FROM_LEADER -> blockLink(leader, relay);
      case LINKS_TO_MEMBERS -> members.forEach(member -> blockLink(relay, member));
      case LINKS_FROM_MEMBERS -> members.forEach(member -> blockLink(member, relay));
    }
  }

  private void blockLink(Member sender, Member receiver) {
    simulation.getNetwork().blockLink(sender.getMachine(), receiver.getMachine());
  }

  /** Returns {@link Peer#ANY_NODE} for a log voter, which has no relay. */
  private static long getRelayId(Member member) {
    Peer relay = getTracker(member).getRelay();
    return relay == null ? Peer.ANY_NODE : relay.nodeId();
  }

  private static LeaderTracker getTracker(Member member) {
    return member.getSession().getNode().getGateway().getLeaderTracker();
  }

  private static ClusterSettings createSettings() {
    ClusterSettings defaults = ClusterSettings.DEFAULTS;
    return new ClusterSettings(
        defaults.replicationFactor(),
        defaults.retention(),
        defaults.maximumQueryAge(),
        defaults.logByteLimit(),
        defaults.repairDelay(),
        defaults.loadTimeout(),
        defaults.rangeByteLimit(),
        defaults.isBalancingEnabled(),
        /* localCopyByteLimit= */ 0,
        0,
        RELAY_THRESHOLD,
        defaults.directRoundSize());
  }
}
