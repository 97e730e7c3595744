package org.nunatak.protocol;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.Since;
import org.nunatak.runtime.StoreException;

/**
 * Sends the pings of {@link PeerHealth}. It also opens the control and interactive connections to
 * each node that joins or returns, so that a failover waits for no handshake. Thread-safe.
 */
public final class PeerMonitor {
  /** {@code voterRoundTripNanos} is always 0; cluster version 5 encodes it. */
  record PingResponse(
      long voterRoundTripNanos,
      long uptimeNanos,
      @Since(value = 6, ignorable = true) boolean isCongested) {}

  private static final RpcMethod<Empty, PingResponse> PING =
      RpcMethod.of("node.ping", Empty.class, PingResponse.class);

  private static final RpcMethod<Empty, PingResponse> LIVENESS_PING =
      RpcMethod.ofLiveness("node.pingLiveness", Empty.class, PingResponse.class);
  static final RpcMethod<Empty, Empty> CONTROL_PING =
      RpcMethod.ofControl("node.pingControl", Empty.class, Empty.class);

  private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(300);

  /** A node measures round trips to this many others in turn, so that slow ones do not matter. */
  private static final int REFERENCE_NODE_COUNT = 3;

  /** The shortest of these counts: load delays some pings, and a slow network all of them. */
  private static final int ROUND_TRIP_SAMPLE_COUNT = 9;

  /**
   * After a round trip of twice the shortest, each tick has a ping, to find out whether it lasts.
   */
  private static final int TICKS_PER_STEADY_PING = 3;

  private static final Duration MIN_PING_INTERVAL = Duration.ofMillis(40);

  /** Bounds the handshakes of this node and, since each has its own turn, of one that returns. */
  private static final int CONNECTED_NODES_PER_TICK = 2;

  private final EventLoop loop;
  private final Transport transport;
  private final LeaderTracker leaderTracker;
  private final PeerHealth health;
  private final long selfId;
  private final Supplier<ClusterState> stateSupplier;
  private final Supplier<Duration> wakeUpDelay;
  private final AtomicLongArray roundTripNanos = new AtomicLongArray(ROUND_TRIP_SAMPLE_COUNT);
  private final AtomicLong roundTripCount = new AtomicLong();
  private final AtomicLong shortestRoundTripNanos = new AtomicLong(Long.MAX_VALUE);
  private long nextNodeNumber;
  private int tickCount;
  private int pingCount;
  private volatile List<Long> slowDiskNodeIds = List.of();
  private volatile List<Long> lowDiskSpaceNodeIds = List.of();

  public PeerMonitor(
      EventLoop loop,
      Transport transport,
      LeaderTracker leaderTracker,
      long selfId,
      Supplier<ClusterState> stateSupplier,
      Supplier<Duration> wakeUpDelay) {
    this.wakeUpDelay = wakeUpDelay;
    this.loop = loop;
    this.transport = transport;
    this.leaderTracker = leaderTracker;
    this.selfId = selfId;
    this.stateSupplier = stateSupplier;
    health = leaderTracker.getPeerHealth();
    nextNodeNumber = selfId;
    leaderTracker.addListener(heartbeat -> {
      slowDiskNodeIds = heartbeat.slowDiskNodeIds();
      lowDiskSpaceNodeIds = heartbeat.lowDiskSpaceNodeIds();
    });
    long startNanos = loop.getNanoTime();
    for (RpcMethod<Empty, PingResponse> method : List.of(PING, LIVENESS_PING)) {
      transport.register(
          method,
          Runnable::run,
          _ ->
              CompletableFuture.completedFuture(
                  new PingResponse(
                      /* voterRoundTripNanos= */ 0,
                      loop.getNanoTime() - startNanos,
                      transport.isCongested())));
    }
    transport.register(CONTROL_PING, Runnable::run, CompletableFuture::completedFuture);
    loop.schedule(TICK_INTERVAL, this::tick);
  }

  public PeerHealth getHealth() {
    return health;
  }

  /** Pings a peer for which a request waits, so that it becomes unresponsive if it has failed. */
  public void probePeer(Peer peer) {
    if (health.getPeer(peer.nodeId()).isPingDue(MIN_PING_INTERVAL)) {
      sendPing(peer);
    }
  }

  /** Like {@link Transport#call}, but fails as soon as the leader suspects {@code peer}. */
  public <Q, R> CompletableFuture<R> callUnlessSuspected(
      Peer peer, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return callUnlessSkipped(
        peer, health::isSuspected, () -> transport.call(peer, method, request, timeout));
  }

  /**
   * Returns whether the node is sent no staged data, because it is suspected or its disk is slow.
   */
  public boolean isSkippedInStaging(long nodeId) {
    return health.isSuspected(nodeId) || hasSlowDisk(nodeId);
  }

  /** Returns whether the node is among the last {@link Heartbeat#slowDiskNodeIds}. */
  public boolean hasSlowDisk(long nodeId) {
    return slowDiskNodeIds.contains(nodeId);
  }

  /** Returns the last {@link Heartbeat#lowDiskSpaceNodeIds}. */
  public List<Long> getLowDiskSpaceNodeIds() {
    return lowDiskSpaceNodeIds;
  }

  /** Like {@link Transport#call}, but fails as soon as {@link #isSkippedInStaging} holds. */
  public <Q, R> CompletableFuture<R> callForStaging(
      Peer peer, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return callUnlessSkipped(
        peer, this::isSkippedInStaging, () -> transport.call(peer, method, request, timeout));
  }

