package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(300)
class NamedSnapshotTest {
  private static final String GRAPH_QUERY =
      "SELECT ?o { GRAPH ?g { ?s <u:p> ?o ; <u:label> ?l FILTER CONTAINS(?l, 'kinase') } }";

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      ClusterExtension.createSecuredCluster(4).withSetting("retention", "1s");

  @Test
  void readsComparesAndRevertsAfterCollection() throws Exception {
    TestClient admin = CLUSTER.createClient(0, "admin");
    admin.sendUpdate(
        "INSERT DATA { GRAPH <u:g> { <u:s> <u:p> <u:first> ; <u:label> 'a protein kinase' } }");
    assertThat(admin.sendRequest("POST", "/snapshots?name=first").statusCode()).isEqualTo(201);
    String unnamed =
        admin
            .sendText("PUT", "/data?graph=u:g", "text/turtle", "<u:s> <u:p> <u:between> .")
            .headers()
            .firstValue("Nunatak-Snapshot")
            .orElseThrow();
    admin.sendText(
        "PUT",
        "/data?graph=u:g",
        "text/turtle",
        "<u:s> <u:p> <u:second> ; <u:label> 'a protein kinase' .");
    admin.sendRequest("POST", "/snapshots?name=second");
    admin.sendUpdate("DROP GRAPH <u:g>");
    while (admin.sendRequest("GET", "/snapshots").body().contains("\"retainedBytes\":0")) {
      Thread.sleep(100);
    }

    for (int nodeIndex = 0; nodeIndex < 4; nodeIndex++) {
      TestClient reader = CLUSTER.createClient(nodeIndex, "read");
      for (HttpResponse<String> response :
          List.of(
              reader.sendQuery(GRAPH_QUERY, "snapshot=first"),
              reader.sendRequest("GET", "/data?graph=u:g&snapshot=first"),
              reader.sendRequest("GET", "/export?graph=u:g&snapshot=first"),
              reader.sendRequest("GET", "/export?snapshot=first"))) {
        assertThat(response.body()).contains("u:first").doesNotContain("u:between", "u:second");
      }
    }
    assertThat(admin.sendQuery(GRAPH_QUERY, "snapshot=" + unnamed).statusCode()).isEqualTo(410);
    assertResponse(admin, "POST", "/snapshots?name=late&snapshot=" + unnamed, 410, unnamed);
    assertResponse(admin, "GET", "/changes?after=first", 410, "garbage collected");
    assertResponse(admin, "POST", "/check?snapshot=first", 200, "\"problems\":[]");
    assertThat(readDifference(admin, "from=first&to=second"))
        .containsExactlyInAnyOrder(
            "D <u:s> <u:p> <u:first> <u:g> .", "A <u:s> <u:p> <u:second> <u:g> .");
    assertThat(readDifference(admin, "from=second&to=first&graph=u:g"))
        .containsExactlyInAnyOrder(
            "A <u:s> <u:p> <u:first> <u:g> .", "D <u:s> <u:p> <u:second> <u:g> .");
    assertThat(readDifference(admin, "from=second&predicate=u:p"))
        .containsExactly("D <u:s> <u:p> <u:second> <u:g> .");

    assertResponse(admin, "POST", "/revert?all&to=first", 200, "\"addedCount\":2");
    assertThat(readDifference(admin, "from=first")).isEmpty();

    assertResponse(admin, "POST", "/snapshots?name=first", 409, "'first' already belongs");
    assertResponse(admin, "POST", "/snapshots?name=alias&snapshot=first", 201, "alias");
    assertResponse(admin, "DELETE", "/snapshots?name=first", 204, "");
    assertResponse(
        CLUSTER.createClient(3, "read"), "GET", "/export?snapshot=first", 404, "'first'");
    assertResponse(admin, "GET", "/export?snapshot=alias", 200, "u:first");
  }

  @ParameterizedTest
  @CsvSource({
    "read, GET, /sparql?query=ASK%7B%7D&snapshot=absent, 404, absent",
    "read, GET, /diff?from=absent, 404, absent",
    "read, GET, /diff, 400, from",
    "admin, DELETE, /snapshots?name=absent, 404, absent",
    "write, POST, /snapshots?name=2027, 400, invalid snapshot name",
    "write, POST, /snapshots?name=a%20b, 400, invalid snapshot name",
    "write, POST, /snapshots?name=future&snapshot=9007199254740991, 400, newer than",
    "read, POST, /snapshots?name=mine, 403, write role",
    "write, DELETE, /snapshots?name=mine, 403, admin role"
  })
  void refusesARequest(
      String user, String method, String target, int expectedStatus, String expectedText)
      throws Exception {
    assertResponse(CLUSTER.createClient(1, user), method, target, expectedStatus, expectedText);
  }

  private static void assertResponse(
      TestClient client, String method, String target, int expectedStatus, String expectedText)
      throws Exception {
    HttpResponse<String> response = client.sendRequest(method, target);
    assertThat(response.body()).contains(expectedText);
    assertThat(response.statusCode()).as(target).isEqualTo(expectedStatus);
  }

  private static List<String> readDifference(TestClient client, String parameters)
      throws Exception {
    HttpResponse<String> response = client.sendRequest("GET", "/diff?" + parameters);
    assertThat(response.statusCode()).isEqualTo(200);
    return response.body().lines().filter(line -> line.matches("[AD] .*")).toList();
  }
}
