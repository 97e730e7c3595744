package org.nunatak.node;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.nunatak.protocol.Futures;
import org.nunatak.rpc.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the known peers and the join list for the leader. Called on the control loop. */
final class LeaderSearch {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderSearch.class);

  /** Bounds the calls of one search for the leader, which all nodes may make at once. */
  private static final int SEARCH_CALL_LIMIT = 2 * NodeIdentity.KNOWN_PEER_LIMIT;

  private final Discovery discovery;
  private final AddressClaimer claimer;
  private final List<Peer> seeds;
  private final AtomicBoolean hasReportedOtherCluster = new AtomicBoolean();
  private int nextSeedIndex;

  LeaderSearch(Discovery discovery, AddressClaimer claimer, List<Peer> seeds) {
    this.discovery = discovery;
    this.claimer = claimer;
    this.seeds = seeds;
  }

  /** Returns the leader of the cluster of {@code identity}, if one of the asked nodes knows it. */
  CompletableFuture<Optional<Peer>> findLeader(NodeIdentity identity) {
    List<Peer> targets = selectTargets(identity);
    return Futures.collect(targets.stream().map(discovery::askPeer).toList())
        .thenApply(answers -> {
          Optional<Peer> leader =
              answers.stream()
                  .flatMap(Optional::stream)
                  .filter(answer -> answer.clusterId() == identity.clusterId())
                  .flatMap(answer -> Stream.ofNullable(answer.leader()))
                  .findFirst();
          for (int index = 0; leader.isEmpty() && index < targets.size(); index++) {
            Peer target = targets.get(index);
            answers
                .get(index)
                .ifPresent(answer -> {
                  reportOtherCluster(answer, identity);
                  claimer.claimAfterFailedSearch(target, answer);
                });
          }
          return leader;
        });
  }

  /** Returns the known peers, and the next part of the join list. */
  private List<Peer> selectTargets(NodeIdentity identity) {
    List<Peer> targets = new ArrayList<>(identity.knownPeers());
    if (targets.isEmpty()) {
      // A node that has forgotten the later members knows only those that have called it.
      discovery.listDiscoveredPeers().stream()
          .filter(peer -> peer.nodeId() != identity.nodeId())
          .limit(NodeIdentity.KNOWN_PEER_LIMIT)
          .forEach(peer -> targets.add(peer.withoutNodeId()));
    }
    int seedCount =
        Math.min(
            seeds.size(),
            SEARCH_CALL_LIMIT - Math.min(targets.size(), NodeIdentity.KNOWN_PEER_LIMIT));
    for (int count = 0; count < seedCount; count++) {
      targets.add(seeds.get(nextSeedIndex));
      nextSeedIndex = (nextSeedIndex + 1) % seeds.size();
    }
    return targets;
  }

  private void reportOtherCluster(Discovery.Announcement answer, NodeIdentity identity) {
    if (answer.leader() != null && !hasReportedOtherCluster.getAndSet(true)) {
      LOGGER.warn(
          "{} is in cluster {}, and this node in cluster {}, for which it finds no leader. If this node is a survivor of a recovery, keep its data directory and stop the removed nodes. Otherwise, to join the other cluster, start this node with a new data directory",
          answer.self(),
          Long.toHexString(answer.clusterId()),
          Long.toHexString(identity.clusterId()));
    }
  }
}
