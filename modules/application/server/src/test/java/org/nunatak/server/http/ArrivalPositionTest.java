package org.nunatak.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.server.settings.Ports;

/** Blocks one event loop where it reads the position, which meanwhile changes from 1 to 2. */
@Timeout(30)
final class ArrivalPositionTest {
  private static final String ACCEPTOR_THREAD = "acceptor";
  private static final String CONNECTION_THREAD = "eventloop";

  private final Map<String, CompletableFuture<Long>> positionsByKey = new ConcurrentHashMap<>();
  private final Semaphore acceptorSamples = new Semaphore(0);
  private final CompletableFuture<Void> pauseStart = new CompletableFuture<>();
  private final CompletableFuture<Void> pauseEnd = new CompletableFuture<>();
  private volatile String pausedThreadName = "none";
  private volatile long position = Routes.NO_POSITION;
  private HttpListener listener;
  private int port;

  @BeforeEach
  void startListener() throws IOException {
    Routes routes = new Routes();
    routes.add("GET", "/test", Role.READ, _ -> {});
    routes.setKeyWatcher(
        this::samplePosition,
        (key, arrivalPosition) -> {
          getPosition(key.substring(key.length() - 1)).complete(arrivalPosition);
          return () -> {};
        });
    HttpDispatcher dispatcher =
        new HttpDispatcher(
            new AccessPolicy(null, Role.READ, Set.of(), Set.of("localhost")),
            4,
            new NodeMemory(256 << 20),
            (_, _) -> {});
    dispatcher.setRoutes(routes);
    port = Ports.findFreeBasePort(1);
    listener =
        new HttpListener(
            "127.0.0.1",
            port,
            1,
            null,
            new ConnectionTimeouts(Duration.ofMinutes(1), Duration.ofMinutes(1)),
            dispatcher);
  }

  @AfterEach
  void stopListener() {
    pauseEnd.complete(null);
    listener.stop(Duration.ZERO);
  }

  @Test
  void aRequestInTheAcceptQueueKeepsTheEarlierPosition() throws Exception {
    publishPosition(1);
    pausedThreadName = ACCEPTOR_THREAD;
    pauseStart.get();
    try (Socket socket = openSocket()) {
      sendText(socket, formatRequest("/test", "a"));
      resumeThread();
      assertThat(getPosition("a").get()).isEqualTo(1);
    }

    publishPosition(2);
    try (Socket socket = openSocket()) {
      sendText(socket, formatRequest("/test", "b"));
      assertThat(getPosition("b").get()).isEqualTo(2);
    }
  }

  @Test
  void aRequestInTheReceiveBufferKeepsTheEarlierPosition() throws Exception {
    publishPosition(1);
    pausedThreadName = CONNECTION_THREAD;
    try (Socket socket = openSocket()) {
      sendText(socket, formatRequest("/test", "a"));
      pauseStart.get();
      sendText(socket, formatRequest("/test", "b"));
      resumeThread();

      assertThat(getPosition("b").get()).isEqualTo(1);
    }
  }

  /** The event loop answers an unknown path before it decodes the next request. */
  @ParameterizedTest
  @ValueSource(strings = {"/test", "/unknown"})
  void aPipelinedRequestKeepsTheEarlierPosition(String firstPath) throws Exception {
    publishPosition(1);
    try (Socket socket = openSocket()) {
      publishPosition(2);
      sendText(socket, formatRequest(firstPath, "a") + formatRequest("/test", "b"));

      assertThat(getPosition("b").get()).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/test", "/unknown"})
  void aResponseAdvancesThePositionOfItsConnection(String firstPath) throws Exception {
    publishPosition(1);
    try (Socket socket = openSocket()) {
      publishPosition(2);
      sendText(socket, formatRequest(firstPath, "a"));
      socket.getInputStream().skipNBytes(1);
      sendText(socket, formatRequest("/test", "b"));

      assertThat(getPosition("b").get()).isEqualTo(2);
    }
  }

  @Test
  void anIdleConnectionTakesTheFirstPositionOfTheNode() throws Exception {
    pausedThreadName = CONNECTION_THREAD;
    try (Socket socket = openSocket()) {
      pauseStart.get();
      resumeThread();
      // The only event loop serves this connection after it has finished the refresh.
      try (Socket other = openSocket()) {
        sendText(other, formatRequest("/test", "b"));
        getPosition("b").get();
      }
      sendText(socket, formatRequest("/test", "a"));

      assertThat(getPosition("a").get()).isEqualTo(2);
    }
  }

  private long samplePosition() {
    String threadName = Thread.currentThread().getName();
    if (threadName.contains(pausedThreadName)) {
      pauseStart.complete(null);
      pauseEnd.join();
    }
    if (threadName.contains(ACCEPTOR_THREAD)) {
      acceptorSamples.release();
    }
    return position;
  }

  /** Returns once the listener has finished a refresh with {@code newPosition}. */
  private void publishPosition(long newPosition) throws InterruptedException {
    position = newPosition;
    acceptorSamples.drainPermits();
    acceptorSamples.acquire(2);
  }

  private void resumeThread() {
    position = 2;
    pauseEnd.complete(null);
  }

  private CompletableFuture<Long> getPosition(String key) {
    return positionsByKey.computeIfAbsent(key, _ -> new CompletableFuture<>());
  }

  private Socket openSocket() throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setTcpNoDelay(true);
    return socket;
  }

  private static String formatRequest(String path, String key) {
    return "GET %s HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: %s\r\n\r\n".formatted(path, key);
  }

  private static void sendText(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(US_ASCII));
  }
}
