package org.nunatak.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.server.TestClient;
import org.nunatak.server.settings.Ports;

@Timeout(120)
class HttpDispatcherTest {
  private static final int MEBIBYTE = 1 << 20;
  private static final int REQUEST_LIMIT = 4;

  private final Routes routes = new Routes();
  private HttpDispatcher dispatcher;
  private HttpListener listener;
  private TestClient client;
  private int port;

  @BeforeEach
  void startListener() throws IOException {
    startListener(
        new AccessPolicy(null, Role.ADMIN, Set.of("https://app.example"), Set.of("localhost")));
    routes.add("GET", "/text", Role.READ, exchange -> exchange.sendText("text/plain", "secret"));
    routes.add(
        "POST",
        "/echo",
        Role.WRITE,
        exchange -> exchange.sendText("text/plain", exchange.readText(1000)));
  }

  private void startListener(AccessPolicy policy) throws IOException {
    port = Ports.findFreeBasePort(1);
    dispatcher =
        new HttpDispatcher(policy, REQUEST_LIMIT, new NodeMemory(256 * MEBIBYTE), (_, _) -> {});
    dispatcher.setRoutes(routes);
    listener =
        new HttpListener(
            "127.0.0.1",
            port,
            1,
            null,
            new ConnectionTimeouts(Duration.ofMinutes(1), Duration.ofMinutes(1)),
            dispatcher);
    client = new TestClient("http://127.0.0.1:" + port);
  }

  @AfterEach
  void stopListener() {
    listener.stop(Duration.ZERO);
  }

  /** 401 follows the withdrawal of a key, and 503 an outage of the identity provider. */
  @ParameterizedTest
  @ValueSource(ints = {401, 503})
  void confirmsARunningRequestToItsCredentialsAfterTheyFail(int failureStatus) throws Exception {
    CompletableFuture<Void> handlerStart = new CompletableFuture<>();
    CompletableFuture<Void> handlerEnd = new CompletableFuture<>();
    routes.add("GET", AccessPolicy.RUNNING_PATH, Role.READ, exchange -> exchange.setStatus(404));
    addHandler(_ -> {
      handlerStart.complete(null);
      handlerEnd.join();
    });
    listener.stop(Duration.ZERO);
    startListener(
        new AccessPolicy(
            _ ->
                handlerStart.isDone()
                    ? CompletableFuture.failedFuture(new HttpException(failureStatus, "no key"))
                    : CompletableFuture.completedFuture(new Principal("ada", Role.ADMIN)),
            Role.NONE,
            Set.of(),
            Set.of()));
    TestClient owner = client.withHeaders("Authorization", "Bearer first");
    TestClient stranger = client.withHeaders("Authorization", "Bearer second");
    CompletableFuture<HttpResponse<String>> response =
        owner
            .client()
            .sendAsync(
                owner.createRequest("/test").header("Nunatak-Request-Id", "own").build(),
                HttpResponse.BodyHandlers.ofString());
    handlerStart.join();

    try {
      assertThat(owner.sendRequest("GET", "/running?id=own").statusCode()).isEqualTo(204);
      assertThat(owner.sendRequest("GET", "/running?id=other").statusCode())
          .isEqualTo(failureStatus);
      assertThat(owner.sendRequest("GET", "/text?id=own").statusCode()).isEqualTo(failureStatus);
      assertThat(stranger.sendRequest("GET", "/running?id=own").statusCode())
          .isEqualTo(failureStatus);
      assertThat(client.sendRequest("GET", "/running?id=own").statusCode()).isEqualTo(401);
    } finally {
      handlerEnd.complete(null);
    }
    response.join();
    while (dispatcher.hasRequest("own")) {
      Thread.sleep(10);
    }
    assertThat(owner.sendRequest("GET", "/running?id=own").statusCode()).isEqualTo(failureStatus);
  }

  @ParameterizedTest
  @CsvSource({
    "INVALID_INPUT,400",
    "FORBIDDEN,403",
    "CONFLICT,409",
    "SNAPSHOT_COLLECTED,410",
    "LIMIT_EXCEEDED,413",
    "UNAVAILABLE,503",
    "TIMEOUT,504",
    "CANCELLED,504"
  })
  void sendsTheStatusOfAFailureInPlaceOfBufferedOutput(StoreException.Code code, int expectedStatus)
      throws Exception {
    addHandler(exchange -> {
      exchange.sendText("text/csv", "partial");
      throw new CompletionException(new StoreException(code, "reason"));
    });

    HttpResponse<String> response = client.sendRequest("GET", "/test");

    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(response.body()).isEqualTo("reason\n");
    assertThat(response.headers().firstValue("Retry-After").isPresent())
        .isEqualTo(expectedStatus == 503);
  }

