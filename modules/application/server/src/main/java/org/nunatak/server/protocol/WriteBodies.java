package org.nunatak.server.protocol;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.sparql.GraphStore;
import org.nunatak.sparql.RequestOptions;

/**
 * Reads the bodies of writes. The limits on their size differ between nodes, so a 413 must become
 * the outcome of the idempotency key, which another node could otherwise commit.
 */
final class WriteBodies {
  private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(20);

  @FunctionalInterface
  interface BodyReader<T> {
    T readBody() throws IOException;
  }

  private WriteBodies() {}

  /** Returns the result of {@code reader}, which opens or reads the body of a possible write. */
  static <T> T readBody(HttpExchange exchange, GraphStore store, BodyReader<T> reader)
      throws IOException {
    try {
      return reader.readBody();
    } catch (HttpException | StoreException failure) {
      boolean isTooLarge =
          failure instanceof HttpException refusal
              ? refusal.getStatus() == 413
              : StoreException.from(failure).getCode() == StoreException.Code.LIMIT_EXCEEDED;
      if (!isTooLarge
          || exchange.getIdempotencyKey() == null
          || exchange.getParameters().getFlag("dry-run")
          || exchange.getAccess().writable().isEmpty()) {
        throw failure;
      }
      throw store.refuseUnreadWrite(
          new StoreException(
              StoreException.Code.LIMIT_EXCEEDED, String.valueOf(failure.getMessage())),
          new RequestOptions(
              new Deadline(REFUSAL_TIMEOUT),
              OptionalLong.empty(),
              exchange.getIdempotencyKey(),
              List.of(),
              List.of(),
              /* unionGraph= */ false,
              ProtocolOptions.BASE_IRI,
              exchange.getPrincipal().name(),
              exchange.getAccess(),
              /* usesInference= */ false));
    }
  }
}
