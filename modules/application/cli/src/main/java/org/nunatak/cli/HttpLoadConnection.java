package org.nunatak.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Objects;
import org.nunatak.load.client.LoadConnection;
import org.nunatak.runtime.StoreException;
import org.nunatak.server.LoadRoutes;

/** Sends the requests of a loader over HTTP. */
final class HttpLoadConnection implements LoadConnection {
  private final NodeClient client;
  private final Duration retryTimeout;

  HttpLoadConnection(NodeClient client) {
    this(client, Duration.ZERO);
  }

  private HttpLoadConnection(NodeClient client, Duration retryTimeout) {
    this.retryTimeout = retryTimeout;
    this.client = client;
  }

  @Override
  public byte[] sendRequest(String methodName, BodyWriter body, Duration timeout) {
    NodeClient.Request request =
        client
            .createRequest("POST", LoadRoutes.PATH_PREFIX + methodName)
            .setBody(LoadRoutes.MEDIA_TYPE, body::writeBody)
            .setReadTimeout(timeout);
    try (NodeClient.Response response = sendWithRetries(request)) {
      return response.getBody().readAllBytes();
    } catch (IOException failure) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
    } catch (CommandException failure) {
      boolean isRefusal = failure.getHttpStatus() / 100 == 4;
      throw new StoreException(
          isRefusal ? StoreException.Code.INVALID_INPUT : StoreException.Code.UNAVAILABLE,
          String.valueOf(failure.getMessage()).replaceFirst(" \\(HTTP (400|413)\\)$", ""));
    }
  }

  private NodeClient.Response sendWithRetries(NodeClient.Request request) throws IOException {
    long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
    while (true) {
      try {
        return request.send();
      } catch (CommandException failure) {
        Duration delay = failure.getRetryDelay();
        if (delay == null || deadlineNanos - System.nanoTime() < delay.toNanos()) {
          throw failure;
        }
        Uninterruptibles.sleepUninterruptibly(delay);
      }
    }
  }

  @Override
  public LoadConnection withRetryTimeout(Duration newRetryTimeout) {
    return new HttpLoadConnection(client, newRetryTimeout);
  }

  @Override
  public LoadConnection connectTo(String url) {
    return new HttpLoadConnection(client.withAddress(URI.create(url).getRawAuthority()));
  }

  @Override
  public String getUrl() {
    return client.getEndpoint().toString();
  }
}
