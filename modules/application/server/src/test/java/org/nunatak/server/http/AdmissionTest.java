package org.nunatak.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.runtime.memory.RequestAccount;
import org.nunatak.server.security.ClusterCredentials;
import org.nunatak.server.settings.Ports;

/** The memory bound and the timeouts of connections. Every test ends with empty accounts. */
@Timeout(60)
class AdmissionTest {
  private static final int MEBIBYTE = 1 << 20;
  private static final int SHARED_BYTES = 16 * MEBIBYTE;
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(200);
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);
  private static final String HEAD_END = " HTTP/1.1\r\nHost: localhost\r\n";
  private static final String SMALL_REQUEST = "GET /small" + HEAD_END + "\r\n";

  private final NodeMemory memory = new NodeMemory(2 * SHARED_BYTES);
  private final Routes routes = new Routes();
  private final List<Socket> sockets = new ArrayList<>();
  private HttpListener listener;
  private int port;

  @AfterEach
  void checkAccountsEmpty() throws Exception {
    for (Socket socket : sockets) {
      socket.close();
    }
    waitUntil(() -> memory.getRequestBytes() == 0);
    listener.stop(Duration.ZERO);
  }

  static Stream<String> listUnfinishedRequests() {
    return Stream.of(
        "",
        SMALL_REQUEST,
        "GET /small" + HEAD_END,
        "POST /read" + HEAD_END + "Content-Length: 60000\r\n\r\nabc",
        "POST /missing" + HEAD_END + "Content-Length: 1000000\r\n\r\nabc");
  }

  @ParameterizedTest
  @MethodSource("listUnfinishedRequests")
  void closesAConnectionWithoutACompleteRequest(String request) throws Exception {
    startListener(SHORT_TIMEOUT, LONG_TIMEOUT);

    openSocket(request).getInputStream().readAllBytes();
  }

  @Test
  void closesAConnectionThatSendsItsHeadersByteByByte() throws Exception {
    startListener(SHORT_TIMEOUT, LONG_TIMEOUT);
    OutputStream output = openSocket("GET /small" + HEAD_END + "Name: ").getOutputStream();

    try {
      while (true) {
        output.write('x');
        Thread.sleep(20);
      }
    } catch (SocketException expected) {
      // The node has closed the connection.
    }
  }

  static Stream<String> listStalledTransfers() {
    return Stream.of(
        "POST /read" + HEAD_END + "Content-Length: 1000000\r\n\r\nabc",
        "POST /read" + HEAD_END + "Transfer-Encoding: chunked\r\n\r\n",
        "GET /endless" + HEAD_END + "\r\n",
        ("GET /medium" + HEAD_END + "\r\n").repeat(200));
  }

  @ParameterizedTest
  @MethodSource("listStalledTransfers")
  void closesAStalledTransfer(String request) throws Exception {
    startListener(LONG_TIMEOUT, SHORT_TIMEOUT);
    Socket socket = openSocket("");
    waitUntil(() -> memory.getRequestBytes() > 0);

    sendText(socket, request);

    waitUntil(() -> memory.getRequestBytes() == 0);
  }

  @Test
  void keepsAConnectionWhoseHandlerIsSlowerThanTheTimeouts() throws Exception {
    routes.add(
        "POST",
        "/slow",
        Role.READ,
        exchange -> {
          Thread.sleep(SHORT_TIMEOUT.multipliedBy(5));
          exchange.openRequestBody().transferTo(OutputStream.nullOutputStream());
          Thread.sleep(SHORT_TIMEOUT.multipliedBy(5));
        });
    startListener(LONG_TIMEOUT, SHORT_TIMEOUT.multipliedBy(3));

    assertThat(
            readStatus(
                openSocket(
                    "POST /slow"
                        + HEAD_END
                        + "Content-Length: 300000\r\n\r\n"
                        + "x".repeat(300_000))))
        .isEqualTo(200);
  }

  @Test
  void endsABlockedResponseAtItsDeadline() throws Exception {
    CountDownLatch returned = new CountDownLatch(1);
    routes.add(
        "GET",
        "/timed",
        Role.READ,
        exchange -> {
          exchange.setDeadline(new Deadline(SHORT_TIMEOUT));
          try {
            writeEndlessly(exchange);
          } finally {
            returned.countDown();
          }
        });
    startListener(LONG_TIMEOUT, LONG_TIMEOUT);

    openSocket("GET /timed" + HEAD_END + "\r\n");

    returned.await();
  }

  static Stream<String> listMemoryHoldingRequests() {
    return Stream.of(
        "GET /endless" + HEAD_END + "\r\n",
        "GET /small?_=" + "x".repeat(200_000),
        "POST /read" + HEAD_END + "Content-Length: 65000\r\n\r\n" + "x".repeat(64_000),
        "POST /read" + HEAD_END + "Content-Length: 900000\r\n\r\n" + "x".repeat(100_000));
  }

  @ParameterizedTest
  @MethodSource("listMemoryHoldingRequests")
  void refusesLargeRequestsAndStillServesSmallOnes(String request) throws Exception {
    startListener(LONG_TIMEOUT, LONG_TIMEOUT);
    Socket smallClient = openSocket(SMALL_REQUEST);
    assertThat(readStatus(smallClient)).isEqualTo(200);

    for (int index = 0; index < 300; index++) {
      try {
        openSocket(request);
      } catch (SocketException refused) {
        // The node may close a refused connection before the request is written.
      }
    }
    waitUntil(memory::isExhausted);

    assertThat(memory.getRequestBytes()).isLessThanOrEqualTo(SHARED_BYTES);
    do {
      sendText(smallClient, SMALL_REQUEST);
    } while (readStatus(smallClient) == 503);
  }

  @Test
  void answersAConnectionThatDoesNotFitWith503() throws Exception {
    startListener(LONG_TIMEOUT, LONG_TIMEOUT);
    List<RequestAccount> smallRequests = new ArrayList<>();
    while (memory.getRequestBytes() < SHARED_BYTES) {
      smallRequests.add(memory.openRequest("other"));
      smallRequests.getLast().forceReserveBytes(64 << 10);
    }

    assertThat(readStatus(openSocket(""))).isEqualTo(503);
    smallRequests.forEach(RequestAccount::close);
    assertThat(readStatus(openSocket(SMALL_REQUEST))).isEqualTo(200);
  }

  @Test
  void limitsConnectionsThatHaveNotFinishedTheirHandshake(@TempDir Path directory)
      throws Exception {
    ClusterCredentials credentials = new ClusterCredentials(directory);
    credentials.createCredentials(List.of());
    startListener(LONG_TIMEOUT, LONG_TIMEOUT, credentials.getNodeCredentials().readKeyManagers());

    // The node has room for 102 connections with TLS, and 128 more may await their refusal.
    for (int index = 0; index < 400; index++) {
      openSocket("");
    }

    // The handshake timeout would close the connection after 10 s.
    sockets.getLast().setSoTimeout(5000);
    assertThat(sockets.getLast().getInputStream().read()).isEqualTo(-1);
    assertThat(memory.getRequestBytes()).isGreaterThan(SHARED_BYTES / 4);
  }

  @ParameterizedTest
  @CsvSource({
    "NONE, 9999, true, false",
    "REQUEST, 119, false, false",
    "REQUEST, 120, false, true",
    "RESPONSE_READ, 599, false, false",
    "LARGE_BODY, 600, false, true",
    "RESPONSE_READ, 9, true, false",
    "RESPONSE_READ, 10, true, true"
  })
  void shortensTimeoutsWhileThePoolIsExhausted(
      ConnectionTimeouts.Wait wait, int elapsedSeconds, boolean isExhausted, boolean expected)
      throws IOException {
    startListener(LONG_TIMEOUT, LONG_TIMEOUT);

    assertThat(
            new ConnectionTimeouts(Duration.ofMinutes(2), Duration.ofMinutes(10))
                .hasExpired(wait, Duration.ofSeconds(elapsedSeconds), isExhausted))
        .isEqualTo(expected);
  }

  private void startListener(Duration idleTimeout, Duration stallTimeout) throws IOException {
    startListener(idleTimeout, stallTimeout, null);
  }

  private void startListener(
      Duration idleTimeout, Duration stallTimeout, @Nullable KeyManagerFactory keyManagers)
      throws IOException {
    routes.add("GET", "/small", Role.READ, exchange -> exchange.setStatus(200));
    routes.add(
        "GET",
        "/medium",
        Role.READ,
        exchange -> exchange.sendText("text/csv", "x".repeat(200_000)));
    routes.add("GET", "/endless", Role.READ, AdmissionTest::writeEndlessly);
    routes.add("POST", "/read", Role.READ, exchange -> exchange.readBytes(MEBIBYTE));
    HttpDispatcher dispatcher =
        new HttpDispatcher(
            new AccessPolicy(null, Role.ADMIN, Set.of(), Set.of("localhost")),
            Integer.MAX_VALUE,
            memory,
            (_, _) -> {});
    dispatcher.setRoutes(routes);
    port = Ports.findFreeBasePort(1);
    listener =
        new HttpListener(
            "127.0.0.1",
            port,
            1,
            keyManagers,
            new ConnectionTimeouts(idleTimeout, stallTimeout),
            dispatcher);
  }

  private static void writeEndlessly(HttpExchange exchange) throws IOException {
    OutputStream body = exchange.openResponseBody("text/csv");
    byte[] block = new byte[64 << 10];
    while (true) {
      body.write(block);
    }
  }

  private Socket openSocket(String request) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    sockets.add(socket);
    sendText(socket, request);
    return socket;
  }

  private static void sendText(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(StandardCharsets.US_ASCII));
  }

  /** Skips to the next status line, and returns its code. */
  private static int readStatus(Socket socket) throws IOException {
    StringBuilder text = new StringBuilder();
    while (!text.toString().endsWith("HTTP/1.1 ")) {
      int value = socket.getInputStream().read();
      assertThat(value).as("the byte after '%s'", text).isNotNegative();
      text.append((char) value);
    }
    return Integer.parseInt(
        new String(socket.getInputStream().readNBytes(3), StandardCharsets.US_ASCII));
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }
}
