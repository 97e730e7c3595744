package org.nunatak.readcopy;

import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.TransferTimeouts;
import org.nunatak.replica.Replica;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;

/**
 * What the parts of a node's read copies share.
 *
 * @param loop runs all changes to the copies, so that they never delay the replica's apply loop
 * @param chunkBytes the size in which statements are chosen and fetched
 */
record CopyContext(
    Environment environment,
    EventLoop loop,
    Transport transport,
    Peer self,
    LeaderTracker leaderTracker,
    Replica replica,
    int chunkBytes) {
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  /** A transfer holds up to 16 MiB, so the transfers of one fetcher take about 3% of the heap. */
  private static final long HEAP_BYTES_PER_FETCH = 512 << 20;

  private static final int MIN_FETCH_COUNT = 3;
  private static final int MAX_FETCH_COUNT = 16;

  /** Returns how many transfers a fetcher may run. Each source answers them on only one thread. */
  int getFetchLimit() {
    return Math.clamp(
        environment.getMemory().getHeapBytes() / HEAP_BYTES_PER_FETCH,
        MIN_FETCH_COUNT,
        MAX_FETCH_COUNT);
  }

  ClusterState getState() {
    return replica.getClusterState();
  }

  CopyContext withEnvironment(Environment newEnvironment, EventLoop newLoop) {
    return new CopyContext(
        newEnvironment, newLoop, transport, self, leaderTracker, replica, chunkBytes);
  }

  TransferTimeouts createTransferTimeouts() {
    return new TransferTimeouts(loop::getNanoTime, CALL_TIMEOUT);
  }

  boolean isLeader(long nodeId) {
    Peer leader = leaderTracker.getLeader();
    return leader != null && leader.nodeId() == nodeId;
  }

  /** Returns the zone of this node, or an empty name while it is joining. */
  String getZone() {
    NodeInfo node = getState().findNode(self.nodeId());
    return node == null ? "" : node.zone();
  }

  /**
   * Returns the reachable one of {@code nodeIds} that this node prefers to copy from, or null. It
   * spares the log voters, on which every request waits.
   */
  @Nullable Peer chooseSource(List<Long> nodeIds) {
    ClusterState state = getState();
    String zone = getZone();
    return nodeIds.stream()
        .filter(nodeId -> !leaderTracker.isSuspected(nodeId))
        .map(state::findNode)
        .filter(Objects::nonNull)
        .min(
            Comparator.comparing((NodeInfo node) -> isLeader(node.getNodeId()))
                .thenComparing(node -> state.getLogVoters().contains(node.getNodeId()))
                .thenComparing(node -> !node.zone().equals(zone))
                .thenComparingLong(
                    node -> HashCommon.murmurHash3(node.getNodeId() ^ self.nodeId())))
        .map(NodeInfo::peer)
        .orElse(null);
  }
}
