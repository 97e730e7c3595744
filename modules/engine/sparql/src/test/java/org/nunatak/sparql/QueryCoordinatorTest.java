package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.Futures;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.StoreException;

/** Queries that have started before their snapshot, which includes a further commit, is known. */
@Timeout(60)
final class QueryCoordinatorTest {
  private static final String RDFS = "http://www.w3.org/2000/01/rdf-schema#";
  private static final int WIDE_VALUE_COUNT = 200;
  private static final int FILLER_COUNT = 500;
  private static final int WITHHELD_BYTES = 1000;

  private static TestCluster cluster;
  private static int termCount;

  private final WithholdingSink sink = new WithholdingSink();
  private final CompletableFuture<Long> currentTimestamp = new CompletableFuture<>();
  private volatile boolean isRepeated;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, 1);
    cluster.runUpdate(
        "INSERT DATA { :item :link :node . :node a :Node ; :value 1, 'text' ; :other 1 . :a :other 0"
            + " GRAPH :graph { :item :link :node } }");
    cluster.runUpdate(
        IntStream.range(0, WIDE_VALUE_COUNT)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(", ", "INSERT DATA { :wide :number ", " }")));
    // A plan would scan predicates with few statements.
    cluster.runUpdate(
        IntStream.range(0, FILLER_COUNT)
            .mapToObj(":filler%1$d a :Node ; :value -1 ; :link :target%1$d ."::formatted)
            .collect(Collectors.joining(" ", "INSERT DATA { ", " }")));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** {@code NEW} is replaced by a word that no term in the lexicon contains. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "<=",
      quoteCharacter = '`',
      textBlock =
          """
          DESCRIBE :NEW ?v { :node :link ?n . ?n :value ?v } <= :NEW :other 1
          DESCRIBE ?r { :item :link ?n BIND(IRI(CONCAT(STR(?n), 'NEW')) AS ?r) } <= :nodeNEW :value 1
          DESCRIBE ?n { :item :link ?n } <= :node :other 'NEW'
          ASK { :NEW :value ?v } <= :NEW :value 1
          ASK { :node :NEW ?v } <= :node :NEW 1
          ASK { :node :other 'NEW' } <= :node :other 'NEW'
          ASK { ?n :value ?v FILTER(?v = 'NEW') } <= :a :value 'NEW'
          ASK { ?n :value ?v FILTER(?v IN (:NEW, 'NEW'@en)) } <= :a :value 'NEW'@en
          ASK { ?n :value ?v FILTER(STR(?v) = 'NEW') } <= :a :value 'NEW'@en
          ASK { ?n :value ?v FILTER(?n = :NEW) } <= :NEW :value 1
          SELECT * { ?n :value ?v FILTER(STR(?v) = 'NEW') } <= :a :value 'NEW'
          SELECT * { ?n :value ?v FILTER(STR(?n) = 'urn:NEW') } <= <urn:NEW> :value 1
          SELECT * { ?n :value ?v FILTER(CONTAINS(?v, 'NEW')) } <= :a :value 'a NEW'
          SELECT * { ?n <http://jena.apache.org/text#query> (:value 'NEW') } <= :a :value 'a NEW'
          SELECT * { ?n :value ?v FILTER(isIRI(?v)) } <= :a :value :NEW
          SELECT * { ?n ?p ?v FILTER(?p IN (:value, :NEW) && ?v > 5) } <= :a :NEW 6
          SELECT * { :NEW :link* ?n } <= :NEW :link :a
          SELECT * { ?a :link* ?b } <= :NEW :other 1
          SELECT * { VALUES ?a { :NEW } ?a :link? ?b } <= :NEW :other 1
          SELECT * { :item :link+ ?n } <= :item :link :NEW
          ASK { :item :link+ :NEW } <= :item :link :NEW
          SELECT * { :item !:link ?n } <= :item :other :NEW
          SELECT * { GRAPH ?g { :item :link ?n } } <= GRAPH :NEW { :item :link :a }
          SELECT * { GRAPH ?g { OPTIONAL { :item :link ?n } } } <= GRAPH :NEW { :a :other 1 }
          SELECT * { GRAPH :NEW { OPTIONAL { :item :link ?n } } } <= GRAPH :NEW { :a :other 1 }
          SELECT * FROM :NEW { :item :link ?n } <= GRAPH :NEW { :item :link :a }
          SELECT (COUNT(*) AS ?c) { ?n :value ?v } <= :NEW :value 1
          SELECT (COUNT(DISTINCT ?v) AS ?c) { ?n :value ?v } <= :a :value 'NEW'
          CONSTRUCT { ?n :a ?v } { :item :link ?n BIND(IRI(CONCAT(STR(?n), 'NEW')) AS ?r) ?r :value ?v } <= :nodeNEW :value 1
          SELECT * { :item :link ?n . ?n :value ?v } <= :node :value 'NEW'
          SELECT * { :item :link ?n FILTER NOT EXISTS { ?n :NEW 5 } } <= :node :NEW 5
          SELECT * { :node ?p ?v } <= :node :other 'NEW'
          SELECT * { ?s ?p :node } <= :NEW :other :node
          ASK { <http://example.org/WORD/7> :value ?v } <= <http://example.org/WORD/7> :value 1
          SELECT ?a { :wide :number ?a, ?b } ORDER BY DESC(STR(?a)) <= :wide :number 'NEW'
          DESCRIBE :wide ?s { ?s :number 1 } <= :wide :other 'NEW'
          """)
  void repeatsAQueryWhoseResultChanges(String queryTemplate, String quadTemplate) {
    // The shape is new in the first run only.
    for (int runIndex = 0; runIndex < 2; runIndex++) {
      String word = "new%dx".formatted(termCount++);
      String templateName = "kind" + (char) ('g' + runIndex);
      String query = queryTemplate.replace("NEW", word).replace("WORD", templateName);
      RequestOptions options = TestCluster.createOptions();
      long previousTimestamp = cluster.getCluster().getGateway(0).getKnownTimestamp();
      QueryCoordinatorTest run = new QueryCoordinatorTest();

      run.checkResultAfterUpdate(
          query,
          options,
          "INSERT DATA { %s }"
              .formatted(quadTemplate.replace("NEW", word).replace("WORD", templateName)));

      assertThat(run.isRepeated).isTrue();
      assertThat(readLines(query, options.withSnapshot(previousTimestamp, options.deadline())))
          .isNotEqualTo(readLines(query, options));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "<=",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT * { :item :link ?n . ?n :value ?v } <= :NEW :value 1 ; :link :node
          SELECT * { :item :link ?n . ?n a :Node } <= :NEW a :Node
          SELECT * { :node ?p ?v } <= :NEW :value 1
          SELECT * { ?n :value 'text' } <= :NEW :value 'NEW'
          SELECT * { :absent :value ?v } <= :NEW :value 1
          SELECT * { :node :value ?v FILTER(?v != :absent) } <= :NEW :value 1
          SELECT * { GRAPH :graph { ?s ?p ?o } } <= :NEW :link :node
          SELECT * { :wide :number ?a, ?b } <= :wide :other 'NEW'
          DESCRIBE :item <= :NEW :link :item
          """)
  void runsAQueryOnceIfOnlyOtherKeysChange(String query, String quadTemplate) {
    String quads = quadTemplate.replace("NEW", "new%dx".formatted(termCount++));

    checkResultAfterUpdate(
        query, TestCluster.createOptions(), "INSERT DATA { %s }".formatted(quads));

    assertThat(isRepeated).isFalse();
  }

  @Test
  void repeatsAQueryAfterARetraction() {
    cluster.runUpdate("INSERT DATA { :retracted :value 1 }");

    checkResultAfterUpdate(
        "ASK { :retracted :value ?v }",
        TestCluster.createOptions(),
        "DELETE DATA { :retracted :value 1 }");

    assertThat(isRepeated).isTrue();
  }

  /** The first axiom has a predicate that the store lacks, and the second one does not. */
  @ParameterizedTest
  @ValueSource(strings = {":other", ":value"})
  void repeatsAQueryWithInferenceAfterAChangeOfTheSchema(String property) {
    String query = "SELECT * { :node :parent ?v }";
    RequestOptions options = TestCluster.createOptions().withInference();

    checkResultAfterUpdate(
        query, options, "INSERT DATA { %s <%ssubPropertyOf> :parent }".formatted(property, RDFS));

    assertThat(isRepeated).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT * { :item :link ?n }", "SELECT * { :wide :number ?a, ?b }"})
  void releasesNothingWithoutAQuorum(String query) {
    CompletableFuture<Long> result = startQuery(query, TestCluster.createOptions());

    currentTimestamp.completeExceptionally(
        new StoreException(StoreException.Code.UNAVAILABLE, "no quorum"));

    assertThatThrownBy(() -> Futures.await(result)).hasMessageContaining("no quorum");
    assertThat(sink.isStreaming).isFalse();
    assertThat(sink.reportedTimestamps).isEmpty();
  }

  private void checkResultAfterUpdate(String query, RequestOptions options, String update) {
    CompletableFuture<Long> result = startQuery(query, options);
    long timestamp = cluster.runUpdate(update);
    assertThat(sink.isStreaming).isFalse();

    currentTimestamp.complete(timestamp);

    assertThat(Futures.await(result)).isEqualTo(timestamp);
    assertThat(sink.reportedTimestamps).containsExactly(timestamp);
    assertThat(sortLines(sink.body.toByteArray())).isEqualTo(readLines(query, options));
  }

  /** Returns once the first attempt has finished, or waits for the voters. */
  private CompletableFuture<Long> startQuery(String text, RequestOptions options) {
    Gateway gateway = cluster.getCluster().getGateway(0);
    SparqlService service = cluster.createService(0, delaySnapshots(gateway), _ -> false);
    service.setTraceListener(trace -> isRepeated = trace.isRepeated());
    ParsedQuery query = service.parseQuery(TestCluster.PREFIXES + text, options);
    CompletableFuture<Long> result = new CompletableFuture<>();
    Runnable run =
        () ->
            Futures.forward(
                CompletableFuture.completedFuture(query)
                    .thenCompose(
                        _ -> service.startQuery(query, options, 0, null, getFormat(text), sink)),
                result);
    Thread thread = Thread.ofPlatform().start(run);
    while (thread.isAlive() && !isWaitingForValidation(thread)) {
      LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
    }
    return result;
  }

  private static boolean isWaitingForValidation(Thread thread) {
    return Arrays.stream(thread.getStackTrace())
        .anyMatch(frame ->
            frame.getMethodName().equals("validateResult")
                || frame.getMethodName().equals("requireValidReads"));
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

  private static ResultFormat getFormat(String query) {
    return query.startsWith("ASK")
        ? ResultFormat.JSON
        : query.startsWith("SELECT") ? ResultFormat.TSV : ResultFormat.N_TRIPLES;
  }

  private static List<String> readLines(String query, RequestOptions options) {
    return sortLines(cluster.runQuery(query, getFormat(query), options));
  }

  private static List<String> sortLines(byte[] body) {
    return new String(body, StandardCharsets.UTF_8).lines().sorted().toList();
  }

  private static final class WithholdingSink implements ResponseSink {
    final ByteArrayOutputStream body = new ByteArrayOutputStream();
    final List<Long> reportedTimestamps = new CopyOnWriteArrayList<>();
    volatile boolean isStreaming;

    @Override
    public void setSnapshot(long timestamp) {
      reportedTimestamps.add(timestamp);
    }

    @Override
    public boolean canWithhold(int length) {
      return body.size() + length <= WITHHELD_BYTES;
    }

    @Override
    public void discardOutput() {
      assertThat(isStreaming).isFalse();
      body.reset();
    }

    @Override
    public void write(byte[] data, int length, boolean last) {
      isStreaming = !canWithhold(length);
      body.write(data, 0, length);
    }
  }
}
