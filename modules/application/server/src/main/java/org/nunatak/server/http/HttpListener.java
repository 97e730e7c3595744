package org.nunatak.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslProvider;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.impl.ConnectionBase;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManagerFactory;
import org.jspecify.annotations.Nullable;
import org.nunatak.rpc.TlsProviders;
import org.nunatak.runtime.ThreadClass;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The listening socket and the event loops of the HTTP server. */
public final class HttpListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpListener.class);
  private static final int REQUEST_LINE_BYTES_LIMIT = 256 << 10;
  private static final int HEADER_BYTES_LIMIT = 32 << 10;
  private static final int ACCEPT_BACKLOG = 4096;

  private final ConnectionAdmission admission;
  private final Vertx vertx;
  private final List<HttpServer> servers = new CopyOnWriteArrayList<>();

  /**
   * Starts listening.
   *
   * @param keyManagers the TLS certificate; null for plain HTTP
   */
  public HttpListener(
      String host,
      int port,
      int eventLoopCount,
      @Nullable KeyManagerFactory keyManagers,
      ConnectionTimeouts timeouts,
      HttpDispatcher dispatcher)
      throws IOException {
    admission =
        new ConnectionAdmission(
            dispatcher.getConnectionMemory(),
            keyManagers != null,
            dispatcher::getExpiredKeyPosition);
    vertx =
        Vertx.builder()
            .with(
                new VertxOptions()
                    .setEventLoopPoolSize(eventLoopCount)
                    .setWorkerPoolSize(1)
                    .setInternalBlockingPoolSize(1)
                    .setDisableTCCL(true)
                    .setFileSystemOptions(
                        new FileSystemOptions().setClassPathResolvingEnabled(false)))
            .withTransport(new AcceptorTransport(admission))
            .build();
    HttpServerOptions options =
        new HttpServerOptions()
            .setHttp2ClearTextEnabled(false)
            // Either would put a handler for WebSocket extensions on every connection.
            .setPerFrameWebSocketCompressionSupported(false)
            .setPerMessageWebSocketCompressionSupported(false)
            .setHandle100ContinueAutomatically(true)
            .setMaxInitialLineLength(REQUEST_LINE_BYTES_LIMIT)
            .setMaxHeaderSize(HEADER_BYTES_LIMIT)
            .setMaxChunkSize(64 << 10)
            .setAcceptBacklog(ACCEPT_BACKLOG)
            .setTcpKeepAlive(true);
    if (keyManagers != null) {
      options.setSsl(true).setKeyCertOptions(KeyCertOptions.wrap(keyManagers));
      if (TlsProviders.chooseProvider(keyManagers) == SslProvider.OPENSSL) {
        options.setSslEngineOptions(new OpenSSLEngineOptions());
      }
    }
    try {
      vertx
          .deployVerticle(
              () ->
                  _ -> {
                    ThreadClass.HTTP.applyToCurrentThread();
                    HttpServer server =
                        vertx
                            .createHttpServer(options)
                            .connectionHandler(connection ->
                                ConnectionGuard.install(
                                    ((ConnectionBase) connection).channel(),
                                    dispatcher.getConnectionMemory(),
                                    timeouts))
                            .requestHandler(dispatcher::dispatchRequest)
                            .exceptionHandler(e -> LOGGER.debug("connection failed", e));
                    servers.add(server);
                    return server.listen(port, host);
                  },
              new DeploymentOptions().setInstances(eventLoopCount))
          .toCompletionStage()
          .toCompletableFuture()
          .join();
    } catch (CompletionException e) {
      vertx.close();
      throw new IOException(
          "cannot listen on %s:%d: %s"
              .formatted(host, port, Objects.requireNonNullElse(e.getCause(), e).getMessage()),
          e);
    }
    admission.setAccepting(true);
  }

  /** Stops accepting connections, and waits up to {@code timeout} for requests in progress. */
  public void stop(Duration timeout) {
    admission.setAccepting(false);
    servers.stream()
        .map(server -> server.shutdown(timeout.toMillis(), TimeUnit.MILLISECONDS))
        .toList()
        .forEach(shutdown -> shutdown.await());
    vertx.close().await();
  }

  static Channel getChannel(HttpServerRequest request) {
    return ((ConnectionBase) request.connection()).channel();
  }

  /** Closes the connection once the response to {@code request} is written. */
  static void closeAfterResponse(HttpServerRequest request) {
    request
        .response()
        .putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE)
        .bodyEndHandler(_ -> request.connection().close());
  }

  /** Ends a response so that the client sees an error. */
  static void abortConnection(HttpServerRequest request) {
    abortConnection(getChannel(request), true);
  }

  /** Closes a connection at once; with {@code resets}, the kernel drops its unsent bytes too. */
  static void abortConnection(Channel channel, boolean resets) {
    if (!channel.isOpen()) {
      return;
    }
    if (resets) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
    }
    // Closing at the head of the pipeline does not wait for a stalled client to read.
    channel.pipeline().firstContext().close();
  }
}
