package org.nunatak.query.planner;

/**
 * The size of a triple pattern in one execution.
 *
 * @param sampledPattern the pattern whose join sizes stand for this one's. It has variables in
 *     place of parameters, so that the plan suits other values too, unless they are hubs
 * @param isRestricted whether {@code rowCount} accounts for the pattern's restrictions
 */
record QuadEstimate(long rowCount, TriplePattern sampledPattern, boolean isRestricted) {
  QuadEstimate withRowCount(long newRowCount) {
    return newRowCount == rowCount
        ? this
        : new QuadEstimate(newRowCount, sampledPattern, isRestricted);
  }
}
