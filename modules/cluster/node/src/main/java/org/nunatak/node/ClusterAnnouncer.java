package org.nunatak.node;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.EventLoop;

/**
 * Announces the cluster at the addresses where an emptied node may start, so that it joins even if
 * its join list names no other member, and refuses to create a cluster. To bound the calls, only
 * log voters do so; a node without a leader announces the cluster through its search for one. Runs
 * on the control loop.
 */
final class ClusterAnnouncer {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(200);
  private static final int VACANT_ADDRESS_PERIOD_TICKS = 5;
  private static final int VACANT_ADDRESS_CALL_LIMIT = 32;

  private final EventLoop loop;
  private final Discovery discovery;
  private final AddressClaimer claimer;
  private final LeaderTracker leaderTracker;
  private final Supplier<ClusterState> stateSupplier;
  private final long nodeId;
  private final List<Peer> seeds;
  private final Map<Peer, Long> nodeIdsBySeed = new HashMap<>();
  private final Set<Peer> pendingPeers = new HashSet<>();
  private int nextSeedIndex;
  private int nextVacantIndex;
  private long tickCount;
  private boolean hasCalledAllPeers;

  ClusterAnnouncer(
      EventLoop loop,
      Discovery discovery,
      AddressClaimer claimer,
      LeaderTracker leaderTracker,
      Supplier<ClusterState> stateSupplier,
      long nodeId,
      List<Peer> seeds) {
    this.loop = loop;
    this.discovery = discovery;
    this.claimer = claimer;
    this.leaderTracker = leaderTracker;
    this.stateSupplier = stateSupplier;
    this.nodeId = nodeId;
    this.seeds = seeds;
  }

  /**
   * Calls the members that the leader misses, and the first seed unless a member listens there: if
   * all seeds are emptied after the leader has removed them, they rejoin through that one.
   */
  void tick() {
    loop.schedule(TICK_INTERVAL, this::tick);
    ClusterState state = stateSupplier.get();
    Peer leader = leaderTracker.getLeader();
    boolean isLeader = leader != null && leader.nodeId() == nodeId;
    // Until the records of a recovery are applied, the state names the earlier voters.
    if (!isLeader && !state.getLogVoters().contains(nodeId)) {
      return;
    }
    List<Peer> activePeers =
        state.getNodes().stream()
            .filter(node -> node.state() == NodeInfo.State.ACTIVE && node.getNodeId() != nodeId)
            .map(NodeInfo::peer)
            .toList();
    List<Peer> missingPeers =
        activePeers.stream().filter(peer -> leaderTracker.isSuspected(peer.nodeId())).toList();
    missingPeers.forEach(peer -> callPeer(peer, true));
    // A voter that a recovery has removed must learn that before it can be part of a majority.
    if (!hasCalledAllPeers) {
      hasCalledAllPeers = true;
      activePeers.forEach(peer -> callPeer(peer, false));
    }
    // An entry of the join list stands for two seeds if it is unknown which kind of port it names.
    List<Peer> firstSeeds = seeds.stream().limit(2).filter(this::isFirstEntry).toList();
    if (firstSeeds.stream()
        .map(nodeIdsBySeed::get)
        .noneMatch(
            id -> id != null && (state.findNode(id) != null || state.isDecommissioned(id)))) {
      firstSeeds.forEach(seed -> callPeer(seed, true));
    }
    if (++tickCount % VACANT_ADDRESS_PERIOD_TICKS == 0) {
      callVacantAddresses(state);
    }
    // A sole voter, as after a recovery, elects itself without a search. If all nodes have new
    // addresses, only a call to a seed connects them, and any seed may be one of the lost nodes.
    if (isLeader && 2 * missingPeers.size() > activePeers.size() && !seeds.isEmpty()) {
      callPeer(seeds.get(nextSeedIndex), false);
      nextSeedIndex = (nextSeedIndex + 1) % seeds.size();
    }
  }

  /**
   * Calls the addresses of seeds and decommissioned nodes that no member has. A recovery may
   * continue the cluster at one of them, or a former member may start there on its state as the
   * only member, and waits 2 s for a call.
   */
  private void callVacantAddresses(ClusterState state) {
    List<Peer> memberAddresses =
        Stream.concat(
                state.getNodes().stream().map(NodeInfo::peer),
                seeds.stream()
                    .filter(seed ->
                        state.findNode(nodeIdsBySeed.getOrDefault(seed, Peer.ANY_NODE)) != null))
            .toList();
    List<Peer> vacantAddresses =
        Stream.concat(
                seeds.stream(),
                state.getMetadata().nodes().stream()
                    .filter(node -> node.state() == NodeInfo.State.DECOMMISSIONED)
                    .map(node -> node.peer().withoutNodeId()))
            .distinct()
            .filter(address ->
                memberAddresses.stream().noneMatch(member -> JoinList.isSameNode(member, address)))
            .toList();
    int callCount = Math.min(vacantAddresses.size(), VACANT_ADDRESS_CALL_LIMIT);
    for (int count = 0; count < callCount; count++) {
      nextVacantIndex = (nextVacantIndex + 1) % vacantAddresses.size();
      callPeer(vacantAddresses.get(nextVacantIndex), false);
    }
  }

  private boolean isFirstEntry(Peer seed) {
    return JoinList.isSameNode(seeds.getFirst(), seed);
  }

  private void callPeer(Peer peer, boolean claimsAddress) {
    if (pendingPeers.add(peer)) {
      discovery
          .askPeer(peer)
          .thenAcceptAsync(
              answer -> {
                pendingPeers.remove(peer);
                answer.ifPresent(announcement -> handleAnswer(peer, announcement, claimsAddress));
              },
              loop);
    }
  }

  private void handleAnswer(Peer peer, Discovery.Announcement answer, boolean claimsAddress) {
    Peer sender = answer.self();
    if (sender != null && seeds.contains(peer)) {
      nodeIdsBySeed.put(peer, sender.nodeId());
    }
    if (claimsAddress) {
      claimer.claimIfCurrent(peer, answer);
    }
  }
}
