package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.LogStream;
import org.nunatak.protocol.Pacing;
import org.nunatak.protocol.RelayFanOut;
import org.nunatak.rpc.Peer;
import org.nunatak.simulatedruntime.Simulation;

/** The rounds and messages of a commit in a cluster with relays. */
final class CommitPathTest {
  @Test
  void aCommitTakesFourRoundTripsAndSharesTwoMessagesPerNode() {
    int nodeCount = 20;
    CommitTraffic traffic = new CommitTraffic(1, nodeCount);

    // The leader has its filter of terms within two polls.
    traffic.runCommits(500, Duration.ofSeconds(4));

    CommitTraffic.Result result = traffic.runCommits(2000, Duration.ofSeconds(1));

    long roundCount =
        Duration.ofSeconds(1).dividedBy(Pacing.getRoundInterval(new RelayFanOut(3, 4)));
    long logMessageCount =
        result.messageCounts().entrySet().stream()
            .filter(entry ->
                !entry.getKey().startsWith("lexicon.")
                    && !entry.getKey().equals(LeaderMethods.SUBMIT.name()))
            .mapToLong(Map.Entry::getValue)
            .sum();
    // Voters also exchange appends, and heartbeats and late reports add a few.
    assertThat(logMessageCount).isLessThan(roundCount * nodeCount * 5 / 2);
    assertThat(result.countLookupMessages()).isZero();
    // Four round trips of 3 ms, two fsyncs, and the wait for a round.
    assertThat(result.getLatencyMillis(0.5)).isLessThan(17);
    assertThat(result.failureCount()).isZero();
  }

  @Test
  void risingAndFallingRatesDelayNoCommit() {
    CommitTraffic traffic = new CommitTraffic(1, 20);

    CommitTraffic.Result rising = traffic.runCommits(8000, Duration.ofMillis(400));
    CommitTraffic.Result falling = traffic.runCommits(300, Duration.ofMillis(2500));

    assertThat(rising.getLatencyMillis(1)).isLessThan(50);
    assertThat(falling.getLatencyMillis(1)).isLessThan(40);
  }

  @Test
  void theLeaderLeavesMostHeartbeatsOfAFailedMemberToItsRelay() {
    CommitTraffic traffic = new CommitTraffic(1, 20);
    Simulation simulation = traffic.getContext().simulation();
    simulation.runFor(Duration.ofSeconds(1));
    long healthyCount = countHeartbeats(simulation, Duration.ofSeconds(4));
    ClusterState state = traffic.pickSession().getNode().getGateway().getClusterState();
    Member member =
        traffic.getContext().cluster().findMember(state.getNodes().getLast().getNodeId());

    member.getMachine().pause(Duration.ofSeconds(10));
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(countHeartbeats(simulation, Duration.ofSeconds(4)) - healthyCount).isBetween(3L, 5L);
  }

  private static long countHeartbeats(Simulation simulation, Duration duration) {
    Map<String, Long> countsBefore = simulation.getNetwork().getMessageCounts();
    simulation.runFor(duration);
    return CommitTraffic.subtractCounts(simulation.getNetwork().getMessageCounts(), countsBefore)
        .getOrDefault(LeaderTracker.HEARTBEAT.name(), 0L);
  }

  @Test
  void neitherCommitsNorSnapshotsWaitForAPausedFollower() {
    CommitTraffic traffic = new CommitTraffic(1, 20);
    SimulatedCluster cluster = traffic.getContext().cluster();
    List<Long> voterIds =
        traffic.pickSession().getNode().getGateway().getClusterState().getLogVoters();
    long leaderId = traffic.findLeader().getNodeId();
    traffic.setClientMembers(
        cluster.listMembers().stream()
            .filter(member -> !voterIds.contains(member.getNodeId()))
            .toList());
    Duration warmUpDuration = Duration.ofSeconds(4);
    SnapshotTraffic warmUp = new SnapshotTraffic(traffic, 500, warmUpDuration);
    traffic.runCommits(500, warmUpDuration);
    warmUp.finishRequests();

    for (long followerId : voterIds.stream().filter(nodeId -> nodeId != leaderId).toList()) {
      cluster.findMember(followerId).getMachine().pause(Duration.ofMillis(250));
      SnapshotTraffic snapshots = new SnapshotTraffic(traffic, 3000, Duration.ofMillis(500));
      CommitTraffic.Result commits = traffic.runCommits(1000, Duration.ofMillis(500));
      snapshots.finishRequests();

      assertThat(commits.getLatencyMillis(1)).isLessThan(40);
      assertThat(snapshots.getLatencyMillis(0.5)).isLessThan(4);
      assertThat(snapshots.getLatencyMillis(1)).isLessThan(30);
    }
  }

