package org.nunatak.protocol;

/**
 * The part of the log that a node has applied. With the lineage in the last heartbeat that the node
 * has accepted, {@code followed}, it decides with which nodes it exchanges data.
 */
public record AppliedHistory(Lineage lineage, long position, long hash) {
  static final AppliedHistory EMPTY = new AppliedHistory(Lineage.EMPTY, 0, 0);

  Lineage.Point getPoint() {
    return new Lineage.Point(lineage.getLastLeadershipId(), position, hash);
  }

  /** Returns the end of what the node may have read. The hash is 0 beyond the applied position. */
  Lineage.Point getKnownPoint(Lineage followed, long knownSnapshot) {
    long followedId = followed.getLastLeadershipId();
    boolean isAppliedLater = followed.marks().isEmpty() || lineage.findEnd(followedId) > 0;
    return new Lineage.Point(
        isAppliedLater ? lineage.getLastLeadershipId() : followedId,
        Math.max(position, knownSnapshot),
        position >= knownSnapshot ? hash : 0);
  }

  /**
   * Returns whether another node's {@link #getKnownPoint} is in this history. A node with commits
   * that the cluster has lost knows no later leadership, and is past the end of its own one.
   */
  boolean containsPoint(Lineage followed, Lineage.Point point) {
    long leadershipId = point.leadershipId();
    if (leadershipId <= Lineage.NO_LEADERSHIP) {
      return false;
    }
    Lineage longer = lineage.findEnd(leadershipId) > 0 ? lineage : followed;
    long endPosition = longer.findEnd(leadershipId);
    if (endPosition > 0) {
      return point.position() < endPosition
          || longer.checkPoint(point) == Lineage.Verdict.CONFIRMED;
    }
    return leadershipId == lineage.getLastLeadershipId()
        || leadershipId == followed.getLastLeadershipId();
  }
}
