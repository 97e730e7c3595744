package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.GraphScope;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.sparql.syntax.DefaultPrefixes;

final class QueryForwarderTest {
  private static final String SMALL_QUERY = "SELECT ?o { ?s ?p ?o } ORDER BY ?o LIMIT 3";

  /** Its result has several parts. */
  private static final String LARGE_QUERY = "SELECT * { ?s ?p ?o . ?s ?q ?r } ORDER BY ?o ?r";

  @TempDir Path directory;
  private TestCluster cluster;
  private QueryForwarder forwarder;

  @BeforeEach
  void startCluster() {
    cluster = new TestCluster(directory, 3);
    cluster.runUpdate(
        IntStream.range(0, 200)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(", ", "INSERT DATA { :s :p ", " }")));
    forwarder = new QueryForwarder(getGateway(0), DefaultPrefixes.NONE.computeHash());
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void resultsAndErrorsAreThoseOfALocalRun() {
    assertThat(forwardQuery(listNodeIds(1), SMALL_QUERY)).isEqualTo(runLocally(SMALL_QUERY));
    assertThat(forwardQuery(listNodeIds(1), LARGE_QUERY))
        .hasSizeGreaterThan(3 * ForwardMessages.PART_BYTES)
        .isEqualTo(runLocally(LARGE_QUERY));
    assertThatThrownBy(() -> forwardQuery(listNodeIds(1), "SELECT"))
        .isInstanceOfSatisfying(
            StoreException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(StoreException.Code.INVALID_INPUT));
  }

  @Test
  void nodesWithOtherPrefixesLeaveTheQueryToItsSender() {
    forwarder =
        new QueryForwarder(
            getGateway(0), DefaultPrefixes.parseDeclarations("PREFIX a: <urn:a>").computeHash());
    assertThat(forwardQuery(listNodeIds(1, 2), SMALL_QUERY)).isEmpty();
  }

  @Test
  void targetKeepsToTheReadableGraphs() {
    RequestOptions options =
        TestCluster.createRestrictedOptions(OptionalLong.empty(), GraphScope.NONE);

    assertThat(forwardQuery(listNodeIds(1), SMALL_QUERY, options)).isEqualTo("?o\n");
  }

  @Test
  void targetUsesInference() {
    cluster.runUpdate("INSERT DATA { :p <http://www.w3.org/2000/01/rdf-schema#domain> <urn:C> }");

    assertThat(
            forwardQuery(
                listNodeIds(1),
                "SELECT ?c { ?s a ?c }",
                TestCluster.createOptions().withInference()))
        .isEqualTo("?c\n<urn:C>\n");
  }

  @Test
  void stoppedTargetFailsNoQuery() {
    String expected = runLocally(SMALL_QUERY);
    List<Long> targets = listNodeIds(1, 2);
    cluster.getCluster().stopNode(2);
    for (int count = 0; count < 20; count++) {
      assertThat(forwardQuery(targets, SMALL_QUERY)).isEqualTo(expected);
    }
  }

  @Test
  void stoppingTargetFinishesItsResultsAndRefusesNewQueries() {
    String expected = runLocally(LARGE_QUERY);
    SparqlService target = cluster.getService(1);
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    List<CompletableFuture<Void>> shutdowns = new ArrayList<>();
    ResponseSink sink =
        (data, length, _) -> {
          if (shutdowns.isEmpty()) {
            target.refuseForwardedQueries();
            shutdowns.add(
                CompletableFuture.runAsync(
                    () -> target.waitForForwardedQueries(new Deadline(Duration.ofMinutes(1))),
                    Thread::startVirtualThread));
            assertThat(forwardQuery(listNodeIds(1), SMALL_QUERY)).isEmpty();
            assertThat(shutdowns.getFirst()).isNotDone();
          }
          body.write(data, 0, length);
        };

    forwarder.streamResult(
        listNodeIds(1),
        new QueryForwarder.Request(
            LARGE_QUERY, TestCluster.createOptions(), ResultFormat.TSV, sink));

    assertThat(body.toString(StandardCharsets.UTF_8)).isEqualTo(expected);
    assertThat(shutdowns.getFirst()).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void failedClientReleasesTheMemoryOfTheTarget() throws InterruptedException {
    NodeMemory memory = getGateway(1).getMemory();
    long[] usedBytes = {0};
    ResponseSink sink =
        (_, _, _) -> {
          usedBytes[0] = memory.getRequestBytes();
          throw new IllegalStateException("disconnected");
        };
    assertThatThrownBy(() ->
            forwarder.streamResult(
                listNodeIds(1),
                new QueryForwarder.Request(
                    LARGE_QUERY,
                    TestCluster.createOptions(Duration.ofHours(1)),
                    ResultFormat.TSV,
                    sink)))
        .hasMessage("disconnected");

    assertThat(usedBytes[0]).isGreaterThan(ForwardMessages.PART_BYTES);
    for (Deadline deadline = new Deadline(Duration.ofMinutes(1));
        memory.getRequestBytes() >= ForwardMessages.PART_BYTES;
        Thread.sleep(10)) {
      deadline.checkActive();
    }
  }

  /** Returns an empty string if no target takes the query. */
  private String forwardQuery(List<Long> targets, String text) {
    return forwardQuery(targets, text, TestCluster.createOptions());
  }

  private String forwardQuery(List<Long> targets, String text, RequestOptions options) {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    OptionalLong timestamp =
        forwarder.streamResult(
            targets,
            new QueryForwarder.Request(
                text, options, ResultFormat.TSV, (data, length, _) -> body.write(data, 0, length)));
    assertThat(timestamp.isPresent()).isEqualTo(body.size() > 0);
    return body.toString(StandardCharsets.UTF_8);
  }

  private String runLocally(String text) {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    SparqlService service = cluster.getService();
    RequestOptions options = TestCluster.createOptions();
    service.executeQuery(
        service.parseQuery(text, options),
        options,
        ResultFormat.TSV,
        (data, length, _) -> body.write(data, 0, length));
    return body.toString(StandardCharsets.UTF_8);
  }

  private List<Long> listNodeIds(int... nodeIndexes) {
    return Arrays.stream(nodeIndexes).mapToObj(index -> getGateway(index).getNodeId()).toList();
  }

  private Gateway getGateway(int index) {
    return cluster.getCluster().getGateway(index);
  }
}
