package org.nunatak.query.distributed;

/** A way in which a stage ran differently from its first plan. None may change its rows. */
public enum StageAdaptation {
  /** A second task for a piece supplied its rows, because the first was late or had failed. */
  REPEATED_PIECE,
  /** Several pieces shared the exchanged rows of one partition. */
  SPLIT_PARTITION,
  /** Several pieces scanned the same keys, each for a part of the exchanged table. */
  SPLIT_TABLE,
  /** One piece had the exchanged rows of several partitions. */
  MERGED_PARTITIONS,
  /** Several pieces read the same exchanged rows, and each kept some of their keys. */
  KEY_SHARES,
  /** Its input passed through relay tasks. */
  RELAYED_INPUT,
  /** Its measured rows led to other stages for the rest of the fragment. */
  REPLANNING
}
