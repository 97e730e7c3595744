package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.server.http.Json;

/** Completion and resources on a partitioned cluster with more classes than one search reads. */
@Timeout(120)
class BrowseRoutesTest {
  private static final int FIRST_NUMBER = 40_000;
  private static final int END_NUMBER = 46_000;

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      ClusterExtension.createOpenCluster(3)
          .withSetting("replication-factor", "1")
          .withSetting("max-local-copy-size", "0");

  @BeforeAll
  static void loadData() throws Exception {
    String classes =
        IntStream.range(FIRST_NUMBER, END_NUMBER)
            .mapToObj(
                "<http://example.org/GO_%1$07d> a <http://www.w3.org/2002/07/owl#Class> . <urn:item> a <urn:Kind%1$dx> ."
                    ::formatted)
            .collect(Collectors.joining("\n"));
    CLUSTER.createClient(0).sendText("POST", "/data?default", "text/turtle", classes);
    CLUSTER
        .createClient(0)
        .sendUpdate(
            """
            INSERT DATA {
              <http://example.org/GO_0400000> a <http://www.w3.org/2002/07/owl#Class> .
              GRAPH <urn:g> {
                <urn:heart> <http://www.w3.org/2000/01/rdf-schema#label> 'heart'@en, 'Herz'@de; <urn:part> [ <urn:size> 4 ] } }
            """);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void completesOnEveryNode(int nodeIndex) throws Exception {
    assertThat(completeIri(nodeIndex, "kind=predicate&namespace=http:"))
        .containsExactly(
            "http://www.w3.org/2000/01/rdf-schema#label",
            "http://www.w3.org/1999/02/22-rdf-syntax-ns#type");
    assertThat(completeIri(nodeIndex, "kind=namespace")).contains("urn:", "http://example.org/");
    assertThat(completeIri(nodeIndex, "kind=class&limit=7")).hasSize(7);
    assertThat(completeIri(nodeIndex, "kind=class&namespace=http://example.org/&text=go_004599"))
        .isEqualTo(
            IntStream.range(45_990, 46_000)
                .mapToObj("http://example.org/GO_%07d"::formatted)
                .toList());
    assertThat(completeIri(nodeIndex, "kind=class&text=GO_04"))
        .containsExactly("http://example.org/GO_0400000");
    for (int index = FIRST_NUMBER + nodeIndex; index < END_NUMBER; index += 1400) {
      assertThat(completeIri(nodeIndex, "kind=class&text=kind" + index + "x"))
          .containsExactly("urn:Kind" + index + "x");
    }
  }

  @Test
  void completesFromTheRequestedSnapshot() throws Exception {
    TestClient client = CLUSTER.createClient(0);
    client.sendUpdate("INSERT DATA { <urn:s> <urn:obsolete> 1 }");
    client.sendRequest("POST", "/snapshots?name=before");
    client.sendUpdate("DELETE DATA { <urn:s> <urn:obsolete> 1 }");

    assertThat(completeIri(1, "kind=predicate&text=obso")).isEmpty();
    assertThat(completeIri(1, "kind=predicate&text=obso&snapshot=before"))
        .containsExactly("urn:obsolete");
  }

  @Test
  void followsABlankNodeInBothDirectionsWithLabelsInTheRequestedLanguage() throws Exception {
    String target =
        "/resource?term="
            + fetchJson(0, "/resource?term=urn:part&position=predicate")
                .at("/statements/0/object/value")
                .asText();

    assertThat(fetchJson(1, target + "&position=subject").at("/statements/0/object/value").asText())
        .isEqualTo("4");
    for (var expected : Map.of("de-CH", "Herz", "fr", "heart").entrySet()) {
      assertThat(
              fetchJson(2, target + "&position=object&language=" + expected.getKey())
                  .at("/statements/0/subject/label")
                  .asText())
          .isEqualTo(expected.getValue());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void reportsWhetherTheLimitOmitsStatements(int limit) throws Exception {
    JsonNode result = fetchJson(0, "/resource?term=urn:g&position=graph&limit=" + limit);

    assertThat(result.path("statements").size()).isEqualTo(limit);
    assertThat(result.path("truncated").asBoolean()).isEqualTo(limit < 4);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/completions",
        "/completions?kind=graph",
        "/completions?kind=class&limit=0",
        "/resource?term=urn:s",
        "/resource?term=relative&position=subject",
        "/resource?term=urn:s&position=subject&limit=10001"
      })
  void refusesInvalidParameters(String target) throws Exception {
    assertThat(CLUSTER.createClient(0).sendRequest("GET", target).statusCode()).isEqualTo(400);
  }

  private static List<String> completeIri(int nodeIndex, String parameters) throws Exception {
    return Streams.stream(fetchJson(nodeIndex, "/completions?" + parameters).path("iris"))
        .map(JsonNode::asText)
        .toList();
  }

  private static JsonNode fetchJson(int nodeIndex, String target) throws Exception {
    HttpResponse<String> response = CLUSTER.createClient(nodeIndex).sendRequest("GET", target);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Json.MAPPER.readTree(response.body());
  }
}
