package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.query.distributed.DistributionMode;
import org.nunatak.query.distributed.StageCoordinator;

/** Computed terms that exceed the size of one block between stages. */
class LargeComputedTermTest {
  private static final int VALUE_COUNT = 100;
  private static final int PADDING_LENGTH = 500;
  private static final String TEXT =
      "CONCAT('%s', STR(?x + 100), STR(?y + 100))".formatted("x".repeat(PADDING_LENGTH));
  private static final int TEXT_LENGTH = PADDING_LENGTH + 6;
  private static final String PAIRS = "?a :p ?x . ?b :p ?y";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, 3);
    cluster.getCoordinators().forEach(coordinator -> coordinator.setMode(DistributionMode.ALWAYS));
    cluster.runUpdate(
        IntStream.range(0, VALUE_COUNT)
            .mapToObj(":s%d :p %<d ."::formatted)
            .collect(Collectors.joining("\n", "INSERT DATA {", "}")));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void largeRowsAreDividedAmongBlocks() {
    long failedAttemptCount = countFailedAttempts();
    String lengths =
        "SELECT (STRLEN(GROUP_CONCAT(%s; SEPARATOR='')) AS ?length) { %s } GROUP BY (?y + 0)"
            .formatted(TEXT, PAIRS);
    assertThat(cluster.selectLines(lengths))
        .hasSize(VALUE_COUNT)
        .containsOnly(String.valueOf(VALUE_COUNT * TEXT_LENGTH));
    assertThat(cluster.selectLines("SELECT DISTINCT (%s AS ?t) { %s }".formatted(TEXT, PAIRS)))
        .hasSize(VALUE_COUNT * VALUE_COUNT)
        .doesNotHaveDuplicates();
    assertThat(countFailedAttempts()).isEqualTo(failedAttemptCount);
  }

  @Test
  void termLargerThanABlockIsComputedOnTheCoordinator() {
    long failedAttemptCount = countFailedAttempts();
    String length =
        "SELECT (STRLEN(GROUP_CONCAT(CONCAT(%s, %<s); SEPARATOR='')) AS ?length) { %s }"
            .formatted(TEXT, PAIRS);
    assertThat(cluster.selectLines(length))
        .containsExactly(String.valueOf(2 * VALUE_COUNT * VALUE_COUNT * TEXT_LENGTH));
    assertThat(countFailedAttempts()).isEqualTo(failedAttemptCount + 1);
  }

  @Test
  void largeKeysAreOrdered() {
    String key = "CONCAT(%s, %s)".formatted(TEXT, TEXT);
    assertThat(
            cluster.selectLines(
                "SELECT (?x * 100 + ?y AS ?n) { %s } ORDER BY %s".formatted(PAIRS, key)))
        .isEqualTo(
            IntStream.range(0, VALUE_COUNT * VALUE_COUNT).mapToObj(String::valueOf).toList());
    assertThat(
            cluster.selectLines(
                "SELECT (xsd:integer(SUBSTR(MAX(%s), 1007)) AS ?suffix) { %s }"
                    .formatted(key, PAIRS)))
        .containsExactly("199199");
  }

  private static long countFailedAttempts() {
    return cluster.getCoordinators().stream()
        .mapToLong(StageCoordinator::getFailedAttemptCount)
        .sum();
  }
}
