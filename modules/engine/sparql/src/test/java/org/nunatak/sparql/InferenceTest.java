package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.runtime.memory.RequestAccount;

/** The schema that a query with inference uses, and how often a node reads it. */
class InferenceTest {
  static final String PREFIXES =
      """
      PREFIX rdf: <http://www.w3.org/1999/02/22-rdf-syntax-ns#>
      PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#>
      PREFIX owl: <http://www.w3.org/2002/07/owl#>
      """;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void resetStore() {
    cluster.runUpdate("DROP ALL; INSERT DATA { :x a :A; :p :y . :y :p :z }");
  }

  @Test
  void seesEachKindOfAxiomExactlyAtTheSnapshotsThatHaveIt() {
    String query = "SELECT * { ?s ?p ?o }";
    for (String axiom :
        List.of(
            ":A rdfs:subClassOf :B",
            ":B owl:equivalentClass :A",
            ":p rdfs:subPropertyOf :q",
            ":q owl:equivalentProperty :p",
            ":q owl:inverseOf :p",
            ":p rdfs:domain :B",
            ":p rdfs:range :B",
            ":p a owl:SymmetricProperty",
            ":p a owl:TransitiveProperty")) {
      assertThat(selectLines(query)).as(axiom).hasSize(3);
      long timestamp = changeSchema("INSERT", axiom);
      List<String> inferred = selectLines(query);
      assertThat(inferred).as(axiom).hasSizeGreaterThan(3);
      assertThat(cluster.selectLines(query)).hasSize(3);

      changeSchema("DELETE", axiom);
      assertThat(selectLines(query)).as(axiom).hasSize(3);
      assertThat(selectLinesAt(timestamp, query)).containsExactlyInAnyOrderElementsOf(inferred);
    }
  }

  @Test
  void seesAnAxiomBetweenTwoSnapshotsWithEqualSchemas() {
    String query = "SELECT * { ?s a :B }";
    changeSchema("INSERT", ":C rdfs:subClassOf :B");
    assertThat(selectLines(query)).isEmpty();
    long timestamp = changeSchema("INSERT", ":A rdfs:subClassOf :B");
    changeSchema("DELETE", ":A rdfs:subClassOf :B");
    assertThat(selectLines(query)).isEmpty();

    assertThat(selectLinesAt(timestamp, query)).containsExactly(":x");
  }

  @Test
  void seesANewEdgeOfASubpropertyOfSubClassOf() {
    changeSchema("INSERT", ":broader rdfs:subPropertyOf rdfs:subClassOf");
    assertThat(selectLines("SELECT * { ?s a :B }")).isEmpty();
    changeSchema("INSERT", ":A :broader :B");
    assertThat(selectLines("SELECT * { ?s a :B }")).containsExactly(":x");
    changeSchema("DELETE", ":A :broader :B");
    assertThat(selectLines("SELECT * { ?s a :B }")).isEmpty();
  }

  @Test
  void commitsOfDataDoNotMakeANodeReadTheSchemaAgain() {
    changeSchema("INSERT", ":A rdfs:subClassOf :B . :p a owl:TransitiveProperty");
    assertThat(selectLines("SELECT * { ?s a :B }")).hasSize(1);
    long readCount = cluster.getService().getSchemaReadCount();

    for (int count = 2; count < 10; count++) {
      changeSchema("INSERT", ":other :p " + count);
      cluster.runUpdate("INSERT DATA { [] a :A }");
      assertThat(selectLines("SELECT * { ?s a :B }")).hasSize(count);
    }
    assertThat(cluster.getService().getSchemaReadCount()).isEqualTo(readCount);
  }

  @Test
  void searchesACyclicHierarchyThatIsTooLargeToList() {
    changeSchema(
        "INSERT",
        IntStream.range(2, 2000)
            .mapToObj(number -> ":c%d rdfs:subClassOf :c%d .".formatted(number, number / 2))
            .collect(
                Collectors.joining(
                    " ", ":A rdfs:subClassOf :c1999 . ", " :c1 rdfs:subClassOf :c1500")));
    cluster.runUpdate("INSERT DATA { :x a :c7 . :y a :Other GRAPH :g { :z a :c9 } }");

    assertThat(selectLines("SELECT * { ?s a :c1500 }")).containsExactly(":x");
    assertThat(selectLines("SELECT ?o { ?s :p ?o; a :c1500 }")).containsExactly(":y");
    assertThat(selectLines("SELECT ?s ?g { GRAPH ?g { ?s a :c1 } }")).containsExactly(":z :g");

    changeSchema("INSERT", ":Other <http://www.w3.org/2002/07/owl#equivalentClass> :Unrelated");
    assertThat(selectLines("SELECT * { ?s a :c1500 }")).containsExactly(":x");
    changeSchema("INSERT", ":c77 <http://www.w3.org/2002/07/owl#equivalentClass> :Unrelated");
    assertThat(selectLines("SELECT * { ?s a :c1500 }")).containsExactlyInAnyOrder(":x", ":y");
  }

