package org.nunatak.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.server.http.Json;
import org.nunatak.server.http.Role;
import org.nunatak.server.monitoring.StatusReport;

/** Revokes the rights of requests that have already been authorized. */
@Timeout(300)
class RevocationTest {
  private static final int BATCH_COUNT = 4;
  private static final String TRIPLE = "<urn:s> <urn:p> 2 .";

  /** The routes that answer without waiting for a body. Any other is held open by its body. */
  private static final Set<String> IMMEDIATE_ROUTES =
      Set.of("POST /cancel", "POST /decommission", "POST /upgrade/finalize", "POST /init");

  /** What a route needs in order to read its body. */
  private static final Map<String, Input> INPUTS =
      Map.of(
          "POST /sparql",
          new Input("", "application/sparql-query", "ASK {}"),
          "POST /update",
          new Input("", "application/sparql-update", "DROP ALL"),
          "POST /patch",
          new Input("", "application/rdf-patch", "A " + TRIPLE),
          "PUT /data",
          new Input("?graph=urn:g", "text/turtle", TRIPLE),
          "POST /data",
          new Input("?graph=urn:g", "text/turtle", TRIPLE),
          "PUT /data/g",
          new Input("", "text/turtle", TRIPLE),
          "POST /data/g",
          new Input("", "text/turtle", TRIPLE),
          "PUT /roles",
          new Input("?name=late", "application/json", "{}"),
          "POST /jobs/load",
          new Input("?location=/input", "application/sparql-query", "ASK {}"),
          "POST /restore",
          new Input("?backup-timestamp=1&graph=urn:g", "application/octet-stream", ""));

  private record Input(String queryString, String mediaType, String body) {}

  @RegisterExtension
  static final ClusterExtension CLUSTER = ClusterExtension.createSecuredCluster(1);

  private TestClient admin;

