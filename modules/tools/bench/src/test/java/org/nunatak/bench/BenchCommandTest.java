package org.nunatak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.bench.graph.LifeScienceGraph;
import org.nunatak.bench.graph.Profile;
import picocli.CommandLine;

/** Runs the driver against Jena behind HTTP, with and without planted faults. */
class BenchCommandTest {
  private final JenaStore store = new JenaStore();
  private final StringWriter output = new StringWriter();
  private HttpServer server;
  private Consumer<String> updateHandler = store::executeUpdate;
  private Consumer<byte[]> loadHandler = store::loadTriples;
  private UnaryOperator<String> queryRewriter = UnaryOperator.identity();

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      String text = new String(body, StandardCharsets.UTF_8);
      byte[] result = new byte[0];
      switch (exchange.getRequestURI().getPath()) {
        case "/update" -> updateHandler.accept(text);
        case "/data" -> loadHandler.accept(body);
        default -> result = store.executeQuery(queryRewriter.apply(text));
      }
      exchange.sendResponseHeaders(
          result.length == 0 ? 204 : 200, result.length == 0 ? -1 : result.length);
      exchange.getResponseBody().write(result);
    }
  }

  private int runBench(String options) throws IOException {
    if (store.graph.isEmpty()) {
      store.loadLastRelease(new LifeScienceGraph(5, 10_000, Profile.OPAQUE));
    }
    String arguments =
        "--query-url URL/sparql --update-url URL/update --load-url URL/data?default --load-rate 1000 --duration 2 --warmup 0"
            + " --query-rate 0 --query-clients 3 --commit-rate 0 --commit-clients 2 --analytic-clients 1 --seed 1 "
            + options;
    return new CommandLine(new BenchCommand())
        .setOverwrittenOptionsAllowed(true)
        .setOut(new PrintWriter(output))
        .execute(
            arguments
                .replace("URL", "http://127.0.0.1:" + server.getAddress().getPort())
                .split(" ", 0));
  }

  @Test
  void acceptsACorrectStoreInConsecutiveRuns(@TempDir Path directory) throws IOException {
    Path jsonFile = directory.resolve("report.json");
    assertThat(runBench("--brief")).as(output::toString).isZero();
    assertThat(runBench("--random-routing --json " + jsonFile)).as(output::toString).isZero();
    assertThat(output.toString())
        .contains(
            "interactive: ", "analytic: ", "commits: ", "load: ", "0 wrong answers, 0 errors");
    assertThat(Files.readString(jsonFile))
        .contains("\"worstWindowP99\"", "\"127.0.0.1:" + server.getAddress().getPort());
  }

  @Test
  void recognizesTheCompactProfile() throws IOException {
    store.loadLastRelease(new LifeScienceGraph(5, 10_000, Profile.COMPACT));
    assertThat(runBench("--brief")).as(output::toString).isZero();
  }

  @Test
  void detectsLostCommits() throws IOException {
    updateHandler = text -> {};
    assertThat(runBench("--streams commits")).isOne();
    assertThat(output.toString()).contains("WRONG ANSWER in final state");
  }

  @Test
  void detectsPartialCommits() throws IOException {
    updateHandler = text -> store.executeUpdate(text.replaceAll(".*#evidence>.*\n", ""));
    assertThat(runBench("--streams interactive,commits --shapes protein-annotations")).isOne();
    assertThat(output.toString()).contains("WRONG ANSWER in protein-annotations");
  }

  @Test
  void detectsWrongRowsOfRandomShapes() throws IOException {
    queryRewriter = text -> text.replace("  OPTIONAL", "");
    assertThat(runBench("--streams interactive --shapes join-.")).isOne();
    assertThat(output.toString()).contains("WRONG ANSWER in join-");
  }

  @Test
  void comparesRepeatedAnalyticAnswersWithoutCheckTime() throws IOException {
    String options =
        "--streams analytic --shapes papers-by-country --analytic-variants 1 --check-time 0";
    assertThat(runBench(options)).as(output::toString).isZero();
    assertThat(output.toString()).contains("analytic answers unchecked");

    AtomicInteger queryCount = new AtomicInteger();
    queryRewriter =
        text -> queryCount.incrementAndGet() % 2 == 0 ? text.replace("?year >=", "?year <") : text;
    assertThat(runBench(options)).isOne();
    assertThat(output.toString()).contains("differs from an earlier answer");
  }

  @Test
  void checksLargeJoinsWithAnswersComputedAhead(@TempDir Path directory) throws IOException {
    String answers = "--answers=" + directory.resolve("answers.txt");
    assertThat(
            new CommandLine(new GenerateCommand())
                .execute("--seed=5", "--triples=10000", "--opaque-iris", "--night=1", answers))
        .isZero();
    LifeScienceGraph base = new LifeScienceGraph(5, 10_000, Profile.OPAQUE);
    store.loadLastRelease(base);
    store.loadLastRelease(base.addDelta(1, base.getDefaultDeltaTripleCount()));
    String options = "--streams analytic --shapes large-.* --check-time 0 " + answers;
    assertThat(runBench(options)).as(output::toString).isZero();
    assertThat(output.toString()).doesNotContain("unchecked");

    queryRewriter = text -> text.replace("SUM(?potency)", "MAX(?potency)");
    assertThat(runBench(options)).isOne();
    assertThat(output.toString()).contains("WRONG ANSWER in large-star");
  }

  @Test
  void endsAfterTheAnalyticRoundsOrOnceTheStopFileExists(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("report.json");
    assertThat(
            runBench(
                "--duration 86400 --streams analytic --shapes large-(star|text) --analytic-rounds 2 --json "
                    + file))
        .isZero();
    assertThat(
            new ObjectMapper()
                .readTree(file.toFile())
                .at("/streams/analytic/requests")
                .findValuesAsText("shape"))
        .containsExactly("large-star", "large-text", "large-star", "large-text");
    assertThat(runBench("--duration 86400 --streams interactive --stop-file " + file)).isZero();
  }

  @Test
  void detectsLostLoads() throws IOException {
    loadHandler = triples -> {};
    assertThat(runBench("--streams analytic,load --shapes class-sizes")).isOne();
    assertThat(output.toString()).contains("WRONG ANSWER in class-sizes");
  }
}
