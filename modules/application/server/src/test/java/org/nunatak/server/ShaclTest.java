package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.shacl.ValidationReport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.protocol.Futures;
import org.nunatak.server.http.Role;
import org.nunatak.term.TermBatch;

/** Bound shapes on a cluster in which each node stores a part of the data. */
@Timeout(300)
class ShaclTest {
  private static final String PREFIXES =
      "PREFIX : <urn:x:> PREFIX sh: <http://www.w3.org/ns/shacl#> PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#> ";
  private static final String SHAPES =
      """
      :secretShape sh:targetClass :Trial; sh:property
        [ sh:path :phase; sh:minCount 1; sh:maxCount 1; sh:message "secret message" ],
        [ sh:path :sponsor; sh:class :Agent ],
        [ sh:path :title; sh:minCount 1; sh:severity sh:Warning ] .
      """;
  private static final String BINDING = "/shapes?shapes=urn:shapes&graph=urn:data:*&graph=default";

  /** Enough statements to make a write a load. */
  private static final String PADDING =
      IntStream.range(0, 50_001)
          .mapToObj(Integer::toString)
          .collect(Collectors.joining(",", " :padding :value ", " ."));

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      ClusterExtension.createSecuredCluster(3)
          .withCollectedHistory()
          .withSetting("replication-factor", "1")
          .withSetting("max-local-copy-size", "0");

  private static TestClient admin;