  @Test
  void sendsNoPartOfALargeResultOfAnOutdatedSchema() {
    String query = "SELECT * { :x :q ?a, ?b }";
    cluster.runUpdate(
        IntStream.range(1, 300)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(", ", "INSERT DATA { :x :p ", " }")));
    changeSchema("INSERT", ":p rdfs:subPropertyOf :q");
    assertThat(selectLines(query)).hasSize(300 * 300);

    changeSchema("DELETE", ":p rdfs:subPropertyOf :q");
    assertThat(selectLines(query)).isEmpty();
  }

  @Test
  void aPathOfLengthZeroMatchesAnInferredType() {
    changeSchema("INSERT", ":A rdfs:subClassOf :B . :C rdfs:subClassOf :D");

    for (String pattern :
        List.of(
            "?s a/:p* ?d", "?s a ?c OPTIONAL { ?c :p* ?d }", "VALUES ?c { :A :B :D } ?c :p* ?d")) {
      assertThat(selectLines("SELECT ?d { %s }".formatted(pattern)))
          .as(pattern)
          .containsExactlyInAnyOrder(":A", ":B");
    }
  }

  @Test
  void followsAxiomsThroughBlankNodes() {
    cluster.runUpdate(
        PREFIXES
            + """
            INSERT DATA { :p rdfs:subPropertyOf [ owl:inverseOf :q ]; rdfs:range [ rdfs:subClassOf :B ] .
              :w a [ rdfs:subClassOf :B ] }
            """);

    assertThat(selectLines("SELECT ?p { :y ?p :x }")).containsExactly(":q");
    assertThat(selectLines("SELECT * { ?s a :B }")).containsExactlyInAnyOrder(":w", ":y", ":z");
    assertThat(selectLines("SELECT * { :y a ?c }")).hasSize(2).contains(":B");
  }

  @Test
  void aPatternThatNoAxiomAffectsKeepsItsPlan() {
    changeSchema("INSERT", ":A rdfs:subClassOf :B . :p rdfs:subPropertyOf :q");
    String query = "SELECT * { ?s a :A; :p ?o }";
    RequestOptions options = TestCluster.createOptions().withInference();
    SparqlService service = cluster.getService();

    assertThat(
            service.explainQuery(
                service.parseQuery(TestCluster.PREFIXES + query, options), options, false))
        .isEqualTo(cluster.explainQuery(query));
    assertThat(
            service.explainQuery(
                service.parseQuery("SELECT * { ?s a ?c }", options), options, true))
        .contains("subClassOf", "(all graphs)");
  }

  @Test
  void searchesTheTextOfSubproperties() {
    changeSchema("INSERT", ":name rdfs:subPropertyOf :label");
    cluster.runUpdate(
        "INSERT DATA { :x :name 'red kinase'; :label 'red kinase' . :y :name 'kinase' }");

    for (String pattern :
        List.of(
            "?s :label ?o FILTER(CONTAINS(?o, 'kinase'))",
            "?s :label ?o . ?o <bif:contains> 'kinase'",
            "?s <http://jena.apache.org/text#query> (:label 'kinase' 2)")) {
      assertThat(selectLines("SELECT ?s { %s }".formatted(pattern)))
          .as(pattern)
          .containsExactlyInAnyOrder(":x", ":y");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          :A owl:equivalentClass '' . :B owl:equivalentClass '' | :x a :B
          :A owl:equivalentClass '' . :B owl:equivalentClass '' | :x a ?c FILTER(?c = :B)
          :p rdfs:domain :C . :C owl:equivalentClass '' . :B owl:equivalentClass '' | :y a :B
          :p owl:equivalentProperty '' . :q owl:equivalentProperty '' | :x :q :y
          :p owl:inverseOf '' . :q owl:inverseOf '' | :x :q :y
          :A rdfs:subClassOf '' | GRAPH ?g { ?c rdfs:subClassOf ?d } FILTER(isLiteral(?c))
          """)
  void aLiteralIsNeverASubject(String axioms, String pattern) {
    changeSchema("INSERT", axioms);

    assertThat(selectLines(PREFIXES + "SELECT (COUNT(*) AS ?n) { %s }".formatted(pattern)))
        .containsExactly("0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          rdfs:subClassOf rdfs:domain :K . :A rdfs:subClassOf :B | :B a :K
          rdf:type rdfs:subPropertyOf :in . :in rdfs:range :K . :A rdfs:subClassOf :B | :B a :K . :K a :K
          rdf:type rdfs:subPropertyOf :in . :in rdfs:range :K; rdfs:domain :L | :K a :L . :L a :L
          :has owl:inverseOf rdf:type; rdfs:domain :K . :A rdfs:subClassOf :B | :B a :K
          rdf:type rdfs:subPropertyOf :in . :in a owl:TransitiveProperty . :p rdfs:domain :K . :K :in :L | :y :in :L
          :p rdfs:subPropertyOf rdf:type; a owl:TransitiveProperty . :z rdfs:subClassOf :K | :x a :K
          """)
  void rulesApplyToInferredStatements(String statements, String pattern) {
    cluster.runUpdate(PREFIXES + "INSERT DATA { %s }".formatted(statements));

    assertThat(selectLines("SELECT (COUNT(*) AS ?n) { %s }".formatted(pattern)))
        .containsExactly("1");
  }

  @Test
  void aSuperpropertyOfTypeWithEveryKindOfAxiomStaysWithinTheLimits() {
    changeSchema(
        "INSERT",
        """
        rdf:type rdfs:subPropertyOf :in; rdfs:domain rdfs:Resource; rdfs:range rdfs:Class .
        :in a owl:TransitiveProperty; rdfs:domain :K; rdfs:range :L; owl:inverseOf :has .
        rdfs:subClassOf rdfs:domain rdfs:Class; rdfs:range rdfs:Class .
        rdfs:subPropertyOf rdfs:domain rdf:Property; rdfs:range rdf:Property
        """);

    assertThat(selectLines("SELECT * { ?s ?p ?o }")).contains(":x :in :L", ":L :has :x");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          :in a owl:SymmetricProperty, owl:TransitiveProperty; rdfs:domain :K; rdfs:range :L . rdfs:subClassOf rdfs:subPropertyOf :in | :x a :L . :A a :K . :x a :x
          :in a owl:SymmetricProperty . :x rdfs:subClassOf :w . :A rdfs:subClassOf :B | :B a :w . :w a :B
          :in a owl:TransitiveProperty . :A rdfs:subClassOf :B . :B a :C . :C rdfs:subClassOf :D . :D a :E . :E rdfs:subClassOf :F . :F a :G . :G rdfs:subClassOf :H . :H a :I . :I rdfs:subClassOf :J | :x a :J
          :in owl:equivalentProperty rdfs:subClassOf . :p rdfs:range :K | :z a :z . :K a :K
          """)
  void answersIfAxiomsLeadFromTypeBackToIt(String statements, String pattern) {
    cluster.runUpdate(
        PREFIXES
            + "INSERT DATA { :in owl:equivalentProperty rdf:type . %s }".formatted(statements));

    assertThat(selectLines("SELECT (COUNT(*) AS ?n) { %s }".formatted(pattern)))
        .containsExactly("1");
    assertThat(selectLines("SELECT * { ?s ?p ?o }")).contains(":x :in :A");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          rdf:type rdfs:subPropertyOf rdfs:subClassOf . :q rdfs:domain :C . :A :q :y | :A :C
          rdf:type owl:inverseOf :has . :has rdfs:subPropertyOf rdfs:subClassOf . :q rdfs:domain :A . :C :q :y | :A :C :x
          rdf:type owl:inverseOf :has . :has rdfs:subPropertyOf rdfs:subClassOf . :C a :B . :B rdfs:subClassOf :A | :A :C :x
          rdf:type rdfs:subPropertyOf owl:equivalentClass . :C a :B . :B rdfs:subClassOf :A | :A :B :C :x
          """)
  void inheritsTypesThroughInferredSubclassLinks(String statements, String expectedTypes) {
    cluster.runUpdate(PREFIXES + "INSERT DATA { %s }".formatted(statements));

    assertThat(selectLines("SELECT * { :x a ?type }"))
        .containsExactlyInAnyOrder(expectedTypes.split(" "));
    assertThat(selectLines("SELECT * { ?instance a :C }")).contains(":x");
  }

  @ParameterizedTest
  @CsvSource({
    "rdf:type rdfs:subPropertyOf owl:equivalentClass",
    "rdf:type rdfs:subPropertyOf rdfs:subClassOf . rdfs:subClassOf a owl:SymmetricProperty"
  })
  void answersIfTypesAreSubclassLinksInBothDirections(String axioms) {
    long timestamp = changeSchema("INSERT", axioms + " . rdfs:subClassOf rdfs:domain :C");
    try (RequestAccount memory = new NodeMemory(100 << 20).openRequest("tester")) {
      RequestOptions limited =
          TestCluster.createOptions()
              .withInference()
              .withSnapshot(timestamp, Deadline.startRequest(Duration.ofMinutes(1), memory));

      assertThat(cluster.selectLines(PREFIXES + "SELECT * { ?s rdfs:subClassOf ?o }", limited))
          .contains(":C :x");
      assertThat(cluster.selectLines("SELECT * { ?s ?p ?o }", limited)).contains(":x :p :y");
    }
  }

  @Test
  void joinsVariablePredicatesIfSeveralAxiomsLeadBackToType() {
    long timestamp =
        changeSchema(
            "INSERT",
            """
            rdf:type owl:inverseOf :hasInstance ; rdfs:subPropertyOf :in .
            :in a owl:TransitiveProperty ; rdfs:range :C .
            :hasInstance rdfs:subPropertyOf rdfs:subClassOf
            """);
    try (RequestAccount memory = new NodeMemory(200 << 20).openRequest("tester")) {
      RequestOptions limited =
          TestCluster.createOptions()
              .withInference()
              .withSnapshot(timestamp, Deadline.startRequest(Duration.ofMinutes(1), memory));

      assertThat(cluster.selectLines("SELECT * { ?s ?first ?class . ?class ?second ?o }", limited))
          .contains(":x :in :C :hasInstance :x");
    }
  }

  @Test
  void aLiteralInheritsNoSuperclassThroughASymmetricType() {
    changeSchema("INSERT", "rdf:type a owl:SymmetricProperty . :A rdfs:subClassOf :B");
    cluster.runUpdate("INSERT DATA { :A a 'text' }");

    assertThat(selectLines("SELECT * { ?s a 'text' }")).containsExactly(":A");
  }

  /** The subproperties of all 400 properties are 80,000 terms of over 200 bytes. */
  @Test
  void theExpansionOfADeepHierarchyIsInTheAccountOfItsRequest() {
    String name = ":" + "property".repeat(25);
    changeSchema(
        "INSERT",
        IntStream.range(0, 400)
            .mapToObj(number -> name + (number + 1) + " rdfs:subPropertyOf " + name + number + " .")
            .collect(Collectors.joining(" ")));
    try (RequestAccount memory = new NodeMemory(40 << 20).openRequest("tester")) {
      RequestOptions options = TestCluster.createOptions().withInference();
      RequestOptions limited =
          options.withSnapshot(
              cluster.runUpdate("INSERT DATA { :x :q 1 }"),
              Deadline.startRequest(Duration.ofMinutes(1), memory));

      assertThatThrownBy(() -> cluster.selectLines("SELECT * { :x ?p ?o }", limited))
          .isInstanceOfSatisfying(
              StoreException.class,
              failure ->
                  assertThat(failure.getCode()).isEqualTo(StoreException.Code.LIMIT_EXCEEDED));
    }
  }

  @Test
  void refusesAnUpdate() {
    assertThatThrownBy(() ->
            cluster.runUpdate(
                "DELETE WHERE { ?s a :A }", TestCluster.createOptions().withInference()))
        .hasMessageContaining("inference");
    assertThat(selectLines("SELECT * { ?s a :A }")).containsExactly(":x");
  }

  private static long changeSchema(String operation, String axioms) {
    return cluster.runUpdate(
        PREFIXES + "%s DATA { GRAPH :schema { %s } }".formatted(operation, axioms));
  }

  private static List<String> selectLines(String query) {
    return cluster.selectLines(query, TestCluster.createOptions().withInference());
  }

  private static List<String> selectLinesAt(long timestamp, String query) {
    RequestOptions options = TestCluster.createOptions().withInference();
    return cluster.selectLines(query, options.withSnapshot(timestamp, options.deadline()));
  }
}
