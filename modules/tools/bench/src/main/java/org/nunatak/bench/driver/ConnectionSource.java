package org.nunatak.bench.driver;

import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.bench.http.ConnectionSettings;
import org.nunatak.bench.http.HttpConnection;

/** Provides the connection for each request of a stream. Thread-safe. */
final class ConnectionSource implements AutoCloseable {
  /**
   * A server may close a connection that was idle for longer, which would fail its next request.
   */
  private static final long MAX_IDLE_NANOS = Duration.ofSeconds(15).toNanos();

  private record IdleConnection(HttpConnection connection, long sinceNanos) {}

  private final StreamSettings settings;
  private final ConnectionSettings connectionSettings;
  private final boolean routesRandomly;
  private final int firstUrlIndex;

  /** The idle connections of each URL with random routing, and otherwise of each client. */
  private final List<Queue<IdleConnection>> idleConnections;

  ConnectionSource(DriverContext context, StreamSettings settings) {
    this.settings = settings;
    this.connectionSettings = context.connectionSettings();
    this.routesRandomly = context.workload().routesRandomly();
    this.firstUrlIndex = context.workload().shard().index() * settings.clientCount();
    this.idleConnections =
        Stream.<Queue<IdleConnection>>generate(ConcurrentLinkedQueue::new)
            .limit(routesRandomly ? settings.urls().size() : settings.clientCount())
            .toList();
  }

  /** Applies {@code request} to a connection that no other client uses meanwhile. */
  <T extends @Nullable Object> T useConnection(
      int clientIndex, Function<HttpConnection, T> request) {
    int index =
        routesRandomly ? ThreadLocalRandom.current().nextInt(idleConnections.size()) : clientIndex;
    HttpConnection connection = takeConnection(index);
    try {
      return request.apply(connection);
    } finally {
      idleConnections.get(index).add(new IdleConnection(connection, System.nanoTime()));
    }
  }

  private HttpConnection takeConnection(int index) {
    IdleConnection idle = idleConnections.get(index).poll();
    if (idle == null) {
      return routesRandomly
          ? new HttpConnection(List.of(settings.urls().get(index)), 0, connectionSettings)
          : new HttpConnection(settings.urls(), firstUrlIndex + index, connectionSettings);
    }
    if (System.nanoTime() - idle.sinceNanos() > MAX_IDLE_NANOS) {
      idle.connection().close();
    }
    return idle.connection();
  }

  @Override
  public void close() {
    idleConnections.forEach(connections -> connections.forEach(idle -> idle.connection().close()));
  }
}
