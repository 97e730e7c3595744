package org.nunatak.node;

import java.util.Collections;
import java.util.List;
import org.nunatak.protocol.Timeline;

/**
 * What a node tells a node of another cluster, so that this can determine how the two are related.
 *
 * @param knownNodeIds the members and the decommissioned nodes
 * @param confirmedMemberIds only the sender's own ID until its state is current, because a survivor
 *     lists the removed nodes as members until it has applied the records of the recovery
 */
record ClusterDescription(
    long clusterId, List<Long> knownNodeIds, List<Long> confirmedMemberIds, Timeline timeline) {
  /** Returns whether both clusters stem from one founding. Node IDs and forks are random. */
  boolean isRelatedTo(ClusterDescription other) {
    return !Collections.disjoint(knownNodeIds, other.knownNodeIds)
        || !Collections.disjoint(timeline.forks(), other.timeline.forks());
  }

  /** Returns whether this cluster has all recoveries of {@code original}, and a further one. */
  boolean isRecoveryOf(ClusterDescription original) {
    List<Timeline.Fork> forks = timeline.listRecoveryForks();
    List<Timeline.Fork> originalForks = original.timeline.listRecoveryForks();
    return clusterId != original.clusterId
        && isRelatedTo(original)
        && forks.size() > originalForks.size()
        && forks.containsAll(originalForks);
  }
}
