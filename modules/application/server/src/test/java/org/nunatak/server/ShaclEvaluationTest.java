package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The values of constraints, and the time and memory that their evaluation takes. */
@Timeout(300)
class ShaclEvaluationTest {
  private static final String PREFIXES =
      """
      PREFIX : <urn:x:> PREFIX sh: <http://www.w3.org/ns/shacl#> PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>
      PREFIX rdf: <http://www.w3.org/1999/02/22-rdf-syntax-ns#> PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#>
      """;
  private static final String BINDING = "?shapes=urn:shapes&graph=default";

  @RegisterExtension static final ClusterExtension CLUSTER = ClusterExtension.createOpenCluster(1);

  @BeforeEach
  void resetStore() throws Exception {
    CLUSTER.createClient(0).sendRequest("DELETE", "/shapes?shapes=urn:shapes");
    assertThat(sendUpdate("DROP ALL").statusCode()).isEqualTo(204);
  }

  @ParameterizedTest
  @CsvSource({"lessThan, <", "lessThanOrEquals, <="})
  void ordersRandomLiteralsAsAFilterDoes(String parameter, String operator) throws Exception {
    Random random = new Random(0);
    storeShape("sh:targetSubjectsOf :p; sh:path :p; sh:%s :q".formatted(parameter));
    insertData(
        joinItems(
            1000,
            index -> {
              int kind = random.nextInt(6);
              return ":n%d :p %s; :q %s ."
                  .formatted(
                      index,
                      generateLiteral(kind, random),
                      generateLiteral(random.nextInt(9) == 0 ? random.nextInt(6) : kind, random));
            }));
    TestClient client = CLUSTER.createClient(0);

    String report = client.sendRequest("POST", "/validate" + BINDING).body();

    assertThat(
            Pattern.compile("sh:focusNode <(.*)>")
                .matcher(report)
                .results()
                .map(match -> match.group(1)))
        .hasSizeBetween(300, 900)
        .containsExactlyInAnyOrderElementsOf(
            client.selectRows(
                PREFIXES
                    + "SELECT ?s { ?s :p ?p; :q ?q FILTER(!COALESCE(?p %s ?q, false)) }"
                        .formatted(operator)));
  }

  /** Every dateTime has a zone, because SHACL and SPARQL differ on a missing one. */
  private static String generateLiteral(int kind, Random random) {
    String zone = chooseText(random, "Z", "+01:00", "-05:00", "+14:00");
    String optionalZone = chooseText(random, zone, zone, "");
    String date = chooseText(random, "2020-01-01", "2020-01-02", "2020-02-30", "4500000000-01-01");
    String time = chooseText(random, "00:00:00", "12:00:00", "23:00:00.123456789012");
    return switch (kind) {
      case 0 -> "'%s%s'^^xsd:date".formatted(date, optionalZone);
      case 1 -> "'%s%s'^^xsd:time".formatted(time, optionalZone);
      case 2 ->
          "'%sT%s%s'^^xsd:%s"
              .formatted(date, time, zone, chooseText(random, "dateTime", "dateTimeStamp"));
      case 3 ->
          "'%s'^^xsd:duration"
              .formatted(chooseText(random, "P1Y", "P30D", "P1M", "PT3000000000S", "-P1D", "P"));
      case 4 ->
          "'%s'^^xsd:%s"
              .formatted(
                  chooseText(random, "1", "01", "-2", "1.5", "300", "NaN", "x"),
                  chooseText(random, "integer", "decimal", "double", "float", "byte"));
      default ->
          chooseText(random, "'a'", "'b'", "'a'@en", "'b'@en", "true", "false", ":a", "'a'^^:t");
    };
  }

