package org.nunatak.log;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Destroys a second machine at each moment of the replacement of node 2 by node 3. */
final class VoterReplacementTest {
  private static final int REPLACEMENT_MILLIS = 400;
  private static final int STEP_MILLIS = 5;

  /** Node 0 leads, and node 1 is the follower that stays. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void recoversFromALostVoterWhenTheReplacedOneReturns(int lostIndex) {
    for (int delayMillis = 0; delayMillis < REPLACEMENT_MILLIS; delayMillis += STEP_MILLIS) {
      LogCluster cluster = startReplacement(delayMillis);
      LogNode lost = cluster.nodes.get(lostIndex);

      lost.machine.crash();
      cluster.simulation.runFor(Duration.ofSeconds(3));
      cluster.nodes.get(2).start(false);

      cluster.changeVoters(cluster.listOthers(lost));
      cluster.commitEntries(1, cluster.listOthers(lost));
    }
  }

  @Test
  void commitsWithoutTheReplacedVoterAndItsReplacement() {
    for (int delayMillis = 0; delayMillis < REPLACEMENT_MILLIS; delayMillis += STEP_MILLIS) {
      LogCluster cluster = startReplacement(delayMillis);

      cluster.nodes.get(3).machine.crash();
      cluster.simulation.runFor(Duration.ofSeconds(3));

      cluster.commitEntries(1, cluster.nodes.subList(0, 2));
    }
  }

  private static LogCluster startReplacement(int elapsedMillis) {
    LogCluster cluster = new LogCluster(1, 4, 3);
    List<LogNode> nodes = cluster.nodes;
    cluster.commitEntries(5, nodes.subList(0, 3));
    nodes.get(2).machine.crash();
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.requestVoters(List.of(nodes.get(0), nodes.get(1), nodes.get(3)));
    cluster.simulation.runUntil(() -> nodes.get(3).deliveredPosition > 0, LogCluster.TIMEOUT);
    cluster.simulation.runFor(Duration.ofMillis(elapsedMillis));
    return cluster;
  }
}