  @ParameterizedTest
  @CsvSource({"PT1H,503", "PT0S,410"})
  void asksForARetryIfTheSnapshotThatTheNodeChoseIsCollectedEarly(
      Duration lifetime, int expectedStatus) throws Exception {
    addHandler(exchange -> {
      exchange.setOwnSnapshotLifetime(lifetime);
      throw new StoreException(StoreException.Code.SNAPSHOT_COLLECTED, "reason");
    });

    assertThat(client.sendRequest("GET", "/test").statusCode()).isEqualTo(expectedStatus);
  }

  @Test
  void answersABlockedHandlerOnlyOnceItsDeadlineHasPassed() throws Exception {
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    addHandler(exchange -> {
      exchange.setDeadline(new Deadline(Duration.ZERO));
      dispatcher.failBlockedRequests();
      resumption.join();
    });
    routes.add(
        "GET",
        "/unexpired",
        Role.READ,
        exchange -> {
          dispatcher.failBlockedRequests();
          // The single event loop has examined this request before it answers the next one.
          exchange.sendText("text/plain", CompletableFuture.supplyAsync(this::readText).join());
        });

    assertThat(client.sendRequest("GET", "/test").statusCode()).isEqualTo(504);
    assertThat(client.sendRequest("GET", "/unexpired").body()).isEqualTo("secret");
    resumption.complete(true);
  }

  @Test
  void aHandlerCannotChangeTheStatusOfItsTimeoutResponse() throws Exception {
    addHandler(exchange -> {
      exchange.setDeadline(new Deadline(Duration.ZERO));
      dispatcher.failBlockedRequests();
      // The call throws once the response has been sent.
      while (true) {
        exchange.setStatus(200);
      }
    });

    for (int requestIndex = 0; requestIndex < 100; requestIndex++) {
      assertThat(client.sendRequest("GET", "/test").statusCode()).isEqualTo(504);
      while (dispatcher.getActiveRequestCount() > 0) {
        Thread.sleep(1);
      }
    }
  }

  private String readText() {
    try {
      return client.sendRequest("GET", "/text").body();
    } catch (Exception failure) {
      throw new IllegalStateException(failure);
    }
  }

