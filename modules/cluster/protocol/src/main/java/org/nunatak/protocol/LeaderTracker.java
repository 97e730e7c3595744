package org.nunatak.protocol;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;

/** Follows the leader's heartbeats. Thread-safe. */
public final class LeaderTracker {
  public static final RpcMethod<Heartbeat, Empty> HEARTBEAT =
      RpcMethod.ofControl("node.heartbeat", Heartbeat.class, Empty.class);

  public static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(100);

  /** The silence after which a leader is no longer addressed. */
  private static final Duration LEADER_TIMEOUT = Duration.ofMillis(600);

  /** One missed heartbeat. */
  private static final Duration RELAY_TIMEOUT = Duration.ofMillis(150);

  /** Longer than an election, so that only a side without a majority refuses requests. */
  private static final Duration PARTITION_TIMEOUT = Duration.ofSeconds(3);

  /** One run of a relay. A restart loses its requests, and may fall between two heartbeats. */
  public record RelayProcess(Peer peer, long bootId) {}

  private final EventLoop loop;
  private final PeerHealth peerHealth;
  private final List<Consumer<Heartbeat>> listeners = new CopyOnWriteArrayList<>();
  private final AtomicLong knownSnapshot = new AtomicLong();
  private final Map<Long, Lineage.Point> sourcePointsByLeadership = new ConcurrentHashMap<>();
  private volatile @Nullable Heartbeat lastHeartbeat;
  private volatile long lastHeartbeatNanos;
  private volatile Predicate<Heartbeat> heartbeatFilter = _ -> true;
  private volatile Supplier<AppliedHistory> appliedHistory = () -> AppliedHistory.EMPTY;
  private volatile Supplier<Lineage.Point> visiblePoint = () -> appliedHistory.get().getPoint();

  public LeaderTracker(EventLoop loop, Transport transport) {
    this(loop, transport, new PeerHealth(loop::getNanoTime));
  }

  /** Passes the leader's suspicions to {@code peerHealth}. */
  public LeaderTracker(EventLoop loop, Transport transport, PeerHealth peerHealth) {
    this.loop = loop;
    this.peerHealth = peerHealth;
    lastHeartbeatNanos = loop.getNanoTime();
    transport.register(HEARTBEAT, loop, this::handleHeartbeat);
  }

  /** Calls {@code listener} on the event loop with each heartbeat of the current leader. */
  public void addListener(Consumer<Heartbeat> listener) {
    listeners.add(listener);
  }

  /** Ignores the heartbeats that {@code filter}, which runs on the event loop, rejects. */
  public void setHeartbeatFilter(Predicate<Heartbeat> filter) {
    heartbeatFilter = filter;
  }

  /** Sets the thread-safe source of what this node has applied. */
  public void setAppliedHistory(Supplier<AppliedHistory> supplier) {
    appliedHistory = supplier;
  }

  /** Sets the thread-safe source of {@link #getAppliedPoint}. */
  public void setVisiblePoint(Supplier<Lineage.Point> supplier) {
    visiblePoint = supplier;
  }

  /** Returns the end of the history that this node knows, which its requests for data name. */
  public Lineage.Point getKnownPoint() {
    return getKnownPoint(0);
  }

  /** Like {@link #getKnownPoint()}, for a read at {@code snapshot}, which may be another node's. */
  public Lineage.Point getKnownPoint(long snapshot) {
    return appliedHistory
        .get()
        .getKnownPoint(getFollowedLineage(), Math.max(getKnownSnapshot(), snapshot));
  }

  /**
   * Returns the end of what this node has applied or is applying. A reply with data names the
   * result of a call after its read.
   */
  public Lineage.Point getAppliedPoint() {
    return visiblePoint.get();
  }

  /** Records the {@link #getAppliedPoint} of a node whose terms this node may cache or copy. */
  public void observeSourcePoint(Lineage.Point point) {
    Lineage.Point previous = sourcePointsByLeadership.get(point.leadershipId());
    if (point.leadershipId() > Lineage.NO_LEADERSHIP
        && (previous == null || point.position() > previous.position())) {
      sourcePointsByLeadership.merge(
          point.leadershipId(),
          point,
          (known, added) -> added.position() > known.position() ? added : known);
    }
  }

  /**
   * Returns the highest argument of {@link #observeSourcePoint} for each leadership. A point of one
   * leadership proves nothing about a lower one of another.
   */
  public List<Lineage.Point> getSourcePoints() {
    return List.copyOf(sourcePointsByLeadership.values());
  }

  /** Forgets {@code point}, which is in this node's own applied history. */
  public void removeSourcePoint(Lineage.Point point) {
    sourcePointsByLeadership.remove(point.leadershipId(), point);
  }

  /** Returns whether {@code point} names a leadership of which this node has not learned. */
  public boolean lacksLeadership(Lineage.Point point) {
    long leadershipId = point.leadershipId();
    return leadershipId > Lineage.NO_LEADERSHIP
        && !getFollowedLineage().containsLeadership(leadershipId)
        && !appliedHistory.get().lineage().containsLeadership(leadershipId);
  }

  /**
   * Refuses a request or a reply unless this node is known to share the history of its sender.
   *
   * @param senderPoint the sender's {@link #getKnownPoint}
   */
  public void checkSharedHistory(Lineage.Point senderPoint) {
    if (!appliedHistory.get().containsPoint(getFollowedLineage(), senderPoint)) {
      throw new StoreException(
          StoreException.Code.WRONG_NODE,
          "the node's history lacks position %d in leadership %d of its peer"
              .formatted(senderPoint.position(), senderPoint.leadershipId()));
    }
  }

