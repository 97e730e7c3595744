package org.nunatak.query.planner;

/**
 * The triple pattern position from which a variable's values are taken to be a sample.
 *
 * @param isDistinct whether a grouping has left one row per value, so that none is frequent
 */
record Origin(QuadEstimate estimate, int position, boolean isDistinct) {
  Origin(QuadEstimate estimate, int position) {
    this(estimate, position, false);
  }
}