  static Stream<Arguments> listExpensiveWrites() {
    String authors = joinItems(120, index -> ", :author" + index).substring(1);
    return Stream.of(
        Arguments.argumentSet(
            "values outside a long list",
            "sh:targetSubjectsOf :p; sh:path :p; sh:in ( %s )"
                .formatted(joinItems(2000, index -> "<http://example.org/listed/" + index + ">")),
            ":a :p 0" + joinItems(6000, index -> ", :unlisted" + index),
            422),
        Arguments.argumentSet(
            "pairs of values",
            "sh:targetSubjectsOf :p; sh:path :p; sh:lessThan :q",
            ":a :p 9000 %s; :q 0 %s"
                .formatted(
                    joinItems(1500, index -> ", 9000" + index),
                    joinItems(1500, index -> ", " + index)),
            422),
        Arguments.argumentSet(
            "a path with many routes",
            "sh:targetNode :author0; sh:nodeKind sh:IRI; sh:path ( [ sh:inversePath :p ] :p [ sh:inversePath :p ] :p )",
            joinItems(120, index -> ":paper%d :p %s .".formatted(index, authors)),
            204),
        Arguments.argumentSet(
            "nested shapes with many routes",
            "sh:targetNode :author0; "
                + "sh:property [ sh:path :p; ".repeat(6)
                + "sh:nodeKind sh:IRI"
                + " ]".repeat(6),
            joinItems(120, index -> ":author%d :p %s .".formatted(index, authors)),
            204),
        Arguments.argumentSet(
            "a long chain",
            "sh:targetNode :n0; sh:path [ sh:zeroOrMorePath :p ]; sh:maxCount 8000",
            joinItems(8000, index -> ":n%d :p :n%d .".formatted(index, index + 1)),
            422),
        Arguments.argumentSet(
            "a deep hierarchy",
            "sh:targetClass :c12000; sh:nodeKind sh:Literal",
            joinItems(12_000, index -> ":c%d rdfs:subClassOf :c%d .".formatted(index, index + 1))
                + " :a a :c0",
            422));
  }

  @ParameterizedTest
  @MethodSource("listExpensiveWrites")
  void answersWithinItsTimeout(String shape, String data, int expectedStatus) throws Exception {
    storeShape(shape);
    assertThat(CLUSTER.createClient(0).sendRequest("PUT", "/shapes" + BINDING).statusCode())
        .isEqualTo(204);

    HttpResponse<String> response = sendUpdate("INSERT DATA { " + data + " }");

    assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
  }

  @Test
  void namesTheStoredLabelOfABlankNodeInAConflict() throws Exception {
    TestClient client = CLUSTER.createClient(0);
    String snapshot =
        client
            .sendText("POST", "/data?default", "text/turtle", PREFIXES + "_:dose_1 :p 1 .")
            .headers()
            .firstValue("Nunatak-Snapshot")
            .orElseThrow();
    List<String> labels = client.selectRows("SELECT ?s { ?s ?p ?o }");
    sendUpdate("DELETE WHERE { ?s :p 1 }");

    assertThat(
            client.sendUpdate(PREFIXES + "DELETE WHERE { ?s :p 1 }", "snapshot=" + snapshot).body())
        .contains(labels.getFirst() + " <urn:x:p>");
  }

  private static String chooseText(Random random, String... texts) {
    return texts[random.nextInt(texts.length)];
  }

  private static String joinItems(int count, IntFunction<String> formatter) {
    return IntStream.range(0, count).mapToObj(formatter).collect(Collectors.joining(" "));
  }

  private static void storeShape(String shape) throws Exception {
    insertData("GRAPH <urn:shapes> { :S " + shape + " }");
  }

  private static void insertData(String data) throws Exception {
    HttpResponse<String> response = sendUpdate("INSERT DATA { " + data + " }");
    assertThat(response.statusCode()).as(response.body()).isEqualTo(204);
  }

  private static HttpResponse<String> sendUpdate(String update) throws Exception {
    return CLUSTER.createClient(0).sendUpdate(PREFIXES + update, "timeout=60");
  }
}
