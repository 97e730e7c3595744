package org.nunatak.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.simulatedruntime.SimulatedNetwork;

/** Voters that return after a partition reach their peers one by one, within about a second. */
final class ReconnectionTest {
  private static final Duration STALL_DURATION = Duration.ofMillis(650);

  @ParameterizedTest
  @CsvSource({"follower,true", "follower,false", "leader,true", "leader,false"})
  void keepsTheLeaderWhenANodeStallsWhileVotersReturn(String stalledRole, boolean isIdle) {
    for (int seed = 0; seed < 20; seed++) {
      LogCluster cluster = new LogCluster(seed, 5, 5);
      SimulatedNetwork network = cluster.simulation.getNetwork();
      LogNode leader = cluster.awaitLeader();
      List<LogNode> followers = cluster.listOthers(leader);
      long term = leader.log.getTerm();
      reconnectAllButTheLeader(cluster, leader, followers.subList(0, 2), isIdle);

      if (stalledRole.equals("leader")) {
        leader.machine.pause(STALL_DURATION);
      } else {
        network.blockLink(leader.machine, followers.getLast().machine);
      }
      cluster.simulation.runFor(STALL_DURATION);
      network.heal();
      cluster.commitEntries(5, cluster.nodes);

      assertThat(cluster.nodes).as("seed %d", seed).allMatch(node -> node.log.getTerm() == term);
    }
  }

  @Test
  void replacesALeaderThatFailsWhileVotersReturn() {
    for (int seed = 0; seed < 20; seed++) {
      LogCluster cluster = new LogCluster(seed, 5, 5);
      LogNode leader = cluster.awaitLeader();
      List<LogNode> followers = cluster.listOthers(leader);
      reconnectAllButTheLeader(cluster, leader, followers.subList(0, 2), false);

      leader.machine.crash();

      cluster.simulation.runUntil(
          () -> followers.stream().anyMatch(LogNode::isLeader), Duration.ofMillis(1400));
    }
  }

  private static void reconnectAllButTheLeader(
      LogCluster cluster, LogNode leader, List<LogNode> zone, boolean isIdle) {
    SimulatedNetwork network = cluster.simulation.getNetwork();
    cluster.commitEntries(1, cluster.nodes);
    network.partition(zone.stream().map(node -> node.machine).toList());
    cluster.appendEntries(isIdle ? 0 : 10, 100);
    cluster.simulation.runFor(Duration.ofSeconds(12));
    network.heal();
    zone.forEach(node -> network.blockLink(leader.machine, node.machine));
  }
}