  @BeforeEach
  void createUser() throws Exception {
    admin = CLUSTER.createClient(0, "admin");
    CLUSTER.addUser("ada", Role.RESTRICTED);
    setRole("{\"users\": [\"ada\"], \"admin\": true}");
    admin.sendUpdate("DROP ALL; INSERT DATA { GRAPH <urn:g> { <urn:s> <urn:p> 1 } }");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAHeldRequestOnEveryRoute(boolean removesUser) throws Exception {
    List<String> routes = listProtectedRoutes();
    assertThat(routes).contains("GET /export", "DELETE /roles", "POST /load/synchronize");
    // The node lacks the memory to hold all requests at once.
    for (int batchIndex = 0; batchIndex < BATCH_COUNT; batchIndex++) {
      createUser();
      assertRefused(
          IntStream.iterate(
                  batchIndex, index -> index < routes.size(), index -> index + BATCH_COUNT)
              .mapToObj(routes::get)
              .toList(),
          removesUser);
    }
  }

  private void assertRefused(List<String> routes, boolean removesUser) throws Exception {
    if (removesUser) {
      CLUSTER.addUser("ada", Role.ADMIN);
    }
    Map<String, HeldRequest> requests = new TreeMap<>();
    for (String route : routes) {
      if (IMMEDIATE_ROUTES.contains(route)) {
        assertThat(new HeldRequest(route).finishWithoutBody()).as(route).isNotIn(401, 403);
      } else {
        requests.put(route, new HeldRequest(route));
      }
    }

    // A handler that started only after the revocation would be refused for that reason.
    Thread.sleep(1000);

    if (removesUser) {
      removeUser();
    } else {
      removeRole();
    }

    Map<String, Integer> statuses = new TreeMap<>();
    for (Map.Entry<String, HeldRequest> entry : requests.entrySet()) {
      statuses.put(entry.getKey(), entry.getValue().finish());
    }
    statuses.values().removeIf(status -> status == (removesUser ? 401 : 403));
    assertThat(statuses).isEmpty();
    assertUnchanged();
  }

  @Test
  void refusesALargeUploadWhoseRoleIsRemovedAfterItsBody() throws Exception {
    admin.sendUpdate(
        "PREFIX sh: <http://www.w3.org/ns/shacl#> INSERT DATA { GRAPH <urn:shapes> { <urn:shape> sh:targetSubjectsOf <urn:q>; sh:property [ sh:path <urn:q>; sh:maxCount 1 ] } }");
    assertThat(admin.sendRequest("PUT", "/shapes?shapes=urn:shapes&graph=urn:g").statusCode())
        .isEqualTo(204);
    String triples =
        IntStream.range(0, 400_000)
            .mapToObj("<urn:s%d> <urn:q> 1 ."::formatted)
            .collect(Collectors.joining("\n"));
    CompletableFuture<Integer> status = new CompletableFuture<>();
    TestClient ada = CLUSTER.createClient(0, "ada");
    Thread.startVirtualThread(() -> {
      try {
        status.complete(
            ada.sendText("POST", "/data?graph=urn:g", "text/turtle", triples).statusCode());
      } catch (Exception failure) {
        status.completeExceptionally(failure);
      }
    });
    // The load opens after the whole body has been read.
    while (!status.isDone() && fetchStatus().loads().stream().allMatch(load -> load.id() == 0)) {
      Thread.sleep(1);
    }
    removeRole();

    assertThat(status.join()).isEqualTo(403);
    assertUnchanged();
    admin.sendRequest("DELETE", "/shapes?shapes=urn:shapes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "otherGraph", "readRole"})
  void aRetryAfterARevocationGets403OnlyIfItsKeyIsUnused(String remainingRights) throws Exception {
    Map<String, Input> writes =
        Map.of(
            "POST /sparql",
                new Input("", "application/sparql-update", "INSERT DATA { %s }".formatted(TRIPLE)),
            "POST /update",
                new Input("", "application/sparql-update", "INSERT { <urn:s> <urn:p> 3 } WHERE {}"),
            "POST /patch", new Input("", "application/rdf-patch", "A <urn:s> <urn:p> <urn:o> ."),
            "PUT /data", INPUTS.get("PUT /data"),
            "POST /data", INPUTS.get("POST /data"));
    for (Map.Entry<String, Input> write : writes.entrySet()) {
      assertThat(sendKeyedWrite("ada", remainingRights, write).statusCode()).isBetween(200, 204);
    }

    switch (remainingRights) {
      case "none" -> removeRole();
      case "otherGraph" -> setRole("{\"users\": [\"ada\"], \"write\": [\"urn:other\"]}");
      default -> CLUSTER.addUser("ada", Role.READ);
    }
    CLUSTER.addUser("eve", Role.RESTRICTED);
    admin.sendUpdate("DROP ALL; INSERT DATA { GRAPH <urn:g> { <urn:s> <urn:p> 1 } }");

    for (Map.Entry<String, Input> write : writes.entrySet()) {
      HttpResponse<String> retry = sendKeyedWrite("ada", remainingRights, write);
      // A user who may write some graph gets the first outcome of a patch, which is not parsed
      // again.
      boolean getsOutcome =
          remainingRights.equals("otherGraph") && write.getKey().equals("POST /patch");
      assertThat(retry.statusCode())
          .as("%s: %s", write.getKey(), retry.body())
          .isEqualTo(getsOutcome ? 204 : 504);
      assertThat(retry.headers().firstValue("Nunatak-Snapshot").isPresent()).isEqualTo(getsOutcome);
      assertThat(sendKeyedWrite("ada", "unused", write).statusCode()).isEqualTo(403);
      assertThat(sendKeyedWrite("eve", remainingRights, write).statusCode()).isEqualTo(403);
    }
    assertUnchanged();
  }

  private static HttpResponse<String> sendKeyedWrite(
      String userName, String keyPrefix, Map.Entry<String, Input> write) throws Exception {
    List<String> methodAndPath = Splitter.on(' ').splitToList(write.getKey());
    Input input = write.getValue();
    return CLUSTER
        .createClient(0, userName)
        .withHeaders("Idempotency-Key", keyPrefix + write.getKey())
        .sendText(
            methodAndPath.get(0),
            methodAndPath.get(1) + input.queryString,
            input.mediaType,
            input.body);
  }

  @Test
  void listsTheOwnRequestBehindManyOlderOnesOfAnotherUser() throws Exception {
    List<HeldRequest> requests = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      requests.add(new HeldRequest("POST /data", "admin"));
    }
    Thread.sleep(500);
    requests.add(new HeldRequest("POST /data", "ada"));
    long endNanos = System.nanoTime() + 20_000_000_000L;
    while (!fetchStatus().queries().stream().anyMatch(request -> request.user().equals("ada"))) {
      assertThat(System.nanoTime()).as("the request of ada is listed in time").isLessThan(endNanos);
      Thread.sleep(10);
    }
    for (HeldRequest request : requests) {
      request.finish();
    }
  }

  /** Asks the node for its routes, so that a new one is included. */
  private List<String> listProtectedRoutes() throws Exception {
    String listing = admin.sendRequest("GET", "/absent").body();
    List<String> routes = new ArrayList<>();
    for (String pattern :
        Splitter.on(' ').split(listing.substring(listing.indexOf("resources: ") + 11).strip())) {
      String path = pattern.replace("*", "g");
      HttpResponse<String> options = admin.sendRequest("OPTIONS", path);
      for (String method :
          Splitter.on(", ").split(options.headers().firstValue("Allow").orElseThrow())) {
        // Signing out is a 401 for everybody.
        if (!path.equals("/sign-out")
            && CLUSTER.createClient(0).sendRequest(method, path).statusCode() == 401) {
          routes.add(method + " " + path);
        }
      }
    }
    return routes;
  }

  private StatusReport fetchStatus() throws Exception {
    return Json.MAPPER.readValue(admin.sendRequest("GET", "/status").body(), StatusReport.class);
  }

  private void setRole(String definition) throws Exception {
    assertThat(
            admin.sendText("PUT", "/roles?name=team", "application/json", definition).statusCode())
        .isEqualTo(204);
  }

  private void removeRole() throws Exception {
    assertThat(admin.sendRequest("DELETE", "/roles?name=team").statusCode()).isEqualTo(204);
  }

  private static void removeUser() throws Exception {
    TestClient ada = CLUSTER.createClient(0, "ada");
    CLUSTER.getCredentials().removeUser("ada");
    while (ada.sendRequest("GET", "/session").statusCode() != 401) {
      Thread.sleep(20);
    }
  }

  private void assertUnchanged() throws Exception {
    assertThat(
            admin.selectRows(
                "SELECT ?o { GRAPH ?g { ?s ?p ?o } FILTER(?g != <urn:shapes>) } LIMIT 2"))
        .containsExactly("1");
  }

  /** A request whose headers have been sent, and none of its chunked body. */
  private static final class HeldRequest {
    private final Socket socket;
    private final Input input;

    HeldRequest(String route) throws Exception {
      this(route, "ada");
    }

    HeldRequest(String route, String userName) throws Exception {
      URI url = URI.create(CLUSTER.getCluster().getUrl(0));
      socket =
          CLUSTER
              .createClient(0)
              .client()
              .sslContext()
              .getSocketFactory()
              .createSocket(url.getHost(), url.getPort());
      socket.setSoTimeout(30_000);
      input = INPUTS.getOrDefault(route, new Input("", "text/plain", ""));
      sendText(
          "%s%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\nTransfer-Encoding: chunked\r\n\r\n"
              .formatted(route, input.queryString, CLUSTER.readToken(userName), input.mediaType));
    }

    /** Sends the body, and returns the status. */
    int finish() throws IOException {
      if (!input.body.isEmpty()) {
        sendText("%x\r\n%s\r\n".formatted(input.body.length(), input.body));
      }
      sendText("0\r\n\r\n");
      return finishWithoutBody();
    }

    int finishWithoutBody() throws IOException {
      try (BufferedReader reader =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))) {
        return Integer.parseInt(Splitter.on(' ').splitToList(reader.readLine()).get(1));
      }
    }

    private void sendText(String text) throws IOException {
      socket.getOutputStream().write(text.getBytes(UTF_8));
    }
  }
}
