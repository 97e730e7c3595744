package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.sparql.expr.NodeValue;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.nunatak.query.distributed.DistributionMode;

/** An aggregate has one value at a snapshot, whatever the plan and the order of its rows. */
class DeterministicAggregateTest {
  private static final int SAMPLE_COUNT = 600;
  private static final int PANEL_COUNT = 40;
  private static final double CONSTANT_DOSE = 0.1;
  private static final String PAGE = " ORDER BY ?panel LIMIT 2";

  private static TestCluster cluster;
  private static BigDecimal doubleSum = BigDecimal.ZERO;

  @BeforeAll
  static void loadSamples(@TempDir Path directory) {
    cluster = new TestCluster(directory, 3);
    Random random = new Random(1);
    String panels =
        IntStream.range(0, PANEL_COUNT)
            .mapToObj(index -> ":panel" + index)
            .collect(Collectors.joining(","));
    StringBuilder triples = new StringBuilder();
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      double value =
          Math.scalb(random.nextGaussian(), random.nextInt(index % 50 == 0 ? -300 : -9, 9));
      doubleSum = doubleSum.add(new BigDecimal(value)).add(new BigDecimal(CONSTANT_DOSE));
      triples.append(
          """
          :sample%d :panel %s; :double '%s'^^xsd:double, 0.1e0; :float '1'^^xsd:float, '%s1e8'^^xsd:float;
            :name 'n%03d'; :code 'c%03d'; :other 'DOUBLE 0 0 1'^^<urn:nunatak:partialSum> .
          """
              .formatted(
                  index,
                  panels,
                  value,
                  index % 2 == 0 ? "" : "-",
                  (index + 300) % SAMPLE_COUNT,
                  SAMPLE_COUNT - 1 - (index + 300) % SAMPLE_COUNT));
    }
    cluster.runUpdate("INSERT DATA { %s }".formatted(triples));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"NEVER", "ALWAYS"})
  void floatingPointSumsAreRoundedOnce(DistributionMode mode) {
    DifferentialTest.setMode(cluster, mode);
    double sum = doubleSum.doubleValue();
    checkResults("SUM", "?s :float ?v", SAMPLE_COUNT);
    checkResults("AVG", "?s :float ?v", 0.5);
    checkResults("SUM", "?s :double ?v", sum);
    checkResults("AVG", "?s :double ?v", sum / (2 * SAMPLE_COUNT));
    assertThat(cluster.explainQuery(createQuery("SUM", "?s :float ?v")))
        .matches("(?s).*Group by.*Group by.*");
  }

  /** Eager aggregation counts the panels of each sample, and multiplies its values by that. */
  @ParameterizedTest
  @EnumSource(names = {"NEVER", "ALWAYS"})
  void weightedSumsAreRoundedOnce(DistributionMode mode) {
    DifferentialTest.setMode(cluster, mode);
    String query =
        "SELECT (SUM(?v) AS ?value) (MAX(?panel) AS ?last) { ?s :panel ?panel, ?other; %s ?v FILTER(?panel != ?other) }";
    BigDecimal weight = BigDecimal.valueOf(PANEL_COUNT * (PANEL_COUNT - 1));

    assertThat(selectValues(query.formatted(":double")))
        .containsExactly(doubleSum.multiply(weight).doubleValue());
    assertThat(cluster.selectLines(query.formatted(":other"))).containsExactly(" :panel9");
  }

  @Test
  void infinitiesAndOverflowsDoNotDependOnTheOrder() {
    String query = "SELECT (SUM(xsd:double(?v)) AS ?value) { VALUES ?v { %s } }";

    assertThat(selectValues(query.formatted("1.7e308 1.6e308 -1.7e308"))).containsExactly(1.6e308);
    assertThat(selectValues(query.formatted("1.7e308 1.6e308 '-INF'")))
        .containsExactly(Double.NEGATIVE_INFINITY);
    assertThat(selectValues(query.formatted("'INF' 1 '-INF'"))).containsExactly(Double.NaN);
    assertThat(selectValues(query.formatted("1e300 4.9e-324 1 -1e300 -1")))
        .containsExactly(Double.MIN_VALUE);
  }

  @ParameterizedTest
  @EnumSource(names = {"NEVER", "ALWAYS"})
  void pagesHaveTheSameSamplesAndConcatenations(DistributionMode mode) {
    DifferentialTest.setMode(cluster, mode);
    String query = "SELECT %s { ?s :panel ?panel; :name ?n; :code ?c } GROUP BY ?panel" + PAGE;

    assertThat(cluster.selectLines(query.formatted("(SAMPLE(?n) AS ?x)"))).containsOnly("\"n000\"");
    assertThat(cluster.selectLines(query.formatted("(SUBSTR(GROUP_CONCAT(?n), 1, 9) AS ?x)")))
        .containsOnly("\"n000 n001\"");
    assertThat(
            cluster.selectLines(
                query.formatted("(SAMPLE(?n) AS ?x) (SUBSTR(GROUP_CONCAT(?c), 1, 9) AS ?y)")))
        .as("several aggregates read the rows in one order")
        .containsOnly("\"n000\" \"c599 c598\"");
    assertThat(
            cluster.selectLines(
                "SELECT (SAMPLE(?n) AS ?x) { { SELECT * { ?s :panel ?panel; :name ?n } ORDER BY DESC(?n) } } GROUP BY ?panel"
                    + PAGE))
        .containsOnly("\"n599\"");
  }

  @ParameterizedTest
  @EnumSource(names = {"NEVER", "ALWAYS"})
  void pagesOfASortedSubqueryHaveTheSameSamplesAndConcatenations(DistributionMode mode) {
    DifferentialTest.setMode(cluster, mode);
    String subquery =
        "{ SELECT ?panel (%s AS ?x) { ?s :panel ?panel; :name ?n } GROUP BY ?panel ORDER BY ?x ?panel }";
    for (String frame :
        List.of(
            "SELECT ?x { %s } LIMIT 2",
            "SELECT ?x { %s FILTER(BOUND(?x)) OPTIONAL { ?panel :name ?label } } OFFSET 38",
            "SELECT ?x { SELECT * { %s } } LIMIT 2 OFFSET 2")) {
      String query = frame.formatted(subquery);

      assertThat(cluster.selectLines(query.formatted("SAMPLE(?n)")))
          .as(frame)
          .containsExactly("\"n000\"", "\"n000\"");
      assertThat(cluster.selectLines(query.formatted("SUBSTR(GROUP_CONCAT(?n), 1, 9)")))
          .as(frame)
          .containsExactly("\"n000 n001\"", "\"n000 n001\"");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NEVER", "ALWAYS"})
  void pagesFollowTheUnprojectedKeysOfADistinctSubquery(DistributionMode mode) {
    DifferentialTest.setMode(cluster, mode);
    String query =
        """
        SELECT (SAMPLE(?n) AS ?x) (SUBSTR(GROUP_CONCAT(?n), 1, 9) AS ?y) {
          { SELECT DISTINCT ?panel ?n { ?s :panel ?panel; :name ?n; :code ?c; :float ?f } ORDER BY ?c %s } %s
        } GROUP BY ?panel\
        """
            + PAGE;
    String expected = "\"n599\" \"n599 n598\"";

    assertThat(cluster.selectLines(query.formatted("", ""))).containsExactly(expected, expected);
    assertThat(cluster.selectLines(query.formatted("LIMIT 400", "BIND(1 AS ?one)")))
        .containsExactly(expected, expected);
    assertThat(
            cluster.selectLines(
                query.formatted("", "OPTIONAL { ?panel :name ?label } FILTER(?n != 'n598')")))
        .containsOnly("\"n599\" \"n599 n597\"");
  }

  @ParameterizedTest
  @EnumSource(names = {"NEVER", "ALWAYS"})
  void pagesFollowASortedSubqueryInEveryEnclosingOperator(DistributionMode mode) {
    DifferentialTest.setMode(cluster, mode);
    cluster.runUpdate(
        """
        INSERT { GRAPH :copy { ?s :panel ?panel; :name ?n; :code ?c } }
        WHERE { VALUES ?panel { :panel0 :panel1 } ?s :panel ?panel; :name ?n; :code ?c }\
        """);
    String query =
        "SELECT (SAMPLE(?n) AS ?x) (SUBSTR(GROUP_CONCAT(?n), 1, 9) AS ?y) { %s } GROUP BY ?panel"
            + PAGE;
    String expected = "\"n599\" \"n599 n598\"";

    SoftAssertions softly = new SoftAssertions();
    for (String subquery :
        List.of(
            "{ SELECT ?panel ?n { %s } ORDER BY ?c }",
            "{ SELECT ?panel ?n { %s } ORDER BY UCASE(?c) LIMIT 20 }",
            "{ SELECT DISTINCT ?panel ?n { %s } ORDER BY ?c }",
            "{ SELECT DISTINCT ?panel ?n { %s } ORDER BY DESC(?n) }")) {
      for (String enclosingPattern :
          List.of(
              "VALUES ?panel { :panel0 :panel1 } %s",
              ":sample0 :panel ?panel . %s",
              ":sample0 :panel ?panel OPTIONAL %s",
              "%s ?other :name ?n MINUS { ?other :code 'c300' }",
              "GRAPH :copy { %s }",
              "GRAPH ?g { %s }",
              "{ :sample0 :panel ?panel; :missing ?n } UNION %s",
              "{ SELECT DISTINCT ?panel ?n { :sample0 :panel ?panel . %s } } :sample1 :panel ?panel",
              "{ SELECT ?panel (COUNT(*) AS ?count) { ?t :panel ?panel } GROUP BY ?panel ORDER BY ?count } %s")) {
        String pattern =
            enclosingPattern.formatted(
                subquery.formatted(
                    "?s :panel ?panel; :name ?n; :code ?c FILTER(?panel IN (:panel0, :panel1))"));
        softly
            .assertThat(cluster.selectLines(query.formatted(pattern)))
            .as(pattern)
            .containsExactly(expected, expected);
      }
    }
    softly.assertAll();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          { SELECT ?n { %s } ORDER BY DESC(?n) } UNION { SELECT ?n { %1$s } ORDER BY ?n } | c b a a b c
          { SELECT ?n { %s } ORDER BY ?i } UNION { %1$s }                                 | b c a a b c
          %s FILTER EXISTS { SELECT ?n { %1$s } ORDER BY DESC(?n) }                       | a b c
          %s MINUS { SELECT ?n { %1$s } ORDER BY DESC(?n) LIMIT 1 }                       | a b
          { SELECT ?n { { SELECT * { %s } ORDER BY DESC(?n) } } ORDER BY ?i }             | b c a
          """)
  void onlySubqueriesThatSupplyRowsDetermineTheirOrder(String pattern, String expected) {
    String query =
        "SELECT (GROUP_CONCAT(?n) AS ?x) { %s } ORDER BY ?x LIMIT 1"
            .formatted(pattern.formatted("VALUES (?n ?i) { ('c' 2) ('a' 3) ('b' 1) }"));

    assertThat(cluster.selectLines(query)).containsExactly('"' + expected + '"');
  }

  @Test
  void distinctRowsSortByTheirFirstOccurrenceWithUnboundKeys() {
    String query =
        """
        SELECT (GROUP_CONCAT(?n) AS ?x) {
          { SELECT DISTINCT ?n {
              VALUES (?n ?i ?j) { ('a' -1 0) ('b' UNDEF 2) ('c' UNDEF 1) ('c' 5 3) ('d' 4 0) }
            } ORDER BY %s ?j }
        } ORDER BY ?x LIMIT 1\
        """;

    assertThat(cluster.selectLines(query.formatted("?i"))).containsExactly("\"c b a d\"");
    assertThat(cluster.selectLines(query.formatted("DESC(?i)"))).containsExactly("\"c d a b\"");
  }

  @ParameterizedTest
  @EnumSource(names = {"NEVER", "ALWAYS"})
  void onlyCorrelatedSamplesSortTheirInput(DistributionMode mode) {
    DifferentialTest.setMode(cluster, mode);
    String query = "SELECT (SAMPLE(?n) AS ?x) (SAMPLE(?c) AS ?y) { %s } GROUP BY ?panel" + PAGE;
    String uncorrelatedQuery =
        query.formatted(
            "?s :panel ?panel; :name ?n OPTIONAL { ?t :panel ?panel; :code ?c } FILTER(?n < 'n003')");

    assertThat(cluster.explainQuery(uncorrelatedQuery)).doesNotContain("Sort ?n");
    assertThat(cluster.selectLines(uncorrelatedQuery)).containsOnly("\"n000\" \"c000\"");
    for (String pattern :
        List.of(
            "?s :panel ?panel; :name ?n; :code ?c",
            "?s :panel ?panel; :name ?n OPTIONAL { ?s :code ?c }",
            "?s :panel ?panel; :name ?n; :code ?code BIND(STR(?code) AS ?c)")) {
      assertThat(cluster.selectLines(query.formatted(pattern)))
          .as(pattern)
          .containsOnly("\"n000\" \"c599\"");
    }
  }

  /** The same query without a LIMIT has one grouping, and so is the oracle. */
  @ParameterizedTest
  @EnumSource(names = {"NEVER", "ALWAYS"})
  void correlatedSamplesSortPartialGroups(DistributionMode mode) {
    DifferentialTest.setMode(cluster, mode);
    String query =
        """
        SELECT %s (STRLEN(CONCAT(SAMPLE(?n), SAMPLE(UCASE(?c)))) AS ?length) {
          ?s :panel ?panel; :name ?n; :code ?c; :double ?d FILTER(?n < 'n009' && ?panel IN (:panel1, :panel2))
          %s
        } %s ORDER BY ?panel\
        """;
    String aggregates =
        """
        (COUNT(*) AS ?rows) (COUNT(?t) AS ?bound) (SUM(?d) AS ?sum) (AVG(?d) AS ?mean) (MAX(?m) AS ?max)
        (COUNT(DISTINCT ?t) AS ?others) (COUNT(DISTINCT ?d) AS ?doses) (SUM(DISTINCT ?f) AS ?floats)
        (STRLEN(GROUP_CONCAT(DISTINCT ?m)) AS ?names) (STRLEN(GROUP_CONCAT(DISTINCT ?c)) AS ?codes)\
        """;
    String otherPattern = "?t :panel ?panel; :name ?m; :float ?f FILTER(?m < 'n006')";

    for (String pattern :
        List.of(
            otherPattern,
            otherPattern + " FILTER(?m > ?n)",
            otherPattern + " FILTER(?m = 'none')",
            "OPTIONAL { %s }".formatted(otherPattern),
            "OPTIONAL { %s FILTER(?m > ?n) }".formatted(otherPattern))) {
      for (String grouping : List.of("GROUP BY ?panel", "GROUP BY ?panel ?m", "")) {
        for (String rowCount : List.of("", " (COUNT(DISTINCT *) AS ?distinctRows)")) {
          String unpagedQuery = query.formatted(aggregates + rowCount, pattern, grouping);
          assertThat(cluster.selectLines(unpagedQuery + " LIMIT 100"))
              .as(unpagedQuery)
              .containsExactlyInAnyOrderElementsOf(cluster.selectLines(unpagedQuery));
        }
      }
    }
    assertThat(
            cluster.explainQuery(
                query.formatted(aggregates, otherPattern, "GROUP BY ?panel") + " LIMIT 100"))
        .matches("(?s).*Sort \\?c \\?n.*Group by.*");
  }

  private static String createQuery(String function, String pattern) {
    return "SELECT (%s(?v) AS ?value) { %s; :panel ?panel } GROUP BY ?panel"
        .formatted(function, pattern);
  }

  private static void checkResults(String function, String pattern, double expected) {
    String query = createQuery(function, pattern);
    assertThat(selectValues(query)).as(query).hasSize(PANEL_COUNT).containsOnly(expected);
    assertThat(selectValues("SELECT (%s(?v) AS ?value) { %s }".formatted(function, pattern)))
        .containsExactly(expected);
  }

  private static List<Double> selectValues(String query) {
    return cluster.selectRows(query, TestCluster.createOptions()).stream()
        .map(row -> NodeValue.makeNode(row.get("value")).getDouble())
        .toList();
  }
}
