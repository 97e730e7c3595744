package org.nunatak.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Timeout;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.server.settings.Ports;

@Timeout(60)
class HttpListenerTest {
  @RepeatedTest(100)
  void answersAConnectionThatImmediatelyFollowsTheBind() throws Exception {
    int port = Ports.findFreeBasePort(1);
    HttpDispatcher dispatcher =
        new HttpDispatcher(
            new AccessPolicy(null, Role.ADMIN, Set.of(), Set.of("localhost")),
            4,
            new NodeMemory(256 << 20),
            (_, _) -> {});
    ConnectionTimeouts timeouts =
        new ConnectionTimeouts(Duration.ofMinutes(1), Duration.ofMinutes(1));
    FutureTask<String> response = new FutureTask<>(() -> sendFirstRequest(port));
    Thread.ofPlatform().daemon().start(response);

    HttpListener listener = new HttpListener("127.0.0.1", port, 2, null, timeouts, dispatcher);
    try {
      assertThat(response.get()).startsWith("HTTP/1.1 503");
    } finally {
      listener.stop(Duration.ZERO);
    }
  }

  private static String sendFirstRequest(int port) throws IOException {
    while (true) {
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
        socket
            .getOutputStream()
            .write(
                "GET / HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
                    .getBytes(StandardCharsets.US_ASCII));
        return new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
      } catch (ConnectException _) {
        Thread.onSpinWait();
      }
    }
  }
}
