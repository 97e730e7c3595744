package org.nunatak.cli;

import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpRetryException;
import java.net.HttpURLConnection;
import java.net.SocketException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.cert.CertPathBuilderException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.http.Json;
import org.nunatak.server.security.TrustedCertificates;

/**
 * The HTTP client of all commands. It is immutable and thread-safe. It uses {@link
 * HttpURLConnection}, which starts several times faster than {@code java.net.http}.
 */
final class NodeClient {
  static final String JSON_MEDIA_TYPE = "application/json";

  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;
  private static final Duration DEFAULT_STALL_TIMEOUT = Duration.ofSeconds(30);

  /** Writes a request body. If it throws, the server sees a truncated request. */
  @FunctionalInterface
  interface BodyWriter {
    void writeBody(OutputStream output) throws IOException;
  }

  private final URI endpoint;
  private final @Nullable AccessToken token;
  private final @Nullable SSLSocketFactory socketFactory;
  private final Duration stallTimeout;

  private NodeClient(
      URI endpoint,
      @Nullable AccessToken token,
      @Nullable SSLSocketFactory socketFactory,
      Duration stallTimeout) {
    this.stallTimeout = stallTimeout;
    this.endpoint = endpoint;
    this.token = token;
    this.socketFactory = socketFactory;
  }

  /**
   * Accepts the URL of a node, with or without a scheme and a route such as {@code /sparql}. Like
   * any HTTP client, it ignores a fragment.
   */
  static NodeClient create(String endpoint, @Nullable AccessToken token, @Nullable Path caFile)
      throws IOException {
    URI uri = parseEndpoint(endpoint);
    return new NodeClient(
        uri,
        token,
        caFile == null ? null : TrustedCertificates.createSslContext(caFile).getSocketFactory(),
        DEFAULT_STALL_TIMEOUT);
  }

  private static URI parseEndpoint(String endpoint) {
    URI uri;
    try {
      uri = new URI(endpoint.matches("(?s)\\w+://.*") ? endpoint : "http://" + endpoint);
    } catch (URISyntaxException e) {
      throw new CommandException("--endpoint is not a URL: " + e.getReason());
    }
    if (uri.getHost() == null
        || uri.getUserInfo() != null
        || !List.of("http", "https").contains(uri.getScheme())) {
      throw new CommandException("--endpoint must have the form http[s]://HOST:PORT");
    }
    if (!Strings.isNullOrEmpty(uri.getRawQuery())) {
      throw new CommandException(
          "--endpoint has the query string '%s', expected none; use the options of the command instead"
              .formatted(uri.getRawQuery()));
    }
    String basePath = uri.getRawPath().replaceFirst("(/sparql|/update|/data)?/*$", "");
    return URI.create(uri.getScheme() + "://" + uri.getRawAuthority() + basePath);
  }

  URI getEndpoint() {
    return endpoint;
  }

  /** Returns a client for another node of the same cluster. */
  NodeClient withAddress(String hostAndPort) {
    return new NodeClient(
        URI.create(endpoint.getScheme() + "://" + hostAndPort), token, socketFactory, stallTimeout);
  }

  /** Returns a client whose requests fail once their node has been gone for {@code timeout}. */
  NodeClient withStallTimeout(Duration timeout) {
    return new NodeClient(endpoint, token, socketFactory, timeout);
  }

  Duration getStallTimeout() {
    return stallTimeout;
  }

  /**
   * An overloaded node refuses the question, which shows that it is alive. If a renewed token
   * fails, it asks again with {@code requestToken}, which needs no verification.
   */
  private boolean isRunning(String requestId, @Nullable String requestToken) {
    Request probe = createRequest("GET", "/running").addParameter("id", requestId);
    try {
      HttpURLConnection connection =
          probe
              .setReadTimeout(stallTimeout.dividedBy(StallDetector.PROBES_PER_TIMEOUT))
              .openConnection();
      try {
        int status = connection.getResponseCode();
        if (status == 204
            || (status == 503
                && connection.getHeaderField(HttpExchange.OVERLOADED_HEADER) != null)) {
          return true;
        }
        return (status == 401 || status == 503)
            && requestToken != null
            && !requestToken.equals(probe.sentToken)
            && new NodeClient(
                    endpoint, AccessToken.createConstant(requestToken), socketFactory, stallTimeout)
                .isRunning(requestId, requestToken);
      } finally {
        connection.disconnect();
      }
    } catch (IOException | CommandException _) {
      return false;
    }
  }

