package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries of ontologies in named graphs, which must not read far more rows than they return. */
class OntologyQueryTest {
  /** Class {@code n} is a subclass of class {@code n / 2}. */
  private static final int CLASS_COUNT = 1 << 14;

  /** Every class whose number is a multiple of this is marked, and has a restriction. */
  private static final int MARK_STRIDE = 128;

  private static TestCluster cluster;

  @BeforeAll
  static void loadOntology(@TempDir Path directory) {
    cluster = new TestCluster(directory, 1);
    StringBuilder triples = new StringBuilder(":c2 :label 'left' . :c1 :size 7 . ");
    for (int number = 2; number < CLASS_COUNT; number++) {
      triples.append(":c%d :parent :c%d ; :number %1$d . ".formatted(number, number / 2));
      if (number % MARK_STRIDE == 0) {
        triples.append(":c%d :mark true ; :restriction [ :value :c1 ] . ".formatted(number));
      }
    }
    cluster.runUpdate("INSERT DATA { :c1 :inDefaultGraph 1 GRAPH :g { %s } }".formatted(triples));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GRAPH :g { ?c :mark true ; :parent+ ?a . ?a :label 'left' }",
        "GRAPH ?g { ?c :mark true ; :parent* ?a . ?a :label 'left' }"
      })
  void replacesAPlanWhoseSearchExceedsItsEstimate(String pattern) {
    String query = "SELECT ?c { %s }".formatted(pattern);

    assertThat(cluster.selectLines(query))
        .doesNotHaveDuplicates()
        .hasSize(CLASS_COUNT / MARK_STRIDE / 2);
    assertThat(cluster.explainQuery(query)).containsPattern("(?s)Path.*mark");
    assertThat(findMaxStepRowCount(query)).isLessThan(CLASS_COUNT / 4);
  }

  @Test
  void finishesALargeSearchThatNoPlanAvoids() {
    assertThat(cluster.selectLines("SELECT ?n { GRAPH :g { ?c :parent* :c2 ; :number ?n } }"))
        .doesNotHaveDuplicates()
        .hasSize(CLASS_COUNT / 2 - 1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "isBlank(?s); 127",
        "isBlank(?o); 127",
        "!isIRI(?s); 127",
        "isLiteral(?s); 0",
        "!(isURI(?o) || isLiteral(?o)); 127",
        "isIRI(?s) && ?o = 7; 2",
        "isLiteral(?o) && ?o < 5; 3",
        "?o < 8 && ?p IN (:number, :size, :number, 1); 7",
        "(?p = :number || ?p = :absent) && ?o < 8; 6"
      })
  void readsOnlyTheKeysThatAFilterAllows(String condition, int expectedRowCount) {
    String query = "SELECT * { GRAPH ?g { ?s ?p ?o FILTER(%s) } }".formatted(condition);

    assertThat(cluster.selectLines(query)).hasSize(expectedRowCount);
    // The keys of a strict comparison include its bound.
    assertThat(findMaxStepRowCount(query)).isLessThanOrEqualTo(expectedRowCount + 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"isIRI(?o)", "isLiteral(?o)", "!isBlank(?o)", "!isLiteral(?o)", "isIRI(?s)"})
  void theKeysOfAKindIncludeAllItsTerms(String condition) {
    String template = "SELECT (COUNT(*) AS ?n) { GRAPH ?g { ?s ?p ?o FILTER(%s) } }";

    assertThat(cluster.selectLines(template.formatted(condition)))
        .isEqualTo(
            cluster.selectLines(template.formatted("IF(%s, true, false)".formatted(condition))));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {"?c :label ?hidden; 2", "?c :restriction ?hidden . ?hidden :value :c1; 508"})
  void startsAtTheMatchesOfASelectiveExists(String pattern, int minRowCount) {
    String template = "SELECT ?c ?p ?o ?hidden { GRAPH :g { ?c ?p ?o FILTER(%s) } }";
    String query = template.formatted("EXISTS { %s }".formatted(pattern));

    assertThat(cluster.selectLines(query))
        .hasSizeGreaterThanOrEqualTo(minRowCount)
        .containsExactlyInAnyOrderElementsOf(
            cluster.selectLines(
                template.formatted("IF(EXISTS { %s }, true, false)".formatted(pattern))));
    assertThat(findMaxStepRowCount(query)).isLessThan(CLASS_COUNT / 4);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "COUNT(*); ?a :parent ?c . ?b :parent ?c; 32764",
        "COUNT(*); ?a :parent ?c . ?b :parent ?c . ?d :parent ?c; 65528",
        "SUM(STRLEN(STR(?p)) - STRLEN(STR(:))); ?s ?p ?o FILTER(?p IN (:parent, :mark)); 98800",
        "AVG(IF(?p = :parent, 0.5, 1.5)); ?s ?p ?o FILTER(?p IN (:parent, :number)); 1.0"
      })
  void aggregatesCountEachOfManyEqualRows(String aggregate, String pattern, String expected) {
    assertThat(
            cluster.selectLines(
                "SELECT (IF(%s = %s, 1, 0) AS ?isEqual) { GRAPH :g { %s } }"
                    .formatted(aggregate, expected, pattern)))
        .containsExactly("1");
  }

  @Test
  void skipsTheRunsOfPredicatesInNamedGraphs() {
    String query = "SELECT DISTINCT ?p { GRAPH ?g { ?s ?p ?o } }";

    assertThat(cluster.selectLines(query)).hasSize(7);
    assertThat(findMaxStepRowCount(query)).isLessThan(CLASS_COUNT / 4);
  }

  private static long findMaxStepRowCount(String query) {
    return Pattern.compile(", rows (\\d+)")
        .matcher(cluster.analyzeQuery(query))
        .results()
        .mapToLong(match -> Long.parseLong(match.group(1)))
        .max()
        .orElseThrow();
  }
}
