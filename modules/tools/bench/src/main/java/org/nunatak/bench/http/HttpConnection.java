package org.nunatak.bench.http;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import jdk.net.ExtendedSocketOptions;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.DefaultConnectionReuseStrategy;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.EntityTemplate;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.io.IOCallback;
import org.jspecify.annotations.Nullable;

/**
 * One client's blocking keep-alive connection to one of several equivalent URLs. It never repeats a
 * request. After an I/O error, the next request goes to the next URL. Not thread-safe.
 */
public final class HttpConnection implements AutoCloseable {
  private static final ContentType QUERY_TYPE = ContentType.create("application/sparql-query");
  private static final ContentType UPDATE_TYPE = ContentType.create("application/sparql-update");
  private static final ContentType TRIPLES_TYPE = ContentType.create("application/n-triples");
  private static final Http1Config CONFIGURATION =
      Http1Config.custom().setBufferSize(32 * 1024).setChunkSizeHint(32 * 1024).build();

  private final List<URI> urls;
  private final ConnectionSettings settings;
  private int urlIndex;
  private Socket socket = new Socket();
  private @Nullable DefaultBHttpClientConnection connection;

  /** Creates an unconnected client that starts at URL {@code clientIndex} modulo their number. */
  public HttpConnection(List<URI> urls, int clientIndex, ConnectionSettings settings) {
    for (URI url : urls) {
      checkArgument(
          url.getHost() != null
              && Set.of("http", "https").contains(String.valueOf(url.getScheme())),
          "'%s' is not an http or https URL",
          url);
    }
    this.urls = urls;
    this.urlIndex = clientIndex % urls.size();
    this.settings = settings;
  }

  /**
   * Sends a query and accepts JSON results. {@code parameters} is a URL-encoded string, or empty.
   */
  public HttpResponse sendQuery(String text, String parameters) throws IOException {
    ClassicHttpRequest request = createRequest("POST", parameters);
    request.addHeader("Accept", "application/sparql-results+json");
    return exchange(
        request, new ByteArrayEntity(text.getBytes(StandardCharsets.UTF_8), QUERY_TYPE));
  }

  public HttpResponse sendUpdate(String text, String parameters, @Nullable String idempotencyKey)
      throws IOException {
    ClassicHttpRequest request = createRequest("POST", parameters);
    if (idempotencyKey != null) {
      request.addHeader("Idempotency-Key", idempotencyKey);
    }
    return exchange(
        request, new ByteArrayEntity(text.getBytes(StandardCharsets.UTF_8), UPDATE_TYPE));
  }

  /** Streams the N-Triples that {@code writer} produces in one Graph Store Protocol POST. */
  public HttpResponse sendTriples(IOCallback<OutputStream> writer) throws IOException {
    return exchange(createRequest("POST", ""), new EntityTemplate(-1, TRIPLES_TYPE, null, writer));
  }

  /** Returns the host and port to which the next request goes. */
  public String getAuthority() {
    return urls.get(urlIndex).getAuthority();
  }

  public HttpResponse sendGet() throws IOException {
    return exchange(createRequest("GET", ""), null);
  }

  private ClassicHttpRequest createRequest(String method, String parameters) {
    URI url = urls.get(urlIndex);
    String target = url.getRawPath().isEmpty() ? "/" : url.getRawPath();
    if (url.getRawQuery() != null) {
      target += "?" + url.getRawQuery();
    }
    if (!parameters.isEmpty()) {
      target += (url.getRawQuery() == null ? "?" : "&") + parameters;
    }
    ClassicHttpRequest request = new BasicClassicHttpRequest(method, null, null, target);
    request.addHeader(
        "Host", url.getPort() < 0 ? url.getHost() : url.getHost() + ":" + url.getPort());
    if (settings.authorization() != null) {
      request.addHeader("Authorization", settings.authorization());
    }
    return request;
  }

  private HttpResponse exchange(ClassicHttpRequest request, @Nullable HttpEntity entity)
      throws IOException {
    if (entity != null) {
      request.setEntity(entity);
      request.addHeader("Content-Type", entity.getContentType());
      if (entity.getContentLength() < 0) {
        request.addHeader("Transfer-Encoding", "chunked");
      } else {
        request.addHeader("Content-Length", entity.getContentLength());
      }
    }
    URI url = urls.get(urlIndex);
    try {
      DefaultBHttpClientConnection current = connection == null ? connect(url) : connection;
      current.sendRequestHeader(request);
      current.sendRequestEntity(request);
      current.flush();
      // Delayed acknowledgements add 40 ms to responses that a server writes in small pieces.
      if (socket.supportedOptions().contains(ExtendedSocketOptions.TCP_QUICKACK)) {
        socket.setOption(ExtendedSocketOptions.TCP_QUICKACK, true);
      }
      ClassicHttpResponse response = current.receiveResponseHeader();
      if (response == null) {
        throw new IOException("connection closed before a response");
      }
      byte[] body = new byte[0];
      if (response.getCode() != 204) {
        current.receiveResponseEntity(response);
        body = EntityUtils.toByteArray(response.getEntity());
      }
      if (!DefaultConnectionReuseStrategy.INSTANCE.keepAlive(
          request, response, HttpCoreContext.create())) {
        close();
      }
      return new HttpResponse(response.getCode(), response, body);
    } catch (IOException | HttpException e) {
      close();
      urlIndex = (urlIndex + 1) % urls.size();
      throw new IOException(url.getHost() + ":" + url.getPort() + ": " + e.getMessage(), e);
    }
  }

  private DefaultBHttpClientConnection connect(URI url) throws IOException {
    boolean usesTls = url.getScheme().equals("https");
    int port = url.getPort() >= 0 ? url.getPort() : usesTls ? 443 : 80;
    int timeoutMillis = Math.toIntExact(settings.timeout().toMillis());
    DefaultBHttpClientConnection opened = new DefaultBHttpClientConnection(CONFIGURATION);
    connection = opened;
    socket = new Socket();
    opened.bind(socket);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(timeoutMillis);
    socket.connect(new InetSocketAddress(url.getHost(), port), timeoutMillis);
    if (usesTls) {
      SSLSocketFactory factory =
          settings.tlsContext() == null
              ? (SSLSocketFactory) SSLSocketFactory.getDefault()
              : settings.tlsContext().getSocketFactory();
      SSLSocket tlsSocket = (SSLSocket) factory.createSocket(socket, url.getHost(), port, true);
      SSLParameters parameters = tlsSocket.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      tlsSocket.setSSLParameters(parameters);
      opened.bind(tlsSocket, socket);
    }
    return opened;
  }

  /** Closes the socket. A later request reconnects. */
  @Override
  public void close() {
    if (connection != null) {
      connection.close(CloseMode.IMMEDIATE);
      connection = null;
    }
  }
}
