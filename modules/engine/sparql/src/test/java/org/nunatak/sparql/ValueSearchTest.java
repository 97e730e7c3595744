package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.query.distributed.DistributionMode;

/** Compares filters on numbers and times that are too precise for an inline ID with their scans. */
class ValueSearchTest {
  private static final int ROW_COUNT = 20_000;
  private static final Instant START = Instant.parse("2024-01-01T00:00:00Z");
  private static final Pattern SMALL_SCAN = Pattern.compile("Scan .*, rows \\d{1,3},");

  private static TestCluster cluster;

  @BeforeAll
  static void loadValues(@TempDir Path directory) throws InterruptedException {
    cluster = new TestCluster(directory, 5, DifferentialTest.createSettings(128 << 10), _ -> false);
    Random random = new Random(1);
    StringBuilder triples =
        new StringBuilder(
            """
            :s0 :score 0, 0.00001, -0.0e0, 1e-60, -1.0e300, 'NaN'^^xsd:double, 'INF'^^xsd:float, 'x'^^xsd:double,
              '0.10000000149'^^xsd:float, '0.100000001490116119'^^xsd:float, '007'^^xsd:int, 0.%s1, 'text' ;
              :time '2024-03-01T10:02:00Z'^^xsd:dateTime, '2024-03-01T10:03:00.123456'^^xsd:dateTime,
                '2024-03-01T10:05:00.000000Z'^^xsd:dateTime, '2024-03-01'^^xsd:date, '2024'^^xsd:gYear,
                '-123456789012-01-01T00:00:00Z'^^xsd:dateTime, 'never'^^xsd:dateTime .
            """
                .formatted("0".repeat(200)));
    for (int index = 1; index < ROW_COUNT; index++) {
      String time =
          START
              .plusNanos(random.nextLong(100L * 86_400_000_000L) * 1000)
              .atOffset(ZoneOffset.ofHours(random.nextInt(-12, 13)))
              .format(DateTimeFormatter.ISO_OFFSET_DATE_TIME);
      triples.append(
          ":s%d :score '%s'^^xsd:double ; :time '%s'^^xsd:dateTime .\n"
              .formatted(index, 2 * random.nextDouble() - 1, time));
    }
    for (int second = 34_000; second < 38_000; second++) {
      triples.append(":s1 :second '%s'^^xsd:dateTime .\n".formatted(START.plusSeconds(second)));
    }
    cluster.runUpdate("INSERT DATA { %s }".formatted(triples));
    cluster.getCluster().waitUntilSettled();
    cluster.waitUntilIndexed();
  }

  @AfterAll
  static void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          :score; ?v < -0.998; true
          :score; ?v >= 0.99812345678901234e0; true
          :score; ?v > -0.002 && ?v <= 0.002; true
          :score; ?v = 0; true
          :score; ?v = '0'^^xsd:float; true
          :score; ?v = 0.1; true
          :score; ?v IN (7, 7.5); true
          :score; sameTerm(?v, '0.100000001490116119'^^xsd:float); true
          :score; ?v < 0.5; false
          :score; ?v < -0.998 || ?v > 0.998; false
          :score; ?v >= 'INF'^^xsd:double; false
          :time; ?v >= '2024-03-01T10:00:00Z'^^xsd:dateTime && ?v <= '2024-03-01T10:05:00Z'^^xsd:dateTime; true
          :time; ?v > '2024-03-01T12:02:59.9999+02:00'^^xsd:dateTime && ?v < '2024-03-01T13:00:00'^^xsd:dateTime; true
          :time; ?v < '2024-01-01T05:00:00Z'^^xsd:dateTime; true
          :time; ?v > '2024-02-01T00:00:00Z'^^xsd:dateTime; false
          """)
  void agreesWithScan(String predicate, String condition, boolean usesIndex) {
    String query = createQuery(predicate, condition);
    List<String> expected =
        cluster.selectLines(createQuery(predicate, "COALESCE(%s)".formatted(condition)));
    assertThat(cluster.selectLines(query))
        .isNotEmpty()
        .hasSameSizeAs(expected)
        .hasSameElementsAs(expected);
    String plan = cluster.analyzeQuery(query);
    assertThat(SMALL_SCAN.matcher(plan).find()).as(plan).isEqualTo(usesIndex);
    DifferentialTest.setMode(cluster, DistributionMode.ALWAYS);
    try {
      assertThat(cluster.selectLines(query)).hasSameElementsAs(expected);
    } finally {
      DifferentialTest.setMode(cluster, DistributionMode.AUTO);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"10:00:00Z", "12:00:00.000+02:00", "09:59:59.999001", "09:59:59.999999Z"})
  void readsOnlyTheInlineTimesOfARange(String start) {
    String query =
        createQuery(
            ":second",
            "?v >= '2024-01-01T%s'^^xsd:dateTime && ?v < '2024-01-01T10:00:09.000001Z'^^xsd:dateTime"
                .formatted(start));
    assertThat(cluster.selectLines(query)).hasSize(10);
    assertThat(cluster.analyzeQuery(query)).containsPattern(SMALL_SCAN);
  }

  /** The second branch has only one of the two comparisons that the first one searches for. */
  @Test
  void keepsTheCandidatesOfEachPatternApart() {
    String template =
        "SELECT * { { ?s :score ?v FILTER(%s(?v < 0.901)) } UNION { ?t :score ?v } FILTER(%<s(?v > 0.9)) }";
    assertThat(cluster.selectLines(template.formatted("")))
        .hasSameElementsAs(cluster.selectLines(template.formatted("COALESCE")));
  }

  @Test
  void findsATermDirectlyAfterItsCommit() {
    for (int index = 1; index <= 5; index++) {
      cluster.runUpdate("INSERT DATA { :new :score 42.0000000000000%d1e0 }".formatted(index));
      assertThat(cluster.selectLines(createQuery(":score", "?v > 41 && ?v < 43"))).hasSize(index);
    }
  }

  private static String createQuery(String predicate, String condition) {
    return "SELECT ?s ?v { ?s %s ?v FILTER(%s) }".formatted(predicate, condition);
  }
}
