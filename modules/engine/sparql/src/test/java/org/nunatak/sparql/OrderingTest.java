package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.query.distributed.DistributionMode;

/** ORDER BY, MIN and MAX depend only on the terms, and not on the order in which rows arrive. */
class OrderingTest {
  /** The spellings of one value, in the expected order. */
  private static final List<String> SPELLINGS = List.of("0%d", "%d", "%d.0", "%d.00", "%de0");

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, 3);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 18_000})
  void pagesOfEqualValuesAddUpToTheResult(int rowCount) {
    List<String> expected = new ArrayList<>();
    for (int value = 1; value <= 3; value++) {
      for (String spelling : SPELLINGS) {
        expected.addAll(Collections.nCopies(rowCount / 15, spelling.formatted(value)));
      }
    }
    insertShuffled(expected);
    String query = "SELECT ?v { ?s :value ?v } ORDER BY ";
    for (DistributionMode mode : List.of(DistributionMode.NEVER, DistributionMode.ALWAYS)) {
      cluster.getCoordinators().forEach(coordinator -> coordinator.setMode(mode));
      assertThat(selectNumerals(query + "?v")).isEqualTo(expected);
      assertThat(selectNumerals(query + "DESC(?v)")).isEqualTo(expected.reversed());
      int pageSize = rowCount / 7;
      List<String> pages = new ArrayList<>();
      for (int offset = 0; offset < rowCount; offset += pageSize) {
        pages.addAll(selectNumerals(query + "?v LIMIT " + pageSize + " OFFSET " + offset));
      }
      assertThat(pages).isEqualTo(expected);
      assertThat(selectNumerals("SELECT (MIN(?v) AS ?min) (MAX(?v) AS ?max) { ?s :value ?v }"))
          .containsExactly("01 3e0");
    }
  }

  @Test
  void laterKeyPrecedesTheSpellingOfAnEarlierOne() {
    assertThat(selectNumerals("SELECT * { VALUES (?a ?b) { (1 2) (1.0 1) (1 1) } } ORDER BY ?a ?b"))
        .containsExactly("1 1", "1.0 1", "1 2");
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 400, 9000})
  void everyDigitOfANumberCounts(int digitCount) {
    List<String> magnitudes = new ArrayList<>();
    for (String prefix :
        List.of(
            "0." + "0".repeat(digitCount),
            "0.1" + "0".repeat(digitCount),
            "7".repeat(digitCount))) {
      List.of("1", "2", "9").forEach(lastDigit -> magnitudes.add(prefix + lastDigit));
    }
    magnitudes.add(3, "0.1");
    List<String> expected =
        new ArrayList<>(magnitudes.reversed().stream().map(number -> "-" + number).toList());
    expected.add("0");
    expected.addAll(magnitudes);
    insertShuffled(expected);
    assertThat(selectNumerals("SELECT ?v { ?s :value ?v } ORDER BY ?v")).isEqualTo(expected);
    assertThat(selectNumerals("SELECT (MIN(?v) AS ?min) (MAX(?v) AS ?max) { ?s :value ?v }"))
        .containsExactly(expected.getFirst() + " " + expected.getLast());
  }

  @Test
  void yearsOfAnySizeAreOrderedAndFiltered() {
    List<String> years = List.of("-13798000000", "-4540000000", "-66000000", "2020", "5000000000");
    insertShuffled(years.stream().map("'%s-01-01T00:00:00Z'^^xsd:dateTime"::formatted).toList());
    for (int index = 0; index < years.size(); index++) {
      String query =
          "SELECT (YEAR(?v) AS ?year) { ?s :value ?v FILTER(?v > '%s-01-01T00:00:00Z'^^xsd:dateTime) } ORDER BY ?v"
              .formatted(years.get(index));
      assertThat(selectNumerals(query)).isEqualTo(years.subList(index + 1, years.size()));
    }
  }

  private static void insertShuffled(List<String> values) {
    List<String> shuffled = new ArrayList<>(values);
    Collections.shuffle(shuffled, new Random(1));
    StringBuilder data = new StringBuilder("DROP ALL; INSERT DATA {");
    for (int index = 0; index < shuffled.size(); index++) {
      data.append(" :s%d :value %s .".formatted(index, shuffled.get(index)));
    }
    cluster.runUpdate(data + " }");
  }

  private static List<String> selectNumerals(String query) {
    return cluster.selectLines(query).stream()
        .map(line -> line.replaceAll("\"|\\^\\^<[^>]*>", ""))
        .toList();
  }
}
