package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableMultiset;
import java.io.ByteArrayInputStream;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.nunatak.gateway.change.ChangeReport.GraphReport;
import org.nunatak.load.client.BulkLoad;
import org.nunatak.load.client.LoadOptions;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.protocol.LoadPolicy;
import org.nunatak.protocol.RetractionLimit;
import org.nunatak.server.http.Json;
import org.nunatak.server.http.Role;

/** Loads that are checked before their commit, on nodes that each lack some ranges. */
@Timeout(300)
class HeldLoadTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      ClusterExtension.createSecuredCluster(5)
          .withSetting("retention", "1s")
          .withSetting("load-timeout", "3s")
          .withSetting("max-range-size", "256k")
          .withSetting("distributed-queries", "always");

  private static final LoadPolicy HOLD = new LoadPolicy(null, 600_000, false, "");
  private static final String ALL_QUADS = "SELECT * { GRAPH ?g { ?s ?p ?o } }";
  private static final String ASK_TYPE = "application/sparql-query";

  private TestClient admin;

  @BeforeAll
  static void addUsers() throws Exception {
    CLUSTER.addUser("ada", Role.RESTRICTED);
    CLUSTER.addUser("bob", Role.WRITE);
  }

  @BeforeEach
  void resetData() throws Exception {
    admin = CLUSTER.createClient(0, "admin");
    for (HeldLoadReport load : listLoads(admin)) {
      assertStatus(admin.sendRequest("DELETE", "/held?load=" + load.id()), 204);
    }
    assertStatus(admin.sendUpdate("DROP ALL"), 204);
  }

  @Test
  void refusesToShrinkALargeGraphToUnderHalf() throws Exception {
    replaceGraphs(
        admin, formatQuads("u:a", 0, 100_000) + formatQuads("u:b", 0, 99_999), LoadPolicy.DEFAULT);

    assertThatThrownBy(
            () -> replaceGraphs(admin, formatQuads("u:a", 50_003, 100_002), LoadPolicy.DEFAULT))
        .hasMessage(
            "the load would retract 50,003 of the 100,000 statements of <u:a> and add 2, which leaves less than half;"
                + " if that is intended, give --max-retracted 100%; nothing was loaded");
    assertThat(admin.selectRows("SELECT (COUNT(*) AS ?n) { GRAPH ?g { ?s ?p ?o } }"))
        .containsExactly("199999");

    assertThat(
            replaceGraphs(
                    admin,
                    formatQuads("u:a", 60_000, 110_000) + formatQuads("u:b", 0, 1),
                    LoadPolicy.DEFAULT)
                .changes()
                .graphs())
        .containsExactly(new GraphReport("u:b", 0, 99_998), new GraphReport("u:a", 10_000, 60_000));
  }

  @Test
  void limitsTheRetractionsInAllAndOfEachGraph() throws Exception {
    replaceGraphs(
        admin, formatQuads("u:a", 0, 1000) + formatQuads("u:b", 0, 40), LoadPolicy.DEFAULT);
    String release = formatQuads("u:a", 10, 1500) + formatQuads("u:b", 1, 40);

    assertThatThrownBy(() -> replaceGraphs(admin, release, createLimit("10")))
        .hasMessageStartingWith(
            "the load would retract 11 statements, which exceeds --max-retracted 10;");
    assertThatThrownBy(() -> replaceGraphs(admin, release, createLimit("2.4%")))
        .hasMessageStartingWith(
            "the load would retract 1 of the 40 statements of <u:b> and add 0, which exceeds --max-retracted 2.4%;");
    assertThat(replaceGraphs(admin, release, createLimit("2.5%")).changes().retracted())
        .isEqualTo(11);
  }

  @Test
  void aPreviewEqualsTheStateAfterThePublication() throws Exception {
    replaceGraphs(
        admin, formatQuads("u:a", 0, 30_000) + formatQuads("u:other", 5, 20), LoadPolicy.DEFAULT);
    List<String> before = admin.selectRows(ALL_QUADS);
    long loadId =
        holdLoad(
            admin,
            formatQuads("u:a", 10_000, 35_000)
                + formatQuads("u:new", 0, 5000)
                + """
                <u:p1> <http://www.w3.org/2000/01/rdf-schema#subPropertyOf> <u:p2> <u:new> .
                <u:s3> <u:label> "a staged label" <u:new> .
                """);
    assertStatus(
        admin.sendUpdate("INSERT DATA { GRAPH <u:other> { <u:s7> <u:p1> <u:later> } }"), 204);
    List<String> queries =
        List.of(
            ALL_QUADS,
            "SELECT ?g (COUNT(*) AS ?n) { GRAPH ?g { ?s ?p ?o } } GROUP BY ?g",
            "SELECT DISTINCT ?g { GRAPH ?g {} }",
            "SELECT ?p (COUNT(DISTINCT ?s) AS ?n) { ?s ?p ?o } GROUP BY ?p",
            "SELECT * { <u:s7> ?p ?o }",
            "SELECT * { ?s ?p <u:s7> }",
            "SELECT * { <u:s3400> <u:p1> ?x . ?x <u:p2> ?y . ?y <u:p0> ?z }",
            "SELECT (COUNT(*) AS ?n) { ?a <u:p1> ?b . ?b <u:p2> ?c FILTER NOT EXISTS { ?c <u:p0> ?a } }",
            "SELECT (COUNT(*) AS ?n) { <u:s3400> <u:p1>+ ?o }",
            "SELECT ?s { ?s <u:label> ?label FILTER(CONTAINS(?label, 'staged')) }");

    Map<List<String>, List<String>> previews = new HashMap<>();
    for (String query : queries) {
      for (String inference : List.of("inference=false", "inference=true")) {
        TestClient client = CLUSTER.createClient(previews.size() % 5, "admin");
        previews.put(
            List.of(query, inference),
            client.selectRows(query, "held=" + loadId, "union-graph=true", inference));
      }
    }
    HttpResponse<String> preview = admin.sendQuery("ASK {}", "held=" + loadId);
    assertThat(preview.headers().firstValue("Nunatak-Preview")).hasValue(Long.toString(loadId));
    assertThat(preview.headers().firstValue("Nunatak-Snapshot")).isEmpty();
    assertThat(admin.selectRows(ALL_QUADS)).hasSize(before.size() + 1);
    assertThat(
            admin.selectRows(
                "SELECT * { <u:s7> <u:p2> <u:later> }", "union-graph=true", "inference=true"))
        .isEmpty();
    String counts = admin.sendRequest("GET", "/held/changes?load=" + loadId).body();
    String patch =
        admin
            .withHeaders("Accept", "application/rdf-patch")
            .sendRequest("GET", "/held/changes?load=" + loadId)
            .body();

    HttpResponse<String> commit =
        admin.sendRequest("POST", "/held/publish?counts=true&load=" + loadId);

    assertThat(commit.body()).isEqualTo(counts).contains("\"added\":10002,\"retracted\":10000");
    for (Map.Entry<List<String>, List<String>> entry : previews.entrySet()) {
      assertThat(ImmutableMultiset.copyOf(entry.getValue()))
          .as("%s", entry.getKey())
          .isEqualTo(
              ImmutableMultiset.copyOf(
                  admin.selectRows(
                      entry.getKey().getFirst(), "union-graph=true", entry.getKey().getLast())));
    }
    assertThat(patch.lines().filter(line -> line.startsWith("D ")).sorted())
        .containsExactlyElementsOf(
            formatQuads("u:a", 0, 10_000).lines().map(quad -> "D " + quad).sorted().toList());
    assertThat(patch.lines().filter(line -> line.startsWith("A "))).hasSize(10_002);
  }

  @Test
  void outlastsRetentionTheLoadTimeoutAndARestartOfAllNodes() throws Exception {
    replaceGraphs(admin, formatQuads("u:a", 0, 100), LoadPolicy.DEFAULT);
    long loadId = holdLoad(admin, formatQuads("u:a", 50, 200));
    for (int nodeIndex = 0; nodeIndex < 5; nodeIndex++) {
      CLUSTER.getCluster().stopNode(nodeIndex);
    }
    CLUSTER.getCluster().startNodes(0, 1, 2, 3, 4);
    for (Stopwatch stopwatch = Stopwatch.createStarted();
        stopwatch.elapsed().toSeconds() < 4;
        Thread.sleep(100)) {
      admin.sendUpdate("INSERT DATA { <u:s> <u:p> 1 }");
    }

    assertThat(admin.sendRequest("GET", "/status").body())
        .contains("\"id\":" + loadId + ",\"loader\":\"\",\"phase\":\"held\"");
    CLUSTER.getCluster().stopNode(4);
    assertThat(admin.selectRows(ALL_QUADS, "held=" + loadId)).hasSize(150);
    assertStatus(admin.sendRequest("POST", "/held/publish?load=" + loadId), 204);
    CLUSTER.getCluster().startNodes(4);
    assertThat(CLUSTER.createClient(4, "admin").selectRows(ALL_QUADS)).hasSize(150);
    assertThat(admin.sendRequest("POST", "/check").body()).contains("\"problems\":[]");
  }

  @Test
  void expiresAndReleasesItsSnapshot() throws Exception {
    replaceGraphs(admin, formatQuads("u:a", 0, 10), LoadPolicy.DEFAULT);
    long loadId =
        replaceGraphs(admin, formatQuads("u:a", 5, 10), new LoadPolicy(null, 500, false, ""))
            .heldLoadId();

    while (CLUSTER.getCluster().getNode(0).getGateway().getClusterState().getWatermark() < loadId) {
      admin.sendUpdate("INSERT DATA { <u:s> <u:p> 1 }");
      Thread.sleep(100);
    }

    assertThat(listLoads(admin)).isEmpty();
    assertStatus(admin.sendRequest("POST", "/held/publish?load=" + loadId), 404);
    assertThat(admin.selectRows(ALL_QUADS)).hasSize(10);
  }

  @Test
  void publishesOnlyIfAllAssertionsAreTrue() throws Exception {
    long loadId =
        replaceGraphs(
                admin,
                formatQuads("u:a", 0, 10),
                new LoadPolicy(null, 600_000, false, "ASK { GRAPH <u:b> { <u:s> <u:p> 1 } }"))
            .heldLoadId();
    String target = "/held/publish?load=" + loadId;

    assertThat(
            admin
                .sendText(
                    "POST",
                    target,
                    ASK_TYPE,
                    "ASK { GRAPH <u:a> {} }\n# Has a parent\nASK { ?s <u:parent> ?o }")
                .body())
        .contains("2 of 3 assertions are false: line 1, line 3 (Has a parent)");
    assertThat(admin.selectRows(ALL_QUADS)).isEmpty();

    admin.sendUpdate("INSERT DATA { GRAPH <u:b> { <u:s> <u:p> 1 } }");
    HttpResponse<String> commit =
        admin.sendText("POST", target, ASK_TYPE, "ASK { GRAPH <u:a> {} }");
    assertStatus(commit, 204);
    assertThat(admin.sendRequest("POST", target).headers().firstValue("Nunatak-Snapshot"))
        .isEqualTo(commit.headers().firstValue("Nunatak-Snapshot"));
    assertStatus(admin.sendRequest("DELETE", "/held?load=" + loadId), 409);
  }

  @Test
  void overwritesEditsOnlyOnRequestAndWithinItsChecks() throws Exception {
    replaceGraphs(admin, formatQuads("u:a", 0, 10), LoadPolicy.DEFAULT);
    long loadId =
        replaceGraphs(
                admin,
                formatQuads("u:a", 1, 10),
                new LoadPolicy(RetractionLimit.parseLimit("2"), 600_000, false, ""))
            .heldLoadId();
    String target = "/held/publish?load=" + loadId;
    String keptQuad = formatQuads("u:a", 5, 6);
    admin.sendText(
        "POST",
        "/patch",
        "application/rdf-patch",
        "D " + keptQuad + "A <u:x> <u:p> <u:edit1> <u:a> .\nA <u:x> <u:p> <u:edit2> <u:a> .");

    assertStatus(admin.sendRequest("POST", target), 409);
    assertThat(admin.sendRequest("POST", target + "&rebase=true").body())
        .contains("would retract 3 statements");
    admin.sendUpdate("DELETE DATA { GRAPH <u:a> { <u:x> <u:p> <u:edit2> } }");
    assertThat(
            admin
                .sendText(
                    "POST", target + "&rebase=true", ASK_TYPE, "ASK { GRAPH ?g { <u:x> ?p ?o } }")
                .body())
        .contains("1 of 1 assertions are false");
    assertStatus(
        admin.sendText(
            "POST",
            target + "&rebase=true",
            ASK_TYPE,
            "ASK { { SELECT (COUNT(*) AS ?n) { GRAPH ?g { ?s ?p ?o } } } FILTER(?n = 9) }"),
        204);

    assertThat(admin.sendRequest("GET", "/export").body().lines())
        .containsExactlyInAnyOrderElementsOf(formatQuads("u:a", 1, 10).lines().toList());
  }

  @Test
  void theSecondOfTwoHeldReplacementsConflicts() throws Exception {
    replaceGraphs(admin, formatQuads("u:a", 0, 10), LoadPolicy.DEFAULT);
    long firstId = holdLoad(admin, formatQuads("u:a", 0, 11));
    long secondId = holdLoad(admin, formatQuads("u:a", 1, 10));

    assertStatus(admin.sendRequest("POST", "/held/publish?load=" + firstId), 204);

    assertStatus(admin.sendRequest("POST", "/held/publish?load=" + secondId), 409);
    assertThat(admin.selectRows(ALL_QUADS)).hasSize(11);
  }

  @Test
  void aDryRunIsNeverPublished() throws Exception {
    replaceGraphs(admin, formatQuads("u:a", 0, 10), LoadPolicy.DEFAULT);
    long loadId =
        replaceGraphs(admin, formatQuads("u:a", 0, 20), new LoadPolicy(null, 600_000, true, ""))
            .heldLoadId();

    assertStatus(admin.sendRequest("POST", "/held/check?load=" + loadId), 204);
    assertStatus(admin.sendRequest("POST", "/held/publish?load=" + loadId), 400);
  }

  @Test
  void belongsToItsOwnerAndNeedsTheirGrants() throws Exception {
    setGrants("\"u:a\"");
    admin.sendUpdate("INSERT DATA { GRAPH <u:hidden> { <u:s> <u:p> 1 } }");
    TestClient ada = CLUSTER.createClient(1, "ada");
    long loadId = holdLoad(ada, formatQuads("u:a", 0, 3));

    assertThat(ada.selectRows(ALL_QUADS, "held=" + loadId)).hasSize(3);
    assertThat(
            ada.sendText(
                    "POST", "/held/check?load=" + loadId, ASK_TYPE, "ASK { GRAPH <u:hidden> {} }")
                .body())
        .contains("are false");
    TestClient bob = CLUSTER.createClient(2, "bob");
    assertThat(listLoads(bob)).isEmpty();
    assertStatus(bob.sendRequest("DELETE", "/held?load=" + loadId), 404);
    for (TestClient other : List.of(bob, admin)) {
      assertStatus(other.sendQuery(ALL_QUADS, "held=" + loadId), 404);
      assertStatus(other.sendRequest("GET", "/held/changes?load=" + loadId), 404);
      assertStatus(other.sendRequest("POST", "/held/publish?load=" + loadId), 404);
    }

    setGrants("\"u:b\"");
    assertThat(ada.selectRows(ALL_QUADS, "held=" + loadId)).isEmpty();
    assertStatus(ada.sendRequest("GET", "/held/changes?load=" + loadId), 403);
    assertStatus(ada.sendRequest("POST", "/held/publish?load=" + loadId), 403);
    setGrants("\"u:a\"");
    assertStatus(ada.sendRequest("POST", "/held/publish?load=" + loadId), 204);
    assertStatus(bob.sendRequest("POST", "/held/publish?load=" + loadId), 404);
  }

  @Test
  void isValidatedAgainstShapesWhenItIsPublished() throws Exception {
    long loadId = holdLoad(admin, formatQuads("u:a", 0, 3));
    admin.sendUpdate(
        "PREFIX sh: <http://www.w3.org/ns/shacl#> INSERT DATA { GRAPH <u:shapes> { <u:shape> sh:targetObjectsOf <u:p1>; sh:nodeKind sh:Literal } }");
    assertStatus(admin.sendRequest("PUT", "/shapes?shapes=u:shapes&graph=u:a"), 204);

    HttpResponse<String> response = admin.sendRequest("POST", "/held/publish?load=" + loadId);

    admin.sendRequest("DELETE", "/shapes?shapes=u:shapes");
    assertStatus(response, 422);
    assertThat(admin.selectRows("SELECT * { GRAPH <u:a> { ?s ?p ?o } }")).isEmpty();
  }

  private void setGrants(String graphs) throws Exception {
    assertStatus(
        admin.sendText(
            "PUT",
            "/roles?name=team",
            "application/json",
            "{\"users\": [\"ada\"], \"write\": [" + graphs + "]}"),
        204);
  }

  private static List<HeldLoadReport> listLoads(TestClient client) throws Exception {
    return Json.MAPPER
        .readValue(client.sendRequest("GET", "/held").body(), HeldLoadReport.Listing.class)
        .loads();
  }

  private static LoadPolicy createLimit(String text) {
    return new LoadPolicy(RetractionLimit.parseLimit(text), 0, false, "");
  }

  static long holdLoad(TestClient client, String quads) throws Exception {
    return replaceGraphs(client, quads, HOLD).heldLoadId();
  }

  private static BulkLoad.Result replaceGraphs(TestClient client, String quads, LoadPolicy policy)
      throws Exception {
    LoadOptions options =
        new LoadOptions(
                RdfFormat.NQUADS, null, null, List.of(), false, true, null, null, null, 256 << 10)
            .withPolicy(policy);
    try (BulkLoad load =
        new BulkLoad(
            new TestLoadConnection(client),
            List.of("-"),
            new ByteArrayInputStream(quads.getBytes(StandardCharsets.UTF_8)),
            options,
            _ -> {})) {
      return load.run();
    }
  }

  private static String formatQuads(String graphIri, int start, int end) {
    return IntStream.range(start, end)
        .mapToObj(index ->
            "<u:s%d> <u:p%d> <u:s%d> <%s> .\n"
                .formatted(index / 3, index % 3, index * 7919L % 11_003, graphIri))
        .collect(Collectors.joining());
  }

  private static void assertStatus(HttpResponse<String> response, int expectedStatus) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
  }
}
