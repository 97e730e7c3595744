package org.nunatak.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.load.client.LoadConnection;

/** Commands send what their user means, and trust only the kind of response that they asked for. */
@Timeout(60)
class ResponseCheckTest {
  @TempDir Path directory;
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private HttpServer server;
  private String url;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.start();
    url = "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void refusesAnEndpointWithAQueryString() {
    setHandler(exchange -> sendResponse(exchange, 204, "Nunatak-Snapshot", "7"));

    assertThat(runFailing(url + "/sparql?format=json", "update", "--dry-run", "CLEAR ALL"))
        .contains("query string 'format=json'");
    assertThat(requests).isEmpty();
  }

  @Test
  void aDryRunIgnoresAFragmentAndNeedsCounts() {
    setHandler(exchange -> sendResponse(exchange, 204, "Nunatak-Snapshot", "7"));

    assertThat(runFailing(url + "/#query", "update", "--dry-run", "CLEAR ALL"))
        .contains("expected application/json");
    assertThat(requests).containsExactly("POST /update?dry-run=true");
  }

  @ParameterizedTest
  @ValueSource(strings = {"text/html", "text/plain"})
  void anExportKeepsItsFileIfAnotherProgramAnswers(String mediaType) throws IOException {
    setHandler(exchange -> sendResponse(exchange, 200, "Content-Type", mediaType));
    Path file = Files.writeString(directory.resolve("all.nq"), "previous");

    runFailing(url, "export", "--output", file.toString());

    assertThat(file).hasContent("previous");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "backup,",
        "backup,--shared,",
        "restore,",
        "patch,",
        "export,--output,",
        "changes,--after=1,--committed-by,"
      })
  void refusesAnEmptyArgument(String arguments) {
    setHandler(exchange -> sendResponse(exchange, 400));

    assertThat(runFailing(url, arguments.split(",", -1))).contains("is empty");
    assertThat(requests).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "snapshot drop paper",
        "shapes unbind u:shapes",
        "shapes bind u:shapes --graph default",
        "roles remove curator",
        "roles set curator",
        "jobs --cancel 1",
        "upgrade finalize"
      })
  void reportsALostResponseAsAnUnknownOutcome(String arguments) {
    setHandler(exchange -> {
      if (requests.size() == 1) {
        throw new IOException("the server closes the first connection");
      }
      sendResponse(exchange, 404);
    });

    assertThat(runFailing(url, arguments.split(" ", -1))).contains("The outcome is unknown");
    assertThat(requests).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Nunatak-Cluster", "Other"})
  void aLoaderKeepsToTheClusterThatAnswersFirst(String headerName) throws IOException {
    setHandler(exchange -> {
      boolean isFirst = requests.size() == 1;
      sendResponse(
          exchange,
          200,
          "Content-Type",
          "application/octet-stream",
          isFirst ? "Nunatak-Cluster" : headerName,
          isFirst ? "a" : "b");
    });
    List<String> warnings = new ArrayList<>();
    LoadConnection endpoint =
        new HttpLoadConnection(NodeClient.create(url, null, null), warnings::add);
    sendLoadRequest(endpoint);

    assertThatThrownBy(() -> sendLoadRequest(endpoint.connectTo(url)))
        .hasMessageContaining("belongs to cluster a");
    assertThat(warnings).hasSize(1);
  }

  @Test
  void aLoaderRefusesAnEndpointThatNamesNoCluster() throws IOException {
    setHandler(exchange -> sendResponse(exchange, 200, "Content-Type", "application/octet-stream"));
    LoadConnection endpoint = new HttpLoadConnection(NodeClient.create(url, null, null), _ -> {});

    assertThatThrownBy(() -> sendLoadRequest(endpoint)).hasMessageContaining("names no cluster");
  }

  @Test
  void aLoaderRepeatsOnlyRequestsThatTheNodeHasNotBegun() throws IOException {
    setHandler(exchange ->
        sendResponse(
            exchange,
            503,
            "Retry-After",
            "1",
            requests.size() == 1 ? "Nunatak-Overloaded" : "Other",
            "true"));
    LoadConnection connection =
        new HttpLoadConnection(NodeClient.create(url, null, null), _ -> {})
            .withOverloadTimeout(Duration.ofMinutes(1));

    assertThatThrownBy(() -> sendLoadRequest(connection)).hasMessageContaining("HTTP 503");
    assertThat(requests).hasSize(2);
  }

  @Test
  void aLoadDoesNotAppendToItsInput() throws IOException {
    String file = Files.writeString(directory.resolve("rejects.nt"), "oops\n").toString();

    assertThat(runFailing(url, "load", "--skip-invalid", "--reject-file", file, file))
        .contains("--reject-file is the input");
  }

  private static void sendLoadRequest(LoadConnection connection) {
    connection.sendRequest("part", output -> output.write(1), Duration.ZERO);
  }

  private void setHandler(HttpHandler handler) {
    server.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          requests.add(exchange.getRequestMethod() + " " + exchange.getRequestURI());
          handler.handle(exchange);
        });
  }

  private static void sendResponse(HttpExchange exchange, int status, String... namesAndValues)
      throws IOException {
    try (exchange) {
      for (int index = 0; index < namesAndValues.length; index += 2) {
        exchange.getResponseHeaders().add(namesAndValues[index], namesAndValues[index + 1]);
      }
      exchange.sendResponseHeaders(status, -1);
    }
  }

  /** Returns the error message. */
  private static String runFailing(String endpoint, String... arguments) {
    List<String> argumentList = new ArrayList<>(List.of(arguments));
    argumentList.add("--endpoint=" + endpoint);
    String[] allArguments = argumentList.toArray(String[]::new);
    StringWriter errors = new StringWriter();
    int exitStatus =
        Main.createCommandLine(allArguments)
            .setErr(new PrintWriter(errors, true))
            .execute(allArguments);
    assertThat(exitStatus).isNotZero();
    return errors.toString();
  }
}
