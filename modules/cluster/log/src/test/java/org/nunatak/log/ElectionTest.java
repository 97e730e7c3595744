package org.nunatak.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.simulatedruntime.Latency;

final class ElectionTest {
  private final LogCluster cluster = new LogCluster(1, 5, 5);
  private final LogNode leader = cluster.awaitLeader();
  private final List<LogNode> followers = cluster.listOthers(leader);

  @Test
  void aBacklogOfEntriesEndsNoLeadership() {
    cluster.simulation.getNetwork().blockMethod("log.message");
    cluster.appendEntries(5, 100);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster.simulation.getNetwork().heal();
    cluster.commitEntries(5, cluster.nodes);

    assertThat(cluster.electionCauses).containsExactly(ElectionCause.STARTUP);
  }

  @Test
  void keepAliveMessagesDoNotRetainALeaderThatCannotReplicate() {
    cluster.simulation.getNetwork().blockMethod("log.message");
    cluster.simulation.runFor(Duration.ofSeconds(11));

    assertThat(leader.isLeader()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aPreferredVoterSucceedsAFailedLeader(int followerIndex) {
    LogNode preferred = preferFollower(followerIndex);
    leader.machine.crash();

    assertThat(cluster.awaitLeaderAmong(followers)).isSameAs(preferred);
    assertThat(cluster.electionCauses)
        .containsExactly(ElectionCause.STARTUP, ElectionCause.LEADER_TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aPreferredVoterSucceedsAnEndedProcessBeforeTheTimeout(int followerIndex) {
    LogNode preferred = preferFollower(followerIndex);
    leader.machine.kill();
    cluster.simulation.runFor(Timing.TICK.multipliedBy(Timing.LEADER_PROBE_TICKS + 3));

    assertThat(preferred.isLeader()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aHandoverPassesItsCauseToAPreferredVoter(int followerIndex) {
    LogNode preferred = preferFollower(followerIndex);
    leader.loop.execute(() -> leader.log.transferLeadership(ElectionCause.SLOW_DISK));

    assertThat(cluster.awaitLeaderAmong(followers)).isSameAs(preferred);
    assertThat(cluster.electionCauses)
        .containsExactly(ElectionCause.STARTUP, ElectionCause.SLOW_DISK);
  }

  @Test
  void aLeaderStaysIfThePreferredVoterHasFailed() {
    preferFollower(0).machine.crash();
    cluster.simulation.runFor(Duration.ofMillis(300));
    leader.loop.execute(() -> leader.log.transferLeadership(ElectionCause.PREFERRED_LEADER));
    cluster.simulation.runFor(Duration.ofSeconds(3));

    assertThat(leader.isLeader()).isTrue();
    assertThat(cluster.electionCauses).containsExactly(ElectionCause.STARTUP);
  }

  /**
   * A majority exists without the candidate, so it can begin the next term while the candidate
   * still syncs its vote.
   */
  @ParameterizedTest
  @CsvSource({"5, 300, 3", "5, 600, 8", "5, 2000, 30", "3, 1000, 15"})
  void votersWithSlowDisksElectALeader(int voterCount, long ioMillis, long timeoutSeconds) {
    for (long seed = 0; seed < 10; seed++) {
      LogCluster slow = new LogCluster(seed, voterCount, voterCount);
      LogNode formerLeader = slow.awaitLeader();
      slow.nodes.forEach(
          node -> node.machine.setIoLatency(Latency.ofMicros(500 * ioMillis, 1000 * ioMillis)));
      slow.simulation.getNetwork().partition(List.of(formerLeader.machine));
      slow.simulation.runUntil(() -> !formerLeader.isLeader(), LogCluster.TIMEOUT);
      slow.simulation.getNetwork().heal();

      assertThat(
              slow.simulation.tryRunUntil(
                  () -> slow.nodes.stream().anyMatch(LogNode::isLeader),
                  Duration.ofSeconds(timeoutSeconds)))
          .as("seed %d", seed)
          .isTrue();
    }
  }

  private LogNode preferFollower(int index) {
    LogNode preferred = followers.get(index);
    for (LogNode node : cluster.nodes) {
      node.loop.execute(() -> node.log.setPreferredLeaders(Set.of(preferred.peer.nodeId())));
    }
    cluster.commitEntries(1, cluster.nodes);
    return preferred;
  }
}
