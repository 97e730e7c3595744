package org.nunatak.server.protocol;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.sparql.GraphStore;
import org.nunatak.sparql.RequestOptions;

/**
 * Reads the options and bodies of writes. The limits on their size differ between nodes, and a
 * future snapshot will exist. So these refusals must become the outcome of the idempotency key,
 * which another attempt could otherwise commit.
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
      if (!isTooLarge || !isKeyedWrite(exchange)) {
        throw failure;
      }
      throw refuseWrite(
          exchange,
          store,
          new StoreException(
              StoreException.Code.LIMIT_EXCEEDED, String.valueOf(failure.getMessage())));
    }
  }

  /** Returns the result of {@code parser}, which refuses a snapshot that does not exist yet. */
  static RequestOptions readOptions(
      HttpExchange exchange, GraphStore store, Supplier<RequestOptions> parser) {
    try {
      return parser.get();
    } catch (StoreException failure) {
      throw failure.getCode() == StoreException.Code.INVALID_INPUT && isKeyedWrite(exchange)
          ? refuseWrite(exchange, store, failure)
          : failure;
    }
  }

  private static boolean isKeyedWrite(HttpExchange exchange) {
    return exchange.getIdempotencyKey() != null
        && !ChangeResponses.isDryRun(exchange)
        && !exchange.getAccess().writable().isEmpty();
  }

  private static StoreException refuseWrite(
      HttpExchange exchange, GraphStore store, StoreException failure) {
    return store.refuseUnreadWrite(
        failure,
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