  /** Returns the leader, or null if none has been heard from recently. */
  public @Nullable Peer getLeader() {
    Heartbeat heartbeat = lastHeartbeat;
    return heartbeat == null || getSilenceNanos() > LEADER_TIMEOUT.toNanos()
        ? null
        : heartbeat.leader();
  }

  /** Returns whether there is a leader, and it has begun to issue snapshots. */
  public boolean hasServingLeader() {
    Heartbeat heartbeat = lastHeartbeat;
    return heartbeat != null && heartbeat.snapshot() > 0 && getLeader() != null;
  }

  public @Nullable Heartbeat getLastHeartbeat() {
    return lastHeartbeat;
  }

  /** Returns the term in the last heartbeat, or 0. */
  public long getTerm() {
    Heartbeat heartbeat = lastHeartbeat;
    return heartbeat == null ? 0 : heartbeat.term();
  }

  /** Returns the relay of this node, which may be this node, or null if it has none. */
  public @Nullable Peer getRelay() {
    Heartbeat heartbeat = lastHeartbeat;
    return heartbeat == null || isPartitioned() ? null : heartbeat.relay();
  }

  /** Like {@link #getRelay}, but null while the leader delivers the log itself. */
  public @Nullable Peer getLogRelay() {
    return relaysLog() ? getRelay() : null;
  }

  /** Returns {@link Heartbeat#relaysLog} of the last heartbeat. */
  public boolean relaysLog() {
    Heartbeat heartbeat = lastHeartbeat;
    return heartbeat != null && heartbeat.relaysLog();
  }

  /** Returns the relay of this node if it forwarded the last heartbeat and none is overdue. */
  public @Nullable RelayProcess getResponsiveRelay() {
    Heartbeat heartbeat = lastHeartbeat;
    return heartbeat != null
            && heartbeat.isRelayed()
            && getSilenceNanos() <= RELAY_TIMEOUT.toNanos()
        ? new RelayProcess(requireNonNull(heartbeat.relay()), heartbeat.relayBootId())
        : null;
  }

  /** Returns {@link Heartbeat#relaysCommits} of the last heartbeat. */
  public boolean relaysCommits() {
    Heartbeat heartbeat = lastHeartbeat;
    return heartbeat != null && heartbeat.relaysCommits();
  }

  public int getRelayCount() {
    Heartbeat heartbeat = lastHeartbeat;
    return heartbeat == null ? 0 : heartbeat.relayCount();
  }

  public RelayFanOut getRelayFanOut(ClusterState state) {
    Heartbeat heartbeat = lastHeartbeat;
    return RelayFanOut.of(
        state, getRelayCount(), heartbeat == null ? 0 : heartbeat.suspects().size());
  }

  /** Returns the time since the last heartbeat, or since this node started. */
  public long getSilenceNanos() {
    return loop.getNanoTime() - lastHeartbeatNanos;
  }

  /** Returns the committed position in the last heartbeat, or 0. */
  public long getCommittedPosition() {
    Heartbeat heartbeat = lastHeartbeat;
    return heartbeat == null ? 0 : heartbeat.committedPosition();
  }

  /** Returns {@link Heartbeat#expiredKeyPosition} of the last heartbeat, if there has been one. */
  public OptionalLong getExpiredKeyPosition() {
    Heartbeat heartbeat = lastHeartbeat;
    return heartbeat == null
        ? OptionalLong.empty()
        : OptionalLong.of(heartbeat.expiredKeyPosition());
  }

  /** Returns whether this node has had no leader for longer than an election takes. */
  public boolean isPartitioned() {
    return getSilenceNanos() > PARTITION_TIMEOUT.toNanos();
  }

  public PeerHealth getPeerHealth() {
    return peerHealth;
  }

  /** See {@link PeerHealth#isSuspected}. */
  public boolean isSuspected(long nodeId) {
    return peerHealth.isSuspected(nodeId);
  }

  /** Returns a timestamp that no snapshot issued from now on is below. */
  public long getKnownSnapshot() {
    return knownSnapshot.get();
  }

  /** Records a timestamp that a leader has issued or acknowledged. */
  public void observeSnapshot(long timestamp) {
    knownSnapshot.accumulateAndGet(timestamp, Math::max);
  }

  private Lineage getFollowedLineage() {
    Heartbeat heartbeat = lastHeartbeat;
    return heartbeat == null ? Lineage.EMPTY : heartbeat.lineage();
  }

  private CompletableFuture<Empty> handleHeartbeat(Heartbeat heartbeat) {
    // A new leader commits an entry first, so a deposed one has the lower position.
    if ((getLeader() == null || heartbeat.committedPosition() >= getCommittedPosition())
        && heartbeatFilter.test(heartbeat)) {
      observeSnapshot(heartbeat.snapshot());
      lastHeartbeatNanos = loop.getNanoTime();
      lastHeartbeat = heartbeat;
      peerHealth.setSuspectedNodes(heartbeat.getSuspectedNodeIds(), PARTITION_TIMEOUT);
      peerHealth.setLaggingNodes(heartbeat.laggingNodeIds());
      peerHealth.setSlowNodes(heartbeat.speedsBySlowNode());
      listeners.forEach(listener -> listener.accept(heartbeat));
    }
    return CompletableFuture.completedFuture(Empty.INSTANCE);
  }
}
