package org.nunatak.cli;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.load.client.LoadConnection;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.server.LoadRoutes;

/**
 * Sends the requests of a loader over HTTP. Term IDs have a meaning only in one cluster, so all
 * connections of a loader keep to the cluster that answers first.
 */
final class HttpLoadConnection implements LoadConnection {

  /** The state that the connections of one loader share. */
  private record Loader(
      AtomicReference<@Nullable String> clusterId,
      Set<String> foreignUrls,
      Consumer<String> warningListener) {}

  /** Repeats a request for up to {@code timeout} after the 503s that {@code condition} accepts. */
  private record Retries(Duration timeout, Predicate<CommandException> condition) {
    static final Retries NONE = new Retries(Duration.ZERO, _ -> false);
  }

  private final NodeClient client;
  private final Loader loader;
  private final Retries retries;

  HttpLoadConnection(NodeClient client, Consumer<String> warningListener) {
    this(
        client,
        new Loader(new AtomicReference<>(), ConcurrentHashMap.newKeySet(), warningListener),
        Retries.NONE);
  }

  private HttpLoadConnection(NodeClient client, Loader loader, Retries retries) {
    this.client = client;
    this.loader = loader;
    this.retries = retries;
  }

  @Override
  public byte[] sendRequest(String methodName, BodyWriter body, Duration timeout) {
    NodeClient.Request request =
        client
            .createRequest("POST", LoadRoutes.PATH_PREFIX + methodName)
            .setBody(LoadRoutes.MEDIA_TYPE, body::writeBody)
            .setReadTimeout(timeout);
    String clusterId = loader.clusterId().get();
    if (clusterId != null) {
      request.setHeader(LoadRoutes.CLUSTER_HEADER, clusterId);
    }
    try (NodeClient.Response response = sendWithRetries(request)) {
      checkCluster(response.getHeader(LoadRoutes.CLUSTER_HEADER));
      response.requireMediaType(LoadRoutes.MEDIA_TYPE);
      return response.getBody().readAllBytes();
    } catch (IOException failure) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
    } catch (CommandException failure) {
      if (failure.getHttpStatus() == LoadRoutes.WRONG_CLUSTER_STATUS) {
        throw reportForeignNode("belongs to another cluster");
      }

      boolean isRefusal = failure.getHttpStatus() / 100 == 4;
      throw new StoreException(
          isRefusal ? StoreException.Code.INVALID_INPUT : StoreException.Code.UNAVAILABLE,
          String.valueOf(failure.getMessage()).replaceFirst(" \\(HTTP (400|413)\\)$", ""));
    }
  }

  private void checkCluster(@Nullable String clusterId) {
    String expected = loader.clusterId().compareAndExchange(null, clusterId);
    if (expected == null && clusterId == null) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "the server at %s names no cluster; it must be a node of release 0.5.0 or later"
              .formatted(getUrl()));
    }
    if (expected != null && !expected.equals(clusterId)) {
      throw reportForeignNode("does not confirm that it belongs to cluster " + expected);
    }
  }

  private StoreException reportForeignNode(String problem) {
    String message = "the server at " + getUrl() + " " + problem;
    if (loader.foreignUrls().add(getUrl())) {
      loader.warningListener().accept(message + ", so this load does not use it");
    }
    return new StoreException(StoreException.Code.UNAVAILABLE, message);
  }

  private NodeClient.Response sendWithRetries(NodeClient.Request request) throws IOException {
    Deadline deadline = new Deadline(retries.timeout());
    while (true) {
      try {
        return request.send();
      } catch (CommandException failure) {
        Duration delay = failure.getRetryDelay();
        if (delay == null
            || !retries.condition().test(failure)
            || deadline.getRemaining().compareTo(delay) < 0) {
          throw failure;
        }
        try {
          Thread.sleep(delay);
        } catch (InterruptedException _) {
          Thread.currentThread().interrupt();
          throw failure;
        }
      }
    }
  }

  @Override
  public LoadConnection withRetryTimeout(Duration retryTimeout) {
    return new HttpLoadConnection(client, loader, new Retries(retryTimeout, _ -> true));
  }

  @Override
  public LoadConnection withOverloadTimeout(Duration timeout) {
    return new HttpLoadConnection(
        client, loader, new Retries(timeout, CommandException::isOverload));
  }

  @Override
  public LoadConnection connectTo(String url) {
    return new HttpLoadConnection(
        client.withAddress(URI.create(url).getRawAuthority()), loader, Retries.NONE);
  }

  @Override
  public boolean prefersCompression() {
    URI endpoint = client.getEndpoint();
    return !"http".equals(endpoint.getScheme())
        || !Set.of("localhost", "127.0.0.1", "[::1]").contains(String.valueOf(endpoint.getHost()));
  }

  @Override
  public String getUrl() {
    return client.getEndpoint().toString();
  }
}
