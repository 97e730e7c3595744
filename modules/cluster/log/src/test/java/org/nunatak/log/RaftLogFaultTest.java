package org.nunatak.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nunatak.simulatedruntime.Latency;
import org.nunatak.simulatedruntime.PowerLossError;
import org.nunatak.simulatedruntime.SimulatedNetwork;

/** Random faults and voter changes. {@link LogNode} checks every delivery. */
final class RaftLogFaultTest {
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void agreesUnderFaultsAndRecovers(long seed) {
    LogCluster cluster = runScenario(seed);

    for (LogNode node : cluster.nodes.subList(0, 3)) {
      long position = node.log.getFirstPosition();
      assertThat(position).isIn(cluster.truncationPositions);
      while (position <= node.deliveredPosition) {
        List<LogEntry> entries = node.log.read(position, 2000);
        assertThat(entries.getFirst().position()).isEqualTo(position);
        entries.forEach(cluster::recordEntry);
        position += entries.size();
      }
    }
  }

  @Test
  void repeatsARunExactly() {
    assertThat(runScenario(7).simulation.getTraceHash())
        .isEqualTo(runScenario(7).simulation.getTraceHash());
  }

  private static LogCluster runScenario(long seed) {
    LogCluster cluster = new LogCluster(seed, 6, seed % 2 == 0 ? 3 : 5);
    RandomGenerator random = cluster.simulation.getRandom();
    SimulatedNetwork network = cluster.simulation.getNetwork();
    network.setLossProbability(random.nextInt(3) * 0.05);
    network.setDuplicationProbability(0.05);
    network.setStragglers(0.02, Latency.ofMicros(1000, 1_500_000));
    for (int step = 0; step < 500; step++) {
      if (random.nextInt(5) == 0) {
        injectFault(cluster);
      }
      cluster.appendEntries(random.nextInt(4), 600);

      cluster.simulation.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 3 : 150)));
    }
    network.heal();
    network.setLossProbability(0);
    for (LogNode node : cluster.nodes) {
      node.machine.crash();
      node.machine.setIoLatency(Latency.ofMicros(100, 2000));
      node.start(false);
    }
    cluster.changeVoters(cluster.nodes.subList(0, 3));
    cluster.commitEntries(10, cluster.nodes.subList(0, 3));
    return cluster;
  }

  private static void injectFault(LogCluster cluster) {
    RandomGenerator random = cluster.simulation.getRandom();
    SimulatedNetwork network = cluster.simulation.getNetwork();
    List<LogNode> shuffled = new ArrayList<>(cluster.nodes);
    Collections.shuffle(shuffled, random);
    boolean prefersLeader = random.nextBoolean();
    LogNode node =
        shuffled.stream()
            .filter(other -> prefersLeader && other.isLeader())
            .findFirst()
            .orElse(shuffled.getFirst());
    switch (random.nextInt(16)) {
      case 0 -> node.machine.crash();
      case 1 -> node.machine.kill();
      case 2 -> node.machine.getDisk().schedulePowerLoss(random.nextInt(10));
      case 3 -> node.machine.pause(Duration.ofMillis(random.nextInt(2000)));
      case 4 -> network.partition(List.of(node.machine, shuffled.getLast().machine));
      case 5 -> network.blockLink(shuffled.getLast().machine, node.machine);
      case 6, 7 -> cluster.requestVoters(shuffled.subList(0, 1 + 2 * random.nextInt(3)));
      case 8 -> node.loop.execute(() -> node.log.transferLeadership(ElectionCause.SHUTDOWN));
      case 9 -> cluster.truncationPositions.add(cluster.getCommittedPosition() + random.nextInt(2));
      case 10 ->
          node.machine.setIoLatency(Latency.ofMicros(100, random.nextBoolean() ? 2000 : 200_000));
      case 11, 12 -> network.heal();
      default ->
          shuffled.stream()
              .filter(other -> !other.machine.isRunning())
              .forEach(RaftLogFaultTest::restartNode);
    }
  }

  private static void restartNode(LogNode node) {
    try {
      node.start(false);
    } catch (PowerLossError _) {
      node.machine.crash();
    }
  }
}
