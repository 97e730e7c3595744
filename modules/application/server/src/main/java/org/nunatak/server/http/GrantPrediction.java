package org.nunatak.server.http;

import java.util.concurrent.CompletableFuture;
import org.nunatak.gateway.access.GraphAccess;

/**
 * A user's grants under rules that the voters have not confirmed yet. Nothing that is read with
 * them may leave the cluster unless {@code isConfirmed} completes with true.
 *
 * @param isConfirmed completes on a protocol thread, and never fails
 */
public record GrantPrediction(GraphAccess access, CompletableFuture<Boolean> isConfirmed) {}
