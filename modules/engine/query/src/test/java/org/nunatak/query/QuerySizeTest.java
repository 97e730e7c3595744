package org.nunatak.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs queries with far more patterns than an exhaustive planner could order. */
class QuerySizeTest {
  private static EngineCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new EngineCluster(directory, 1, 64 << 20, 64 << 20);
    cluster.insertQuads(SocialGraph.generateQuads());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void runsALongChain() {
    String chain =
        repeatText(100, i -> "?a%d :name ?n%d . ?a%d :name ?n%d . ".formatted(i, i, i + 1, i));
    assertThat(countRows("VALUES ?a0 { :person7 } " + chain)).isEqualTo(1);
  }

  @Test
  void runsAWideStar() {
    assertThat(countRows("?a :type :Mayor . " + repeatText(150, i -> "?a :name ?n" + i + " . ")))
        .isEqualTo(10);
  }

  @Test
  void runsAWideStarOverManyRows() {
    String star = repeatText(60, i -> "?a :livesIn ?c" + i + " . ");
    assertThat(countRows(star)).isEqualTo(SocialGraph.PERSON_COUNT);
  }

  @Test
  void runsManyOptionals() {
    assertThat(
            countRows(
                "?a :type :Mayor " + repeatText(100, i -> "OPTIONAL { ?a :age ?x" + i + " }")))
        .isEqualTo(10);
  }

  @Test
  void runsDeeplyNestedGroups() {
    String opening =
        repeatText(25, i -> "?a :name ?n%d ; :livesIn ?c%d FILTER EXISTS { ".formatted(i, i));
    assertThat(countRows(opening + "?a :type :Mayor" + " }".repeat(25))).isEqualTo(10);
  }

  @Test
  void runsManyUnions() {
    String branches = repeatText(300, i -> "{ :person" + i + " :name ?n } UNION ");
    assertThat(countRows(branches + "{ :person300 :name ?n } ?a :name ?n ; :type ?t"))
        .isGreaterThanOrEqualTo(301);
  }

  @Test
  void runsALargeTable() {
    assertThat(
            countRows(
                "VALUES ?a { " + repeatText(20_000, i -> ":person" + i + " ") + "} ?a :name ?n"))
        .isEqualTo(SocialGraph.PERSON_COUNT);
  }

  private static String repeatText(int count, IntFunction<String> createPart) {
    return IntStream.range(0, count).mapToObj(createPart).collect(Collectors.joining());
  }

  private static int countRows(String pattern) {
    return cluster.selectRows("SELECT * { " + pattern + " }", QueryDataset.STORED).size();
  }

  @Test
  void joinsOnComputedValuesWithoutACrossProduct() {
    String pattern = "?a :name ?n . ?b :name ?m FILTER (LCASE(?n) = LCASE(?m))";
    assertThat(cluster.analyzeQuery("SELECT * { " + pattern + " }"))
        .doesNotContainPattern(", rows \\d{6}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * { ?a :knows ?b FILTER (?a IN (:person7, :person8, 3)) }",
        "SELECT * { ?a ?p ?b FILTER (STR(?a) = 'http://example.org/person7') }",
        "SELECT ?a (COUNT(*) AS ?n) { ?a :knows ?b } GROUP BY ?a HAVING (?a = :person7)",
        "SELECT * { { SELECT ?a ?c { ?a :knows ?b . ?b :knows ?c } LIMIT 3 } ?c :name ?n }",
        "SELECT * { :person7 :knows ?a OPTIONAL { ?b :knows ?c FILTER (?a = ?b) } }",
        "SELECT * { :person7 :knows ?a { SELECT * { ?a :name ?n } ORDER BY ?n } }",
        "SELECT * { ?a :name ?n FILTER (?n = CONCAT('no', 'body')) }",
        "SELECT * { ?a :knows? ?b FILTER (?a = :person7) }",
        "SELECT * { ?a :knows ?b . ?b :knows ?c . :city0 :name :city1 }"
      })
  void readsFewRows(String query) {
    assertThat(cluster.analyzeQuery(query)).doesNotContainPattern(", rows \\d{4}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "?a :age ?x . ?b :age ?y FILTER (?y > ?x + 86 && ?y <= ?x + 88)",
        "?a :age ?x BIND (?x + 86 AS ?low) BIND (?x + 88 AS ?high) ?b :age ?y FILTER (?low < ?y && ?high >= ?y)",
        "?a :age ?x ; :livesIn ?c . ?b :age ?y ; :livesIn ?c FILTER (?y > ?x + 86 && ?y <= ?x + 88)"
      })
  void joinsOnIntervalWithoutCrossProduct(String pattern) {
    assertThat(cluster.analyzeQuery("SELECT * { " + pattern + " }"))
        .contains("IntervalJoin")
        .doesNotContainPattern(", rows \\d{6}");
    String sameCity = pattern.contains(":livesIn") ? "?a :livesIn ?c . ?b :livesIn ?c" : "";
    assertThat(countRows(pattern))
        .isPositive()
        .isEqualTo(
            countRows(
                "?a :age ?x FILTER (?x < 3) ?b :age ?y FILTER (?y > 86) FILTER (?y - ?x IN (87, 88)) "
                    + sameCity));
  }

  @Test
  void boundsOnDifferentVariablesAreNoInterval() {
    assertThat(
            cluster.analyzeQuery(
                "SELECT * { ?a :age ?x ; :livesIn :city1 . ?b :age ?y ; :name ?n FILTER (?y > ?x + 86 && ?n <= STR(?x)) }"))
        .doesNotContain("IntervalJoin");
  }

  @Test
  void joinsMaximumBackOnItsGroupKey() {
    String maximum = "{ SELECT ?c (MAX(?y) AS ?x) { ?b :livesIn ?c ; :age ?y } GROUP BY ?c }";
    assertThat(cluster.analyzeQuery("SELECT * { " + maximum + " ?a :livesIn ?c ; :age ?x }"))
        .doesNotContainPattern(", rows ([2-9]\\d{4}|\\d{6})");
  }

  @Test
  void cycleSearchEndsForEachStartNodeThatIsDecided() {
    assertThat(cluster.analyzeQuery("SELECT * { ?a :knows+ ?a } LIMIT 10"))
        .contains("Result rows 10")
        .doesNotContainPattern(", rows \\d{6}");
  }

  @Test
  void joinsWithOnePredicateShareTheirHashTable() {
    String plan =
        cluster.analyzeQuery(
            "SELECT * { ?a :knows ?b . ?b :knows ?c OPTIONAL { ?a :name ?n } OPTIONAL { ?c :name ?m } }");
    assertThat(plan.lines().filter(line -> line.contains("Scan") && line.contains("name>")))
        .hasSize(2)
        .filteredOn(line -> line.contains(", rows " + SocialGraph.PERSON_COUNT))
        .hasSize(1);
  }
}
