package org.nunatak.gateway;

import org.jspecify.annotations.Nullable;

/**
 * The changes of one update request, as quads of term IDs. A quad in both arrays is checked for a
 * collision like any retraction, and then added.
 *
 * @param idempotencyKey the client's key, under which the first outcome is returned again
 * @param baseSnapshot the snapshot since which the retracted statements must be unchanged; unused
 *     if there are none
 */
public record Transaction(
    @Nullable String idempotencyKey, long baseSnapshot, long[] adds, long[] retractions) {
  /** The most quads in a transaction. Larger changes go through {@link BulkCommits}. */
  public static final int QUAD_LIMIT = 50_000;
}
