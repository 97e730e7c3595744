package org.nunatak.load.service;

/**
 * A loader's session on this node.
 *
 * @param loadId 0 until the session is staged
 * @param phase parsing, sorted, staging or staged
 */
public record LoadStatus(
    long loadId, long loaderId, String phase, long statementCount, long elapsedMillis) {}
