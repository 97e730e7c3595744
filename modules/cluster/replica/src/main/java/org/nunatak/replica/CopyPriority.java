package org.nunatak.replica;

/** Why a range is copied, from the most to the least pressing reason. */
public enum CopyPriority {
  /** Commits may be waiting for the copy, so it is not throttled. */
  URGENT,

  /** The range lacks a replica. The copy gets the configured rate. */
  REPAIR,

  /** The range is fully replicated. The copy slows down while the node's queries are slow. */
  MOVE
}
