package org.nunatak.query.planner;

/**
 * The size of a triple pattern in one execution.
 *
 * @param sampledPattern the pattern whose join sizes stand for this one's. It has variables in
 *     place of parameters, so that the plan suits other values too, unless they are hubs
 * @param isRestricted whether {@code rowCount} accounts for the pattern's restrictions
 * @param isInLargeGraph whether its graph is a constant with more statements than the triple
 *     pattern has in all graphs, so that reading that graph instead never pays
 */
record QuadEstimate(
    long rowCount, TriplePattern sampledPattern, boolean isRestricted, boolean isInLargeGraph) {
  QuadEstimate(long rowCount, TriplePattern sampledPattern, boolean isRestricted) {
    this(rowCount, sampledPattern, isRestricted, false);
  }

  QuadEstimate withRowCount(long newRowCount) {
    return newRowCount == rowCount
        ? this
        : new QuadEstimate(newRowCount, sampledPattern, isRestricted, isInLargeGraph);
  }
}
