package org.nunatak.sequencer.coordination;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Pacing;
import org.nunatak.protocol.ProgressReport;
import org.nunatak.protocol.RelayFanOut;
import org.nunatak.protocol.RelayMethods;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.sequencer.leader.LeaderContext;
import org.nunatak.sequencer.relay.RelayPlanner;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assigns relays and sends the leader's heartbeats through them. A node whose reports do not arrive
 * through a relay also gets a direct heartbeat, so a failed relay makes no other node suspected.
 */
public final class HeartbeatSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeartbeatSender.class);

  /** One missed heartbeat. The direct one that follows is answered before any suspicion. */
  private static final Duration RELAY_SILENCE_TIMEOUT = Duration.ofMillis(150);

  /**
   * A member that has been silent for this long gets a direct heartbeat only at this interval,
   * because each one is a connection attempt. Its relay still forwards all heartbeats.
   */
  private static final Duration SILENT_MEMBER_INTERVAL = Duration.ofSeconds(1);

  /** A change of a relay costs its members two handshakes each, so a slightly slow one stays. */
  private static final double MIN_RELAY_SPEED = 0.6;

  /** A node whose speed varies around one limit would take and lose the role every second. */
  private static final double MIN_NEW_RELAY_SPEED = 0.85;

  /** How often the groups follow changes of the range map. */
  private static final Duration REGROUPING_INTERVAL = Duration.ofSeconds(2);

  private final Peer self;
  private final Transport transport;
  private final LeaderContext context;
  private final SlowNodeDetector slowNodes;
  private final LineageCoordinator lineage;
  private final LagDetector lagDetector = new LagDetector();
  private final long startNanos;
  private final Map<Long, Long> relayedReportNanosByNode = new HashMap<>();
  private final Map<Long, Peer> relaysByNode = new HashMap<>();
  private List<NodeInfo> relays = List.of();
  private List<List<Peer>> groups = List.of();
  private ClusterState groupedState = ClusterState.EMPTY;
  private long groupingNanos;
  private long silentMemberHeartbeatNanos;
  private long lastPosition;
  private long roundCount;
  private long heartbeatCount;

  public HeartbeatSender(
      Peer self,
      Transport transport,
      LeaderContext context,
      SlowNodeDetector slowNodes,
      LineageCoordinator lineage) {
    this.lineage = lineage;
    this.slowNodes = slowNodes;
    this.self = self;
    this.transport = transport;
    this.context = context;
    startNanos = context.loop().getNanoTime();

    silentMemberHeartbeatNanos = startNanos;
    lastPosition = context.committedLog().getHead().position();
  }

  /** Records that a round of the log has been committed. */
  public void recordRound() {
    roundCount++;
  }

  public void recordRelayedReport(long nodeId) {
    relayedReportNanosByNode.put(nodeId, context.loop().getNanoTime());
  }

  public void sendHeartbeats(long snapshot, boolean filtersTerms) {
    List<Long> suspectedIds = context.nodes().getSuspectedNodeIds();
    updateGroups(Set.copyOf(suspectedIds));
    long nowNanos = context.loop().getNanoTime();
    relayedReportNanosByNode
        .values()
        .removeIf(nanos -> nowNanos - nanos > RELAY_SILENCE_TIMEOUT.toNanos());
    long position = context.committedLog().getHead().position();
    RelayFanOut fanOut = RelayFanOut.of(context.getState(), groups.size(), suspectedIds.size());
    // Rounds grow when commits are frequent, and when the leader is slow.
    boolean relaysCommits =
        position - lastPosition
            > roundCount * Pacing.scaleRoundSize(context.settings().directRoundSize(), fanOut);
    lastPosition = position;
    roundCount = 0;

    int nodeCount = context.getState().getNodes().size();
    boolean relaysLog = !groups.isEmpty();
    context
        .log()
        .setRoundInterval(
            relaysLog ? Pacing.getRoundInterval(fanOut) : Pacing.getDirectRoundInterval(nodeCount));
    Heartbeat heartbeat =
        new Heartbeat(
            self,
            context.log().getTerm(),
            lineage.getRecentLineage(),
            position,
            snapshot,
            context.getState().getMetadata().getTimeline(),
            context.keyExpiry().getExpiredPosition(),
            suspectedIds.stream()
                .map(nodeId ->
                    new Heartbeat.Suspect(
                        nodeId, context.nodes().getSilenceDuration(nodeId).toMillis()))
                .toList(),
            context.nodes().getSlowDiskNodeIds(),
            context.nodes().findLowDiskSpaceNodeIds(),
            updateLaggingNodes(),
            groups.size(),
            relaysLog,
            relaysCommits,
            null,
            Heartbeat.NOT_RELAYED,
            ++heartbeatCount,
            slowNodes.getSlowNodes(),
            filtersTerms,
            context.getState().getMetadata().getSite().isStandby());
    for (List<Peer> group : groups) {
      Peer relay = group.getFirst();
      transport.send(
          relay,
          RelayMethods.FORWARD_HEARTBEAT,
          new RelayMethods.GroupHeartbeat(
              heartbeat.withRelay(relay, Heartbeat.NOT_RELAYED), group));
    }
    sendDirectHeartbeats(heartbeat, nowNanos);
  }

  private void sendDirectHeartbeats(Heartbeat heartbeat, long nowNanos) {
    // A new leader tries the relays first, which spares it a TLS handshake with every node.
    boolean isStarting = nowNanos - startNanos <= RELAY_SILENCE_TIMEOUT.toNanos();
    boolean includesSilentMembers =
        nowNanos - silentMemberHeartbeatNanos >= SILENT_MEMBER_INTERVAL.toNanos();
    if (includesSilentMembers) {
      silentMemberHeartbeatNanos = nowNanos;
    }
    for (NodeInfo node : context.getState().getNodes()) {
      Peer relay = relaysByNode.get(node.getNodeId());
      boolean isLeftToRelay =
          relay != null
              && (isStarting
                  || relayedReportNanosByNode.containsKey(node.getNodeId())
                  || (!includesSilentMembers && isSilentMember(node.getNodeId(), relay)));
      if (!isLeftToRelay) {
        // This node may have restarted on another address than the recorded one.
        Peer peer = node.getNodeId() == self.nodeId() ? self : node.peer();
        transport.send(
            peer, LeaderTracker.HEARTBEAT, heartbeat.withRelay(relay, Heartbeat.NOT_RELAYED));
      }
    }
  }

  /** Returns whether the node has long been silent, although its {@code relay} reports. */
  private boolean isSilentMember(long nodeId, Peer relay) {
    return relayedReportNanosByNode.containsKey(relay.nodeId())
        && context.nodes().getSilenceInLeadership(nodeId).compareTo(SILENT_MEMBER_INTERVAL) > 0;
  }

  /** Compares only the members of relays, because their reports take equally long paths. */
  private List<Long> updateLaggingNodes() {
    Map<Long, Long> positionsByNode = new HashMap<>();
    for (long nodeId : relaysByNode.keySet()) {
      ProgressReport progress = context.nodes().getProgress(nodeId);
      if (progress != null) {
        positionsByNode.put(nodeId, progress.durablePosition());
      }
    }
    return lagDetector.addSample(positionsByNode);
  }

  private double getMinRelaySpeed(long nodeId) {
    return relays.stream().anyMatch(relay -> relay.getNodeId() == nodeId)
        ? MIN_RELAY_SPEED
        : MIN_NEW_RELAY_SPEED;
  }

  private void updateGroups(Set<Long> suspectedIds) {
    ClusterState state = context.getState();
    Set<Long> excludedIds =
        Sets.union(
            suspectedIds,
            Maps.filterEntries(
                    slowNodes.getSlowNodes(),
                    slow -> slow.getValue() < getMinRelaySpeed(slow.getKey()))
                .keySet());
    List<NodeInfo> newRelays =
        RelayPlanner.chooseRelays(state, context.settings().relayThreshold(), excludedIds, relays);
    long nowNanos = context.loop().getNanoTime();
    if (newRelays.equals(relays)
        && state.getNodes().equals(groupedState.getNodes())
        && state.getLogVoters().equals(groupedState.getLogVoters())
        && (state.getRangeMap().equals(groupedState.getRangeMap())
            || nowNanos - groupingNanos < REGROUPING_INTERVAL.toNanos())) {
      return;
    }
    if (!newRelays.equals(relays)) {
      context.counters().recordRelayChange();
      LOGGER.info("relays: {}", newRelays.stream().map(NodeInfo::httpUrl).toList());
    }
    relays = newRelays;
    groupedState = state;
    groupingNanos = nowNanos;
    groups =
        RelayPlanner.assignGroups(state, relays, relaysByNode, suspectedIds).stream()
            .map(group -> group.stream().map(NodeInfo::peer).toList())
            .toList();
    relaysByNode.clear();
    for (List<Peer> group : groups) {
      group.forEach(member -> relaysByNode.put(member.nodeId(), group.getFirst()));
    }
  }
}
