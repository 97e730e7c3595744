package org.nunatak.query.stage;

/**
 * Estimates the time of one join by each method, in nanoseconds on one core per node. See
 * journal/distributed-joins.md for the measurements.
 *
 * @param inputRowCount the rows that probe
 * @param tableRowCount the rows of the other side
 * @param outputRowCount the matches
 * @param startsWithScan whether the input comes from a scan, which runs beside that of the table,
 *     so that moving it adds no round trip
 * @param currentNodeCount the nodes over which the input is spread
 * @param hashNodeCount the nodes over which a hash exchange spreads it
 */
record JoinCosts(
    double inputRowCount,
    double tableRowCount,
    double outputRowCount,
    boolean startsWithScan,
    double currentNodeCount,
    double hashNodeCount) {
  /** Two round trips, during which four cores are idle. */
  private static final double STAGE_COST = 15e6;

  private static final double EXCHANGE_COST = 25;
  private static final double BUILD_COST = 35;

  private static final double PROBE_COST = 10;

  /** Includes a share for the later steps, which also gain from more nodes. */
  private static final double OUTPUT_COST = 20;

  /** What one more receiver of a broadcast costs its few senders. */
  private static final double COPY_COST = 2;

  private static final double SEEK_COST = 250;
  private static final double REMOTE_SEEK_COST = 600;

  /** The keys of one kind of entity are on about this share of the nodes. */
  private static final double OWNER_SHARE = 0.5;

  /** Each node seeks in its own copy of the data, or builds the whole table from it. */
  double estimateLocalJoin() {
    return Math.min(
            inputRowCount * SEEK_COST / currentNodeCount,
            tableRowCount * BUILD_COST + inputRowCount * PROBE_COST / currentNodeCount)
        + outputRowCount * OUTPUT_COST / currentNodeCount;
  }

  /** Each node sends its keys to their replicas and receives the matches. */
  double estimateRemoteLookup() {
    return STAGE_COST / 2
        + (inputRowCount * REMOTE_SEEK_COST + outputRowCount * (EXCHANGE_COST + OUTPUT_COST))
            / Math.min(currentNodeCount, getOwnerCount());
  }

  double estimateOwnerLookup(boolean movesInput) {
    return (movesInput ? STAGE_COST + estimateMove() : 0)
        + (inputRowCount * SEEK_COST + outputRowCount * OUTPUT_COST) / getOwnerCount();
  }

  /** The table's stage runs at the same time as earlier ones, so it rarely adds round trips. */
  double estimateBroadcastJoin() {
    return STAGE_COST / 3
        + tableRowCount * (BUILD_COST + COPY_COST * currentNodeCount)
        + estimateProbes() / currentNodeCount;
  }

  double estimatePartitionedJoin(boolean movesInput) {
    double nodeCount = movesInput ? hashNodeCount : currentNodeCount;
    return STAGE_COST / 3
        + (movesInput ? (startsWithScan ? 0 : STAGE_COST) + estimateMove() : 0)
        + (tableRowCount * (EXCHANGE_COST + BUILD_COST) + estimateProbes()) / nodeCount;
  }

  private double estimateProbes() {
    return inputRowCount * PROBE_COST + outputRowCount * OUTPUT_COST;
  }

  private double estimateMove() {
    return inputRowCount * EXCHANGE_COST / 2 * (1 / currentNodeCount + 1 / hashNodeCount);
  }

  private double getOwnerCount() {
    return Math.max(1, hashNodeCount * OWNER_SHARE);
  }
}
