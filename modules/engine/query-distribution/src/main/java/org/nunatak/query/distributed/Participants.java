package org.nunatak.query.distributed;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.PeerMonitor;
import org.nunatak.query.distributed.StageMessages.CancelRequest;
import org.nunatak.query.distributed.StageMessages.TaskId;
import org.nunatak.query.distributed.StageMessages.TaskRequest;
import org.nunatak.query.distributed.StageMessages.TaskResult;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;

/**
 * The nodes of one attempt at a fragment. It renews their sessions and notices their failures.
 * Never blocks; used by one thread at a time.
 */
final class Participants implements AutoCloseable {
  private static final int PROBES_PER_LIMIT = 3;
  private static final long MIN_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final int NODES_PER_MIN_SILENCE = 16;
  private static final long RENEWAL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** After a pause of this node, the answers that are waiting in its sockets get this long. */
  private static final long CONFIRMATION_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int NO_NODE = -1;

  private final Transport transport;
  private final PeerMonitor monitor;
  private final LongSupplier nanoClock;
  private final List<Peer> nodes;
  private final long sessionId;
  private final long endNanos;
  private final long queryStartNanos;

  /** The time of the last task or probe of each node that may have a session. */
  private final Map<Integer, Long> contactNanosByNode = new TreeMap<>();

  /** The nodes whose sessions outlast their tasks. */
  private final BitSet persistentNodes = new BitSet();

  /** The tasks that have not succeeded. A node keeps its session while it runs one. */
  private final Multiset<Integer> openTaskCounts = HashMultiset.create();

  private final BitSet refusingNodes = new BitSet();
  private long renewalNanos;
  private int peakSessionCount;
  private int suspectedNode = NO_NODE;
  private long suspicionNanos;
  private boolean isStalled;
  private int failedNode = NO_NODE;

  Participants(
      Transport transport,
      PeerMonitor monitor,
      LongSupplier nanoClock,
      List<Peer> nodes,
      long sessionId,
      Duration timeout,
      long queryStartNanos) {
    this.transport = transport;
    this.monitor = monitor;
    this.nanoClock = nanoClock;
    this.nodes = nodes;
    this.sessionId = sessionId;
    this.endNanos = nanoClock.getAsLong() + timeout.toNanos();
    this.queryStartNanos = queryStartNanos;
    this.renewalNanos = nanoClock.getAsLong();
  }

  int getNodeCount() {
    return nodes.size();
  }

  Peer getPeer(int node) {
    return nodes.get(node);
  }

  int findNode(Peer peer) {
    return nodes.indexOf(peer);
  }

  Duration getRemainingTime() {
    return Duration.ofNanos(Math.max(0, endNanos - nanoClock.getAsLong()));
  }

  CompletableFuture<TaskResult> startTask(int node, TaskRequest task) {
    contactNanosByNode.put(node, nanoClock.getAsLong());
    openTaskCounts.add(node);
    // A hedge for a delegate repeats the work of all nodes.
    peakSessionCount =
        task.context().isDelegated()
            ? nodes.size()
            : Math.max(peakSessionCount, contactNanosByNode.size());
    return transport.call(nodes.get(node), StageMessages.RUN_TASK, task, task.timeout());
  }

  /** With {@code endsSession}, the node has closed its session unless that has rows or tasks. */
  void recordReply(int node, boolean endsSession) {
    openTaskCounts.remove(node);
    if (!endsSession) {
      persistentNodes.set(node);
    } else if (!persistentNodes.get(node) && !openTaskCounts.contains(node)) {
      contactNanosByNode.remove(node);
    }
  }

  /** Stops a task whose rows are not needed. */
  void cancelTask(int node, TaskId taskId) {
    transport.send(
        nodes.get(node), StageMessages.CANCEL_TASK, new CancelRequest(sessionId, taskId));
  }

  void recordRefusal(int node) {
    refusingNodes.set(node);
  }

  /** Returns whether {@code node} has failed no task and has answered its last probe. */
  boolean isResponsive(int node) {
    return !refusingNodes.get(node) && getSilenceNanos(node) == 0;
  }

