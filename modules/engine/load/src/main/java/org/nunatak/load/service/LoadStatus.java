package org.nunatak.load.service;

/**
 * A loader's session on this node.
 *
 * @param loadId 0 until the session is staged
 * @param phase parsing, sorted, staging, staged, cancelled or {@link #DISCONNECTED}
 */
public record LoadStatus(
    long loadId,
    long loaderId,
    String user,
    String phase,
    long statementCount,
    long elapsedMillis) {
  /** The phase of a session whose loader has missed its heartbeats. */
  public static final String DISCONNECTED = "disconnected";
}
