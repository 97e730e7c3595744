package org.nunatak.query.distributed;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.Futures;
import org.nunatak.expression.Deadline;
import org.nunatak.query.distributed.StageMessages.TaskRequest;
import org.nunatak.query.distributed.StageMessages.TaskResult;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.StoreException;

/** The nodes of one attempt at a fragment. It renews their sessions and notices their failures. */
final class Participants implements AutoCloseable {
  private static final int PROBES_PER_LIMIT = 4;
  private static final int NODES_PER_MIN_SILENCE = 16;

  /** After a pause of this node, the answers that are waiting in its sockets get this long. */
  private static final long CONFIRMATION_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Transport transport;
  private final NodeHealth health;
  private final List<Peer> nodes;
  private final long sessionId;
  private final Deadline deadline;
  private final Set<Peer> startedNodes = new LinkedHashSet<>();
  private long probeNanos = System.nanoTime();
  private final long queryStartNanos;
  private @Nullable Peer suspectedNode;
  private long suspicionNanos;
  private @Nullable Peer silentNode;
  private @Nullable Peer refusingNode;

  Participants(
      Transport transport,
      NodeHealth health,
      List<Peer> nodes,
      long sessionId,
      Deadline deadline,
      long queryStartNanos) {
    this.queryStartNanos = queryStartNanos;
    this.transport = transport;
    this.health = health;
    this.nodes = nodes;
    this.sessionId = sessionId;
    this.deadline = deadline;
  }

  Transport getTransport() {
    return transport;
  }

  int getNodeCount() {
    return nodes.size();
  }

  Peer getPeer(int nodeIndex) {
    return nodes.get(nodeIndex);
  }

  CompletableFuture<TaskResult> startTask(int nodeIndex, TaskRequest task) {
    startedNodes.add(nodes.get(nodeIndex));
    return transport.call(nodes.get(nodeIndex), StageMessages.RUN_TASK, task, task.timeout());
  }

  void recordRefusal(int nodeIndex) {
    refusingNode = nodes.get(nodeIndex);
  }

  /** Throws if the query or a node has ended, and renews the leases when they are due. */
  void checkActive() {
    deadline.checkActive();
    long now = System.nanoTime();
    long limitNanos = getSilenceLimitNanos(now);
    Peer silent =
        startedNodes.stream()
            .filter(peer -> health.getSilentNanos(peer) > limitNanos)
            .findFirst()
            .orElse(null);
    if (silent == null || !silent.equals(suspectedNode)) {
      suspectedNode = silent;
      suspicionNanos = now;
    } else if (now - suspicionNanos >= CONFIRMATION_NANOS) {
      silentNode = silent;
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "node %s:%d does not answer".formatted(silent.host(), silent.port()));
    }
    if (now - probeNanos > limitNanos / PROBES_PER_LIMIT) {
      probeNanos = now;
      startedNodes.forEach(peer -> health.probeNode(peer, sessionId));
    }
  }

  /**
   * A repetition loses the work so far, and among many nodes some are always late. So the limit
   * grows with the age of the query and with its nodes.
   */
  private long getSilenceLimitNanos(long now) {
    long minimumNanos =
        NodeHealth.MIN_SILENCE_NANOS * Math.ceilDiv(startedNodes.size() + 1, NODES_PER_MIN_SILENCE);
    return Math.min(
        NodeHealth.PROBE_TIMEOUT.toNanos(), Math.max(minimumNanos, (now - queryStartNanos) / 2));
  }

  /** After a failure, returns the nodes that the next attempt should not use. */
  List<Peer> findFailedNodes() {
    Peer silent = silentNode;
    if (silent != null) {
      return List.of(silent);
    }
    // A task also fails if it cannot pull its rows, which is the fault of their source.
    List<Peer> probed = List.copyOf(startedNodes);
    List<Boolean> answers =
        Futures.await(
            Futures.collect(
                probed.stream().map(peer -> health.probeNode(peer, sessionId)).toList()));
    List<Peer> failed =
        IntStream.range(0, probed.size())
            .filter(i -> !answers.get(i))
            .mapToObj(probed::get)
            .toList();
    return failed.isEmpty() && refusingNode != null ? List.of(refusingNode) : failed;
  }

  /** Cancels the tasks that are still running and releases the sessions. */
  @Override
  public void close() {
    startedNodes.forEach(peer -> transport.send(peer, StageMessages.CLOSE_SESSION, sessionId));
  }
}
