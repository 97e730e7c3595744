package org.nunatak.replica;

import org.nunatak.runtime.WorkClass;

/** Why a range is copied, from the most to the least pressing reason. */
enum CopyPriority {
  /** Commits may be waiting for the copy. */
  URGENT(WorkClass.URGENT_REPAIR),
  /** The range lacks a replica. */
  REPAIR(WorkClass.REPAIR),
  /** The range is fully replicated. */
  MOVE(WorkClass.MOVE);

  final WorkClass workClass;

  CopyPriority(WorkClass workClass) {
    this.workClass = workClass;
  }
}
