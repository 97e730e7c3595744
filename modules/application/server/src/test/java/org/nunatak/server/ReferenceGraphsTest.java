package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.server.http.Role;

/** Shapes that follow links from the graphs of papers into that of genes. */
@Timeout(300)
class ReferenceGraphsTest {
  private static final String PREFIXES =
      "PREFIX : <urn:x:> PREFIX sh: <http://www.w3.org/ns/shacl#> PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#> ";
  private static final String BINDING =
      "/shapes?shapes=urn:shapes&graph=urn:papers:*&reference=urn:genes&reference=default";

  /** Enough statements to make a write a load. */
  private static final String PADDING =
      IntStream.range(0, 50_001)
          .mapToObj(Integer::toString)
          .collect(Collectors.joining(",", " :padding :value ", " ."));

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      ClusterExtension.createSecuredCluster(3)
          .withCollectedHistory()
          .withSetting("replication-factor", "1");

  private TestClient admin;

  @BeforeEach
  void resetStore() throws Exception {
    admin = CLUSTER.createClient(0, "admin");
    admin.sendRequest("DELETE", "/shapes?shapes=urn:shapes");
    assertStatus(
        sendUpdate(
            admin,
            """
            DROP ALL; INSERT DATA {
              GRAPH <urn:shapes> { :shape sh:targetSubjectsOf :mentions; sh:property [ sh:path :mentions; sh:class :Gene ] }
              GRAPH <urn:genes> { :tp53 a :Oncogene . :egfr a :Gene . :unused a :Gene . :egfr :mentions :noGene }
              GRAPH <urn:papers:1> { :paper :mentions :tp53, :egfr }
              GRAPH <urn:drafts> { :draft :mentions :unused }
              :Oncogene rdfs:subClassOf :Gene }\
            """),
        204);
    assertStatus(admin.sendRequest("PUT", BINDING), 204);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT DATA { GRAPH <urn:papers:2> { :new :mentions :tp53 } }                                     | 204
          INSERT DATA { GRAPH <urn:papers:2> { :new :mentions :noGene } }                                   | 422
          INSERT DATA { GRAPH <urn:papers:2> { :new :mentions :a } GRAPH <urn:genes> { :a a :Gene } }       | 204
          INSERT DATA { GRAPH <urn:papers:2> { :new :mentions :b } GRAPH <urn:papers:1> { :b a :Gene } }    | 422
          DELETE DATA { GRAPH <urn:genes> { :unused a :Gene } }                                             | 204
          DELETE DATA { GRAPH <urn:genes> { :egfr a :Gene } }                                               | 422
          DELETE DATA { GRAPH <urn:genes> { :egfr a :Gene } GRAPH <urn:papers:1> { :paper :mentions :egfr } } | 204
          DELETE DATA { :Oncogene rdfs:subClassOf :Gene }                                                   | 422
          MOVE <urn:genes> TO <urn:papers:1>                                                                | 422
          DROP GRAPH <urn:genes>                                                                            | 422
          """)
  void validatesAChangeOfEitherSide(String update, int expectedStatus) throws Exception {
    assertStatus(sendUpdate(CLUSTER.createClient(1, "admin"), update), expectedStatus);
  }

  @Test
  void validatesLoadsOfEitherSide() throws Exception {
    HttpResponse<String> refusal =
        admin.sendText(
            "PUT", "/data?graph=urn:genes", "text/turtle", PREFIXES + ":tp53 a :Gene ." + PADDING);

    assertStatus(refusal, 422);
    assertThat(refusal.body())
        .contains("<urn:nunatak:dataGraph> <urn:papers:1>", "sh:value <urn:x:egfr>");
    assertStatus(
        admin.sendText(
            "PUT",
            "/data?graph=urn:papers:2",
            "text/turtle",
            PREFIXES + ":new :mentions :noGene ." + PADDING),
        422);
    assertStatus(
        admin.sendText(
            "PUT",
            "/data?graph=urn:papers:2",
            "text/turtle",
            PREFIXES + ":new :mentions :unused ." + PADDING),
        201);
  }

  @Test
  void validatesStoredData() throws Exception {
    String target = "/validate?shapes=urn:shapes&graph=urn:papers:1";

    assertThat(admin.sendRequest("GET", "/shapes").body())
        .contains("\"references\":[\"default\",\"urn:genes\"]");
    assertThat(admin.sendRequest("POST", "/validate").body()).contains("sh:conforms true");
    assertThat(admin.sendRequest("POST", target + "&reference=urn:genes").body())
        .containsOnlyOnce("sh:value <urn:x:tp53>")
        .doesNotContain("egfr");
    assertStatus(admin.sendRequest("POST", target + "&reference=urn:*"), 400);
  }

  @Test
  void commitsOnlyOneOfALinkAndTheRetractionOfItsType() throws Exception {
    for (int round = 0; round < 15; round++) {
      String gene = ":gene" + round;
      sendUpdate(admin, "INSERT DATA { GRAPH <urn:genes> { %s a :Gene } }".formatted(gene));
      FutureTask<HttpResponse<String>> link =
          new FutureTask<>(() ->
              sendUpdate(
                  CLUSTER.createClient(1, "admin"),
                  "INSERT DATA { GRAPH <urn:papers:%1$s> { :new :mentions %1$s } }"
                      .formatted(gene)));
      Thread.startVirtualThread(link);
      HttpResponse<String> retraction =
          sendUpdate(
              CLUSTER.createClient(2, "admin"),
              "DELETE DATA { GRAPH <urn:genes> { %s a :Gene } }".formatted(gene));

      assertThat(List.of(link.get().statusCode(), retraction.statusCode()))
          .containsExactlyInAnyOrder(204, 422);
    }
  }

  @Test
  void reportsNothingOfAHiddenGraph() throws Exception {
    CLUSTER.addUser("ada", Role.RESTRICTED);
    TestClient ada = CLUSTER.createClient(1, "ada");
    String retraction = "DELETE DATA { GRAPH <urn:genes> { :egfr a :Gene } }";
    String link = "INSERT DATA { GRAPH <urn:papers:2> { :new :mentions :noGene } }";

    setGrants("\"urn:genes\", \"default\"");
    assertThat(sendUpdate(ada, retraction).body())
        .contains("sh:conforms false")
        .doesNotContain("paper", "sh:result");
    setGrants("\"urn:papers:2\", \"default\"");
    assertThat(sendUpdate(ada, link).body())
        .contains("sh:conforms false")
        .doesNotContain("gene", "sh:result");
    setGrants("\"urn:papers:*\", \"urn:genes\", \"default\"");
    assertThat(sendUpdate(ada, retraction).body()).contains("sh:focusNode <urn:x:paper>");
  }

  private void setGrants(String graphs) throws Exception {
    assertStatus(
        admin.sendText(
            "PUT",
            "/roles?name=team",
            "application/json",
            "{\"users\": [\"ada\"], \"read\": [\"urn:shapes\"], \"write\": [" + graphs + "]}"),
        204);
  }

  private static HttpResponse<String> sendUpdate(TestClient client, String update)
      throws Exception {
    return client.sendUpdate(PREFIXES + update);
  }

  private static void assertStatus(HttpResponse<String> response, int expectedStatus) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
  }
}
