package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.sparql.core.DatasetGraph;
import org.apache.jena.sparql.core.DatasetGraphFactory;
import org.apache.jena.sparql.exec.QueryExec;
import org.apache.jena.sparql.exec.UpdateExec;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.load.parse.ParseLimits;
import org.nunatak.runtime.StoreException;

class UpdateTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, 4);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void clearData() {
    cluster.runUpdate("DROP ALL");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DELETE WHERE { ?s :source ?g GRAPH :absent {} } | :a :b
          DELETE WHERE { GRAPH :absent {} :a :source :g } | :a :b
          DELETE WHERE { ?s :source ?g GRAPH ?g {} } | :b
          DELETE WHERE { GRAPH :g {} :a :source ?g GRAPH ?any {} } | :b
          DELETE WHERE { GRAPH :g {} GRAPH :g { ?s ?p ?o } ?s :source ?g } | :b
          DELETE WHERE { GRAPH :absent {} }; DELETE WHERE { :a :source ?g } | :b
          INSERT DATA { GRAPH :absent {} }; DELETE WHERE { :a :source ?g } | :b
          """)
  void emptyGraphBlockOfDeleteWhereRequiresItsGraph(String update, String expectedSubjects) {
    cluster.runUpdate("INSERT DATA { :a :source :g . :b :source :absent GRAPH :g { :a :p 1 } }");
    cluster.runUpdate(update);
    assertThat(cluster.selectLines("SELECT ?s { ?s :source ?g }"))
        .containsExactlyInAnyOrder(expectedSubjects.split(" ", -1));
  }

  /** Each operation reads the changes of many earlier ones, which are in several sorted runs. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void manyOperationsAgreeWithJena(int seed) {
    Random random = new Random(seed);
    List<String> templates =
        List.of(
            "INSERT DATA { :s%1$d :p :s%2$d . :s%2$d :p :s%3$d }",
            "DELETE DATA { :s%d :p :s%d }",
            "DELETE WHERE { ?s :p :s%d }",
            "DELETE { :s%1$d :p ?o } INSERT { ?o :p :s%2$d } WHERE { :s%1$d :p ?o }",
            "INSERT { :s%d :p ?o } WHERE { :s%d :p/:p ?o }",
            "INSERT { :log :count%4$d ?n } WHERE { SELECT (COUNT(*) AS ?n) { ?s :p ?o } }");
    DatasetGraph expected = DatasetGraphFactory.create();
    for (int requestIndex = 0; requestIndex < 2; requestIndex++) {
      String update =
          IntStream.range(0, 400)
              .mapToObj(index ->
                  templates
                      .get(random.nextBoolean() ? 0 : random.nextInt(templates.size()))
                      .formatted(random.nextInt(20), random.nextInt(20), random.nextInt(20), index))
              .collect(Collectors.joining(" ; "));
      cluster.runUpdate(update);
      UpdateExec.dataset(expected).update(TestCluster.PREFIXES + update).execute();
    }

    String query = "SELECT * { ?s ?p ?o }";
    assertThat(cluster.selectRows(query, TestCluster.createOptions()).stream())
        .containsExactlyInAnyOrderElementsOf(
            QueryExec.dataset(expected).query(query).select().stream().toList());
  }

  @Test
  void laterOperationsSeeEarlierOnes() {
    cluster.runUpdate(
        """
        INSERT DATA { :fresh :freshLabel 'first', 'second' . :series1 :p 1 };
        DELETE DATA { :fresh :freshLabel 'first' };
        INSERT { ?s :copy ?label } WHERE { :fresh :freshLabel ?label . ?s :p 1 FILTER(?s = :series1) };
        DELETE WHERE { ?s :freshLabel ?label }
        """);
    assertThat(cluster.selectLines("SELECT ?p ?o { ?s ?p ?o }"))
        .containsExactlyInAnyOrder(":p 1", ":copy \"second\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"ADD DEFAULT TO :t", "COPY DEFAULT TO :t", "MOVE DEFAULT TO :t", "CLEAR DEFAULT"})
  void unionGraphRefusesOperationsOnOnlyTheStoredDefaultGraph(String update) {
    RequestOptions base = TestCluster.createOptions();
    RequestOptions union =
        new RequestOptions(
            base.deadline(), base.snapshot(), null, List.of(), List.of(), true, base.baseIri());
    assertThatThrownBy(() -> cluster.runUpdate(update, union))
        .hasMessageContaining("union-graph=false");
  }

  @Test
  void refusesToAddATermThatALoadWouldRefuse() {
    String factor = "x".repeat((int) Math.sqrt(ParseLimits.MAX_TERM_BYTES) + 1);
    for (String update :
        List.of(
            "INSERT DATA { :s :p '%s' }".formatted("x".repeat(ParseLimits.MAX_TERM_BYTES)),
            "INSERT { :s :p ?o } WHERE { BIND(REPLACE('%s', 'x', '%<s') AS ?o) }"
                .formatted(factor))) {
      assertThatThrownBy(() -> cluster.runUpdate(update)).hasMessageContaining("a term of");
    }
  }

  @Test
  void requestsOfOneShapeUseTheirOwnConstantsAndPrefixes() {
    for (int value = 0; value < 8; value++) {
      cluster.runUpdate(
          "DELETE { %1$s :p ?v } INSERT { GRAPH %2$s { %1$s :p %3$s } } WHERE { OPTIONAL { %1$s :p ?v } }"
              .formatted(":s" + value, ":g" + value % 2, value));
    }
    assertThat(cluster.selectLines("SELECT * { GRAPH :g1 { ?s :p ?v FILTER(?v > 4) } }"))
        .containsExactlyInAnyOrder(":s5 5", ":s7 7");
    cluster.runUpdate(
        "INSERT { :a :p 1 } WHERE {}; PREFIX : <urn:other:> INSERT { :a :p 2 } WHERE {}");
    assertThat(cluster.selectLines("SELECT ?s ?v { ?s ?p ?v }"))
        .containsExactlyInAnyOrder(":a 1", "<urn:other:a> 2");
  }

  @Test
  void conditionalUpdateAppliesOnlyIfItsPatternMatches() {
    String update =
        "DELETE { :a :p %d } INSERT { :a :p 9, %<d0 } WHERE { :a :p ?v FILTER(?v = %<d) }";
    cluster.runUpdate("INSERT DATA { :a :p 1 }");
    cluster.runUpdate(update.formatted(2));
    cluster.runUpdate(update.formatted(1));
    assertThat(cluster.selectLines("SELECT ?v { :a :p ?v }")).containsExactlyInAnyOrder("9", "10");
    assertThatThrownBy(() -> cluster.runUpdate("INSERT {\n:a :p 1 } WHERE { :a }"))
        .hasMessageContaining("line 2, column 22");
  }

  @Test
  void concurrentCommitsAgreeOnTheirNewTerms() {
    int writerCount = 6;
    int termCount = 40;
    try (ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CompletableFuture<Void>> results = new ArrayList<>();
      for (int writer = 0; writer < writerCount; writer++) {
        String update =
            "INSERT DATA { :writer" + writer + " :says 'shared %1$d', 'own " + writer + " %1$d' }";
        results.add(
            CompletableFuture.runAsync(
                () ->
                    IntStream.range(0, termCount)
                        .forEach(number ->
                            cluster.runUpdate(update.replace("%1$d", Integer.toString(number)))),
                writers));
      }
      results.forEach(CompletableFuture::join);
    }

    assertThat(
            cluster.selectLines(
                "SELECT ?text { ?writer :says ?text } GROUP BY ?text HAVING (COUNT(*) = "
                    + writerCount
                    + ")"))
        .hasSize(termCount)
        .allMatch(row -> row.contains("shared"));
    assertThat(cluster.selectLines("SELECT DISTINCT (STR(?text) AS ?copy) { ?writer :says ?text }"))
        .hasSize(termCount * (writerCount + 1));
  }

  @Test
  void dataOperationsOnNewTermsApplyInOrder() {
    cluster.runUpdate("DELETE DATA { :s :p 'first' }; INSERT DATA { :s :p 'first', 'first' }");
    cluster.runUpdate("INSERT DATA { :s :p 'second' }; DELETE DATA { :s :p 'second' }");

    assertThat(cluster.selectLines("SELECT ?o { :s :p ?o }"))
        .singleElement()
        .asString()
        .contains("first");
  }

  @Test
  void acknowledgedCommitsNeverAbortALaterRetraction() {
    for (int value = 0; value < 100; value++) {
      cluster.runUpdate(
          "DELETE DATA { :s :p %d }; INSERT DATA { :s :p %d }".formatted(value, value + 1));
    }

    assertThat(cluster.selectLines("SELECT ?o { :s :p ?o }")).containsExactly("100");
  }

  @Test
  void failedOperationAppliesNothing() {
    assertThatThrownBy(() -> cluster.runUpdate("INSERT DATA { :a :p 1 }; COPY :absent TO DEFAULT"))
        .hasMessageContaining("does not exist");
    assertThat(cluster.selectLines("SELECT * { ?s ?p ?o }")).isEmpty();
  }

  @Test
  void retractionThatChangesNothingAtSnapshotStillCollides() {
    long snapshot = cluster.runUpdate("INSERT DATA { :a :p 1 }");
    cluster.runUpdate("DELETE DATA { :a :p 1 }; INSERT DATA { :a :p 'later' }");
    for (String update :
        List.of(
            "DELETE DATA { :a :p 'later' }",
            "DELETE { :a :p 'later' } WHERE {}",
            "DELETE { :a :p ?v } INSERT { :a :p ?v } WHERE { :a :p ?v }")) {
      assertThatThrownBy(() ->
              cluster.runUpdate(update, TestCluster.createOptions(OptionalLong.of(snapshot), null)))
          .isInstanceOfSatisfying(
              StoreException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(StoreException.Code.CONFLICT));
    }
  }

  @Test
  void retriedMoveReturnsFirstOutcome() {
    cluster.runUpdate("INSERT DATA { GRAPH :g { :a :p 1 } }");
    RequestOptions options = TestCluster.createOptions(OptionalLong.empty(), "move");
    assertThat(cluster.runUpdate("MOVE :g TO :h", options))
        .isEqualTo(cluster.runUpdate("MOVE :g TO :h", options));
  }

  @Test
  void templateCreatesBlankNodesPerSolutionAndSkipsInvalidTriples() {
    cluster.runUpdate(
        "INSERT { _:n :p ?v; :q ?v . ?v :p 1 . :a :p ?unbound } WHERE { VALUES ?v { 1 2 } }");
    assertThat(
            cluster.selectLines("SELECT (COUNT(DISTINCT ?s) AS ?n) (COUNT(*) AS ?m) { ?s ?p ?o }"))
        .containsExactly("2 4");
  }

  @Test
  void aTemplateCommitsItsNewTermsInOneTrip() {
    cluster.runUpdate("INSERT DATA { :a :p 1 . :b :p 2 }");
    String update =
        "DELETE { ?s :q ?text } INSERT { ?s :q ?text, 'shared', [] } WHERE { ?s :p ?o BIND(CONCAT('new ', STR(?o)) AS ?text) }";

    cluster.runUpdate(update);
    cluster.runUpdate(update + "; DELETE DATA { :a :q 'shared' }");

    assertThat(cluster.selectLines("SELECT ?s ?o { ?s :q ?o FILTER(isLiteral(?o)) }"))
        .containsExactlyInAnyOrder(":a \"new 1\"", ":b \"new 2\"", ":b \"shared\"");
    assertThat(cluster.selectLines("SELECT DISTINCT ?o { ?s :q ?o FILTER(isBlank(?o)) }"))
        .hasSize(4);
  }

  @Test
  void anInsertedConstantEqualsTheStoredTermThatThePatternFinds() {
    cluster.runUpdate("INSERT DATA { :a :p 'kept', 'old' }");

    cluster.runUpdate("DELETE { :a :p ?o } INSERT { :a :p 'kept', 'new' } WHERE { :a :p ?o }");
    cluster.runUpdate(
        "INSERT { :b :p 'kept', 'newer', ?o } WHERE { :a :p ?o }; DELETE { ?s :p 'kept' } WHERE { ?s :p 'newer' }");

    assertThat(cluster.selectLines("SELECT ?s ?o { ?s :p ?o }"))
        .containsExactlyInAnyOrder(":a \"kept\"", ":a \"new\"", ":b \"new\"", ":b \"newer\"");
  }

  @Test
  void newTermsOfASmallOperationJoinALargeUpdate() {
    String values =
        IntStream.range(0, 250).mapToObj(Integer::toString).collect(Collectors.joining(" "));

    cluster.runUpdate(
        "INSERT { :s :label ?text } WHERE { VALUES ?a { %s } VALUES ?b { %s } BIND(?a * 1000 + ?b AS ?text) }; INSERT { :t :label ?text } WHERE { BIND(CONCAT('de', 'ferred') AS ?text) }"
            .formatted(values, values));

    assertThat(cluster.selectLines("SELECT ?o { :t :label ?o }")).containsExactly("\"deferred\"");
    assertThat(cluster.selectLines("SELECT (COUNT(*) AS ?n) { :s :label ?o }"))
        .containsExactly("62500");
  }

  @Test
  void updatesLargerThanLogRecordAreAtomic() {
    String values =
        IntStream.range(0, 300).mapToObj(Integer::toString).collect(Collectors.joining(" "));
    String countQuery = "SELECT ?g (COUNT(*) AS ?n) { GRAPH ?g { ?s ?p ?o } } GROUP BY ?g";
    long inserted =
        cluster.runUpdate(
            "INSERT { GRAPH :g { ?s :p ?b } } WHERE { VALUES ?a { %s } VALUES ?b { %s } BIND(IRI(CONCAT('urn:s', STR(?a))) AS ?s) }"
                .formatted(values, values));
    cluster.runUpdate("MOVE :g TO :h");
    assertThat(cluster.selectLines(countQuery)).containsExactly(":h 90000");
    cluster.runUpdate(
        "INSERT DATA { GRAPH :h { :a :p 1 } }; DROP GRAPH :h; INSERT DATA { GRAPH :h { <urn:s1> :p 1 } }");
    assertThat(cluster.selectLines(countQuery)).containsExactly(":h 1");
    assertThat(
            cluster
                .selectRows(countQuery, TestCluster.createOptions(OptionalLong.of(inserted), null))
                .next()
                .get("n")
                .getLiteralLexicalForm())
        .isEqualTo("90000");
  }
}
