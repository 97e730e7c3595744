package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.expression.Expression;

/** IRIs that Jena or the engine uses internally are ordinary names in a request. */
class ReservedNamesTest {
  private static final String ALL_STATEMENTS =
      "SELECT ?o ?g { { ?s ?p ?o } UNION { GRAPH ?g { ?s ?p ?o } } }";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DefaultGraphNode", "DefaultGraph", "UnionGraph"})
  void graphNamesOfJenaAreNamedGraphs(String localName) {
    String iri = "urn:x-arq:" + localName;
    String graph = "<" + iri + ">";
    cluster.runUpdate("DROP ALL; INSERT DATA { :s :p 1 }");
    GraphStore store = cluster.getService().getGraphStore();
    store.appendGraph(
        null, createDocument(graph + " { <urn:s> <urn:p> 2 }"), TestCluster.createOptions());
    store.appendGraph(iri, createDocument("<urn:s> <urn:p> 3 ."), TestCluster.createOptions());
    cluster.runUpdate("INSERT { GRAPH %s { :s :p 4 } :s :p 5 } WHERE {}".formatted(graph));
    cluster.runUpdate("WITH :other INSERT { GRAPH %s { :s :p 6 } } WHERE {}".formatted(graph));
    assertThat(cluster.selectLines(ALL_STATEMENTS))
        .containsExactlyInAnyOrder(
            "1 ", "5 ", "2 " + graph, "3 " + graph, "4 " + graph, "6 " + graph);

    cluster.runUpdate("DELETE WHERE { :s :p 5 GRAPH %s { ?s ?p ?o } }".formatted(graph));
    assertThat(cluster.selectLines(ALL_STATEMENTS)).containsExactly("1 ");
    cluster.runUpdate("COPY DEFAULT TO " + graph);
    assertThat(cluster.selectLines(ALL_STATEMENTS)).containsExactlyInAnyOrder("1 ", "1 " + graph);
    cluster.runUpdate("DROP GRAPH " + graph);
    store.deleteGraph(iri, TestCluster.createOptions());
    assertThat(cluster.selectLines(ALL_STATEMENTS)).containsExactly("1 ");
  }

  @Test
  void internalFunctionsCannotBeCalled() {
    String query = "SELECT (<%s>(1) AS ?key) {}".formatted(Expression.EQUALITY_KEY_IRI);
    assertThatThrownBy(() -> cluster.selectLines(query)).hasMessageContaining("unknown function");
  }

  private static List<RdfDocument> createDocument(String trig) {
    return List.of(
        new RdfDocument(
            new ByteArrayInputStream(trig.getBytes(StandardCharsets.UTF_8)), "application/trig"));
  }
}
