package org.nunatak.query.planner;

/**
 * The size of a triple pattern in one execution.
 *
 * @param sampledPattern the pattern whose join sizes stand for this one's. It has variables in
 *     place of parameters, so that the plan suits other values too, unless they are hubs
 * @param unrestrictedRowCount the rows without the pattern's restrictions if {@code rowCount}
 *     accounts for those, and otherwise -1
 * @param isInLargeGraph whether its graph is a constant with more statements than the triple
 *     pattern has in all graphs, so that reading that graph instead never pays
 */
record QuadEstimate(
    long rowCount,
    TriplePattern sampledPattern,
    long unrestrictedRowCount,
    boolean isInLargeGraph) {
  QuadEstimate(long rowCount, TriplePattern sampledPattern, long unrestrictedRowCount) {
    this(rowCount, sampledPattern, unrestrictedRowCount, false);
  }

  boolean isRestricted() {
    return unrestrictedRowCount >= 0;
  }

  QuadEstimate withRowCount(long newRowCount) {
    return newRowCount == rowCount
        ? this
        : new QuadEstimate(newRowCount, sampledPattern, unrestrictedRowCount, isInLargeGraph);
  }
}
