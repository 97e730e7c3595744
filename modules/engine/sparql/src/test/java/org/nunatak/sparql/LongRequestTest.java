package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.runtime.Deadline;

/** Requests as programs generate them, with thousands of repeated parts. */
class LongRequestTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, 1);
    cluster.runUpdate("INSERT DATA { " + repeatPart(":s%d :p %<d", 5000, " . ") + " }");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "SELECT * { ?s :p ?v FILTER(%s) }; ?v = %d; ||; 3000; 3000",
        "SELECT * { ?s :p ?v FILTER(%s) }; ?v != %d; &&; 3000; 2000",
        "SELECT * { ?s :p ?v %s }; FILTER(?v != %d); ''; 3000; 2000",
        "SELECT * { ?s :p ?v FILTER(%s) }; (?v != %d || ?s = :s7); &&; 3000; 2001",
        "SELECT * { ?s :p ?v FILTER(?s IN (%s)) }; :s%d; ,; 5000; 5000",
        "SELECT * { ?s :p ?v FILTER NOT EXISTS { FILTER(?v NOT IN (%s)) } }; %d; ,; 3000; 3000",
        "SELECT * { ?s :p ?v BIND(COALESCE(%s, ?v) AS ?w) FILTER(?w < 7) }; ?none; ,; 1500; 7",
        "SELECT ?v { ?s :p ?v } GROUP BY ?v HAVING(?v IN (%s)); %d; ,; 3000; 3000",
        "SELECT ?s { ?s :p ?v } GROUP BY ?s HAVING(MAX(?v IN (%s))); %d; ,; 3000; 3000",
        "SELECT (?v IN (%s) AS ?w) { ?s :p ?v }; %d; ,; 1500; 5000",
        "SELECT * { ?s :p ?v } ORDER BY (?v IN (%s)); %d; ,; 1500; 5000",
        "SELECT ?w { ?s :p ?v } GROUP BY (?v IN (%s) AS ?w); %d; ,; 1500; 2",
        "SELECT * { ?s :p ?v OPTIONAL { ?s :p ?w FILTER(?v IN (%s)) } FILTER(BOUND(?w)) }; %d; ,; 1500; 1500",
        "SELECT * { { SELECT (?v IN (%s) AS ?w) { ?s :p ?v } } FILTER(?w) }; %d; ,; 3000; 3000",
        "SELECT * { ?s :p ?v FILTER(?v < STRLEN(CONCAT(%s))) }; STR(1); ,; 3000; 3000",
        "SELECT * { ?s :p ?v VALUES ?s { %s } }; :s%d; ''; 50000; 5000",
        "SELECT * { %s }; { :s%d :p ?v }; UNION; 3000; 3000",
        "SELECT * { %s }; :s%d :p ?v%<d; .; 200; 1",
        "SELECT * { :s1 :p ?v %s }; OPTIONAL { ?s%d :p ?v }; ''; 200; 1",
        "SELECT * { :s1 :p ?v %s }; BIND(?v + %d AS ?w%<d); ''; 200; 1"
      })
  void answersLongQuery(
      String frame, String part, String separator, int partCount, int expectedRowCount) {
    assertThat(
            cluster.selectLines(
                frame.formatted(repeatPart(part, partCount, " " + separator + " "))))
        .hasSize(expectedRowCount);
  }

  @Test
  void refusesChainThatCannotBeRegrouped() {
    assertThatThrownBy(
            () -> cluster.selectLines("SELECT * { FILTER(1" + "/1".repeat(200_000) + ") }"))
        .hasMessageContaining("too long a chain");
  }

  @ParameterizedTest
  @ValueSource(strings = {"(:q|%s)+", "(:q/%s)*"})
  void refusesNestedClosuresWhosePlanExceedsTheMemoryLimit(String level) {
    assertThat(cluster.selectLines("SELECT * { :s1 %s ?o }".formatted(nestPath(level, 6))))
        .hasSize(1);
    assertThatThrownBy(
            () -> cluster.selectLines("SELECT * { :s1 %s ?o }".formatted(nestPath(level, 40))))
        .hasMessageContaining("exceeds its memory limit");
  }

  private static String nestPath(String level, int depth) {
    String path = ":p";
    for (int index = 0; index < depth; index++) {
      path = level.formatted(path);
    }
    return path;
  }

  @Test
  void fullParserHandlesLongDataBlock() {
    cluster.runUpdate(
        "INSERT DATA { GRAPH :g { " + repeatPart("<relative%d> :p (%<d)", 20_000, " .\n") + " } }");
    assertThat(cluster.selectLines("SELECT (COUNT(*) AS ?n) { GRAPH :g { ?s :p ?o } }"))
        .containsExactly("20000");
  }

  @Test
  void longDataBlocksMayEscapeCodePoints() {
    String data =
        repeatPart("<urn:\\u007C%d> :escaped '\\u0001'^^<urn:\\U000000E9>", 100_000, " .\n");
    String query = "SELECT (COUNT(*) AS ?n) { <urn:|7> :escaped ?o . ?s :escaped ?o }";
    cluster.runUpdate("INSERT DATA { " + data + " }");
    assertThat(cluster.selectLines(query)).containsExactly("100000");
    cluster.runUpdate("DELETE DATA { " + data + " }");
    assertThat(cluster.selectLines("SELECT * { ?s :escaped ?o }")).isEmpty();
  }

  @Test
  void errorInLongDataBlockNamesItsLine() {
    for (int lineCount : List.of(20_000, 300_000)) {
      assertThatThrownBy(() ->
              cluster.runUpdate(
                  "INSERT DATA {\n"
                      + repeatPart(":bad%d :p %<d .", lineCount, "\n")
                      + "\n:bad :p }"))
          .hasMessageContaining("line %d, column 9", lineCount + 2);
    }
    assertThat(cluster.selectLines("SELECT * { :bad1 ?p ?o }")).isEmpty();
  }

  private static String repeatPart(String part, int count, String separator) {
    return IntStream.range(0, count)
        .mapToObj(part::formatted)
        .collect(Collectors.joining(separator));
  }

  @Test
  void abbreviatesTermsInAPlanAndLimitsItsText() {
    String frame = "SELECT * { <urn:" + "s".repeat(10_000) + "> :p %s }";

    assertThat(cluster.explainQuery(frame.formatted("1, 2")))
        .contains("sss...")
        .hasSizeLessThan(2000);
    assertThatThrownBy(() -> cluster.explainQuery(frame.formatted(repeatPart("%d", 2500, ","))))
        .hasMessageContaining("the text of the plan exceeds");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "ASK { %s }; BIND(1 AS ?v%d); 300",
        "ASK { %s }; SERVICE <urn:s%d> {}; 300",
        "SELECT %s {}; ?v%d; 8000",
        "ASK %s {}; FROM NAMED <urn:g%d>; 3000",
        "SELECT * { VALUES (%s) {} }; ?v%d; 5000",
        "ASK { SELECT * { VALUES (%s) {} } }; ?v%d; 5000"
      })
  void checksTheDeadlineWhileItParses(String frame, String part, int partCount) {
    String query = frame.formatted(repeatPart(part, partCount, " "));

    assertThatThrownBy(() ->
            cluster.getService().parseQuery(query, createTickingOptions(Duration.ofSeconds(100))))
        .hasMessageContaining("exceeded its timeout");
  }

  /** Parsing each query takes under 200 checks of the deadline, and its translation more. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "%s {} %s; { ?s :p ?v%d } UNION; FILTER(?v%d)",
        "%s %s; BIND(?x AS ?v%d); FILTER(?x)",
        "%s %s; OPTIONAL { ?s :p ?v%d }; { ?x :p ?y }"
      })
  void checksTheDeadlineWhileItTranslates(String frame, String firstPart, String secondPart) {
    String pattern =
        frame.formatted(repeatPart(firstPart, 60, " "), repeatPart(secondPart, 300, " "));
    String query = "PREFIX : <urn:> ASK { %s }".formatted(pattern);

    assertThatThrownBy(() ->
            cluster.getService().parseQuery(query, createTickingOptions(Duration.ofSeconds(200))))
        .hasMessageContaining("exceeded its timeout");
  }

  /** Parsing the list takes about 200 checks of the deadline, and its translation 300. */
  @Test
  void checksTheDeadlineWhileItTranslatesALongList() {
    String query = "ASK { ?s ?p ?o FILTER(?o IN (%s)) }".formatted(repeatPart("%d", 6400, ","));

    assertThatThrownBy(() ->
            cluster.getService().parseQuery(query, createTickingOptions(Duration.ofSeconds(350))))
        .hasMessageContaining("exceeded its timeout");
  }

  @Test
  void refusesAWideValuesRowBeforeItParsesTheRest() {
    String query =
        "ASK { VALUES (%s) { (%s) } invalid }"
            .formatted(repeatPart("?v%d", 10_001, " "), "1 ".repeat(10_001));

    assertThatThrownBy(() -> cluster.selectLines(query))
        .hasMessageContaining("limit of 10000 variables");
  }

  /** Each check of the deadline advances its clock by a second. */
  private static RequestOptions createTickingOptions(Duration timeout) {
    AtomicLong nowNanos = new AtomicLong();
    Deadline deadline = new Deadline(timeout, () -> nowNanos.addAndGet(1_000_000_000));
    return new RequestOptions(
        deadline, OptionalLong.empty(), null, List.of(), List.of(), false, "urn:base");
  }

  @Test
  void checksTheDeadlineWhileItExpandsALongTemplate() {
    RequestOptions options = createTickingOptions(Duration.ofMinutes(500));
    String update =
        "INSERT { ?unbound :p %s } WHERE { ?s :p ?v VALUES ?w { %s } }"
            .formatted(repeatPart("%d", 4000, ","), repeatPart("%d", 10, " "));

    assertThatThrownBy(() -> cluster.runUpdate(update, options))
        .hasMessageContaining("exceeded its timeout");
  }
}
