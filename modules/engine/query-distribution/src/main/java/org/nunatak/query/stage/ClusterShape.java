package org.nunatak.query.stage;

/**
 * What the division of a plan into stages knows about the cluster and the estimates.
 *
 * @param isFullyReplicated whether every node that gets tasks has all statements, in replicas or
 *     read copies
 */
public record ClusterShape(
    int nodeCount, long statementCount, boolean isFullyReplicated, Basis basis) {
  /** What the methods of the joins are chosen by. */
  public enum Basis {
    ESTIMATES,
    /** The query has proved much larger than estimated, so every step may have many rows. */
    OVERRUN,
    /** The plan is divided however small it is, with a mix of all methods. */
    FORCED
  }

  public boolean isForced() {
    return basis == Basis.FORCED;
  }
}
