package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Functions, casts and operators over HTTP on three nodes. */
class FunctionsTest {
  @RegisterExtension static final ClusterExtension CLUSTER = ClusterExtension.createOpenCluster(3);

  private static final String PREFIXES =
      """
      PREFIX : <http://example.org/>
      PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>
      PREFIX fn: <http://www.w3.org/2005/xpath-functions#>
      PREFIX math: <http://www.w3.org/2005/xpath-functions/math#>
      PREFIX text: <http://jena.apache.org/text#>
      """;

  static Stream<String> readCases() throws IOException {
    return Resources.readLines(
            FunctionsTest.class.getResource("function-cases.txt"), StandardCharsets.UTF_8)
        .stream()
        .filter(line -> !line.isEmpty() && !line.startsWith("#"));
  }

  @ParameterizedTest
  @MethodSource("readCases")
  void evaluatesAsSpecified(String line) throws Exception {
    String[] parts = line.split(" => ", 2);
    String expected = parts[1].equals("error") ? "?unbound" : parts[1];
    String query = "SELECT ?v (DATATYPE(?v) AS ?type) (LANG(?v) AS ?tag) { BIND(%s AS ?v) }";
    List<String> expectedRows = selectRows(query.formatted(expected));
    assertThat(selectRows(query.formatted(parts[0]))).as(line).isEqualTo(expectedRows);
    // A backslash in a comment makes the constants part of the shape instead of parameters.
    assertThat(selectRows(query.formatted(parts[0]) + " # \\t")).as(line).isEqualTo(expectedRows);
  }

