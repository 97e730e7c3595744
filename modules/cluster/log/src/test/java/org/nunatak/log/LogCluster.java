package org.nunatak.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.nunatak.rpc.Peer;
import org.nunatak.simulatedruntime.Simulation;

/** Simulated log members, and the one sequence of entries that all of them must deliver. */
final class LogCluster {
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  final Simulation simulation;
  final List<LogNode> nodes = new ArrayList<>();
  final NavigableMap<Long, LogEntry> entries = new TreeMap<>();
  final TreeSet<Long> truncationPositions = new TreeSet<>(List.of(1L));
  final List<ElectionCause> electionCauses = new ArrayList<>();
  private long nextNodeId = 1;

  /** Starts {@code nodeCount} nodes, of which the first {@code voterCount} vote. */
  LogCluster(long seed, int nodeCount, int voterCount) {
    simulation = new Simulation(seed);
    for (int index = 0; index < nodeCount; index++) {
      LogNode node = new LogNode(this, simulation.addNode("node" + index), nextNodeId++);
      nodes.add(node);
      node.start(index == 0);
    }
    changeVoters(nodes.subList(0, voterCount));
  }

  void recordEntry(LogEntry entry) {
    LogEntry expected = entries.computeIfAbsent(entry.position(), _ -> entry);
    if (entry.hash() != expected.hash() || !Arrays.equals(entry.payload(), expected.payload())) {
      throw new AssertionError("two different entries at position " + entry.position());
    }
  }

  long getCommittedPosition() {
    return entries.isEmpty() ? 0 : entries.lastKey();
  }

  LogNode awaitLeader() {
    return awaitLeaderAmong(nodes);
  }

  LogNode awaitLeaderAmong(List<LogNode> candidates) {
    simulation.runUntil(() -> candidates.stream().anyMatch(LogNode::isLeader), TIMEOUT);
    return candidates.stream().filter(LogNode::isLeader).findFirst().orElseThrow();
  }

  List<LogNode> listOthers(LogNode excluded) {
    return nodes.stream().filter(node -> !node.equals(excluded)).toList();
  }

  /** Appends random payloads on every node that believes it leads. */
  void appendEntries(int entryCount, int maxPayloadBytes) {
    for (int index = 0; index < entryCount; index++) {
      byte[] payload = new byte[1 + simulation.getRandom().nextInt(maxPayloadBytes)];
      simulation.getRandom().nextBytes(payload);
      nodes.stream().filter(LogNode::isLeader).forEach(node -> node.appendIfLeader(payload));
    }
  }

  /** Waits until new entries are committed and all of {@code members} have delivered them. */
  void commitEntries(int entryCount, List<LogNode> members) {
    long expectedPosition = getCommittedPosition() + entryCount;
    repeatUntil(
        () -> appendEntries(getCommittedPosition() < expectedPosition ? entryCount : 0, 300),
        () -> members.stream().allMatch(node -> node.deliveredPosition >= expectedPosition));
  }

  void requestVoters(List<LogNode> voters) {
    List<Peer> peers = voters.stream().map(node -> node.peer).toList();
    nodes.stream()
        .filter(LogNode::isLeader)
        .forEach(node -> node.loop.execute(() -> node.log.setTargetVoters(peers)));
  }

  void changeVoters(List<LogNode> voters) {
    Set<Peer> peers = voters.stream().map(node -> node.peer).collect(Collectors.toSet());
    repeatUntil(
        () -> requestVoters(voters),
        () ->
            voters.stream().anyMatch(LogNode::isLeader)
                && voters.stream()
                    .allMatch(node -> Set.copyOf(node.log.getVoters()).equals(peers)));
  }

  /** Restarts {@code node} with an empty disk and a new node ID. */
  void replaceDisk(LogNode node) {
    node.machine.crash();
    node.machine.getDisk().wipe();
    node.peer = node.machine.createPeer(nextNodeId++);
    node.start(false);
  }

  private void repeatUntil(Runnable action, BooleanSupplier condition) {
    long deadlineNanos = simulation.getNanoTime() + TIMEOUT.toNanos();
    do {
      assertThat(simulation.getNanoTime())
          .as(() ->
              "no progress " + simulation + nodes.stream().map(node -> "\n" + node.log).toList())
          .isLessThan(deadlineNanos);
      action.run();
    } while (!simulation.tryRunUntil(condition, Duration.ofMillis(200)));
  }
}
