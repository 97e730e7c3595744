package org.nunatak.query.distributed;

/** A way in which a stage ran differently from its first plan. None may change its rows. */
public enum StageAdaptation {
  /** Several backup tasks, each with some of the slices, supplied the rows of one partition. */
  DIVIDED_BACKUP,
  /** Several tasks shared the exchanged rows for one node. */
  SPLIT_PARTITION,
  /** Its measured rows led to other stages for the rest of the fragment. */
  REPLANNING
}