  @Test
  void abortsAResponseThatFailsAfterItsFirstByte() {
    addHandler(exchange -> {
      try (OutputStream body = exchange.openResponseBody("text/csv")) {
        body.write(new byte[MEBIBYTE]);
        throw new StoreException(StoreException.Code.TIMEOUT, "deadline");
      }
    });

    assertThatThrownBy(() -> client.sendRequest("GET", "/test")).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> client.sendRaw("GET /test HTTP/1.0\r\n\r\n"))
        .hasMessageContaining("reset");
    assertThatThrownBy(() -> client.sendRaw("GET /test HTTP/1.1\r\nHost: localhost\r\n\r\n"))
        .hasMessageContaining("reset");
  }

  @Test
  void resetsAStreamedResponseThatOutlastsTheShutdown() throws IOException {
    CompletableFuture<Boolean> disconnection = new CompletableFuture<>();
    addHandler(exchange -> {
      exchange.onDisconnect(() -> disconnection.complete(true));
      exchange.openResponseBody("text/csv").write(new byte[MEBIBYTE]);
      disconnection.join();
    });

    try (Socket socket = openSocket("GET /test HTTP/1.0\r\n\r\n")) {
      socket.getInputStream().skipNBytes(MEBIBYTE);
      listener.stop(Duration.ofMillis(1));
      assertThatThrownBy(socket.getInputStream()::readAllBytes).hasMessageContaining("reset");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, MEBIBYTE, 20 * MEBIBYTE + 1})
  void endsACompleteResponseInOrderAndWithItsMarker(int length) throws Exception {
    addHandler(exchange -> exchange.sendText("text/csv", "x".repeat(length)));

    String response = client.sendRaw("GET /test HTTP/1.0\r\nNunatak-End-Marker: ab-1\r\n\r\n");

    assertThat(response.endsWith("\r\n\r\n" + "x".repeat(length) + "# ab-1\n")).isTrue();
  }

  @Test
  void blocksTheWriterUntilTheClientReadsAndFailsItOnDisconnect() throws Exception {
    AtomicLong writtenBytes = new AtomicLong();
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    addHandler(exchange -> {
      try {
        OutputStream body = exchange.openResponseBody("text/csv");
        while (writtenBytes.addAndGet(MEBIBYTE) < 1000 * MEBIBYTE) {
          body.write(new byte[MEBIBYTE]);
        }
      } catch (StoreException e) {
        failure.complete(e);
      }
    });

    try (Socket socket = openSocket("GET /test HTTP/1.1\r\nHost: localhost\r\n\r\n")) {
      socket.getInputStream().skipNBytes(10 * MEBIBYTE);
    }

    assertThat(failure.get()).hasMessageContaining("stopped reading");
    assertThat(writtenBytes.get()).isLessThan(100 * MEBIBYTE);
  }

  @Test
  void reportsADisconnectToAHandlerThatHasWrittenNothing() throws Exception {
    CountDownLatch started = new CountDownLatch(1);
    CompletableFuture<Boolean> cancelled = new CompletableFuture<>();
    addHandler(exchange -> {
      exchange.onDisconnect(() -> cancelled.complete(true));
      started.countDown();
      cancelled.join();
    });

    try (Socket _ = openSocket("GET /test HTTP/1.1\r\nHost: localhost\r\n\r\n")) {
      started.await();
    }

    assertThat(cancelled.get()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Content-Length: 1000000\r\n\r\nabc",
        "Transfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n",
        "Transfer-Encoding: chunked\r\n\r\n3\r\nabc\r\nzz\r\n"
      })
  void failsTheReaderOfATruncatedBody(String framing) throws Exception {
    CountDownLatch started = new CountDownLatch(1);
    CompletableFuture<String> outcome = new CompletableFuture<>();
    routes.add(
        "POST",
        "/test",
        Role.WRITE,
        exchange -> {
          started.countDown();
          try (InputStream body = exchange.openRequestBody()) {
            outcome.complete("read " + body.readAllBytes().length);
          } catch (StoreException e) {
            outcome.complete(e.getMessage());
          }
        });

    try (Socket _ = openSocket("POST /test HTTP/1.1\r\nHost: localhost\r\n" + framing)) {
      started.await();
    }

    assertThat(outcome.get()).contains("stopped sending");
  }

  @Test
  void streamsALargeRequestBody() throws Exception {
    byte[] body = new byte[20 * MEBIBYTE];
    new Random(1).nextBytes(body);
    routes.add(
        "POST",
        "/test",
        Role.WRITE,
        exchange ->
            exchange.sendJson(Arrays.equals(exchange.openRequestBody().readAllBytes(), body)));

    assertThat(client.sendRequest("POST", "/test", body).body()).isEqualTo("true");
  }

  @ParameterizedTest
  @ValueSource(ints = {2000, 3 * MEBIBYTE})
  void compressesResponses(int byteCount) throws Exception {
    addHandler(exchange -> exchange.sendText("text/plain", "x".repeat(byteCount)));

    HttpResponse<byte[]> response =
        client
            .client()
            .send(
                client.createRequest("/test").header("Accept-Encoding", "br, gzip").build(),
                HttpResponse.BodyHandlers.ofByteArray());

    assertThat(response.headers().firstValue("Content-Encoding")).hasValue("gzip");
    assertThat(new GZIPInputStream(new ByteArrayInputStream(response.body())).readAllBytes())
        .asString(StandardCharsets.UTF_8)
        .isEqualTo("x".repeat(byteCount));
    assertThat(client.sendRequest("HEAD", "/test").statusCode()).isEqualTo(200);
  }

  @Test
  void limitsRequestBodiesAfterDecompression() throws Exception {
    TestClient gzipClient = client.withHeaders("Content-Encoding", "gzip");

    assertThat(gzipClient.sendRequest("POST", "/echo", compressText("é")).body()).isEqualTo("é");
    assertThat(gzipClient.sendRequest("POST", "/echo", compressText("x".repeat(1001))).statusCode())
        .isEqualTo(413);
    assertThat(gzipClient.sendRequest("POST", "/echo", new byte[20]).statusCode()).isEqualTo(400);
    assertThat(client.sendRequest("POST", "/echo", new byte[8 * MEBIBYTE]).body())
        .contains("limit of 1000 bytes");
    assertThat(client.sendRequest("POST", "/echo", new byte[] {(byte) 0xe9}).statusCode())
        .isEqualTo(400);
  }

  @Test
  void refusesRequestsPastTheConcurrencyLimit() throws Exception {
    CountDownLatch started = new CountDownLatch(REQUEST_LIMIT);
    CountDownLatch released = new CountDownLatch(1);
    addHandler(_ -> {
      started.countDown();
      released.await();
    });
    for (int index = 0; index < REQUEST_LIMIT; index++) {
      client
          .client()
          .sendAsync(client.createRequest("/test").build(), HttpResponse.BodyHandlers.discarding());
    }
    started.await();

    assertThat(client.sendRequest("GET", "/text").statusCode()).isEqualTo(503);
    released.countDown();
  }

  @Test
  void allowsAnAllowedOriginToSendTheDocumentedHeaders() throws Exception {
    TestClient page = client.withHeaders("Origin", "https://app.example");

    assertThat(
            page.sendRequest("OPTIONS", "/echo")
                .headers()
                .firstValue("Access-Control-Allow-Headers")
                .orElseThrow()
                .split(", "))
        .contains(
            "Accept",
            "Authorization",
            "Content-Type",
            "Content-Encoding",
            "Idempotency-Key",
            "Nunatak-End-Marker",
            "Nunatak-Request-Id");
  }

  @Test
  void exposesTheDocumentedHeadersToAnAllowedOrigin() throws Exception {
    TestClient page = client.withHeaders("Origin", "https://app.example");

    assertThat(
            page.sendRequest("POST", "/echo")
                .headers()
                .firstValue("Access-Control-Expose-Headers")
                .orElseThrow()
                .split(", "))
        .contains("Nunatak-Snapshot", "Nunatak-End-Marker", "Retry-After", "Location");
  }

  @Test
  void refusesPagesOfOtherOrigins() throws Exception {
    for (String origin : List.of("https://other.example", "null", "http://127.0.0.1:1")) {
      TestClient page = client.withHeaders("Origin", origin);
      assertThat(page.sendRequest("POST", "/echo").statusCode()).isEqualTo(403);
      assertThat(
              page.sendRequest("OPTIONS", "/echo")
                  .headers()
                  .firstValue("Access-Control-Allow-Origin"))
          .isEmpty();
    }
    assertThat(
            client
                .withHeaders("Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "script")
                .sendRequest("GET", "/text")
                .statusCode())
        .isEqualTo(403);
    assertThat(client.withHeaders("Origin", client.url()).sendRequest("POST", "/echo").statusCode())
        .isEqualTo(200);
    assertThat(
            client
                .withHeaders("Origin", "https://app.example")
                .sendRequest("OPTIONS", "/echo")
                .headers()
                .firstValue("Access-Control-Allow-Origin"))
        .hasValue("https://app.example");
  }

  @ParameterizedTest
  @CsvSource({
    "rebound.example:80,403",
    "localhost.rebound.example,403",
    "LOCALHOST:80,200",
    "127.0.0.9,200",
    "[::1]:7070,200"
  })
  void servesAnonymousRequestsOnlyUnderKnownHostNames(String host, int expectedStatus)
      throws Exception {
    assertThat(
            client.sendRaw("GET /text HTTP/1.1\r\nHost: " + host + "\r\nConnection: close\r\n\r\n"))
        .startsWith("HTTP/1.1 " + expectedStatus);
  }

  @Test
  void answersUnknownPathsAndMethods() throws Exception {
    assertThat(client.sendRequest("GET", "/missing").statusCode()).isEqualTo(404);
    assertThat(client.sendRequest("GET", "/text/").body()).isEqualTo("secret");
    assertThat(client.sendRequest("PUT", "/text").headers().firstValue("Allow")).hasValue("GET");
  }

  private void addHandler(Routes.Handler handler) {
    routes.add("GET", "/test", Role.READ, handler);
  }

  private Socket openSocket(String request) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
    return socket;
  }

  private static byte[] compressText(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(bytes)) {
      output.write(text.getBytes(StandardCharsets.UTF_8));
    }
    return bytes.toByteArray();
  }
}
