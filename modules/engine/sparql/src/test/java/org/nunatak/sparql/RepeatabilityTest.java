package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.query.distributed.DistributionMode;

/** A pattern that can give different results each time contributes one result to a join. */
class RepeatabilityTest {
  private static final int GENE_COUNT = 20_000;
  private static final int TARGET_COUNT = 300;

  /** More than one batch, so that each target is joined several times. */
  private static final int TRIAL_COUNT = 9000;

  private static final String TRIALS =
      "?trial :targets ?gene ; :site ?site . ?site :country ?country ";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, 3);
    StringBuilder data = new StringBuilder("INSERT DATA {");
    for (int gene = 0; gene < GENE_COUNT; gene++) {
      data.append(" :gene%d a :Gene ; :dose 5, 5.0, 05, 5e0 .".formatted(gene));
    }
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      data.append(
          " :trial%d :targets :gene%d ; :site :site%d ."
              .formatted(trial, trial % TARGET_COUNT, trial));
      data.append(" :site%d :country :country%d .".formatted(trial, trial % 2));
    }
    cluster.runUpdate(data + " GRAPH :country0 { :a :p 1, 2 } GRAPH :country1 { :a :p 3, 4 } }");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{ ?gene a :Gene BIND(UUID() AS ?x) }",
        "{ SELECT ?gene (BNODE() AS ?x) { ?gene a :Gene } }",
        "OPTIONAL { ?gene a :Gene BIND(STRUUID() AS ?x) }",
        "{ ?gene a :Gene BIND(RAND() AS ?x) } UNION { ?gene a :Absent }",
        "{ ?gene a :Gene BIND(EXISTS { ?gene :dose ?dose FILTER(RAND() < 0.2) } AS ?x) }",
        "{ SELECT ?gene (SAMPLE(UUID()) AS ?x) { ?gene :dose ?dose } GROUP BY ?gene }",
        "{ SELECT ?gene (GROUP_CONCAT(?dose) AS ?x) { { ?gene :dose ?dose } UNION { ?gene a ?dose } } GROUP BY ?gene }",
        "{ SELECT ?gene (MIN(?dose) AS ?x) { ?gene :dose ?dose } GROUP BY ?gene }"
      })
  void eachSolutionHasOneValue(String pattern) {
    for (DistributionMode mode : List.of(DistributionMode.NEVER, DistributionMode.ALWAYS)) {
      cluster.getCoordinators().forEach(coordinator -> coordinator.setMode(mode));
      List<String> rows = cluster.selectLines("SELECT ?gene ?x { " + TRIALS + pattern + " }");
      assertThat(rows.size()).as("rows in mode %s", mode).isEqualTo(TRIAL_COUNT);
      assertThat(rows.stream().distinct().count())
          .as("distinct rows in mode %s", mode)
          .isEqualTo(TARGET_COUNT);
    }
  }

  @Test
  void randomFilterKeepsAllOrNoRowsOfASolution() {
    assertThat(
            cluster.selectLines(
                "SELECT DISTINCT (COUNT(*) AS ?count) { { ?gene a :Gene FILTER(RAND() < 0.5) } ?trial :targets ?gene } GROUP BY ?gene"))
        .containsExactly(String.valueOf(TRIAL_COUNT / TARGET_COUNT));
  }

  @Test
  void subqueryInGraphRunsOncePerGraph() {
    assertThat(
            cluster.selectLines(
                "SELECT DISTINCT ?country ?x { "
                    + TRIALS
                    + "GRAPH ?country { SELECT (UUID() AS ?x) { ?s :p ?o } LIMIT 1 } }"))
        .hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ?gene { ?gene :dose ?dose } LIMIT 1000000",
        "SELECT ?gene { ?gene :dose ?dose } GROUP BY ?gene HAVING(SUM(?dose) > 0)"
      })
  void groupWithExistsOfASubqueryStillReceivesSelectiveRows(String subquery) {
    cluster.getCoordinators().forEach(coordinator -> coordinator.setMode(DistributionMode.NEVER));
    String query =
        "SELECT ?gene { :trial1 :targets ?gene { ?gene a :Gene FILTER EXISTS { %s } } }"
            .formatted(subquery);
    assertThat(cluster.explainQuery(query)).doesNotContain("HashJoin");
    assertThat(cluster.selectLines(query)).containsExactly(":gene1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{ { SELECT ?s { ?s :p ?v } LIMIT 1 } BIND(UUID() AS ?x) }",
        "OPTIONAL { { SELECT (COUNT(*) AS ?size) { ?t :p ?v } } BIND(UUID() AS ?x) FILTER(?o > 0) }"
      })
  void groupAroundANestedSubqueryRunsOncePerGraph(String pattern) {
    assertThat(
            cluster.selectLines(
                "SELECT ?count { GRAPH ?g { SELECT (COUNT(DISTINCT ?x) AS ?count) { ?s :p ?o %s } } }"
                    .formatted(pattern)))
        .containsExactly("1", "1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BIND(CONCAT(STR(?gene), STRUUID()) AS ?x)",
        "SELECT ?gene ?x { ?gene :dose ?x } LIMIT 1",
        "SELECT ?gene (SAMPLE(UUID()) AS ?x) { :gene0 :dose ?any FILTER(BOUND(?gene)) } GROUP BY ?gene"
      })
  void groupInExistsHasOneResultPerOuterRow(String pattern) {
    String query =
        """
        SELECT (COUNT(*) AS ?count) { ?trial :targets ?gene FILTER EXISTS {
          SELECT ?gene { ?gene :dose ?dose OPTIONAL { { %s } FILTER(?dose > 0) } }
          GROUP BY ?gene HAVING(COUNT(DISTINCT ?x) = 1)
        } }
        """
            .formatted(pattern);
    for (DistributionMode mode : List.of(DistributionMode.NEVER, DistributionMode.ALWAYS)) {
      cluster.getCoordinators().forEach(coordinator -> coordinator.setMode(mode));
      assertThat(cluster.selectLines(query)).containsExactly(String.valueOf(TRIAL_COUNT));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '→',
      textBlock =
          """
          GRAPH :country0 { BIND(UUID() AS ?x) } → 2 2
          ?s :p ?v GRAPH ?h { ?s :p ?o BIND(BNODE() AS ?x) } → 16 8
          GRAPH ?g { BIND(UUID() AS ?x) } → 2 2
          GRAPH :country0 { GRAPH ?h { BIND(UUID() AS ?x) } } → 4 4
          GRAPH ?h { SELECT DISTINCT (UUID() AS ?x) { ?s :p ?o } } → 8 8
          GRAPH ?h { SELECT (UUID() AS ?x) { ?s :p ?o } ORDER BY ?o LIMIT 1 } → 4 4
          GRAPH :country0 { SELECT (UUID() AS ?x) { ?s :p ?o } ORDER BY ?o LIMIT 1 } → 2 2
          GRAPH ?h { SELECT (MIN(UUID()) AS ?x) { ?s :p ?o } } → 4 4
          GRAPH ?h { SELECT (MIN(UUID()) AS ?x) { ?s :p ?o } GROUP BY ?s } → 4 4
          GRAPH ?h { BIND(UUID() AS ?x) MINUS { BIND(1 AS ?y) } } → 4 4
          GRAPH :absent { BIND(UUID() AS ?x) } → 0 0
          """)
  void nestedGraphPatternRunsOncePerEnclosingGraph(String pattern, String expectedCounts) {
    assertThat(
            cluster.selectLines(
                "SELECT (COUNT(?g) AS ?rowCount) (COUNT(DISTINCT ?x) AS ?valueCount) { GRAPH ?g { %s } }"
                    .formatted(pattern)))
        .containsExactly(expectedCounts);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BIND(UUID() AS ?x)",
        "BIND(UUID() AS ?x) BIND(BNODE() AS ?y)",
        "BIND(UUID() AS ?x) FILTER(RAND() < 2)"
      })
  void nestedGraphPatternRunsOnlyForTheValuesThatItIsJoinedWith(
      String operators, @TempDir Path directory) {
    String query =
        "SELECT (COUNT(*) AS ?rowCount) (COUNT(DISTINCT ?x) AS ?valueCount) { GRAPH ?g { ?s :p ?v GRAPH :country0 { ?s :p ?o %s } } }"
            .formatted(operators);
    StringBuilder data =
        new StringBuilder("GRAPH :country0 { :a :p 1, 2 } GRAPH :country1 { :a :p 3, 4 }");
    for (int index = 0; index < 1000; index++) {
      data.append(" GRAPH :other%d { :a :q 1 }".formatted(index));
    }
    try (TestCluster manyGraphs = new TestCluster(directory, 3)) {
      manyGraphs.runUpdate("INSERT DATA { %s }".formatted(data));
      assertThat(manyGraphs.explainQuery(query)).contains("KeyedJoin by ?g");
      assertThat(manyGraphs.selectLines(query)).containsExactly("8 4");
    }
    assertThat(cluster.selectLines(query)).containsExactly("8 4");
  }

  @Test
  void plannerCountsSmallGraphsBesideALargeOne() {
    assertThat(cluster.explainQuery("SELECT * { GRAPH ?g {} }"))
        .contains("Graph ?g  (estimated rows 2)");
  }

  @Test
  void groupingStillReceivesSelectiveRows() {
    String query =
        "SELECT * { :trial1 :targets ?gene { SELECT ?gene (SAMPLE(?dose) AS ?x) { ?gene :dose ?dose } GROUP BY ?gene } }";
    assertThat(cluster.explainQuery(query)).contains("FirstAggregates by ?gene");
    assertThat(cluster.selectLines(query)).singleElement().asString().startsWith(":gene1 ");
  }
}
