package org.nunatak.server.warmup;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ThreadLocalRandom;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to the temporary cluster. Thread-safe.
 *
 * @param socketFactory null for plain HTTP
 * @param token null if the cluster has no credentials
 */
record WarmUpClient(@Nullable SSLSocketFactory socketFactory, @Nullable String token) {
  private static final int TIMEOUT_MILLIS = 30_000;

  /** The first clients of a node all connect at once, so its handshakes must be compiled too. */
  private static final int REQUESTS_PER_CONNECTION = 8;

  /** Posts {@code body} and discards the response; throws if its status is an error. */
  void sendRequest(String url, String contentType, String accept, String body) throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection) URI.create(url).toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection secureConnection && socketFactory != null) {
      secureConnection.setSSLSocketFactory(socketFactory);
    }
    if (token != null) {
      connection.setRequestProperty("Authorization", "Bearer " + token);
    }
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    connection.setRequestProperty("Content-Type", contentType);
    connection.setRequestProperty("Accept", accept);
    if (ThreadLocalRandom.current().nextInt(REQUESTS_PER_CONNECTION) == 0) {
      connection.setRequestProperty("Connection", "close");
    }
    connection.setDoOutput(true);
    connection.getOutputStream().write(body.getBytes(StandardCharsets.UTF_8));
    try (InputStream response = connection.getInputStream()) {
      response.transferTo(OutputStream.nullOutputStream());
    }
  }
}
