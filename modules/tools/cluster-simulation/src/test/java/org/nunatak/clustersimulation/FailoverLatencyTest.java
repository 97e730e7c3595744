package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.clustersimulation.FailoverTraffic.Kind;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.rpc.Peer;

/**
 * What the clients of healthy nodes see while machines fail and return, in a cluster with relays
 * and a round trip of 3 ms. The properties {@code seed} and {@code nodeCount} select other runs.
 */
final class FailoverLatencyTest {
  private static final Duration STEADY_DURATION = Duration.ofSeconds(2);
  private static final Duration RECOVERY_DURATION = Duration.ofSeconds(3);
  private static final Duration PHASE_DURATION = RECOVERY_DURATION.plus(STEADY_DURATION);
  private static final double STALL_LIMIT_MILLIS = 250;
  private static final double LEADER_STALL_LIMIT_MILLIS = 1500;
  private static final double KILLED_LEADER_STALL_LIMIT_MILLIS = 350;

  enum Role {
    STORAGE,
    RELAY,
    VOTER,
    LEADER,
    ZONE,
    LEADER_ZONE
  }

  enum Fault {
    KILL,
    POWER_LOSS,
    PAUSE,
    SLOWDOWN,
    PARTITION
  }

  private final CommitTraffic setup =
      new CommitTraffic(Long.getLong("seed", 1), Integer.getInteger("nodeCount", 18));
  private final RunContext context = setup.getContext();

  @ParameterizedTest
  @CsvSource({
    "STORAGE, POWER_LOSS",
    "STORAGE, PAUSE",
    "STORAGE, SLOWDOWN",
    "RELAY, KILL",
    "RELAY, POWER_LOSS",
    "RELAY, PAUSE",
    "RELAY, SLOWDOWN",
    "VOTER, PAUSE",
    "VOTER, SLOWDOWN",
    "LEADER, KILL",
    "LEADER, POWER_LOSS",
    "LEADER, PAUSE",
    "LEADER, SLOWDOWN",
    "ZONE, PARTITION",
    "LEADER_ZONE, KILL",
    "LEADER_ZONE, PARTITION"
  })
  void boundsStallsAndRecoversWithinThreeSeconds(Role role, Fault fault) {
    // A slow leader hands over only after it has led for this long.
    context.simulation().runFor(Duration.ofSeconds(30));
    Member leader = setup.findLeader();
    List<Member> victims = selectVictims(role, leader);
    List<Member> healthyMembers = new ArrayList<>(context.cluster().listMembers());
    healthyMembers.removeAll(victims);
    LeaderTracker tracker = getTracker(healthyMembers.getFirst());
    FailoverTraffic traffic = new FailoverTraffic(context, healthyMembers);

    long startNanos = runPhase();
    injectFault(fault, victims);
    long faultNanos = runPhase();
    long termBeforeReturn = tracker.getTerm();
    restoreMachines(victims);
    long returnNanos = runPhase();

    assertThat(traffic.finishRequests()).isEmpty();
    for (Kind kind : Kind.values()) {
      System.out.printf(
          "%s %s, longest %s of each second in ms: %s%n",
          role,
          fault,
          kind,
          traffic.listMaximumMillis(kind, startNanos, PHASE_DURATION.multipliedBy(3)));
    }
    assertThat(tracker.getTerm()).as("term after the return").isEqualTo(termBeforeReturn);
    double leaderLimitMillis =
        fault == Fault.KILL ? KILLED_LEADER_STALL_LIMIT_MILLIS : LEADER_STALL_LIMIT_MILLIS;
    for (Kind kind : Kind.values()) {
      assertThat(traffic.getLatencyMillis(kind, 1, faultNanos, PHASE_DURATION))
          .as("longest %s after the fault", kind)
          .isLessThan(victims.contains(leader) ? leaderLimitMillis : STALL_LIMIT_MILLIS);
      assertThat(traffic.getLatencyMillis(kind, 1, returnNanos, PHASE_DURATION))
          .as("longest %s after the return", kind)
          .isLessThan(STALL_LIMIT_MILLIS);
      double limitMillis = 2 * getFinalP99Millis(traffic, kind, startNanos);
      assertThat(getFinalP99Millis(traffic, kind, faultNanos))
          .as("%s p99 during the fault", kind)
          .isLessThan(limitMillis);
      assertThat(getFinalP99Millis(traffic, kind, returnNanos))
          .as("%s p99 after the return", kind)
          .isLessThan(limitMillis);
    }
  }

  @Test
  void aShortPauseOfTheLeaderMakesNoNodeSuspected() {
    Member leader = setup.findLeader();
    List<Long> suspectedIds = new ArrayList<>();
    getTracker(leader)
        .addListener(heartbeat -> suspectedIds.addAll(heartbeat.getSuspectedNodeIds()));
    leader.getMachine().pause(Duration.ofMillis(380));
    context.simulation().runFor(Duration.ofSeconds(1));
    assertThat(suspectedIds).isEmpty();
  }

  private static double getFinalP99Millis(FailoverTraffic traffic, Kind kind, long phaseNanos) {
    return traffic.getLatencyMillis(
        kind, 0.99, phaseNanos + RECOVERY_DURATION.toNanos(), STEADY_DURATION);
  }

  /** Returns the time at which the phase began. */
  private long runPhase() {
    long startNanos = context.getNanoTime();
    context.simulation().runFor(PHASE_DURATION);
    return startNanos;
  }

  private List<Member> selectVictims(Role role, Member leader) {
    List<Member> members = context.cluster().listMembers();
    Member first =
        members.stream().filter(member -> hasRole(member, role, leader)).findFirst().orElseThrow();
    return role == Role.ZONE || role == Role.LEADER_ZONE
        ? members.stream().filter(member -> member.getZone().equals(first.getZone())).toList()
        : List.of(first);
  }

  private static boolean hasRole(Member member, Role role, Member leader) {
    Peer relay = getTracker(member).getRelay();
    return switch (role) {
      case STORAGE -> relay != null && relay.nodeId() != member.getNodeId();
      case RELAY -> relay != null && relay.nodeId() == member.getNodeId();
      case VOTER -> relay == null && !member.equals(leader);
      case LEADER, LEADER_ZONE -> member.equals(leader);
      case ZONE -> !member.getZone().equals(leader.getZone());
    };
  }

  private static LeaderTracker getTracker(Member member) {
    return member.getSession().getNode().getGateway().getLeaderTracker();
  }

  private void injectFault(Fault fault, List<Member> victims) {
    switch (fault) {
      case KILL -> victims.forEach(victim -> victim.getMachine().kill());
      case POWER_LOSS -> victims.getFirst().getMachine().crash();
      case PAUSE -> victims.getFirst().getMachine().pause(PHASE_DURATION);
      case SLOWDOWN -> victims.getFirst().getMachine().setSlowdownFactor(10);
      case PARTITION ->
          context
              .simulation()
              .getNetwork()
              .partition(victims.stream().map(Member::getMachine).toList());
    }
  }

  private void restoreMachines(List<Member> victims) {
    context.simulation().getNetwork().heal();
    for (Member victim : victims) {
      victim.getMachine().setSlowdownFactor(1);
      if (!victim.getMachine().isRunning()) {
        context.cluster().startMember(victim);
      }
    }
  }
}
