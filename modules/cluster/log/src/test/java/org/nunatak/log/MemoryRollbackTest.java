package org.nunatak.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.rpc.Peer;
import org.nunatak.simulatedruntime.Simulation;

/**
 * A voter returns to a snapshot of its machine, with its memory. The original process is suspended
 * at the snapshot, and a clone of its device stands for the run that the rollback discards.
 */
final class MemoryRollbackTest {
  private static final Duration ROLLBACK_DELAY = Duration.ofSeconds(20);

  private final LogCluster cluster = new LogCluster(1, 4, 3);
  private final Simulation simulation = cluster.simulation;
  private final List<LogNode> voters = List.copyOf(cluster.nodes.subList(0, 3));
  private final LogNode witness = cluster.nodes.get(3);

  /** The voter with the index 0 leads at the snapshot. */
  @ParameterizedTest
  @CsvSource({
    "1, 2, false",
    "1, 2, true",
    "0, 2, false",
    "0, 2, true",
    "1, 0, false",
    "1, 0, true"
  })
  void commitsNothingUntilAVoterWithTheLostEntriesReturns(
      int victimIndex, int laggingIndex, boolean isLaggingPaused) {
    assertThat(cluster.awaitLeader()).isEqualTo(voters.getFirst());
    cluster.commitEntries(5, voters);
    simulation.runFor(Duration.ofSeconds(1));
    LogNode victim = voters.get(victimIndex);
    LogNode lagging = voters.get(laggingIndex);
    LogNode holder = voters.get(3 - victimIndex - laggingIndex);
    long rollbackNanos = simulation.getNanoTime() + ROLLBACK_DELAY.toNanos();
    victim.machine.suspend(ROLLBACK_DELAY);
    if (isLaggingPaused) {
      lagging.machine.pause(ROLLBACK_DELAY);
    }
    commitWithClone(victim, lagging, holder);
    long expectedPosition = cluster.getCommittedPosition();
    simulation.runFor(Duration.ofNanos(rollbackNanos - simulation.getNanoTime() - 1));
    simulation.getNetwork().heal();
    simulation.getNetwork().partition(List.of(holder.machine));

    for (int count = 0; count < 100; count++) {
      cluster.appendEntries(1, 100);
      simulation.runFor(Duration.ofMillis(100));
    }

    assertThat(cluster.getCommittedPosition()).isEqualTo(expectedPosition);
    simulation.getNetwork().heal();
    cluster.changeVoters(voters);
    cluster.commitEntries(1, voters);
  }

  @Test
  void twoVotersCommitAfterAPartitionWithoutTheOtherNodes() {
    cluster.commitEntries(5, voters);
    addWitness();
    simulation.getNetwork().partition(List.of(voters.getLast().machine));
    cluster.commitEntries(5, voters.subList(0, 2));
    voters.getFirst().machine.crash();
    witness.machine.crash();
    simulation.runFor(ROLLBACK_DELAY);
    simulation.getNetwork().heal();
    long startNanos = simulation.getNanoTime();

    cluster.commitEntries(1, voters.subList(1, 3));

    assertThat(Duration.ofNanos(simulation.getNanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(4));
  }

  private void commitWithClone(LogNode victim, LogNode lagging, LogNode holder) {
    LogNode clone = new LogNode(cluster, simulation.addNode("clone"), victim.peer.nodeId());
    simulation.getNetwork().partition(List.of(victim.machine));
    simulation.getNetwork().partition(List.of(lagging.machine));
    clone.machine.getDisk().cloneDeviceFrom(victim.machine.getDisk());
    cluster.nodes.add(clone);
    clone.start(false);
    List<Peer> peers = List.of(holder.peer, clone.peer, lagging.peer);
    for (int count = 0; count < 100; count++) {
      for (LogNode node : List.of(holder, clone)) {
        node.loop.execute(() -> node.log.setTargetVoters(peers));
        node.appendIfLeader(new byte[] {1});
      }
      simulation.runFor(Duration.ofMillis(100));
    }
    assertThat(clone.deliveredPosition).isGreaterThan(victim.deliveredPosition);
    clone.machine.crash();
    simulation.runFor(Duration.ofSeconds(1));
    addWitness();
  }

  /** Lets the node that is no voter report the last committed entry, and the voters know it. */
  private void addWitness() {
    LogEntry entry = cluster.entries.lastEntry().getValue();
    witness.appliedEnd = new AppliedLog.End(0, entry.position(), entry.hash());
    voters.forEach(voter -> voter.members = List.of(witness.peer));
  }
}
