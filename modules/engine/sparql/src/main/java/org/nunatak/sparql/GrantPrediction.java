package org.nunatak.sparql;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.nunatak.gateway.access.GraphAccess;

/**
 * A user's grants under rules that the voters have not confirmed yet. Nothing that is read with
 * them may leave the cluster unless {@code isConfirmed} completes with true.
 *
 * @param isConfirmed completes on a protocol thread, and never fails
 * @param confirmedAccess waits for the confirmed rules and returns their grants, or refuses the
 *     request
 */
public record GrantPrediction(
    GraphAccess access,
    CompletableFuture<Boolean> isConfirmed,
    Supplier<GraphAccess> confirmedAccess) {}
