package org.nunatak.log;

import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.rpc.Peer;

/** Chooses the next step toward a target set of voters. Each step changes one voter. */
final class VoterChanges {
  private VoterChanges() {}

  /**
   * Returns the voters after the next step, or null if no step is possible now. No step removes the
   * leader or leaves the responsive voters without a majority.
   *
   * @param isTargetStable whether the target has lasted long enough to give up a responsive voter
   * @param isCaughtUp whether a node has copied the committed entries
   */
  static @Nullable Voters chooseNextVoters(
      Voters current,
      Voters target,
      long leaderNodeId,
      boolean isTargetStable,
      LongPredicate isResponsive,
      LongPredicate isCaughtUp) {
    List<Peer> newPeers =
        target.peers().stream()
            .filter(peer -> !current.peers().contains(peer))
            .filter(peer -> current.containsNode(peer.nodeId()) || isCaughtUp.test(peer.nodeId()))
            .toList();
    boolean hasSurplus = current.peers().size() > target.peers().size();
    boolean hasReplacement =
        newPeers.stream().anyMatch(peer -> !current.containsNode(peer.nodeId()));
    // A responsive voter stays until its replacement votes. An unresponsive one goes first: beside
    // it, the replacement would raise the quorum, and its failure would then stop the log.
    Stream<Voters> removals =
        current.peers().stream()
            .map(Peer::nodeId)
            .filter(nodeId -> nodeId != leaderNodeId && !target.containsNode(nodeId))
            .filter(nodeId ->
                isResponsive.test(nodeId)
                    ? hasSurplus && isTargetStable
                    : hasSurplus || hasReplacement)
            .sorted(Comparator.comparing(isResponsive::test))
            .map(current::withoutNode);
    Stream<Voters> additions = newPeers.stream().map(current::withPeer);
    return Stream.concat(removals, additions)
        .filter(voters -> voters.hasMajority(isResponsive))
        .findFirst()
        .orElse(null);
  }
}
