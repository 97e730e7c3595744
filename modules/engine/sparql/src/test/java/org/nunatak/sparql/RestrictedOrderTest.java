package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.protocol.GraphScope;
import org.nunatak.query.distributed.DistributionMode;

/**
 * A restricted user must get the same bytes from one node without hidden graphs, and from a cluster
 * in which hidden graphs have changed the term IDs, with any plan.
 */
class RestrictedOrderTest {
  private static final GraphScope SCOPE =
      new GraphScope(false, true, List.of(), List.of("http://example.org/"));

  /** The rounded sum of the numbers depends on their order. */
  private static final String GUESSES =
      IntStream.range(0, 24)
          .mapToObj(index ->
              "('guess %d' %s)"
                  .formatted(index, List.of("1e16", "1e0", "-1e16", "0.1").get(index % 4)))
          .collect(Collectors.joining(" ", "VALUES (?x ?n) { ", " } OPTIONAL { ?s ?p ?x }"));

  private static TestCluster reference;
  private static TestCluster cluster;

  @BeforeAll
  static void startClusters(@TempDir Path directory) {
    reference = new TestCluster(directory.resolve("reference"), 1);
    cluster =
        new TestCluster(
            directory.resolve("cluster"), 4, DifferentialTest.createSettings(4096), _ -> false);
    cluster.runUpdate(
        "INSERT DATA { GRAPH <urn:hidden> { %s } }"
            .formatted(
                formatEach(
                    IntStream.range(0, 150).map(index -> 299 - 2 * index),
                    ":s%1$dx :name 'name %1$d', 'guess %1$d', :guess%1$dx .")));
  }

  @AfterAll
  static void stopClusters() {
    reference.close();
    cluster.close();
  }

  @BeforeEach
  void resetData() {
    replaceData(
        formatEach(
            IntStream.range(0, 300),
            ":s%1$dx :name 'name %1$d'; :value 1.%1$de-1, 1.%1$de17, -1.%1$de17, %1$d ."));
  }

  @Test
  void answersIndependentlyOfHiddenTerms() {
    for (String query :
        List.of(
            "SELECT ?x { GUESSES }",
            "SELECT REDUCED ?x { GUESSES } OFFSET 3 LIMIT 5",
            "SELECT ?x { GUESSES } GROUP BY ?x ORDER BY COUNT(*)",
            "SELECT ?x { GUESSES } ORDER BY ?n LIMIT 3",
            "SELECT DISTINCT ?x { GUESSES } ORDER BY ?n LIMIT 9",
            "SELECT (UCASE(?x) AS ?y) { GUESSES }",
            "SELECT (MAX(?x) AS ?y) { { SELECT * { GUESSES } LIMIT 2 } }",
            "ASK { { SELECT ?x { GUESSES } LIMIT 1 } FILTER(?x = 'guess 0') }",
            "SELECT (SAMPLE(?x) AS ?a) (GROUP_CONCAT(?x) AS ?b) (SUM(?n) AS ?c) (AVG(?n) AS ?d) { GUESSES }",
            "SELECT (GROUP_CONCAT(?x) AS ?y) { { SELECT * { GUESSES } ORDER BY ?n } }",
            "CONSTRUCT { :a :b ?x } { GUESSES }",
            "SELECT * { ?s ?p ?o } LIMIT 5",
            "SELECT * { (?s ?score ?x) <http://jena.apache.org/text#query> ('name guess' 5) }",
            "SELECT * { (?s ?score) <http://jena.apache.org/text#query> (:name 'nam* 299' 5) }",
            "SELECT (SAMPLE(?x) AS ?a) (GROUP_CONCAT(?x) AS ?b) { ?s :name ?x }",
            "SELECT ?k (GROUP_CONCAT(DISTINCT ?x) AS ?b) { { SELECT * { ?s :name ?x } ORDER BY DESC(?s) } } GROUP BY (STRLEN(?x) AS ?k)",
            "SELECT (SUM(?n) AS ?a) (AVG(?n) AS ?b) { ?s :value ?n; :name ?x }",
            "DESCRIBE ?s { ?s :name ?x } LIMIT 40",
            "DESCRIBE "
                + formatEach(
                    IntStream.range(0, 40).map(index -> 99 - index), ":guess%1$dx :s%1$dx"))) {
      compareResponses(query.replace("GUESSES", GUESSES));
    }
  }

  @Test
  void answersRandomQueriesIndependentlyOfThePlan() {
    for (int seed : DifferentialTest.getSeeds(1)) {
      RandomSparql generator = new RandomSparql(seed, false);
      replaceData(generator.generateQuads(150));
      for (int index = 0; index < 30; index++) {
        String query = generator.generateQuery();
        compareResponses(
            index % 2 == 0 && query.endsWith("}") && !query.contains("VALUES")
                ? query + " LIMIT 3"
                : query);
      }
    }
  }