  @BeforeEach
  void resetStore() throws Exception {
    admin = CLUSTER.createClient(0, "admin");
    admin.sendRequest("DELETE", "/shapes?shapes=urn:shapes");
    assertStatus(
        sendUpdate(
            0,
            "DROP ALL; INSERT DATA { GRAPH <urn:shapes> { "
                + SHAPES
                + "} :Company rdfs:subClassOf :Agent . :acme a :Company . :trial a :Trial; :phase 1; :sponsor :acme }"),
        204);
    assertStatus(admin.sendRequest("PUT", BINDING), 204);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT DATA { :trial :phase 2 }",
        "INSERT DATA { GRAPH <urn:data:new> { [] a :Trial } :other :phase 1 }",
        "DELETE DATA { :acme a :Company }",
        "DELETE WHERE { ?class rdfs:subClassOf :Agent }",
        "INSERT DATA { :Company rdfs:subClassOf :Trial }",
        "INSERT { ?trial :sponsor :unknown } WHERE { ?trial a :Trial }",
        "INSERT DATA { GRAPH :unbound { :new a :Trial } }; ADD :unbound TO DEFAULT"
      })
  void refusesAViolatingUpdate(String update) throws Exception {
    String expectedExport = admin.sendRequest("GET", "/export").body();
    assertViolation(sendUpdate(1, update));
    assertThat(admin.sendRequest("GET", "/export").body().lines())
        .containsExactlyInAnyOrderElementsOf(expectedExport.lines().toList());
  }

  @Test
  void validatesTheGraphStorePatchesUndoAndRevert() throws Exception {
    assertViolation(sendTurtle("POST", "default", ":trial :phase 2 ."));
    assertViolation(sendTurtle("PUT", "default", ":trial a :Trial ."));
    assertStatus(sendTurtle("PUT", "graph=urn:unbound", ":trial a :Trial ."), 201);
    assertViolation(
        admin.sendText(
            "POST",
            "/patch",
            "application/rdf-patch",
            "D <urn:x:trial> <urn:x:phase> \"1\"^^<http://www.w3.org/2001/XMLSchema#integer> .\n"));
    String first = getTimestamp(sendUpdate(0, "INSERT DATA { :new :phase 1 }"));
    assertStatus(sendUpdate(1, "INSERT DATA { :new a :Trial }"), 204);
    assertViolation(admin.sendRequest("POST", "/undo?commit=" + first));

    admin.sendRequest("DELETE", "/shapes?shapes=urn:shapes");
    String invalid = getTimestamp(sendUpdate(2, "INSERT DATA { :new :phase 2 }"));
    sendUpdate(0, "DELETE DATA { :new :phase 1 }");
    assertStatus(admin.sendRequest("PUT", BINDING), 204);
    assertViolation(admin.sendRequest("POST", "/revert?all&to=" + invalid));
    assertStatus(admin.sendRequest("POST", "/revert?all&to=" + first), 200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"default", "graph=urn:data:large"})
  void validatesLoadsBesideCommits(String graph) throws Exception {
    String trials =
        IntStream.range(0, 1500)
                .mapToObj(
                    index -> ":t" + index + " a :Trial; :phase 1; :title 't'; :sponsor :lab . ")
                .collect(Collectors.joining())
            + PADDING;
    assertViolation(sendTurtle("PUT", graph, trials));
    AtomicBoolean isLoaded = new AtomicBoolean();
    String template =
        graph.equals("default")
            ? "INSERT DATA { %s }"
            : "INSERT DATA { GRAPH <urn:data:large> { %s } }";
    runConcurrently(
        List.of(
            () -> {
              try {
                assertThat(sendTurtle("POST", graph, trials + " :lab a :Agent .").statusCode())
                    .isIn(201, 204);
              } finally {
                isLoaded.set(true);
              }
              return 0;
            },
            () -> {
              for (int index = 0; !isLoaded.get(); index++) {
                assertStatus(
                    sendUpdate(1, template.formatted(":u" + index + " a :Trial; :phase 1")), 204);
              }
              return 0;
            }));
    assertViolation(sendUpdate(2, template.replace("INSERT", "DELETE").formatted(":lab a :Agent")));
  }

  @Test
  void refusesEitherALoadOrARetractionDuringItsValidation() throws Exception {
    assertStatus(sendUpdate(0, "INSERT DATA { :lab a :Agent }"), 204);
    AtomicBoolean isAnswered = new AtomicBoolean();
    assertThat(
            runConcurrently(
                List.of(
                    () -> {
                      try {
                        return sendTurtle("POST", "default", ":trial :sponsor :lab ." + PADDING)
                            .statusCode();
                      } finally {
                        isAnswered.set(true);
                      }
                    },
                    () -> {
                      while (!isAnswered.get()
                          && Thread.getAllStackTraces().keySet().stream()
                              .noneMatch(thread -> thread.getName().startsWith("shacl-"))) {
                        Thread.sleep(5);
                      }
                      return sendUpdate(1, "DELETE DATA { :lab a :Agent }").statusCode();
                    })))
        .containsExactlyInAnyOrder(204, 422);
  }

  @Test
  void bindsOnlyToConformingDataAndKeepsItsCopyOfTheShapes() throws Exception {
    assertThat(admin.sendRequest("GET", "/shapes").body()).contains("\"modified\":false");
    sendTurtle(
        "POST", "graph=urn:shapes", ":secretShape sh:property [ sh:path :site; sh:minCount 1 ] .");
    assertThat(admin.sendRequest("GET", "/shapes").body()).contains("\"modified\":true");
    assertViolation(admin.sendRequest("PUT", BINDING));
    assertStatus(sendUpdate(1, "INSERT DATA { :second a :Trial; :phase 1 }"), 204);

    assertStatus(admin.sendRequest("PUT", BINDING + "&skip-validation"), 204);

    assertViolation(sendUpdate(1, "INSERT DATA { :third a :Trial; :phase 1 }"));
    assertStatus(sendUpdate(1, "INSERT DATA { :second :site :oslo; :title 't' }"), 204);
    assertThat(admin.sendRequest("POST", "/validate").body())
        .contains("urn:x:trial", "sh:Warning", "sh:Violation")
        .doesNotContain("urn:x:second");
    assertThat(admin.sendRequest("POST", "/validate?limit=1").body())
        .containsOnlyOnce("sh:focusNode");
    sendTurtle("POST", "graph=urn:shapes", ":secretShape sh:sparql [] .");
    assertStatus(admin.sendRequest("PUT", BINDING + "&skip-validation"), 400);
    assertStatus(admin.sendRequest("PUT", "/shapes?shapes=urn:absent&graph=default"), 400);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsAGraphOfAPrefixDespiteItsTargetNodes(boolean isLoad) throws Exception {
    sendTurtle("PUT", "graph=urn:shapes", "[] sh:targetNode :acme; sh:class :Company .");
    assertStatus(admin.sendRequest("PUT", BINDING), 204);
    String graph = "graph=urn:data:dropped";
    String otherStatements = isLoad ? PADDING : ":padding :value 50000 .";
    assertStatus(sendTurtle("PUT", graph, ":acme a :Company ." + otherStatements), 201);

    assertViolation(sendUpdate(0, "DROP DEFAULT"));
    assertViolation(sendTurtle("PUT", graph, ":padding :value 50000 ."));
    assertViolation(sendTurtle("PUT", graph, ":padding :value -1 ."));
    assertStatus(sendUpdate(0, "DROP GRAPH <urn:data:dropped>"), 204);
    assertStatus(sendUpdate(0, "DELETE DATA { GRAPH <urn:data:absent> { :a :b :c } }"), 204);
  }

  @Test
  void returnsTheFirstOutcomeOfAnUpdateThatHasBecomeInvalid() throws Exception {
    TestClient client = admin.withHeaders("Idempotency-Key", "shacl");
    String update = PREFIXES + "INSERT DATA { :keyed a :Trial; :phase 1 }";
    String timestamp = getTimestamp(client.sendUpdate(update));
    assertStatus(
        sendUpdate(0, "DELETE DATA { :keyed :phase 1 }; INSERT DATA { :keyed :phase 2 }"), 204);
    assertThat(getTimestamp(client.sendUpdate(update))).isEqualTo(timestamp);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnsTheFirstOutcomeOfAnUpdateThatHasBecomeValid(boolean isLoad) throws Exception {
    TestClient client = admin.withHeaders("Idempotency-Key", "refused-" + isLoad);
    String update =
        PREFIXES + "INSERT DATA { :trial :sponsor :lab ." + (isLoad ? PADDING : "") + " }";
    HttpResponse<String> refusal = client.sendUpdate(update);
    assertViolation(refusal);
    assertStatus(sendUpdate(1, "INSERT DATA { :lab a :Agent }"), 204);
    HttpResponse<String> retry = client.sendUpdate(update);
    assertViolation(retry);
    assertThat(retry.body()).isEqualTo(refusal.body());
  }

  @Test
  void showsARestrictedUserNothingOfHiddenGraphs() throws Exception {
    CLUSTER.addUser("ada", Role.RESTRICTED);
    TestClient ada = CLUSTER.createClient(1, "ada");
    String update = PREFIXES + "INSERT DATA { GRAPH <urn:data:ada> { :trial a :Trial } }";
    admin.sendText(
        "PUT",
        "/roles?name=team",
        "application/json",
        "{\"users\": [\"ada\"], \"write\": [\"urn:data:ada\"]}");
    for (HttpResponse<String> response :
        List.of(
            ada.sendUpdate(update),
            ada.sendText(
                "POST",
                "/data?graph=urn:data:ada",
                "text/turtle",
                PREFIXES + ":trial a :Trial ." + PADDING))) {
      assertStatus(response, 422);
      assertThat(response.body()).contains("sh:conforms false").doesNotContain("secret", "urn:");
    }
    assertStatus(ada.sendRequest("POST", "/validate"), 403);
    assertStatus(ada.sendRequest("GET", "/shapes"), 403);

    admin.sendText(
        "PUT",
        "/roles?name=shapes",
        "application/json",
        "{\"users\": [\"ada\"], \"read\": [\"urn:shapes\"]}");
    assertThat(ada.sendUpdate(update).body()).contains("secret message");
  }

  @Test
  void commitsOnlyOneOfRacingUpdatesThatTogetherViolate() throws Exception {
    for (int round = 0; round < 15; round++) {
      // A numbered IRI has an ID at once; any other gets it with its first commit.
      String suffix = round + (round % 2 == 0 ? "" : "x");
      assertThat(
              raceUpdates(
                  IntStream.range(0, 6)
                      .mapToObj(phase ->
                          "INSERT DATA { :race%s a :Trial; :phase %d }".formatted(suffix, phase))
                      .toList()))
          .containsOnlyOnce(204)
          .containsOnly(204, 422);
      assertStatus(sendUpdate(round, "INSERT DATA { :lab%s a :Company }".formatted(suffix)), 204);
      assertThat(
              raceUpdates(
                  List.of(
                      "INSERT DATA { :trial :sponsor :lab%s }".formatted(suffix),
                      "DELETE DATA { :lab%s a :Company }".formatted(suffix))))
          .containsExactlyInAnyOrder(204, 422);
    }
    assertThat(admin.sendRequest("POST", "/validate").body())
        .contains("sh:conforms")
        .doesNotContain("sh:Violation");
  }

  @Test
  void commitsAllRacingUpdatesThatAreValidInAnyOrder() throws Exception {
    assertThat(raceUpdates(Collections.nCopies(24, "INSERT DATA { :same a :Trial; :phase 'one' }")))
        .containsOnly(204);
    assertThat(
            raceUpdates(
                Collections.nCopies(
                    12,
                    "DELETE { :trial :phase ?old } INSERT { :trial :phase ?new } WHERE { :trial :phase ?old BIND(?old + 1 AS ?new) }")))
        .containsOnly(204);
    assertThat(admin.selectRows(PREFIXES + "SELECT ?phase { :trial :phase ?phase }"))
        .containsExactly("13");
  }

  @Test
  void refusesEitherABindingOrTheViolationThatRacesWithIt() throws Exception {
    for (int round = 0; round < 20; round++) {
      admin.sendRequest("DELETE", "/shapes?shapes=urn:shapes");
      assertStatus(sendUpdate(0, "DELETE DATA { :trial :phase 2 }"), 204);
      int precedingCount = round % 5;
      assertThat(
              runConcurrently(
                  List.of(
                      () -> admin.sendRequest("PUT", BINDING).statusCode(),
                      () -> {
                        for (int index = 0; index < precedingCount; index++) {
                          sendUpdate(1, "INSERT DATA { :trial :phase 1 }");
                        }
                        return sendUpdate(1, "INSERT DATA { :trial :phase 2 }").statusCode();
                      })))
          .containsExactlyInAnyOrder(204, 422);
    }
  }

  @Test
  void leaderRefusesACommitThatWasNotValidated() {
    Gateway gateway = CLUSTER.getCluster().getNode(1).getGateway();
    long id =
        gateway.getDictionary()
            .internTerms(TermBatch.fromNodes(List.of(NodeFactory.createURI("urn:x:trial"))))[0];
    Transaction transaction = new Transaction(null, 0, new long[] {id, id, id, 0}, new long[0]);
    assertThatThrownBy(() -> Futures.await(gateway.commit(transaction, Duration.ofSeconds(30))))
        .hasMessageContaining("cannot be validated");
  }

  private static List<Integer> raceUpdates(List<String> updates) throws Exception {
    return runConcurrently(
        IntStream.range(0, updates.size())
            .<Callable<Integer>>mapToObj(
                index -> () -> sendUpdate(index, updates.get(index)).statusCode())
            .toList());
  }

  private static List<Integer> runConcurrently(List<Callable<Integer>> tasks) throws Exception {
    List<Integer> results = new ArrayList<>();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Integer> result : executor.invokeAll(tasks)) {
        results.add(result.get());
      }
    }
    return results;
  }

  private static HttpResponse<String> sendUpdate(int nodeIndex, String update) throws Exception {
    return CLUSTER.createClient(nodeIndex % 3, "admin").sendUpdate(PREFIXES + update);
  }

  private static HttpResponse<String> sendTurtle(String method, String graph, String text)
      throws Exception {
    return admin.sendText(method, "/data?" + graph, "text/turtle", PREFIXES + text);
  }

  private static String getTimestamp(HttpResponse<String> response) {
    assertStatus(response, 204);
    return response.headers().firstValue("Nunatak-Snapshot").orElseThrow();
  }

  private static void assertViolation(HttpResponse<String> response) {
    assertStatus(response, 422);
    assertThat(response.headers().firstValue("Content-Type"))
        .contains("text/turtle; charset=utf-8");
    assertThat(
            ValidationReport.fromGraph(RDFParser.fromString(response.body(), Lang.TURTLE).toGraph())
                .getEntries())
        .isNotEmpty();
  }

  private static void assertStatus(HttpResponse<String> response, int expectedStatus) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
  }
}
