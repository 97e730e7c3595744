package org.nunatak.sparql.evaluation;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.sparql.SparqlSettings;
import org.nunatak.term.IriSyntax;

/** Sends the HTTP requests of LOAD and SERVICE, to allowed hosts only, also after a redirect. */
public final class RemoteClient {
  private static final int REDIRECT_LIMIT = 5;
  private static final int MESSAGE_PART_LENGTH_LIMIT = 1000;
  private static final long POLL_MILLIS = 100;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  private final SparqlSettings settings;
  private final Supplier<HttpClient> client = Suppliers.memoize(RemoteClient::createClient);

  public RemoteClient(SparqlSettings settings) {
    this.settings = settings;
  }

  /** Returns the media type of {@code response} without parameters, or an empty string. */
  public static String getMediaType(HttpResponse<?> response) {
    String contentType = response.headers().firstValue("Content-Type").orElse("");
    return contentType.replaceFirst(";.*", "").strip().toLowerCase(Locale.ROOT);
  }

  /** Creates an empty file for a download. The caller deletes it. */
  public Path createDownloadFile() throws IOException {
    return Files.createTempFile(Files.createDirectories(settings.spillDirectory()), "load-", "");
  }

  /**
   * Sends {@code request} to {@code url} and returns the successful response, whose body has at
   * most {@code byteLimit} bytes. A longer body or status 413 is a {@code LIMIT_EXCEEDED} failure,
   * and any other outcome an {@code INVALID_INPUT} failure.
   */
  public <T> HttpResponse<T> sendRequest(
      String url,
      HttpRequest.Builder request,
      BodyHandler<T> handler,
      long byteLimit,
      Deadline deadline) {
    BodyHandler<T> successHandler =
        info ->
            hasWholeDocument(info.statusCode())
                ? handler.apply(info)
                : BodySubscribers.replacing(null);
    try {
      URI target = new URI(url);
      for (int redirectCount = 0; redirectCount <= REDIRECT_LIMIT; redirectCount++) {
        checkAllowed(target);
        HttpResponse<T> response =
            sendWithRetry(
                request.uri(target).build(),
                BodyHandlers.limiting(successHandler, byteLimit),
                deadline);
        if (hasWholeDocument(response.statusCode())) {
          checkComplete(url, response.headers());
          return response;
        }
        if (response.statusCode() == 413) {
          throw new StoreException(
              StoreException.Code.LIMIT_EXCEEDED,
              "the request to <%s> exceeds a limit of that server: HTTP status 413".formatted(url));
        }
        Optional<String> location = response.headers().firstValue("Location");
        if (response.statusCode() / 100 != 3 || location.isEmpty()) {
          throw createFailure(url, "HTTP status " + response.statusCode());
        }
        target = new URI(IriSyntax.resolveReference(target.toString(), location.get()));
      }
      throw createFailure(url, "more than " + REDIRECT_LIMIT + " redirects");
    } catch (URISyntaxException | IllegalArgumentException exception) {
      throw createFailure(url, String.valueOf(exception.getMessage()));
    } catch (ExecutionException exception) {
      // BodyHandlers.limiting reports its limit with a plain IOException.
      if (String.valueOf(exception.getCause()).contains("body exceeds capacity")) {
        throw new StoreException(
            StoreException.Code.LIMIT_EXCEEDED,
            "the response of <%s> exceeds the limit of %d bytes".formatted(url, byteLimit));
      }
      StoreException failure = createFailure(url, String.valueOf(exception.getCause()));
      failure.initCause(exception.getCause());
      throw failure;
    }
  }

  /** Returns whether {@link #sendRequest} threw {@code failure} because it could not connect. */
  static boolean isConnectFailure(StoreException failure) {
    return failure.getCause() instanceof ConnectException
        || failure.getCause() instanceof HttpConnectTimeoutException;
  }

  /**
   * The JDK pools a connection even after an HTTP/1.0 response, which closes it, and its own retry
   * can take another such connection. A GET or a query may be repeated.
   */
  private <T> HttpResponse<T> sendWithRetry(
      HttpRequest request, BodyHandler<T> handler, Deadline deadline) throws ExecutionException {
    AtomicBoolean hasResponse = new AtomicBoolean();
    BodyHandler<T> firstHandler =
        info -> {
          hasResponse.set(true);
          return handler.apply(info);
        };
    try {
      return awaitOrCancel(client.get().sendAsync(request, firstHandler), deadline);
    } catch (ExecutionException exception) {
      Throwable cause = exception.getCause();
      if (hasResponse.get()
          || cause instanceof ConnectException
          || cause instanceof HttpTimeoutException) {
        throw exception;
      }
    }
    // Only a new client is certain to open a new connection.
    HttpClient newClient = createClient();
    try {
      return awaitOrCancel(newClient.sendAsync(request, handler), deadline);
    } finally {
      newClient.shutdownNow();
    }
  }

  private static HttpClient createClient() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .followRedirects(HttpClient.Redirect.NEVER)
        .connectTimeout(CONNECT_TIMEOUT)
        .build();
  }

  /** The other successful statuses, such as 202 and 206, have no document or only a part of it. */
  private static boolean hasWholeDocument(int status) {
    return status == 200 || status == 203;
  }

  /** Virtuoso answers 200 also if its row limit or its timeout has cut the result. */
  private static void checkComplete(String url, HttpHeaders headers) {
    Optional<String> rowLimit = headers.firstValue("X-SPARQL-MaxRows");
    if (rowLimit.isPresent()) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "the result of <%s> is partial: it has reached the endpoint's limit of %s rows"
              .formatted(url, rowLimit.get()));
    }
    if (headers.allValues("X-SQL-State").contains("S1TAT")) {
      throw createFailure(url, "the result is partial, because the endpoint timed out");
    }
  }

  public static StoreException createFailure(String url, String reason) {
    return new StoreException(
        StoreException.Code.INVALID_INPUT,
        "the request to <%s> failed: %s".formatted(abbreviateText(url), abbreviateText(reason)));
  }

  /** A query keeps the failure of each endpoint of a SERVICE SILENT. */
  private static String abbreviateText(String text) {
    return Ascii.truncate(text, MESSAGE_PART_LENGTH_LIMIT, "...");
  }

  /** Waits for {@code future}, and cancels it if the request is cancelled or times out first. */
  private static <T> T awaitOrCancel(CompletableFuture<T> future, Deadline deadline)
      throws ExecutionException {
    try {
      while (true) {
        try {
          return future.get(POLL_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException pending) {
          deadline.checkActive();
        }
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new StoreException(StoreException.Code.CANCELLED, "the request was interrupted");
    } finally {
      future.cancel(true);
    }
  }

  /** Throws like {@link #sendRequest} if that would not even connect to {@code url}. */
  void checkAllowed(String url) {
    try {
      checkAllowed(new URI(url));
    } catch (URISyntaxException | IllegalArgumentException exception) {
      throw createFailure(url, String.valueOf(exception.getMessage()));
    }
  }

  private void checkAllowed(URI target) {
    boolean isHttp =
        "http".equalsIgnoreCase(target.getScheme()) || "https".equalsIgnoreCase(target.getScheme());
    if (!isHttp || target.getHost() == null || !settings.remoteHostPolicy().test(target)) {
      throw createFailure(target.toString(), "not an HTTP URL of a host on the node's allow-list");
    }
  }
}
