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
}
