package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.runtime.StoreException;

/** Faults in terms and queries that users of other stores have reported. */
class PitfallsTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, 4);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void resetData() {
    cluster.runUpdate("DROP ALL; INSERT DATA { :a :p 1; :q 2 . :b :p 3; :q 1 . :a :next :b }");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "007^integer",
        "+1^int",
        "1.10^decimal",
        "1.0000000000000000000001^decimal",
        "1e3^double",
        "0.30000000000000004^double",
        "1.50E0^float",
        "1^boolean",
        "2020-01-01+00:00^date",
        "2020-01-01T00:00:00.000Z^dateTime",
        "2020-01-01T00:00:00.1234567^dateTime",
        " 1 ^integer",
        "x^date"
      })
  void literalKeepsItsSpellingAndCanBeDeleted(String lexicalFormAndType) {
    String literal =
        "\"" + lexicalFormAndType.replace("^", "\"^^<http://www.w3.org/2001/XMLSchema#") + ">";
    cluster.runUpdate("INSERT DATA { :c :value " + literal + " }");
    assertThat(
            cluster.selectLines(
                "SELECT (CONCAT(STR(?v), '^', STRAFTER(STR(DATATYPE(?v)), '#')) AS ?t) { :c :value ?v }"))
        .containsExactly('"' + lexicalFormAndType + '"');
    cluster.runUpdate("DELETE DATA { :c :value " + literal + " }");
    assertThat(cluster.selectLines("SELECT * { :c :value ?v }")).isEmpty();
  }

  @Test
  void equalValuesAreDistinctTermsAndSatisfySameFilters() {
    cluster.runUpdate(
        "INSERT DATA { :c :value 7, 007, '7'^^xsd:int, 7.0, 7e0, 'é', 'e\u0301', 'É' }");
    assertThat(cluster.selectLines("SELECT DISTINCT ?v { :c :value ?v }")).hasSize(8);
    assertThat(cluster.selectLines("SELECT ?s { ?s :value 7 }")).hasSize(1);
    assertThat(cluster.selectLines("SELECT ?v { ?s :value ?v FILTER(?v = 7) }")).hasSize(5);
    assertThat(cluster.selectLines("SELECT ?v { ?s :value ?v FILTER(?v > 6.5 && ?v <= 7) }"))
        .hasSize(5);
  }

  @Test
  void stringTypeAndLanguageCaseDoNotDistinguishTerms() {
    cluster.runUpdate("INSERT DATA { :c :value 'a', 'a'^^xsd:string, 'b'@en-us, 'b'@EN-US }");
    assertThat(cluster.selectLines("SELECT ?v { :c :value ?v, 'b'@En-Us }"))
        .containsExactlyInAnyOrder("\"a\"", "\"b\"@en-US");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DISTINCT ?absent", "DISTINCT *", "(COUNT(DISTINCT *) AS ?count)"})
  void distinctWithoutBoundVariablesHasOneRow(String projection) {
    String numbers =
        IntStream.range(0, 200).mapToObj(String::valueOf).collect(Collectors.joining(", "));
    cluster.runUpdate("INSERT DATA { :c :number %1$s ; :other %1$s }".formatted(numbers));
    cluster.runUpdate("INSERT { [] :link [ :size ?a ] } WHERE { :c :number ?a ; :other ?b }");
    assertThat(cluster.selectLines("SELECT %s { [] :link [ :size [] ] }".formatted(projection)))
        .hasSize(1);
  }

  @Test
  void sharedGraphVariableIsNoUniqueJoinKey() {
    String numbers =
        IntStream.range(0, 200).mapToObj(String::valueOf).collect(Collectors.joining(", "));
    cluster.runUpdate(
        "INSERT DATA { GRAPH :g { :c :left %1$s ; :right %1$s } }".formatted(numbers));
    String plan =
        cluster.explainQuery(
            "SELECT * { GRAPH ?g { ?s :left ?a } { SELECT ?g ?b { GRAPH ?g { ?t :right ?b } } LIMIT 1000 } }");
    assertThat(plan).contains("HashJoin on ?g  (estimated rows 40000");
  }

  @Test
  void groupKeyCannotReuseAVariableOfThePattern() {
    String query = "SELECT ?v (COUNT(*) AS ?count) { ?s :p ?v } GROUP BY (?v + 1 AS ?v)";
    assertThatThrownBy(() -> cluster.selectLines(query))
        .hasMessageContaining("GROUP BY assigns to ?v");
    assertThatThrownBy(() -> cluster.selectLines("SELECT * { " + query + " }"))
        .hasMessageContaining("GROUP BY assigns to ?v");
    assertThat(cluster.selectLines("SELECT ?v { ?s :p ?v } GROUP BY (?v AS ?v)")).hasSize(2);
  }

  @Test
  void havingAndOrderReadASampleOfAnUngroupedVariable() {
    assertThat(
            cluster.selectLines(
                "SELECT ?w { ?s :p ?v } GROUP BY (?v + 1 AS ?w) HAVING (?v + 1 = 4 && BOUND(?s))"))
        .containsExactly("4");
    String query = "SELECT ?s { ?s :q ?v } GROUP BY ?s ORDER BY %s(?v) LIMIT 1";
    assertThat(cluster.selectLines(query.formatted("ASC"))).containsExactly(":b");
    assertThat(cluster.selectLines("SELECT * { " + query.formatted("DESC") + " }"))
        .containsExactly(":a");
  }

  @Test
  void describeWithoutAPatternReadsItsValues() {
    assertThat(cluster.constructGraph("DESCRIBE ?s VALUES ?s { :b }").size()).isEqualTo(2);
    assertThat(cluster.constructGraph("DESCRIBE :b").size()).isEqualTo(2);
  }

  @Test
  void escapesAreDecodedOnce() {
    cluster.runUpdate(
        "INSERT DATA { :c :value '\\\\n', '\\\\u0041', '\\uD83E\\uDDEC', '\\U0001F9EC', '''a\r\nb''' }");
    assertThat(cluster.selectLines("SELECT (STRLEN(?v) AS ?n) { :c :value ?v } ORDER BY ?n"))
        .containsExactly("1", "2", "4", "6");
    assertThat(
            cluster
                .getService()
                .parseQuery("\uFEFFASK {\r\n}", TestCluster.createOptions())
                .getForm())
        .isEqualTo(QueryForm.ASK);
  }

  @Test
  void timedOutResultIsNeverCompleted() {
    String values =
        IntStream.range(0, 100)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(" ", " { ", " } "));
    String text =
        Stream.of("a", "b", "c", "d", "e", "f")
            .map(name -> "VALUES ?" + name + values)
            .collect(Collectors.joining("", "SELECT * { ", "}"));
    SparqlService service = cluster.getService();
    RequestOptions options = TestCluster.createOptions(Duration.ofMillis(500));
    ResponseSink sink = (_, _, last) -> assertThat(last).isFalse();
    assertThatThrownBy(() ->
            service.executeQuery(
                service.parseQuery(text, options), options, ResultFormat.CSV, sink))
        .isInstanceOf(StoreException.class);
  }

  @Test
  void zeroLengthPathMatchesAbsentConstant() {
    assertThat(cluster.selectLines("SELECT ?o { :absent :next* ?o }")).containsExactly(":absent");
    assertThat(cluster.selectLines("SELECT ?s { ?s :unknown? 'absent' }"))
        .containsExactly("\"absent\"");
    assertThat(cluster.selectLines("SELECT (COUNT(*) AS ?n) { :absent :next* :absent }"))
        .containsExactly("1");
    assertThat(cluster.selectLines("SELECT * { VALUES ?s { :absent } ?s :next* ?o }")).isEmpty();
  }

  @Test
  void zeroLengthPathNeedsItsGraph() {
    assertThat(cluster.selectLines("SELECT * { VALUES ?g { :absent } GRAPH ?g { :a :next* ?o } }"))
        .isEmpty();
  }

  @Test
  void existsSubstitutesEndOfZeroLengthPath() {
    assertThat(
            cluster.selectLines(
                "SELECT ?s { VALUES ?s { :absent } FILTER EXISTS { ?s :next* ?o } }"))
        .containsExactly(":absent");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CONSTRUCT { :a :r :b } { ?s :p ?v }",
        "CONSTRUCT { ?s :r :b } { ?s ?p ?v FILTER(?s = :a) }",
        "CONSTRUCT { ?s :r :b } { ?s ?p [] FILTER(?s = :a) }",
        "CONSTRUCT { ?s :r ?o . ?s :r ?o } { ?s :next ?o }",
        "CONSTRUCT { ?s :r ?o } { { ?s :next ?o } UNION { ?s :next ?o } }",
        "CONSTRUCT { ?s :r ?o } { ?s :next|:next ?o }",
        "CONSTRUCT WHERE { ?s :next ?o }"
      })
  void constructWritesTripleOnce(String query) {
    assertThat(
            new String(
                    cluster.runQuery(query, ResultFormat.N_TRIPLES, TestCluster.createOptions()),
                    StandardCharsets.UTF_8)
                .lines())
        .hasSize(1);
  }

  @Test
  void inverseOfSequenceReversesItsSteps() {
    assertThat(cluster.selectLines("SELECT ?v ?s { ?v ^(:next/:p) ?s }")).containsExactly("3 :a");
  }

  @Test
  void durationWithALongFractionHasAValue() {
    assertThat(
            cluster.selectLines(
                """
                SELECT (COUNT(*) AS ?n) (STR(MAX(?d)) AS ?max) { VALUES ?t { 'PT0.5S' 'PT12.345678901234S' 'PT20S' }
                  BIND(STRDT(?t, xsd:dayTimeDuration) AS ?d) FILTER(?d > 'PT1S'^^xsd:dayTimeDuration) }
                """))
        .containsExactly("2 \"PT20S\"");
  }

  @Test
  void filterInOptionalSeesLeftSide() {
    assertThat(
            cluster.selectLines("SELECT ?s ?w { ?s :p ?v OPTIONAL { ?s :q ?w FILTER(?w > ?v) } }"))
        .containsExactlyInAnyOrder(":a 2", ":b ");
  }

  @Test
  void bindingsDoNotLeakIntoNestedGroups() {
    assertThat(cluster.selectLines("SELECT ?s { ?s :p ?v { FILTER(BOUND(?v)) } }")).isEmpty();
    assertThat(cluster.selectLines("SELECT ?w { :a :p ?v { BIND(?v AS ?w) } }"))
        .containsExactly("");
    assertThat(cluster.selectLines("SELECT ?w { BIND(?v AS ?w) :a :p ?v }")).containsExactly("");
    assertThat(cluster.selectLines("SELECT ?s { ?s :p ?v { SELECT ?s { ?s :q ?v } } }")).hasSize(2);
  }

  @Test
  void minusNeedsSharedBoundVariable() {
    assertThat(cluster.selectLines("SELECT ?s { ?s :p ?v MINUS { VALUES ?s { UNDEF } } }"))
        .hasSize(2);
    assertThat(cluster.selectLines("SELECT ?s { ?s :p ?v MINUS { VALUES (?s ?v) { (UNDEF 1) } } }"))
        .containsExactly(":b");
    assertThat(cluster.selectLines("SELECT ?v { :a :p ?v MINUS { :a :q ?w } }"))
        .containsExactly("1");
  }

  @Test
  void aggregatesOverEmptyInput() {
    assertThat(
            cluster.selectLines(
                "SELECT (COUNT(*) AS ?c) (SUM(?v) AS ?s) (AVG(?v) AS ?a) (GROUP_CONCAT(?v) AS ?g) (MAX(?v) AS ?m) { ?x :unknown ?v }"))
        .containsExactly("0 0 0 \"\" ");
    assertThat(cluster.selectLines("SELECT (COUNT(*) AS ?c) { ?x :unknown ?v } GROUP BY ?x"))
        .isEmpty();
  }

  @Test
  void computedTermsJoinWithStoredTerms() {
    assertThat(cluster.selectLines("SELECT ?v { BIND(IRI(CONCAT(STR(:), 'b')) AS ?s) ?s :p ?v }"))
        .containsExactly("3");
    assertThat(
            cluster.selectLines(
                "SELECT DISTINCT ?t { { BIND(LCASE('NEW') AS ?t) } UNION { BIND('new' AS ?t) } }"))
        .hasSize(1);
  }

  @Test
  void stringFiltersOnManyTermsAgreeOnEveryNode() {
    List<String> labels =
        IntStream.range(0, 9000).mapToObj(number -> "É\"" + Integer.toString(number, 36)).toList();
    cluster.runUpdate(
        labels.stream()
            .map(label -> "'" + label + "'@en")
            .collect(Collectors.joining(", ", "INSERT DATA { :c :label 7, :item7, ", " }")));
    long expectedCount =
        2
            + labels.stream()
                .filter(label -> label.endsWith("7") || label.startsWith("É\"a"))
                .count();
    for (int request = 0; request < 4; request++) {
      assertThat(
              cluster.selectLines(
                  "SELECT ?v { :c :label ?v FILTER(REGEX(STR(?v), '7$') || BOUND(?w) || (STRSTARTS(LCASE(?v), 'é\"a') && LANG(?v) IN ('en', 'de'))) }"))
          .hasSize((int) expectedCount);
    }
  }

  @Test
  void describeFollowsBlankNodes() {
    cluster.runUpdate("INSERT DATA { :c :part [ :part [ :p 5; :next :a ] ] GRAPH :g { :c :p 6 } }");
    assertThat(cluster.constructGraph("DESCRIBE :c").size()).isEqualTo(5);
    assertThat(cluster.constructGraph("DESCRIBE ?s :absent { ?s :p 3 }").size()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(COUNT(*) AS ?n) { ?s :p ?o } GROUP BY ?s HAVING(%s && COUNT(*) > 0)",
        "(MIN(?o) AS ?n) { ?s :p ?o } GROUP BY ?s ORDER BY DESC(%s) DESC(MIN(?o)) LIMIT 1",
        "(SUM(IF(%s, 1, 0)) AS ?n) { ?s :p ?o }"
      })
  void allowsAggregatesAroundASubqueryInExists(String template) {
    for (String projection : List.of("?s", "?s (COUNT(*) AS ?count)")) {
      String exists = "EXISTS { SELECT %s { ?s :next ?t } GROUP BY ?s }".formatted(projection);
      assertThat(cluster.selectLines("SELECT " + template.formatted(exists))).containsExactly("1");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "* { FILTER(EXISTS { SELECT (COUNT(*) AS ?n) {} } && COUNT(*) > 0) }",
        "(SUM(IF(EXISTS { SELECT * {} }, COUNT(*), 0)) AS ?n) {}",
        "(SUM(IF(EXISTS { SELECT * { FILTER(COUNT(*) > 0) } }, 1, 0)) AS ?n) {}",
        "(SUM(IF(EXISTS { SELECT (SUM(COUNT(*)) AS ?m) {} }, 1, 0)) AS ?n) {}"
      })
  void refusesMisplacedAggregatesAroundASubqueryInExists(String text) {
    assertThatThrownBy(() -> cluster.selectLines("SELECT " + text))
        .hasMessageContainingAll("syntax error", "not legal");
  }
}
