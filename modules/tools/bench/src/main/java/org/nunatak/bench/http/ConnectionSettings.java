package org.nunatak.bench.http;

import java.time.Duration;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * How to connect to an endpoint.
 *
 * @param timeout the longest wait for a connection or for the next bytes of a response
 * @param authorization the value of the Authorization header
 * @param tlsContext null for the default trust store
 */
public record ConnectionSettings(
    Duration timeout, @Nullable String authorization, @Nullable SSLContext tlsContext) {
  public ConnectionSettings withTimeout(Duration newTimeout) {
    return new ConnectionSettings(newTimeout, authorization, tlsContext);
  }

  @Override
  public String toString() {
    return "ConnectionSettings[timeout=" + timeout + "]";
  }
}
