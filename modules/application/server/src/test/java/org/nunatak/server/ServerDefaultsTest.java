package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.server.http.Json;
import org.nunatak.server.monitoring.StatusReport;
import org.nunatak.sparql.syntax.DefaultPrefixes;

/** The settings and routes of docs/virtuoso.md. */
@Timeout(300)
class ServerDefaultsTest {
  private static final String LABEL = "<http://www.w3.org/2000/01/rdf-schema#label>";
  private static final List<String> QUADS =
      List.of("<urn:s> " + LABEL + " \"default\" .", "<urn:s> " + LABEL + " \"named\" <urn:g> .");

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      ClusterExtension.createOpenCluster(3)
          .withSetting("union-graph", "true")
          .withSetting(
              "default-prefixes",
              Path.of("../../../packaging/prefixes.ttl").toAbsolutePath().toString());

  private final TestClient client = CLUSTER.createClient(1);

  @BeforeEach
  void storeQuads() throws Exception {
    CLUSTER
        .createClient(0)
        .sendUpdate(
            "CLEAR ALL; INSERT DATA { <urn:s> rdfs:label 'default' GRAPH <urn:g> { <urn:s> rdfs:label 'named' } }");
  }

  @Test
  void expandsDefaultPrefixesUnlessTheRequestDeclaresThem() throws Exception {
    client.sendUpdate(
        "INSERT DATA { owl:a rdf:value 1 }; PREFIX owl: <urn:own:> INSERT DATA { owl:a rdf:value 2 }");
    client.sendUpdate(
        "INSERT { owl:b rdf:value ?o } WHERE { owl:a rdf:value ?o };"
            + " PREFIX owl: <urn:own:> INSERT { owl:b rdf:value ?o } WHERE { owl:a rdf:value ?o }");
    client.sendUpdate("INSERT { owl:c rdf:value 1 } WHERE { owl:b rdf:value '1'^^xsd:integer }");

    for (String name : List.of("a", "b", "c")) {
      assertThat(client.selectRows("SELECT ?o { owl:" + name + " rdf:value ?o }"))
          .containsExactly("1");
    }
    assertThat(client.selectRows("PREFIX owl: <urn:own:> SELECT ?o { owl:b rdf:value ?o }"))
        .containsExactly("2");
    assertThat(client.sendQuery("ASK { absent:a ?p ?o }").statusCode()).isEqualTo(400);
  }

  @ParameterizedTest
  @ValueSource(strings = {"PREFIX a <urn:a>", "PREFIX a: <relative>", "<urn:s> <urn:p> 1 ."})
  void refusesAPrefixFileWithAnythingElse(String text) {
    assertThatThrownBy(() -> DefaultPrefixes.parseDeclarations(text))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void queriesTheUnionUnlessTheRequestSaysOtherwise() throws Exception {
    String query = "SELECT ?o { ?s rdfs:label ?o }";

    assertThat(client.selectRows(query)).containsExactlyInAnyOrder("default", "named");
    assertThat(client.selectRows(query, "union-graph=false")).containsExactly("default");
    assertThat(client.selectRows(query, "default-graph-uri=urn:g")).containsExactly("named");
    assertThat(client.sendRequest("GET", "/data?default").body()).doesNotContain("named");
    assertThat(client.sendUpdate("DELETE WHERE { ?s ?p 'named' }").statusCode()).isEqualTo(400);
    assertThat(client.sendUpdate("DELETE WHERE { ?s ?p ?o }", "union-graph=false").statusCode())
        .isEqualTo(204);
    assertThat(client.selectRows(query)).containsExactly("named");
  }

  @Test
  void sendsQuadsFromTheGraphStore() throws Exception {
    TestClient quadClient = client.withHeaders("Accept", "application/n-quads");

    assertThat(client.sendRequest("GET", "/data").body().lines())
        .containsExactlyInAnyOrderElementsOf(QUADS);
    assertThat(quadClient.sendRequest("GET", "/data?graph=urn:g").body().lines())
        .containsExactly(QUADS.getLast());
    assertThat(client.sendRequest("GET", "/data?default&format=nquads").body().lines())
        .containsExactly(QUADS.getFirst());
    assertThat(quadClient.sendRequest("GET", "/data?graph=urn:absent").statusCode()).isEqualTo(404);
    assertThat(client.sendRequest("GET", "/data?format=turtle").statusCode()).isEqualTo(406);
  }

  @Test
  void readsQuadsOfAConcurrentlyDeletedGraphAtOneSnapshot() throws Exception {
    String target = "/data?graph=urn:transient";
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> writer =
          executor.submit(() -> {
            for (int round = 0; round < 200; round++) {
              client.sendText("PUT", target, "text/turtle", "<urn:s> <urn:p> <urn:o> .");
              assertThat(client.sendRequest("DELETE", target).statusCode()).isEqualTo(204);
            }
            return null;
          });
      while (!writer.isDone()) {
        HttpResponse<String> response = client.sendRequest("GET", target + "&format=nquads");
        assertThat(response.statusCode() + " " + response.body().strip())
            .isIn(
                "200 <urn:s> <urn:p> <urn:o> <urn:transient> .",
                "404 graph urn:transient has no statements");
      }
      writer.get();
    }
  }

  @Test
  void countsTheStatementsOfAllGraphs() throws Exception {
    assertThat(
            Json.MAPPER
                .readValue(client.sendRequest("GET", "/status?count").body(), StatusReport.class)
                .statements())
        .isEqualTo(new StatusReport.StatementCount(2, true));
  }

  @Test
  void escapesFormulasInADownloadedCsvOnly() throws Exception {
    String query = "SELECT ?v { VALUES ?v { '=1+1' '-2+3' '@a\"b' -5 '+1.5e3' 'a=b' } }";

    assertThat(client.selectRows(query, "download=true"))
        .containsExactly("\"'=1+1\"", "\"'-2+3\"", "\"'@a\"\"b\"", "-5", "+1.5e3", "a=b");
    assertThat(client.selectRows(query)).startsWith("=1+1");
  }
}
