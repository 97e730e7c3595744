package org.nunatak.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** The client against a node that stops in the middle of a request. */
@Timeout(60)
class NodeClientTest {
  private final CompletableFuture<Boolean> resumption = new CompletableFuture<>();
  private HttpServer server;
  private NodeClient client;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/silent", _ -> resumption.join());
    server.createContext("/chunked", exchange -> sendInTwoParts(exchange, 0));
    server.createContext("/fixed", exchange -> sendInTwoParts(exchange, 2));
    server.start();
    client =
        NodeClient.create("127.0.0.1:" + server.getAddress().getPort(), null, null)
            .withStallTimeout(Duration.ofMillis(300));
  }

  @AfterEach
  void stopServer() {
    resumption.complete(true);
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/silent", "/chunked", "/fixed"})
  void failsWhenTheNodeAnswersNothing(String path) {
    server.createContext("/running", _ -> resumption.join());

    assertThatThrownBy(() -> client.createRequest("GET", path).sendForText())
        .hasMessageContaining("--stall-timeout");
  }

  @Test
  void failsWhenARestartedNodeDoesNotKnowTheRequest() {
    server.createContext("/running", respondWith(404));

    assertThatThrownBy(() -> client.createRequest("GET", "/chunked").sendForText())
        .hasMessageContaining("--stall-timeout");
  }

  @Test
  void failsWhenARestartedNodeIsStillStarting() {
    server.createContext("/running", respondWithHeader(503, "Retry-After"));

    assertThatThrownBy(() -> client.createRequest("GET", "/chunked").sendForText())
        .hasMessageContaining("--stall-timeout");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HTTP/1.1 200 OK\r\nNunatak-Snapshot: 4\r\n",
        "HTTP/1.1 200 OK\r\nContent-Length: 20\r\n",
        "HTTP/1.1 200 OK\r\nNunatak-End-Marker: ab\r\n\r\nfirst\n# a",
        "HTTP/1.1 200 OK\r\nNunatak-End-Marker: ab\r\nTransfer-Encoding: chunked\r\n\r\n6\r\nfirst\n\r\n0\r\n\r\n"
      })
  void failsWhenAProxyEndsAPartialResponseInOrder(String response) {
    assertThatThrownBy(() -> receiveRawResponse(response)).isInstanceOf(IOException.class);
  }

  @Test
  void loadRepeatsItsFirstRequestAfterRetryAfter(@TempDir Path directory) throws IOException {
    Iterator<HttpHandler> handlers =
        List.of(respondWithHeader(503, "Retry-After"), respondWith(403)).iterator();
    server.createContext("/load/nodes", exchange -> handlers.next().handle(exchange));
    Path file = Files.writeString(directory.resolve("input.nt"), "<urn:s> <urn:p> <urn:o> .\n");
    LoadCommand command =
        CommandLine.populateCommand(
            new LoadCommand(), "--endpoint=" + client.getEndpoint(), file.toString());

    assertThatThrownBy(command::call).hasMessageContaining("HTTP 403");
  }

  @Test
  void everyRequestHasTheLastTokenOfTheTokenFile(@TempDir Path directory) throws IOException {
    List<String> headers = new CopyOnWriteArrayList<>();
    server.createContext(
        "/status",
        exchange -> {
          headers.add(exchange.getRequestHeaders().getFirst("Authorization"));
          respondWith(204).handle(exchange);
        });
    Path tokenFile = Files.writeString(directory.resolve("token"), "first\n");
    NodeClient.Request request =
        CommandLine.populateCommand(
                new EndpointOptions(),
                "--endpoint=" + client.getEndpoint(),
                "--token-file=" + tokenFile)
            .createClient()
            .createRequest("GET", "/status");

    for (String content : List.of("first\n", "second\n", "")) {
      Files.writeString(tokenFile, content);
      request.sendForText();
    }
    Files.delete(tokenFile);
    request.sendForText();

    assertThat(headers)
        .containsExactly("Bearer first", "Bearer second", "Bearer second", "Bearer second");
  }

  @Test
  void removesTheEndMarker() throws IOException {
    String content = "# ab\n".repeat(50_000);

    assertThat(
            receiveRawResponse(
                "HTTP/1.1 200 OK\r\nNunatak-End-Marker: ab\r\n\r\n" + content + "# ab\n"))
        .isEqualTo(content);
  }

  @ParameterizedTest
  @CsvSource({
    "500,Other,true",
    "502,Other,true",
    "503,Other,true",
    "504,Other,true",
    "204,Other,true",
    "503,Retry-After,true",
    "409,Other,false"
  })
  void updateNamesItsKeyUnlessTheNodeRefusedIt(int status, String headerName, boolean isUnknown) {
    server.createContext("/update", respondWithHeader(status, headerName));
    UpdateCommand command =
        CommandLine.populateCommand(
            new UpdateCommand(),
            "--endpoint=" + client.getEndpoint(),
            "--idempotency-key=first",
            "CLEAR ALL");

    assertThat(catchThrowable(command::call).getMessage().contains("--idempotency-key first"))
        .isEqualTo(isUnknown);
  }

  @ParameterizedTest
  @CsvSource({"503,Other,true", "503,Retry-After,false", "504,Retry-After,true"})
  void revertReportsAnUnknownOutcomeUnlessTheNodeRefusedIt(
      int status, String headerName, boolean isUnknown) {
    server.createContext("/revert", respondWithHeader(status, headerName));
    RevertCommand command =
        CommandLine.populateCommand(
            new RevertCommand(), "--endpoint=" + client.getEndpoint(), "--to=1", "--all");

    assertThat(catchThrowable(command::call).getMessage().contains("The outcome is unknown"))
        .isEqualTo(isUnknown);
  }

  @Test
  void initRetriesAfterAClosedConnection() throws Exception {
    assertThat(createInitAfterClosedConnection(204).call()).isZero();
  }

  @Test
  void initReportsThatAnAttemptWithoutResponseMayHaveSucceeded() {
    assertThatThrownBy(createInitAfterClosedConnection(409)::call)
        .hasMessageContainingAll("HTTP 409", "may have created it");
  }

  @Test
  void failsWhenTheNodeStopsReadingTheBody() {
    server.createContext("/running", respondWith(404));
    NodeClient.BodyWriter endlessBody =
        output -> {
          while (true) {
            output.write(new byte[64 << 10]);
          }
        };

    assertThatThrownBy(
            () -> client.createRequest("POST", "/silent").setBody("text/plain", endlessBody).send())
        .hasMessageContaining("--stall-timeout");
  }

  @Test
  void waitsWhileTheNodeConfirmsTheRequest() throws IOException {
    AtomicInteger probeCount = new AtomicInteger();
    server.createContext(
        "/running",
        exchange -> {
          respondWith(204).handle(exchange);
          if (probeCount.incrementAndGet() == 3 * StallDetector.PROBES_PER_TIMEOUT) {
            resumption.complete(true);
          }
        });

    assertThat(
            client
                .withStallTimeout(Duration.ofSeconds(1))
                .createRequest("GET", "/chunked")
                .sendForText())
        .isEqualTo("ab");
  }

  @ParameterizedTest
  @ValueSource(ints = {401, 503})
  void probesWithTheTokenOfTheRequestIfTheRenewedOneFails(int status, @TempDir Path directory)
      throws IOException {
    Path tokenFile = Files.writeString(directory.resolve("token"), "first");
    server.createContext(
        "/renewing",
        exchange -> {
          Files.writeString(tokenFile, "second");
          sendInTwoParts(exchange, 0);
        });
    AtomicInteger confirmationCount = new AtomicInteger();
    server.createContext(
        "/running",
        exchange -> {
          boolean isKnown =
              "Bearer first".equals(exchange.getRequestHeaders().getFirst("Authorization"));
          respondWith(isKnown ? 204 : status).handle(exchange);
          if (isKnown && confirmationCount.incrementAndGet() > StallDetector.PROBES_PER_TIMEOUT) {
            resumption.complete(true);
          }
        });

    assertThat(
            NodeClient.create(
                    client.getEndpoint().toString(), AccessToken.readFile(tokenFile), null)
                .withStallTimeout(Duration.ofSeconds(1))
                .createRequest("GET", "/renewing")
                .sendForText())
        .isEqualTo("ab");
  }

  private ClusterInitCommand createInitAfterClosedConnection(int retryStatus) {
    AtomicInteger requestCount = new AtomicInteger();
    server.createContext(
        "/init",
        exchange -> {
          if (requestCount.getAndIncrement() == 0) {
            throw new IOException("the server closes the first connection");
          }
          respondWith(retryStatus).handle(exchange);
        });
    return CommandLine.populateCommand(
        new ClusterInitCommand(), "--endpoint=" + client.getEndpoint());
  }

  private void sendInTwoParts(HttpExchange exchange, int contentLength) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, contentLength);
      exchange.getResponseBody().write('a');
      exchange.getResponseBody().flush();
      resumption.join();
      exchange.getResponseBody().write('b');
    }
  }

  private static HttpHandler respondWith(int status) {
    return exchange -> {
      try (exchange) {
        exchange.sendResponseHeaders(status, -1);
      }
    };
  }

  private static HttpHandler respondWithHeader(int status, String headerName) {
    return exchange -> {
      exchange.getResponseHeaders().add(headerName, "1");
      respondWith(status).handle(exchange);
    };
  }

  private static String receiveRawResponse(String response) throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> {
        try (Socket socket = listener.accept()) {
          socket.getOutputStream().write(response.getBytes(StandardCharsets.US_ASCII));
          socket.shutdownOutput();
          socket.getInputStream().readAllBytes();
        } catch (IOException failure) {
          throw new UncheckedIOException(failure);
        }
      });
      return NodeClient.create("127.0.0.1:" + listener.getLocalPort(), null, null)
          .createRequest("GET", "/export")
          .sendForText();
    }
  }
}
