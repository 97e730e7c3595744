package org.nunatak.query.distributed;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.exchange.Routing;

/** Decides which of the usable nodes gets which rows of one stage. */
interface TaskPlacer {
  /**
   * Returns the routing of an input of the stage. Equal exchanges get equal routings, so that the
   * two sides of a join meet.
   */
  Routing getRouting(Exchange exchange);

  /** Returns at least one slice for each node. Together they cover every key exactly once. */
  List<List<ScanSlice>> divideScans();

  /** Returns {@link StagePlacement#replicasByNode} for the scans and routings returned so far. */
  default @Nullable List<BitSet> findReplicasByNode() {
    return null;
  }
}
