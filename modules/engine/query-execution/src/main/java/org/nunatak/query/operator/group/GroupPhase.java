package org.nunatak.query.operator.group;

/** The part of a grouping that a step does. */
public enum GroupPhase {
  /** Aggregates all rows of each group. */
  COMPLETE,
  /** Aggregates some rows of each group. Counts are plain numbers, and an average is a sum. */
  PARTIAL,
  /** Combines the output of partial steps. */
  MERGE
}
