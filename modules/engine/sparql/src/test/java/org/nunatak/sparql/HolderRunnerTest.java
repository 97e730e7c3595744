package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.read.RoundTrace;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.gateway.snapshot.SnapshotPredictor;
import org.nunatak.query.ReadRecorder;

/** Commits that a holder applies after it has run a query and before it reports the interval. */
final class HolderRunnerTest {
  private static final int NODE_COUNT = 5;
  private static final String CHAIN_QUERY = "SELECT ?v { :item :link ?n . ?n :value ?v }";

  private static TestCluster cluster;
  private static int holderIndex;
  private static int termCount;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws InterruptedException {
    cluster = TestCluster.startWithColumnCopies(directory, NODE_COUNT);
    cluster.runUpdate("INSERT DATA { :item :link :node . :node :value 1, 'text' ; :other 1 }");
    for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
      try (Snapshot snapshot = openSnapshot(nodeIndex)) {
        readResult(nodeIndex, snapshot, null, CHAIN_QUERY);
      }
    }
    cluster.waitForColumnHolders(List.of(CHAIN_QUERY));
    holderIndex =
        IntStream.range(0, NODE_COUNT)
            .filter(nodeIndex ->
                isValidAfterInsertion(
                    nodeIndex,
                    createRunner(nodeIndex),
                    CHAIN_QUERY,
                    ":a :other " + nodeIndex,
                    true))
            .findFirst()
            .orElseThrow();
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
          """)
  void intervalExcludesACommitThatChangesTheResult(String queryTemplate, String quadTemplate) {
    HolderRunner runner = createRunner(holderIndex);
    // The first run records triple patterns, the second one lookups, and the third one nothing.
    for (int runIndex = 0; runIndex < 3; runIndex++) {
      String word = "new%dx".formatted(termCount++);
      String query = queryTemplate.replace("NEW", word);
      String previousResult = readCurrentResult(query);
      boolean isValid =
          isValidAfterInsertion(
              holderIndex, runner, query, quadTemplate.replace("NEW", word), runIndex < 2);
      assertThat(readCurrentResult(query)).isNotEqualTo(previousResult);
      assertThat(isValid).as("validity at the commit, runIndex %d", runIndex).isFalse();
    }
  }

  @Test
  void intervalOfAnUnrecordedRunIncludesACommitOfAnotherPredicate() {
    readCurrentResult(CHAIN_QUERY);

    assertThat(
            isValidAfterInsertion(
                holderIndex, createRunner(holderIndex), CHAIN_QUERY, ":b :other 1", false))
        .isTrue();
  }

  /** Most commits are in the filtered log of only some nodes. */
  @ParameterizedTest
  @CsvSource({
    "INSERT DATA { :c :other 1 }, true",
    "INSERT DATA { :c :link 1 }, false",
    "INSERT DATA { GRAPH :c { :c :value 1 } }, false",
    "DELETE DATA { :node :value 'text' }, false"
  })
  void everyNodeKnowsTheChangedPredicates(String update, boolean expectsConfirmation) {
    readCurrentResult(CHAIN_QUERY);
    RequestOptions options = TestCluster.createOptions();
    long[] predicates =
        cluster
            .getService(holderIndex)
            .parseQuery(TestCluster.PREFIXES + CHAIN_QUERY, options)
            .getPredicates(options);
    long assumedTimestamp = commitOnAllNodes("INSERT DATA { :d :other %d }".formatted(termCount++));

    long timestamp = commitOnAllNodes(update);

    for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
      SnapshotPredictor predictor =
          cluster.getCluster().getGateway(nodeIndex).getSnapshotPredictor();
      assertThat(predictor.confirmSnapshot(predicates, assumedTimestamp, timestamp).join())
          .isEqualTo(expectsConfirmation);
      assertThat(predictor.confirmSnapshot(null, assumedTimestamp, timestamp).join()).isFalse();
    }
  }

  private static long commitOnAllNodes(String update) {
    long timestamp = cluster.runUpdate(update);
    for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
      while (cluster.getCluster().getGateway(nodeIndex).getAppliedPosition() < timestamp) {
        openSnapshot(nodeIndex).close();
      }
    }
    return timestamp;
  }

  private static HolderRunner createRunner(int nodeIndex) {
    return new HolderRunner(cluster.getCluster().getGateway(nodeIndex));
  }

  private static boolean isValidAfterInsertion(
      int nodeIndex, HolderRunner runner, String query, String quads, boolean isRecorded) {
    Gateway gateway = cluster.getCluster().getGateway(nodeIndex);
    if (!gateway.getReadCopies().hasColumns()) {
      return false;
    }
    RequestOptions options = TestCluster.createOptions();
    AtomicLong commitTimestamp = new AtomicLong();
    ForwardMessages.HolderReport report =
        runner.runQuery(
            1,
            cluster
                .getService(nodeIndex)
                .parseQuery(TestCluster.PREFIXES + query, options)
                .getPredicates(options),
            new ForwardMessages.HolderRequest(
                isRecorded
                    ? ForwardMessages.HolderRequest.APPLIED_POSITION
                    : gateway.getKnownTimestamp(),
                Long.MAX_VALUE),
            options.deadline(),
            (snapshot, recorder) -> {
              readResult(nodeIndex, snapshot, recorder, query);
              commitTimestamp.set(commitOnAllNodes("INSERT DATA { %s }".formatted(quads)));
              gateway.getReadCopies().waitForApplied(commitTimestamp.get()).join();
            });
    return report.validity().containsTimestamp(commitTimestamp.get());
  }

  private static Snapshot openSnapshot(int nodeIndex) {
    return cluster
        .getCluster()
        .getGateway(nodeIndex)
        .openSnapshot(TestCluster.createOptions().deadline().getRemaining())
        .join();
  }

  private static String readCurrentResult(String query) {
    try (Snapshot snapshot = openSnapshot(holderIndex)) {
      return readResult(holderIndex, snapshot, null, query);
    }
  }

  private static String readResult(
      int nodeIndex, Snapshot snapshot, @Nullable ReadRecorder recorder, String query) {
    SparqlService service = cluster.getService(nodeIndex);
    RequestOptions options = TestCluster.createOptions();
    ParsedQuery parsed = service.parseQuery(TestCluster.PREFIXES + query, options);
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    service.writeResultAt(
        snapshot,
        recorder,
        parsed,
        options,
        ResultFormat.getSupported(parsed.getForm()).iterator().next(),
        (data, length, _) -> body.write(data, 0, length),
        new RoundTrace());
    return body.toString(StandardCharsets.UTF_8);
  }
}
