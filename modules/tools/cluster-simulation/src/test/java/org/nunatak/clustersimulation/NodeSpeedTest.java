package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.PeerHealth;
import org.nunatak.rpc.Peer;
import org.nunatak.simulatedruntime.Simulation;

/** Machines that pause again and again, as on a contended host, in a cluster with relays. */
final class NodeSpeedTest {
  private final CommitTraffic setup = new CommitTraffic(1, 18);
  private final Simulation simulation = setup.getContext().simulation();
  private final List<Member> members = setup.getContext().cluster().listMembers();

  @BeforeEach
  void measureDelays() {
    simulation.runFor(Duration.ofSeconds(3));
  }

  @ParameterizedTest
  @CsvSource({"200, 400", "30, 61"})
  void aPausingLeaderHandsOverOnceWithinFiveSeconds(long pauseMillis, long periodMillis) {
    Member leader = setup.findLeader();
    long term = getTracker(leader).getTerm();

    pauseRepeatedly(List.of(leader), pauseMillis, periodMillis, Duration.ofSeconds(5));
    assertThat(setup.findLeader()).isNotEqualTo(leader);

    pauseRepeatedly(List.of(leader), pauseMillis, periodMillis, Duration.ofSeconds(35));
    assertThat(getTracker(leader).getTerm()).isEqualTo(term + 1);
  }

  @Test
  void equallyBusyNodesKeepTheirLeader() {
    Member leader = setup.findLeader();
    long term = getTracker(leader).getTerm();

    pauseRepeatedly(members, 30, 61, Duration.ofSeconds(35));

    assertThat(getTracker(leader).getTerm()).isEqualTo(term);
  }

  @Test
  void aLeaderThatItsOwnTrafficOverloadsStays() {
    simulation.getNetwork().setPacketCost(Duration.ofNanos(50_000), Duration.ofNanos(600));

    assertThat(setup.runCommits(700, Duration.ofSeconds(4)).getLatencyMillis(0.99))
        .isGreaterThan(500);

    assertThat(members)
        .allSatisfy(member ->
            assertThat(
                    member
                        .getSession()
                        .getNode()
                        .getControlPlaneStatistics()
                        .electionCountsByCause())
                .containsEntry("slow_leader", 0L));
  }

  @Test
  void allNodesAvoidAPausingRelayUntilItRecovers() {
    Member relay = members.stream().filter(NodeSpeedTest::isRelay).findFirst().orElseThrow();

    pauseRepeatedly(List.of(relay), 30, 61, Duration.ofSeconds(3));
    assertThat(members)
        .allSatisfy(member ->
            assertThat(getTracker(member).getPeerHealth().getSlowNodes())
                .containsOnlyKeys(relay.getNodeId()));
    assertThat(isRelay(relay)).isFalse();

    simulation.runFor(Duration.ofSeconds(15));
    assertNoSlowNode();
  }

  @ParameterizedTest
  @CsvSource({"false, 3", "true, 5"})
  void aRestartedNodeIsColdUntilItsFirstStatistics(boolean wasLeader, long downSeconds) {
    Member restarted = wasLeader ? setup.findLeader() : members.getLast();
    Member observer = wasLeader ? members.getLast() : setup.findLeader();
    PeerHealth health = getTracker(observer).getPeerHealth();
    restarted.getMachine().kill();
    simulation.runFor(Duration.ofSeconds(downSeconds));

    setup.getContext().cluster().startMember(restarted);
    simulation.runUntil(() -> !health.isSuspected(restarted.getNodeId()), Duration.ofSeconds(1));
    assertThat(health.isSlow(restarted.getNodeId())).isTrue();

    simulation.runFor(Duration.ofSeconds(2));
    assertNoSlowNode();
  }

  @Test
  void onePauseMakesNoNodeSlow() {
    members.getLast().getMachine().pause(Duration.ofMillis(900));

    for (int count = 0; count < 10; count++) {
      simulation.runFor(Duration.ofMillis(500));
      assertNoSlowNode();
    }
  }

  private void assertNoSlowNode() {
    assertThat(members)
        .allMatch(member -> getTracker(member).getPeerHealth().getSlowNodes().isEmpty());
  }

  private void pauseRepeatedly(
      List<Member> paused, long pauseMillis, long periodMillis, Duration duration) {
    for (long millis = periodMillis; millis <= duration.toMillis(); millis += periodMillis) {
      paused.forEach(member -> member.getMachine().pause(Duration.ofMillis(pauseMillis)));
      simulation.runFor(Duration.ofMillis(periodMillis));
    }
  }

  private static boolean isRelay(Member member) {
    Peer relay = getTracker(member).getRelay();
    return relay != null && relay.nodeId() == member.getNodeId();
  }

  private static LeaderTracker getTracker(Member member) {
    return member.getSession().getNode().getGateway().getLeaderTracker();
  }
}