  @Test
  void aReturningZoneFetchesItsBacklogInBulkAndDelaysNoCommit() {
    CommitTraffic traffic = new CommitTraffic(1, 21);
    SimulatedCluster cluster = traffic.getContext().cluster();
    String leaderZone = traffic.findLeader().getZone();
    String zone =
        cluster.listMembers().stream()
            .map(Member::getZone)
            .filter(other -> !other.equals(leaderZone))
            .findFirst()
            .orElseThrow();
    Map<Boolean, List<Member>> membersByFailure =
        cluster.listMembers().stream()
            .collect(Collectors.partitioningBy(member -> member.getZone().equals(zone)));
    traffic.setClientMembers(membersByFailure.get(false));
    traffic.runCommits(500, Duration.ofSeconds(2));
    membersByFailure.get(true).forEach(member -> member.getMachine().crash());
    traffic.runCommits(2000, Duration.ofSeconds(1));
    CommitTraffic.Result absent = traffic.runCommits(2000, Duration.ofSeconds(3));

    membersByFailure.get(true).forEach(cluster::startMember);
    traffic.getContext().simulation().getNetwork().setDuplicationProbability(0.05);
    CommitTraffic.Result returning = traffic.runCommits(2000, Duration.ofSeconds(2));

    assertThat(returning.messageCounts())
        .containsKey(LogStream.FROM_VOTER.createBulkMethod().name());
    assertThat(returning.failureCount()).isZero();
    assertThat(returning.getMeanMillis()).isLessThan(absent.getMeanMillis() + 1);
    assertThat(traffic.findLeader().getZone()).as("once settled").isEqualTo(leaderZone);
  }

  @Test
  void aBusyLeaderAcknowledgesTheCommitsThatAvoidAStalledRange() {
    CommitTraffic traffic = new CommitTraffic(1, 21);
    SimulatedCluster cluster = traffic.getContext().cluster();
    ClusterState state = traffic.pickSession().getNode().getGateway().getClusterState();
    List<Member> stalled =
        state.getRangeMap().getRanges().stream()
            .filter(range -> range.span().keyspace() == Keyspace.SPO)
            .map(range -> range.voters().stream().map(cluster::findMember).toList())
            .filter(members -> members.stream().noneMatch(member -> hasRole(member, state)))
            .findFirst()
            .orElseThrow();
    traffic.setClientMembers(
        cluster.listMembers().stream().filter(member -> !stalled.contains(member)).toList());
    traffic.setCommitSize(1, 0);
    traffic.runCommits(500, Duration.ofSeconds(1));
    traffic.runCommits(8000, Duration.ofMillis(300));

    stalled.forEach(member -> member.getMachine().pause(Duration.ofMillis(330)));
    CommitTraffic.Result result = traffic.runCommits(8000, Duration.ofMillis(150));

    assertThat(result.getLatencyMillis(0.8)).isGreaterThan(180);
    assertThat(result.getLatencyMillis(0.4)).isLessThan(80);
  }

  private static boolean hasRole(Member member, ClusterState state) {
    Peer relay = member.getSession().getNode().getGateway().getLeaderTracker().getRelay();
    return state.getLogVoters().contains(member.getNodeId())
        || (relay != null && relay.nodeId() == member.getNodeId());
  }

  @Test
  void anOverloadRepeatsNoSubmissionAndEndsWithItsCause() {
    CommitTraffic traffic = new CommitTraffic(1, 9);
    // The leader can then send about 4,500 commits per second.
    traffic
        .getContext()
        .simulation()
        .getNetwork()
        .setPacketCost(Duration.ofNanos(50_000), Duration.ofNanos(60));
    traffic.runCommits(300, Duration.ofSeconds(4));

    CommitTraffic.Result overload = traffic.runCommits(6000, Duration.ofSeconds(2));
    CommitTraffic.Result recovering = traffic.runCommits(1000, Duration.ofMillis(500));
    CommitTraffic.Result recovered = traffic.runCommits(1000, Duration.ofMillis(500));

    assertThat(overload.getLatencyMillis(0.99)).isGreaterThan(500);
    assertThat(overload.failureCount()).isZero();
    assertThat(overload.messageCounts().get(LeaderMethods.SUBMIT.name()))
        .isLessThanOrEqualTo(2L * overload.latencyNanos().length);
    assertThat(recovering.getLatencyMillis(0.99)).isLessThan(25);
    assertThat(recovering.getLatencyMillis(1)).isLessThan(40);
    assertThat(recovered.getLatencyMillis(0.99)).isLessThan(25);
    assertThat(recovering.failureCount() + recovered.failureCount()).isZero();
  }

  @Test
  void relaysBatchFrequentCommitsAndAFailedRelayIsBypassed() {
    int commitsPerSecond = 8000;
    CommitTraffic traffic = new CommitTraffic(1, 20);
    traffic.chargePackets();
    traffic.runCommits(500, Duration.ofSeconds(4));

    CommitTraffic.Result steady = traffic.runCommits(commitsPerSecond, Duration.ofSeconds(1));
    traffic
        .getContext()
        .simulation()
        .schedule(Duration.ofMillis(300), traffic.findRelay().getMachine()::crash);
    CommitTraffic.Result failover = traffic.runCommits(commitsPerSecond, Duration.ofSeconds(1));

    // A direct submission and its answer would be two packets.
    assertThat(steady.busiestNodePacketCount()).isLessThan(commitsPerSecond * 3 / 2);
    assertThat(failover.getLatencyMillis(1)).isBetween(100.0, 250.0);
    assertThat(failover.failureCount()).isZero();
  }
}