  @Test
  void castResultJoinsWithStoredTerm() throws Exception {
    insertData(":a :count 12 . :b :count 012");
    assertThat(selectRows("SELECT ?s { BIND(xsd:integer('012') AS ?n) ?s :count ?n }"))
        .containsExactly("http://example.org/a");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "?a = %s; 1",
        "?a != %s; 42",
        "?a IN (%s, 'c'); 1",
        "?a > %s; 40",
        "?a <= %s; 1",
        "STR(?a) = %s; 4"
      })
  void derivedStringsCompareAlikeWithConstantsAndVariables(String condition, int expectedCount)
      throws Exception {
    insertData(
        ":a :name 'a', 'a'^^xsd:normalizedString, 'a'^^xsd:token, 'b'^^xsd:token, 'a'@en, 1, "
            + IntStream.range(0, 40).mapToObj("'b%d'"::formatted).collect(Collectors.joining(","))
            + "; :key 'a'");
    for (String operand : List.of("'a'", "?b")) {
      assertThat(
              selectRows(
                  "SELECT ?a { ?s :name ?a . ?t :key ?b FILTER(%s) }"
                      .formatted(condition.formatted(operand))))
          .as(operand)
          .hasSize(expectedCount);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "SELECT * { ?s :absent ?o FILTER(fn:lowercase(?o) = 'a') }; #lowercase",
        "SELECT (SUM(:f(?o)) AS ?n) { ?s ?p ?o }; example.org/f",
        "SELECT ?k { ?s ?p ?o } GROUP BY (:f(?o) AS ?k); example.org/f",
        "SELECT * { ?s ?p ?o } ORDER BY :f(?o); example.org/f",
        "ASK { ?s ?p ?o OPTIONAL { ?o ?q ?r FILTER(:f(?o)) } }; example.org/f",
        "ASK { FILTER NOT EXISTS { BIND(xsd:integr(1) AS ?n) } }; #integr",
        "ASK { FILTER(<java:java.lang.String>()) }; java:java.lang.String",
        "ASK { FILTER(math:pow(2)) }; #pow> does not take 1",
        "ASK { ?o <bif:xcontains> 'a' }; bif:xcontains",
        "ASK { ?o bif:contains 'a' }; bif:contains",
        "ASK { ?s text:query (:label 'a~1') }; a~1",
        "ASK { GRAPH ?g { ?s :label/<bif:contains> 'a' } }; bif:contains",
        "DELETE { ?s ?p ?o } WHERE { ?s ?p ?o FILTER(!:f(?o)) }; example.org/f",
      })
  void refusesUnknownFunctionsAndMagicPredicates(String request, String expectedName)
      throws Exception {
    TestClient client = CLUSTER.createClient(2);
    HttpResponse<String> response =
        request.startsWith("DELETE")
            ? client.sendUpdate(PREFIXES + request)
            : client.sendQuery(PREFIXES + request);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(400);
    assertThat(response.body()).contains(expectedName);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "N = N.0 && N < N.1 && -N.1 < -1 && N0 > N; true",
        "N1 < N2 && N2 != N1 && 0.N1 < 0.N2 && 0.N < 1; true",
        "'N'^^xsd:nonNegativeInteger > 1e308 && !isNumeric('N'^^xsd:long); true",
        "xsd:double(N) = 1e999 && STRDT('N', xsd:integer) > 0; true",
        "1 -N; ",
        "ROUND(N.5); ",
        "xsd:integer('N'); ",
        "YEAR('2020-01-01T00:00:00.NZ'^^xsd:dateTime); ",
        "fn:normalize-space(N); "
      })
  void evaluatesHugeNumerals(String template, String expected) throws Exception {
    String expression = template.replaceAll("N(?![a-zA-Y])", "7".repeat(400_000));
    assertThat(selectRows("SELECT ?v { BIND(" + expression + " AS ?v) }"))
        .containsExactly(expected == null ? "" : expected);
  }

  @Test
  void sortsNumbersBeyondTheRangeOfDoubles() throws Exception {
    String zeros = "0".repeat(400);
    List<String> numbers =
        List.of("-2Z", "-1Z", "-1", "-0.Z2", "-0.Z1", "0", "0.Z01", "0.Z1", "1", "1Z", "2Z", "1Z0")
            .stream()
            .map(number -> number.replace("Z", zeros))
            .toList();
    assertThat(
            selectRows(
                "SELECT ?n { VALUES ?n { "
                    + String.join(" ", numbers.reversed())
                    + " } } ORDER BY ?n"))
        .isEqualTo(numbers);
  }

  @Test
  void acceptsRepeatedNamedGraph() throws Exception {
    insertData("GRAPH :g { :a :b :c }");
    assertThat(selectRows("SELECT ?g FROM NAMED :g FROM NAMED :g { GRAPH ?g { ?s ?p ?o } }"))
        .containsExactly("http://example.org/g");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<http://example.org/a|b>",
        "<urn:a:{b}^c`#d>",
        "<urn:a:\\u0022b\\u005Cc\\u007C>",
        "<urn:a:'\"(>"
      })
  void namesAndDeletesEveryIriThatLoads(String iri) throws Exception {
    String triple = "%s %<s \"a\"^^%<s".formatted(iri);
    TestClient client = CLUSTER.createClient(0);
    for (String update : List.of("DELETE DATA { %s }", "DELETE WHERE { %s }")) {
      HttpResponse<String> load =
          client.sendText("POST", "/data?default", "application/n-triples", triple + " .\n");
      assertThat(load.statusCode()).as(load.body()).isLessThan(300);
      String query =
          "SELECT ?s { %s . VALUES (?n ?s) { (1 %s) } FILTER(?s = %<s) }".formatted(triple, iri);
      assertThat(selectRows(query)).hasSize(1);
      assertThat(client.sendUpdate(update.formatted(triple)).statusCode()).isEqualTo(204);
      assertThat(selectRows(query)).isEmpty();
    }
  }

  @Test
  void comparisonsWithoutSpacesAreNoIri() throws Exception {
    assertThat(selectRows("SELECT (1<xsd:integer('2')||0>1 AS ?v) {}")).containsExactly("true");
  }

  @ParameterizedTest
  @CsvSource({
    "file:a, x, file:x",
    "file:/a/b, x, file:/a/x",
    "file:///a/b, ../x, file:///x",
    "urn:x:y, #x, urn:x:y#x",
    "http://example.org/a|b/c, d, http://example.org/a|b/d",
    "http://example.org/a/, b/c:d, http://example.org/a/b/c:d"
  })
  void resolvesRelativeIrisAsLoadsDo(String baseIri, String reference, String expectedIri)
      throws Exception {
    for (String expression : List.of("<%s>", "IRI('%s')", "URI('%s')")) {
      String query =
          "BASE <%s> SELECT ?v { { SELECT (%s AS ?v) {} } }"
              .formatted(baseIri, expression.formatted(reference));
      assertThat(selectRows(query)).as(query).containsExactly(expectedIri);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "SELECT * { { %s } }"})
  void refusesToAssignAVariableOfTheTrailingValues(String template) throws Exception {
    String select = "SELECT (?o + 1 AS ?x) { VALUES ?o { 1 2 } } VALUES %s { 2 }";
    assertThat(selectRows(template.formatted(select.formatted("?o")))).containsExactly("3");
    HttpResponse<String> response =
        CLUSTER.createClient(0).sendQuery(template.formatted(select.formatted("?x")));
    assertThat(response.statusCode()).as(response.body()).isEqualTo(400);
    assertThat(response.body()).contains("?x");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "?target a :Target MINUS { ?drug :binds ?target }",
        "?target a :Target MINUS { ?other :binds ?target FILTER(?other = ?drug) }",
        "?drug a :Drug { ?target a :Target MINUS { ?drug :binds ?target } }",
        "{ ?target a :Target } UNION { ?absent a :Absent } MINUS { ?drug :binds ?target }",
        "{ ?target a :Target } UNION { ?absent a :Absent } MINUS { ?other :binds ?target FILTER(?other = ?drug) }",
        "?target a :Target MINUS { ?other a :Drug OPTIONAL { ?other :binds ?target } FILTER(?other = ?drug) }",
        "{ SELECT DISTINCT ?target { ?target a :Target } } MINUS { ?drug :binds ?target }"
      })
  void existsSubstitutesIntoTheRightOperandOfMinus(String unboundTargets) throws Exception {
    insertData(
        ":all a :Drug; :binds :t1, :t2 . :some a :Drug; :binds :t1 . :t1 a :Target . :t2 a :Target");
    assertThat(
            selectRows(
                "SELECT ?drug { ?drug a :Drug FILTER NOT EXISTS { " + unboundTargets + " } }"))
        .containsExactly("http://example.org/all");
    // A join substitutes nothing, so both targets are removed.
    assertThat(
            selectRows(
                "SELECT * { ?drug a :Drug { ?target a :Target MINUS { ?drug :binds ?target } } }"))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "?gene a :NamedGene OPTIONAL { ?gene :geneName ?n } ?gene :geneAlias ?n",
        "?gene :geneAlias ?n { ?gene :geneName 'C' FILTER(!BOUND(?n)) }"
      })
  void existsDoesNotSubstituteAnUnboundOuterVariable(String pattern) throws Exception {
    insertData(
        ":renamed a :NamedGene; :geneAlias 'A'; :geneName 'B' . :kept a :NamedGene; :geneAlias 'C'; :geneName 'C'");
    assertThat(
            selectRows(
                "SELECT ?gene { ?gene a :NamedGene OPTIONAL { ?gene :absent ?n } FILTER EXISTS { "
                    + pattern
                    + " } }"))
        .containsExactly("http://example.org/kept");
  }

  @Test
  void existsSubstitutesAVariableOfBothOperandsOfMinusIntoAnOptional() throws Exception {
    insertData(":d1 :treats :flu; :trial :t1 . :t1 :status :closed . :r1 :about :flu; :drug :d2");
    assertThat(
            selectRows(
                """
                SELECT ?drug { ?drug :treats ?disease FILTER NOT EXISTS { ?drug :trial ?trial
                  MINUS { ?trial :status :closed OPTIONAL { ?report :about ?disease; :drug ?drug } } } }
                """))
        .containsExactly("http://example.org/d1");
  }

  @Test
  void concatenationOfABlankNodeIsAnError() throws Exception {
    insertData(":a :member 'x', [] . :b :member :c");
    assertThat(selectRows("SELECT ?s (GROUP_CONCAT(?o) AS ?v) { ?s :member ?o } GROUP BY ?s"))
        .containsExactlyInAnyOrder(
            "http://example.org/a,", "http://example.org/b,http://example.org/c");
  }

  @Test
  void turtleResultWithBracesInAnIriCanBeLoaded() throws Exception {
    insertData("GRAPH :source { <urn:a:{b}> :p <urn:a:|^`> }");
    TestClient client = CLUSTER.createClient(0);
    String turtle =
        client
            .sendQuery(PREFIXES + "CONSTRUCT FROM :source WHERE { ?s ?p ?o }", "format=turtle")
            .body();
    HttpResponse<String> load =
        client.sendText("PUT", "/data?graph=urn:copy", "text/turtle", turtle);
    assertThat(load.statusCode()).as(load.body()).isEqualTo(201);
    assertThat(selectRows("SELECT ?s ?o { GRAPH <urn:copy> { ?s ?p ?o } }"))
        .containsExactly("urn:a:{b},urn:a:|^`");
  }

  private static void insertData(String triples) throws Exception {
    HttpResponse<String> response =
        CLUSTER.createClient(0).sendUpdate(PREFIXES + "INSERT DATA { " + triples + " }");
    assertThat(response.statusCode()).as(response.body()).isEqualTo(204);
  }

  private static List<String> selectRows(String query) throws Exception {
    return CLUSTER.createClient(1).selectRows(PREFIXES + query);
  }
}