  Request createRequest(String method, String path) {
    return new Request(method, path);
  }

  /** One request. Its send methods throw {@link CommandException} unless the status is 2xx. */
  final class Request {
    private final String method;
    private final String path;
    private final StringBuilder queryString = new StringBuilder();
    private final Map<String, String> headers = new LinkedHashMap<>();
    private @Nullable BodyWriter bodyWriter;
    private int bodyLength;
    private Duration readTimeout = Duration.ZERO;
    private volatile @Nullable String sentToken;

    private Request(String method, String path) {
      this.method = method;
      this.path = path;
      headers.put("Accept", "*/*");
      // Without a body, the JDK silently repeats a request whose response is lost.
      if (!method.equals("GET")) {
        setBody("application/octet-stream", new byte[0]);
      }
    }

    /** Adds a query string parameter, unless {@code value} is null. Refuses an empty value. */
    Request addParameter(String name, @Nullable Object value) {
      if (value != null) {
        if (value.toString().isEmpty()) {
          throw new CommandException("the value of '%s' is empty".formatted(name));
        }
        queryString
            .append(queryString.isEmpty() ? '?' : '&')
            .append(name)
            .append('=')
            .append(URLEncoder.encode(value.toString(), StandardCharsets.UTF_8));
      }
      return this;
    }

    Request setHeader(String name, String value) {
      headers.put(name, value);
      return this;
    }

    /** Limits each wait for response bytes, even if the node is working on the request. */
    Request setReadTimeout(Duration timeout) {
      readTimeout = timeout;
      return this;
    }

    Request setBody(String mediaType, byte[] body) {
      setBody(mediaType, output -> output.write(body));
      bodyLength = body.length;
      return this;
    }

    /** Streams the body in chunks. */
    Request setBody(String mediaType, BodyWriter writer) {
      bodyWriter = writer;
      bodyLength = -1;
      return setHeader("Content-Type", mediaType);
    }

    Response send() throws IOException {
      String requestId = Long.toHexString(ThreadLocalRandom.current().nextLong());
      headers.put(HttpExchange.REQUEST_ID_HEADER, requestId);
      headers.put(HttpExchange.END_MARKER_HEADER, requestId);
      StallDetector detector =
          new StallDetector(
              endpoint.toString(), stallTimeout, () -> isRunning(requestId, sentToken));
      return detector.runCall(() -> exchangeMessages(detector));
    }

    private Response exchangeMessages(StallDetector detector) throws IOException {
      HttpURLConnection connection = openConnection();
      try {
        if (bodyWriter != null) {
          OutputStream output = connection.getOutputStream();
          bodyWriter.writeBody(detector.observeOutput(output));
          output.close();
        }
        int status = connection.getResponseCode();
        if (status / 100 != 2) {
          // A proxy sends a 5xx also after it has forwarded the request; a node's 503 has
          // Retry-After. With a key, that 503 may answer a proxy's repetition of a committed write.
          Duration retryDelay =
              status == 503 && connection.getHeaderField("Retry-After") != null
                  ? Duration.ofSeconds(Math.max(1, connection.getHeaderFieldInt("Retry-After", 1)))
                  : null;
          boolean isRefusal =
              status < 500 || (retryDelay != null && !headers.containsKey("Idempotency-Key"));
          throw new CommandException(
              readErrorMessage(connection, status),
              status,
              !isRefusal,
              retryDelay,
              connection.getHeaderField(HttpExchange.OVERLOADED_HEADER) != null);
        }
        Response response = new Response(connection, detector.guardInput(openBody(connection)));
        if (response.hasMediaType("text/html")) {
          throw new IOException(
              endpoint + path + " has sent a web page, expected the response of a node");
        }
        return response;
      } catch (IOException | RuntimeException e) {
        connection.disconnect();
        if (e instanceof HttpRetryException retry && retry.responseCode() == 401) {
          throw new CommandException(readErrorMessage(connection, 401), 401, false);
        }
        if (e instanceof SocketException) {
          String hint =
              endpoint.getScheme().equals("http")
                  ? "; if the node has credentials, it needs https://"
                  : "";
          throw new IOException(
              "lost the connection to " + endpoint + " (" + e.getMessage() + ")" + hint, e);
        }
        throw e;
      }
    }

    String sendForText() throws IOException {
      try (Response response = send()) {
        return new String(response.getBody().readAllBytes(), StandardCharsets.UTF_8);
      }
    }