  @Test
  void keepsTheOrderOfASubqueryAndSumsExactly() {
    String subquery = "{ SELECT * { VALUES (?x ?n) { ('a' 2) ('b' 3) ('c' 1) } } ORDER BY ?n }";

    assertThat(selectLines("SELECT ?x { %s }".formatted(subquery)))
        .containsExactly("\"c\"", "\"a\"", "\"b\"");
    assertThat(selectLines("SELECT (GROUP_CONCAT(?x) AS ?y) { %s }".formatted(subquery)))
        .containsExactly("\"c a b\"");
    assertThat(
            selectLines("SELECT (xsd:integer(SUM(?n)) AS ?y) { VALUES ?n { 1e16 1e0 -1e16 2 } }"))
        .containsExactly("3");
    assertThat(selectLines("SELECT (SAMPLE(?n) AS ?y) { VALUES ?n { UNDEF 2 1 } }"))
        .containsExactly("1");
  }

  @Test
  void pagesOfAnOrderWithTiesHaveEachRowOnce() {
    // The left rows tie, and the OPTIONAL values have the opposite order.
    String query =
        """
        SELECT ?x { VALUES (?s ?n) { (:a 0) (:b 0) (:c 0) }
          OPTIONAL { VALUES (?s ?x) { (:a 3) (:b 2) (:c 1) } } }
        ORDER BY ?n LIMIT 1 OFFSET
        """;

    assertThat(IntStream.range(0, 3).mapToObj(offset -> selectLines(query + offset)))
        .containsExactly(List.of("1"), List.of("2"), List.of("3"));
  }

  @Test
  void refusesTheInternalSearchFilterInEveryPosition() {
    String filter = "?s :name ?x FILTER(<urn:x-nunatak:words:search>(?x, 'name', '', 0, 1, :name))";
    for (String query :
        List.of(
            "SELECT * { %s }",
            "SELECT * { :s1x :name ?y OPTIONAL { %s } }",
            "SELECT * { FILTER EXISTS { FILTER EXISTS { %s } } }",
            "SELECT (EXISTS { %s } AS ?y) {}",
            "SELECT (MAX(EXISTS { %s }) AS ?y) {}",
            "SELECT ?y { :s1x :name ?y } ORDER BY (EXISTS { %s })")) {
      assertThatThrownBy(() -> runQuery(reference, query.formatted(filter)), "%s", query)
          .hasMessageContaining("is internal");
      compareResponses(query.formatted("?s <http://jena.apache.org/text#query> (:name 'name' 1)"));
    }
  }

  @Test
  void sortsASmallResultWithoutAnotherRound() {
    cluster.runUpdate(
        "INSERT DATA { %s }"
            .formatted(formatEach(IntStream.range(0, 40), ":cold%1$dx :cold 'cold %1$d' .")));
    DifferentialTest.setMode(cluster, DistributionMode.AUTO);
    List<String> summaries = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      cluster.getService(index).setTraceListener(trace -> summaries.add(trace.formatSummary()));
    }
    for (int index = 0; index < 4; index++) {
      selectLines("SELECT * { ?s :cold ?x }");
    }

    assertThat(String.join("", summaries))
        .contains("lexicon.getTerms 1 ")
        .doesNotContain("lexicon.getTerms 2 ");
  }

  @Test
  void updatesIndependentlyOfHiddenTerms() {
    for (TestCluster store : List.of(reference, cluster)) {
      store.runUpdate(
          "INSERT { [] :chosen ?x } WHERE { { SELECT ?x { %s } LIMIT 9 } OPTIONAL { ?t :name ?x } }"
              .formatted(GUESSES),
          createOptions());
    }

    compareResponses("SELECT ?x { ?blank :chosen ?x } ORDER BY ?blank");
  }

  private static void compareResponses(String query) {
    String expected = runQuery(reference, query);
    for (DistributionMode mode : List.of(DistributionMode.AUTO, DistributionMode.ALWAYS)) {
      DifferentialTest.setMode(cluster, mode);
      cluster.setRowCountDistortion(DifferentialTest.createDistortion(query.hashCode()));
      assertThat(runQuery(cluster, query))
          .as("%s, random plan: %s", mode, query)
          .isEqualTo(expected);
      cluster.setRowCountDistortion(LongUnaryOperator.identity());
    }
    DifferentialTest.checkStages(cluster, DistributionMode.AUTO);
  }

  private static String runQuery(TestCluster store, String query) {
    ResultFormat format =
        query.matches("(CONSTRUCT|DESCRIBE).*") ? ResultFormat.N_TRIPLES : ResultFormat.JSON;
    return new String(store.runQuery(query, format, createOptions()), StandardCharsets.UTF_8);
  }

  private static List<String> selectLines(String query) {
    return cluster.selectLines(query, createOptions());
  }

  private static RequestOptions createOptions() {
    return TestCluster.createOptions().withAccess(new GraphAccess(SCOPE, SCOPE));
  }

  private static void replaceData(String quads) {
    for (TestCluster store : List.of(reference, cluster)) {
      store.runUpdate("DROP ALL; INSERT DATA { %s }".formatted(quads), createOptions());
    }
  }

  private static String formatEach(IntStream numbers, String format) {
    return numbers.mapToObj(format::formatted).collect(Collectors.joining(" "));
  }
}
