package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Selective patterns look up inferred types, also if the schema has axioms about rdf:type. */
class InferencePlanTest {
  private static final int RESOURCE_COUNT = 40_000;
  private static final int CLASS_COUNT = 2000;

  @TempDir private Path directory;

  @Test
  void aPropertyEquivalentToTypeLooksUpBoundSubjects() {
    assertThat(
            explainPattern(
                ":is owl:equivalentProperty rdf:type; rdfs:domain :Entity; rdfs:range :Concept",
                "?x a :C1500; :p ?y . ?y a ?class"))
        .containsPattern("Lookup \\?y <\\S+#type>")
        .doesNotContainPattern("Scan \\?y <\\S+#type>");
  }

  @Test
  void aTransitiveSuperpropertyOfTypeLooksUpItsLinks() {
    assertThat(
            explainPattern(
                """
                :broader a owl:TransitiveProperty .
                rdf:type rdfs:subPropertyOf :broader . rdfs:subClassOf rdfs:subPropertyOf :broader
                """,
                "?x :broader :C1500"))
        .containsPattern("Lookup \\?\\w+ <\\S+#type>")
        .doesNotContainPattern("Scan \\?\\w+ <\\S+#type> \\?");
  }

  private String explainPattern(String axioms, String pattern) {
    String statements =
        IntStream.range(0, RESOURCE_COUNT)
            .mapToObj(index ->
                ":s%d a :C%d; :p :s%d . :C%2$d rdfs:subClassOf :C%d ."
                    .formatted(
                        index,
                        1 + index % CLASS_COUNT,
                        index * 7 % RESOURCE_COUNT,
                        (1 + index % CLASS_COUNT) / 4))
            .collect(Collectors.joining("\n"));
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.runUpdate(
          InferenceTest.PREFIXES
              + "INSERT DATA { %s :p rdfs:domain :C7; rdfs:range :C9 . %s }"
                  .formatted(statements, axioms));
      SparqlService service = cluster.getService();
      RequestOptions options = TestCluster.createOptions().withInference();
      String query = TestCluster.PREFIXES + "SELECT * { %s }".formatted(pattern);
      return service.explainQuery(service.parseQuery(query, options), options, false);
    }
  }
}