  private <R> CompletableFuture<R> callUnlessSkipped(
      Peer peer, LongPredicate isSkipped, Supplier<CompletableFuture<R>> call) {
    return isSkipped.test(peer.nodeId())
        ? failAsUnreachable(peer, StoreException.Code.UNAVAILABLE)
        : awaitUnlessSkipped(peer, isSkipped, call.get());
  }

  private <R> CompletableFuture<R> awaitUnlessSkipped(
      Peer peer, LongPredicate isSkipped, CompletableFuture<R> response) {
    return Futures.waitAtMost(loop, response, TICK_INTERVAL)
        .thenCompose(_ -> {
          if (response.isDone()) {
            return response;
          }
          return isSkipped.test(peer.nodeId())
              ? failAsUnreachable(peer, StoreException.Code.TIMEOUT)
              : awaitUnlessSkipped(peer, isSkipped, response);
        });
  }

  private static <R> CompletableFuture<R> failAsUnreachable(Peer peer, StoreException.Code code) {
    return CompletableFuture.failedFuture(
        new StoreException(code, "node %d is unreachable".formatted(peer.nodeId())));
  }

  private void tick() {
    loop.schedule(TICK_INTERVAL, this::tick);
    ClusterState state = stateSupplier.get();
    List<NodeInfo> nodes = state.getNodes();
    measureOwnDelay(state);
    boolean isPartitioned = leaderTracker.isPartitioned();
    for (NodeInfo node : nodes) {
      long nodeId = node.getNodeId();
      PeerState peer = health.getPeer(nodeId);
      if (isPartitioned || health.isSuspected(nodeId)) {
        peer.setConnected(false);
      }

      if (peer.getSilenceNanos() > 0 && isPingable(nodeId) && peer.isPingDue(RETRY_INTERVAL)) {
        sendPing(node.peer());
      }
    }
    for (int count = 0;
        !isPartitioned && count < Math.min(CONNECTED_NODES_PER_TICK, nodes.size());
        count++) {
      openConnections(nodes.get(Math.floorMod(nextNodeNumber++, nodes.size())).peer());
    }
  }

  private boolean isPingable(long nodeId) {
    return nodeId != selfId && !health.isSuspected(nodeId);
  }

  private void openConnections(Peer peer) {
    PeerState state = health.getPeer(peer.nodeId());
    if (!state.isConnected() && isPingable(peer.nodeId())) {
      // Not sendPing: the duration of a handshake is neither silence nor a round trip.
      CompletableFuture.allOf(
              transport.call(peer, PING, Empty.INSTANCE, PING_TIMEOUT),
              transport.call(peer, CONTROL_PING, Empty.INSTANCE, PING_TIMEOUT))
          .thenRun(() -> state.setConnected(true));
    }
  }

  private void measureOwnDelay(ClusterState state) {

    long shortestNanos =
        IntStream.range(0, ROUND_TRIP_SAMPLE_COUNT)
            .mapToLong(roundTripNanos::get)
            .min()
            .orElseThrow();
    health.setOwnDelay(wakeUpDelay.get().plusNanos(shortestNanos / 2));
    long lastNanos =
        roundTripNanos.get(Math.floorMod(roundTripCount.get() - 1, ROUND_TRIP_SAMPLE_COUNT));
    if (++tickCount % TICKS_PER_STEADY_PING == 0 || lastNanos >= 2 * shortestNanos) {
      List<Peer> references = selectReferenceNodes(state);
      if (!references.isEmpty()) {
        measureRoundTrip(references.get(Math.floorMod(pingCount++, references.size())));
      }
    }
  }

  /** Returns the next nodes by ID, of this zone if it has two, since distance is not slowness. */
  private List<Peer> selectReferenceNodes(ClusterState state) {
    NodeInfo self = state.findNode(selfId);
    if (self == null) {
      return List.of();
    }
    List<NodeInfo> others =
        state.getNodes().stream().filter(node -> isPingable(node.getNodeId())).toList();
    List<NodeInfo> zoneNodes =
        others.stream().filter(node -> node.zone().equals(self.zone())).toList();
    return (zoneNodes.size() >= 2 ? zoneNodes : others)
        .stream()
            .map(NodeInfo::peer)
            .sorted(Comparator.comparing(peer -> peer.nodeId() - selfId, Long::compareUnsigned))
            .limit(REFERENCE_NODE_COUNT)
            .toList();
  }

  private void measureRoundTrip(Peer peer) {
    long sendNanos = loop.getNanoTime();
    transport
        .call(peer, LIVENESS_PING, Empty.INSTANCE, PING_TIMEOUT)
        .thenAccept(response -> {
          long nanos = loop.getNanoTime() - sendNanos;
          long idleNanos = shortestRoundTripNanos.accumulateAndGet(nanos, Math::min);
          int index = (int) (roundTripCount.getAndIncrement() % ROUND_TRIP_SAMPLE_COUNT);
          // A link that the cluster's own traffic fills would be as slow on any other node.
          roundTripNanos.set(
              index, response.isCongested() || transport.isCongested() ? idleNanos : nanos);
          health.getPeer(peer.nodeId()).recordUptime(response.uptimeNanos());
        });
  }

  private void sendPing(Peer peer) {
    PeerState state = health.getPeer(peer.nodeId());
    state.recordPing();
    transport
        .call(peer, PING, Empty.INSTANCE, PING_TIMEOUT)
        .thenAccept(response -> {
          state.recordAnswer();
          state.recordUptime(response.uptimeNanos());
        });
  }
}
