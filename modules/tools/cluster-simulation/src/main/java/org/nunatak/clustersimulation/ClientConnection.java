package org.nunatak.clustersimulation;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.runtime.Cancellable;

/**
 * A persistent connection to a node. As in the HTTP server, each request is bound to the expired
 * key position that the node knew when the connection opened or at its previous response.
 */
final class ClientConnection {
  private final Session session;
  private long arrivalPosition;

  ClientConnection(Session session) {
    this.session = session;
    advancePosition();
  }

  /** Like {@link Session#call}, for a request with {@code key} that the node reads only now. */
  <T> CompletableFuture<T> deliverRequest(
      IdempotencyKey key, Function<Gateway, CompletableFuture<T>> request) {
    return session.call(
        "keyed request",
        gateway -> {
          Cancellable watch = gateway.watchKey(key.value(), arrivalPosition);
          return request
              .apply(gateway)
              .whenComplete((_, _) -> {
                watch.cancel();
                advancePosition();
              });
        });
  }

  private void advancePosition() {
    arrivalPosition =
        session.getNode().getGateway().getLeaderTracker().getExpiredKeyPosition().orElse(0);
  }
}
