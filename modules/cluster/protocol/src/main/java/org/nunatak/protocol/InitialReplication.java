package org.nunatak.protocol;

/**
 * Tracks whether a new cluster has spread from its founder to the other nodes that were listed at
 * its creation. Until then it accepts no write, which only the founder would hold. Thread-safe.
 */
public final class InitialReplication {

  private final int initialNodeCount;
  private volatile boolean isComplete;

  /** {@code initialNodeCount} is the number of nodes in the founder's join list. */
  public InitialReplication(int initialNodeCount) {
    this.initialNodeCount = initialNodeCount;
    isComplete = initialNodeCount <= 1;
  }

  /** Returns whether the replication is complete in {@code committedState} or an earlier state. */
  public boolean isComplete(ClusterState committedState) {
    if (!isComplete && hasRequiredVoters(committedState)) {
      isComplete = true;
    }
    return isComplete;
  }

  /** Says what a cluster in {@code state} waits for. */
  public String describeWait(ClusterState state) {
    return "the new cluster was created for %d nodes, of which %d have joined, and is not yet replicated"
        .formatted(initialNodeCount, state.getNodes().size());
  }

  private boolean hasRequiredVoters(ClusterState state) {
    int replicaCount = Math.min(initialNodeCount, state.getReplicationFactor());
    // The log has three voters in a cluster of four nodes.
    int logVoterCount = replicaCount == 4 ? 3 : replicaCount;
    return replicaCount > 0
        && state.getLogVoters().size() >= logVoterCount
        && state.getRangeMap().getRanges().stream()
            .allMatch(range -> range.voters().size() >= replicaCount);
  }
}
