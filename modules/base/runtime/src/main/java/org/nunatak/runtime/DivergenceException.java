package org.nunatak.runtime;

/** The node holds commits that the cluster's log lacks. See {@link DivergenceMarker}. */
public final class DivergenceException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public DivergenceException(String evidence) {
    super(
        ("this node holds commits that the cluster lacks (%s), because other nodes were restored or"
                + " recovered from older data. Its files are kept. To read them, recover a copy of"
                + " the data directory as a cluster of its own; to discard them and rejoin, empty"
                + " the directory")
            .formatted(evidence));
  }
}
