package org.nunatak.log;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.rpc.Peer;

/**
 * Chooses the next configuration toward a target set of voters. Each change of members passes
 * through a joint configuration, so it survives all failures that both the old and the new voters
 * survive, detected or not. See journal/membership.md.
 *
 * @param isTargetStable whether the target has lasted long enough to shrink by a responsive voter
 * @param isCaughtUp whether a node has copied the committed entries
 */
record VoterChanges(
    Voters target,
    long leaderNodeId,
    boolean isTargetStable,
    LongPredicate isResponsive,
    LongPredicate isCaughtUp) {

  /**
   * Returns the configuration after the committed {@code current}, or null if no step is possible
   * now. No step removes the leader or leaves the responsive voters without a majority.
   */
  @Nullable Voters chooseNextVoters(Voters current) {
    Voters readdressed = current.withAddressesOf(target);
    if (!readdressed.equals(current)) {
      return readdressed;
    }
    return current.isJoint() ? leaveJoint(current) : enterJoint(current);
  }

  private @Nullable Voters enterJoint(Voters current) {
    Voters next = chooseReadyVoters(current);
    boolean shrinksByResponsiveVoter =
        next.getPeers().size() < current.getPeers().size()
            && current.getPeers().stream()
                .anyMatch(
                    peer -> !next.containsNode(peer.nodeId()) && isResponsive.test(peer.nodeId()));
    if (haveSameMembers(current, next) || (shrinksByResponsiveVoter && !isTargetStable)) {
      return null;
    }
    Voters joint = Voters.createJoint(current, next);
    return joint.hasMajority(isResponsive) ? joint : null;
  }

  /** Completes the change, or else reverts it. Joint quorums intersect those of either set. */
  private @Nullable Voters leaveJoint(Voters joint) {
    if (!target.containsNode(leaderNodeId) && haveSameMembers(joint.getNewVoters(), target)) {
      // The leader transfers its leadership, and its successor completes the change.
      return null;
    }
    return Stream.of(joint.getNewVoters(), joint.getOldVoters())
        .filter(voters -> voters.containsNode(leaderNodeId) && voters.hasMajority(isResponsive))
        .findFirst()
        .orElse(null);
  }

  /** Returns the target, with outgoing voters as substitutes for members that are not ready. */
  private Voters chooseReadyVoters(Voters current) {
    List<Peer> readyPeers =
        target.getPeers().stream()
            .filter(peer ->
                current.containsNode(peer.nodeId())
                    || isResponsive.and(isCaughtUp).test(peer.nodeId()))
            .toList();
    if (readyPeers.size() == target.getPeers().size()) {
      return target;
    }
    // Growth to an even count would raise the quorum without tolerating another failure.
    int oddReadyCount = (readyPeers.size() - 1) | 1;
    int voterCount =
        Math.max(oddReadyCount, Math.min(current.getPeers().size(), target.getPeers().size()));
    Comparator<Peer> preference =
        Comparator.comparing((Peer peer) -> peer.nodeId() != leaderNodeId)
            .thenComparing(peer -> !target.containsNode(peer.nodeId()))
            .thenComparing(peer -> !current.containsNode(peer.nodeId()))
            .thenComparing(peer -> !isResponsive.test(peer.nodeId()));
    return new Voters(
        Stream.concat(current.getPeers().stream(), readyPeers.stream())
            .distinct()
            .sorted(preference)
            .limit(voterCount)
            .toList());
  }

  private static boolean haveSameMembers(Voters first, Voters second) {
    return Set.copyOf(first.getPeers()).equals(Set.copyOf(second.getPeers()));
  }
}
