package org.nunatak.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.server.security.ClusterCredentials;
import org.nunatak.server.security.TrustedCertificates;
import org.nunatak.server.settings.Ports;

/** Streamed HTTP/1.0 responses over TLS, whose close_notify alert would mark a body as complete. */
@Timeout(60)
class ResetOnCloseTest {
  private static final int BODY_LENGTH = 1 << 20;

  private final CompletableFuture<Boolean> handlerEnd = new CompletableFuture<>();
  private HttpListener listener;
  private Socket socket;

  @BeforeEach
  void startResponse(@TempDir Path directory) throws Exception {
    ClusterCredentials credentials = new ClusterCredentials(directory.resolve("credentials"));
    credentials.createCredentials(List.of());
    Routes routes = new Routes();
    routes.add(
        "GET",
        "/test",
        Role.READ,
        exchange -> {
          exchange.onDisconnect(() -> handlerEnd.complete(true));
          exchange.openResponseBody("text/csv").write(new byte[BODY_LENGTH]);
          handlerEnd.join();
        });
    HttpDispatcher dispatcher =
        new HttpDispatcher(
            new AccessPolicy(null, Role.READ, Set.of(), Set.of("localhost")),
            4,
            new NodeMemory(256 << 20),
            (_, _) -> {});
    dispatcher.setRoutes(routes);
    int port = Ports.findFreeBasePort(1);
    listener =
        new HttpListener(
            "127.0.0.1",
            port,
            1,
            credentials.getNodeCredentials().readKeyManagers(),
            new ConnectionTimeouts(Duration.ofMinutes(1), Duration.ofMinutes(1)),
            dispatcher);
    socket =
        TrustedCertificates.createSslContext(credentials.getCaFile())
            .getSocketFactory()
            .createSocket(InetAddress.getLoopbackAddress(), port);
    socket
        .getOutputStream()
        .write("GET /test HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
    socket.getInputStream().skipNBytes(BODY_LENGTH);
  }

  @AfterEach
  void stopListener() throws IOException {
    socket.close();
    listener.stop(Duration.ofMillis(1));
  }

  @Test
  void completeResponseEndsInOrder() throws IOException {
    handlerEnd.complete(true);

    // As many bytes remain as the headers have.
    assertThat(socket.getInputStream().readAllBytes()).isNotEmpty().containsOnly(0);
  }

  @Test
  void shutdownResetsAPartialResponse() throws IOException {
    listener.stop(Duration.ofMillis(1));

    assertThatThrownBy(socket.getInputStream()::readAllBytes).hasMessageContaining("reset");
  }
}
