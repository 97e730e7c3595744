package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.gateway.Gateway;
import org.nunatak.rpc.Transport;

/** Queries that have finished before their snapshot, which includes a further commit, is known. */
final class SpeculativeRunTest {
  private static TestCluster cluster;

  private final CompletableFuture<Long> currentTimestamp = new CompletableFuture<>();
  private final AtomicLong reportedTimestamp = new AtomicLong();

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, 1);
    cluster.runUpdate("INSERT DATA { :s :value 0 ; :other 0 }");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "SELECT * { :s :value ?v }, :s :other 1, true",
    "SELECT * { :s :value ?v }, :s :value 2, false",
    "SELECT * { :s ?p ?v }, :s :other 3, false",
    "SELECT * { :s :absent ?v }, :s :absent 4, false",
    "SELECT * { :s :value ?v FILTER NOT EXISTS { :s :other 5 } }, :s :other 5, false",
    "DESCRIBE ?s { ?s :value 0 }, :s :other 6, false"
  })
  @Timeout(60)
  void resultIsValidUnlessItsPredicatesChange(String text, String triple, boolean isValid)
      throws InterruptedException {
    Gateway gateway = cluster.getCluster().getGateway(0);
    SparqlService service = cluster.createService(0, delaySnapshots(gateway), _ -> false);
    RequestOptions options = TestCluster.createOptions();
    ParsedQuery query = service.parseQuery(TestCluster.PREFIXES + text, options);
    service.executeQuery(query, options, getFormat(query), (_, _, _) -> {});
    while (gateway.getSnapshotPredictor().predictSnapshot(null).isEmpty()) {
      Thread.sleep(10);
    }

    Speculation speculation =
        service.executeSpeculatively(
            query, options, gateway.getSnapshotTicket(), getFormat(query), createSink());
    long timestamp = cluster.runUpdate("INSERT DATA { %s }".formatted(triple));
    while (gateway.getAppliedPosition() < timestamp) {
      Thread.sleep(1);
    }
    currentTimestamp.complete(timestamp);

    assertThat(speculation.awaitOutcome()).isEqualTo(new Speculation.Outcome(timestamp, isValid));
    assertThat(reportedTimestamp).hasValue(timestamp);
  }

  /** Also ignores the registration of messages, which the node's first service handles. */
  private Gateway delaySnapshots(Gateway gateway) {
    return Reflection.newProxy(
        Gateway.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "requestTimestamp" -> currentTimestamp;
              case "getTransport" -> Reflection.newProxy(Transport.class, (_, _, _) -> null);
              default -> method.invoke(gateway, arguments);
            });
  }

  private static ResultFormat getFormat(ParsedQuery query) {
    return ResultFormat.getSupported(query.getForm()).iterator().next();
  }

  private ResponseSink createSink() {
    return new ResponseSink() {
      @Override
      public void setSnapshot(long timestamp) {
        reportedTimestamp.set(timestamp);
      }

      @Override
      public boolean canWithhold(int length) {
        return true;
      }

      @Override
      public void write(byte[] data, int length, boolean last) {}
    };
  }
}
