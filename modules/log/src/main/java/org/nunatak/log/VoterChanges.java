package org.nunatak.log;

import java.util.Comparator;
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
    Stream<Voters> additions =
        target.peers().stream()
            .filter(peer -> !current.peers().contains(peer))
            .filter(peer -> current.containsNode(peer.nodeId()) || isCaughtUp.test(peer.nodeId()))
            .map(current::withPeer);
    // An outgoing voter stays until its replacement votes.
    Stream<Voters> removals =
        current.peers().stream()
            .map(Peer::nodeId)
            .filter(_ -> current.peers().size() > target.peers().size())
            .filter(nodeId -> nodeId != leaderNodeId && !target.containsNode(nodeId))
            .filter(nodeId -> isTargetStable || !isResponsive.test(nodeId))
            .sorted(Comparator.comparing(isResponsive::test))
            .map(current::withoutNode);
    return Stream.concat(removals, additions)
        .filter(voters -> voters.hasMajority(isResponsive))
        .findFirst()
        .orElse(null);
  }
}