  void probeNode(int node) {
    contactNanosByNode.replace(node, nanoClock.getAsLong());
    monitor.probePeer(nodes.get(node));
  }

  private long getSilenceNanos(int node) {
    return monitor.getHealth().getPeer(nodes.get(node).nodeId()).getSilenceNanos();
  }

  /**
   * Sends the probes that are due and updates {@link #isStalled}. Throws if one of {@code
   * requiredNodes} has stalled the attempt for {@link #PROBE_TIMEOUT}.
   *
   * @param nodeReplacer tries to continue without a silent node, and returns whether it can
   */
  void checkNodes(BitSet requiredNodes, IntPredicate nodeReplacer) {
    long now = nanoClock.getAsLong();
    long limitNanos = getSilenceLimitNanos(now);
    int silent =
        requiredNodes.stream()
            .filter(node -> getSilenceNanos(node) > limitNanos)
            .findFirst()
            .orElse(NO_NODE);
    if (silent == NO_NODE || silent != suspectedNode) {
      suspectedNode = silent;
      suspicionNanos = now;
    }
    isStalled = now - suspicionNanos >= CONFIRMATION_NANOS && !nodeReplacer.test(silent);
    if (isStalled && now - suspicionNanos >= PROBE_TIMEOUT.toNanos()) {
      failedNode = silent;
      Peer peer = nodes.get(silent);
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "node %s:%d does not answer".formatted(peer.host(), peer.port()));
    }
    contactNanosByNode.forEach((node, contactNanos) -> {
      if (requiredNodes.get(node) && now - contactNanos > limitNanos / PROBES_PER_LIMIT) {
        probeNode(node);
      }
    });
    if (now - renewalNanos > RENEWAL_INTERVAL_NANOS) {
      renewalNanos = now;
      sendToSessions(StageMessages.RENEW_SESSION);
    }
  }

  /**
   * A hedge repeats the work so far, and among many nodes some are always late. So the limit grows
   * with the age of the query and with its nodes.
   */
  private long getSilenceLimitNanos(long now) {
    long minimumNanos =
        MIN_SILENCE_NANOS * Math.ceilDiv(peakSessionCount + 1, NODES_PER_MIN_SILENCE);
    return Math.min(PROBE_TIMEOUT.toNanos(), Math.max(minimumNanos, (now - queryStartNanos) / 2));
  }

  /** Returns whether the last check found a silent node without which the attempt cannot finish. */
  boolean isStalled() {
    return isStalled;
  }

  /** After a failure, returns the nodes that the next attempt should not use. */
  CompletableFuture<List<Peer>> findFailedNodes() {
    List<Peer> refusing = refusingNodes.stream().mapToObj(nodes::get).toList();
    if (failedNode != NO_NODE) {
      return CompletableFuture.completedFuture(List.of(nodes.get(failedNode)));
    }
    // A task also fails if it cannot pull its rows, which is the fault of their source.
    List<Peer> probed = contactNanosByNode.keySet().stream().map(nodes::get).toList();
    return Futures.collect(probed.stream().map(this::checkReachable).toList())
        .thenApply(answers ->
            answers.contains(false)
                ? IntStream.range(0, probed.size())
                    .filter(i -> !answers.get(i))
                    .mapToObj(probed::get)
                    .toList()
                : refusing);
  }

  private CompletableFuture<Boolean> checkReachable(Peer peer) {
    return monitor
        .callUnlessSuspected(peer, StageMessages.RENEW_SESSION, sessionId, PROBE_TIMEOUT)
        .handle((_, failure) -> failure == null);
  }

  private void sendToSessions(RpcMethod<Long, Empty> method) {
    contactNanosByNode.keySet().forEach(node -> transport.send(nodes.get(node), method, sessionId));
  }

  /** Cancels the tasks that are still running and releases the sessions. */
  @Override
  public void close() {
    sendToSessions(StageMessages.CLOSE_SESSION);
  }
}
