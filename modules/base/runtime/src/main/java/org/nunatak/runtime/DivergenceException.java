package org.nunatak.runtime;

/** The node holds commits that the cluster's log lacks. A halt with it refuses later starts. */
public final class DivergenceException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public DivergenceException(String evidence) {
    this(
        "holds",
        "(%s), because other nodes were restored or recovered from older data".formatted(evidence));
  }

  private DivergenceException(String verb, String reason) {
    super(
        ("this node %s commits that the cluster lacks %s. Its files are kept. To read them, recover"
                + " a copy of the data directory as a cluster of its own; to rejoin without them,"
                + " start the node with a new data directory")
            .formatted(verb, reason));
  }

  /** For a node that a recovery has removed, as {@code evidence} shows. */
  public static DivergenceException createRemoved(String evidence) {
    return new DivergenceException(
        "may hold", "(%s), because 'nunatak recover' has removed this node".formatted(evidence));
  }

  /** For a node that has led alone a cluster that has grown, as {@code evidence} shows. */
  public static DivergenceException createRolledBack(String evidence) {
    return new DivergenceException(
        "may hold",
        "(%s), because its files are from the time when it was the only member"
            .formatted(evidence));
  }

  /** For a node whose last entry, at {@code position}, the cluster can no longer compare. */
  public static DivergenceException createUnverifiable(long position) {
    return new DivergenceException(
        "may hold",
        "(it ends at position %d, of which an earlier release has kept no record)"
            .formatted(position));
  }
}
