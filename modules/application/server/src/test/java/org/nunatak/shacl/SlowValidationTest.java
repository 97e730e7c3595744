package org.nunatak.shacl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.commit.ShapeChecker;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.snapshot.SnapshotService;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.GraphScope;
import org.nunatak.runtime.Deadline;
import org.nunatak.server.EmbeddedCluster;
import org.nunatak.server.TestClient;
import org.nunatak.term.TermBatch;

@Timeout(120)
class SlowValidationTest {
  private static final String PREFIXES =
      "PREFIX : <urn:x:> PREFIX sh: <http://www.w3.org/ns/shacl#> ";

  /** Each check of the deadline takes a millisecond, so that the clock measures the work. */
  private final AtomicLong clockMillis = new AtomicLong();

  @Test
  void validatesAgainOnlyWhatLaterCommitsAffect(@TempDir Path directory) throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, Map.of())) {
      TestClient client = new TestClient(cluster.getUrl(0));
      Gateway gateway = cluster.getNode(0).getGateway();
      insertData(
          client,
          "GRAPH :shapes { :S sh:targetSubjectsOf :sponsor; sh:path ( :sponsor :name ); sh:maxCount 2 } "
              + IntStream.range(0, 2000)
                  .mapToObj(":trial%d :sponsor :acme . "::formatted)
                  .collect(Collectors.joining()));
      client.sendRequest("PUT", "/shapes?shapes=urn:x:shapes&graph=default");
      long[] ids =
          gateway
              .getDictionary()
              .internTerms(
                  TermBatch.fromNodes(
                      Stream.of("urn:x:acme", "urn:x:name").map(NodeFactory::createURI).toList()));
      ShapeChecker checker =
          new TransactionChecker(
              new ShapeContext(gateway),
              new Transaction(null, 0, new long[] {ids[0], ids[1], ids[0], 0}, new long[0]),
              GraphScope.ALL,
              new Deadline(Duration.ofHours(1), () -> clockMillis.incrementAndGet() * 1_000_000));
      Futures.await(checker.validateChanges(getPosition(gateway)));
      long firstMillis = clockMillis.get();

      insertData(client, ":new :sponsor :acme, :lab . :lab :name 1");
      long position = getPosition(gateway);
      assertThat(Futures.await(checker.validateChanges(position)).position())
          .isGreaterThanOrEqualTo(position);
      assertThat(clockMillis.get() - firstMillis).isLessThan(firstMillis / 10);

      insertData(client, ":lab :name 2");
      assertThatThrownBy(() -> Futures.await(checker.validateChanges(getPosition(gateway))))
          .hasMessageContaining("sh:focusNode <urn:x:new>");
    }
  }

  private static long getPosition(Gateway gateway) {
    return Futures.await(
        gateway.requestTimestamp(SnapshotService.NO_TICKET, Duration.ofMinutes(1)));
  }

  private static void insertData(TestClient client, String data) throws Exception {
    assertThat(client.sendUpdate(PREFIXES + "INSERT DATA { " + data + " }").statusCode())
        .isEqualTo(204);
  }
}