    <T> T sendForJson(Class<T> type) throws IOException {
      try (Response response = send()) {
        response.requireMediaType(JSON_MEDIA_TYPE);
        return Json.MAPPER.readValue(response.getBody().readAllBytes(), type);
      }
    }

    private HttpURLConnection openConnection() throws IOException {
      HttpURLConnection connection =
          (HttpURLConnection) URI.create(endpoint + path + queryString).toURL().openConnection();
      if (socketFactory != null && connection instanceof HttpsURLConnection https) {
        https.setSSLSocketFactory(socketFactory);
      }
      connection.setRequestMethod(method);
      connection.setInstanceFollowRedirects(false);
      connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
      connection.setReadTimeout(Math.toIntExact(readTimeout.toMillis()));
      if (token != null) {
        sentToken = token.readValue();
        connection.setRequestProperty("Authorization", "Bearer " + sentToken);
      }
      headers.forEach(connection::setRequestProperty);
      if (bodyWriter != null) {
        // Both streaming modes also turn off the JDK's silent retry of a POST.
        connection.setDoOutput(true);
        if (bodyLength < 0) {
          connection.setChunkedStreamingMode(64 << 10);
        } else {
          connection.setFixedLengthStreamingMode(bodyLength);
        }
      }
      try {
        connection.connect();
      } catch (IOException e) {
        Throwable cause = Throwables.getRootCause(e);
        String hint =
            cause instanceof CertPathBuilderException ? "; set --ca-file or NUNATAK_CA_FILE" : "";
        throw new CommandException(
            "cannot connect to "
                + endpoint
                + ": "
                + (e instanceof UnknownHostException ? "unknown host" : cause.getMessage())
                + hint);
      }
      return connection;
    }
  }

  /** Returns a stream that fails unless the body of a 2xx response is complete. */
  private InputStream openBody(HttpURLConnection connection) throws IOException {
    String token = connection.getHeaderField(HttpExchange.END_MARKER_HEADER);
    if (token != null) {
      return new EndMarkerInput(connection.getInputStream(), HttpExchange.formatEndMarker(token));
    }
    // HttpURLConnection takes the end of the connection for the end of the headers.
    if (connection.getResponseCode() != 204
        && connection.getContentLengthLong() < 0
        && !"chunked".equalsIgnoreCase(connection.getHeaderField("Transfer-Encoding"))) {
      throw new IOException("lost the connection to " + endpoint + " within the response headers");
    }
    return connection.getInputStream();
  }

  private static String readErrorMessage(HttpURLConnection connection, int status)
      throws IOException {
    if (status == 401) {
      return "a valid access token is required; set --token-file or NUNATAK_TOKEN (HTTP 401)";
    }
    try (InputStream body = connection.getErrorStream()) {
      byte[] message = body == null ? new byte[0] : body.readNBytes(64 << 10);
      return new String(message, StandardCharsets.UTF_8).strip() + " (HTTP " + status + ")";
    }
  }

  /** A 2xx response. Reading its body throws if the server aborts it. */
  static final class Response implements AutoCloseable {
    private final HttpURLConnection connection;
    private final InputStream body;

    private Response(HttpURLConnection connection, InputStream body) {
      this.connection = connection;
      this.body = body;
    }

    InputStream getBody() {
      return body;
    }

    @Nullable String getHeader(String name) {
      return connection.getHeaderField(name);
    }

    /** Returns the timestamp that the response has read or committed. */
    String requireSnapshot() throws IOException {
      return requireHeader(HttpExchange.SNAPSHOT_HEADER);
    }

    String requireHeader(String name) throws IOException {
      String value = getHeader(name);
      if (value == null) {
        throw new IOException("the response has no " + name + " header");
      }
      return value;
    }

    void requireMediaType(String mediaType) throws IOException {
      if (!hasMediaType(mediaType)) {
        throw new IOException(
            "the response has status %d and the Content-Type '%s', expected %s"
                .formatted(
                    connection.getResponseCode(),
                    Strings.nullToEmpty(connection.getContentType()),
                    mediaType));
      }
    }

    private boolean hasMediaType(String mediaType) {
      return Strings.nullToEmpty(connection.getContentType())
          .split(";", 2)[0]
          .strip()
          .equalsIgnoreCase(mediaType);
    }

    @Override
    public void close() throws IOException {
      body.close();
    }
  }
}
