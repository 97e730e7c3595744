package org.nunatak.replica;

import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.SpanSet;

/**
 * What readers may rely on. The applier publishes a restriction before it removes data, and an
 * extension after it adds data.
 *
 * @param position every record up to here is applied
 * @param hash the log hash at {@code position}
 * @param lineage the leaderships that have written the log up to {@code position}
 * @param cluster the cluster state at {@code position} or shortly after it
 */
record AppliedState(
    long position, long hash, Lineage lineage, ClusterState cluster, Coverage coverage) {
  /** Returns whether another history has {@code point}, which must not be beyond the position. */
  boolean contradictsPoint(Lineage.Point point) {
    Lineage.Mark mark = lineage.findMark(point.position());
    return mark != null
        && mark.leadershipId() != Lineage.UNKNOWN_LEADERSHIP
        && point.leadershipId() > Lineage.NO_LEADERSHIP
        && lineage.checkPoint(point) == Lineage.Verdict.CONTRADICTED;
  }

  Lineage.Point getPoint() {
    return new Lineage.Point(lineage.getLastLeadershipId(), position, hash);
  }

  /**
   * Returns whether each stored key in {@code spans} has a filled replica other than {@code
   * nodeId}.
   */
  boolean hasOtherReplicas(SpanSet spans, long nodeId) {
    return spans.intersect(coverage.stored()).stream()
        .flatMap(span -> cluster.getRangeMap().findRanges(span).stream())
        .allMatch(
            range -> range.getFilledReplicas().stream().anyMatch(replicaId -> replicaId != nodeId));
  }
}
