package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.rpc.MutualTls;
import org.nunatak.rpc.NettyTransport;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;
import org.nunatak.server.http.Principal;
import org.nunatak.server.http.Role;
import org.nunatak.server.security.ClusterCredentials;
import org.nunatak.server.settings.ServerSettings;

@Timeout(300)
class SecurityTest {
  private record ExpectedRoute(String method, String path, Role role) {}

  /** Written out, so that a new route or a changed role needs a decision here. */
  private static final Map<Role, List<String>> ROUTES_BY_ROLE =
      Map.of(
          Role.NONE, List.of("GET /", "GET /assets/*", "GET /health", "POST /sign-out"),
          Role.READ,
              List.of(
                  "GET /sparql",
                  "POST /sparql",
                  "GET /data",
                  "GET /data/*",
                  "GET /status",
                  "GET /upgrade",
                  "GET /metrics",
                  "GET /running",
                  "GET /session",
                  "GET /completions",
                  "GET /resource",
                  "POST /cancel",
                  "GET /export",
                  "GET /snapshots",
                  "GET /diff",
                  "GET /changes",
                  "GET /commits"),
          Role.WRITE,
              List.of(
                  "POST /update",
                  "PUT /data",
                  "POST /data",
                  "DELETE /data",
                  "PUT /data/*",
                  "POST /data/*",
                  "DELETE /data/*",
                  "POST /revert",
                  "POST /validate",
                  "POST /undo",
                  "POST /snapshots",
                  "POST /patch",
                  "POST /load/append-part",
                  "POST /load/begin-part",
                  "POST /load/close",
                  "POST /load/compressed-part",
                  "POST /load/compression",
                  "POST /load/end-part",
                  "POST /load/changes",
                  "GET /held",
                  "DELETE /held",
                  "GET /held/changes",
                  "POST /held/check",
                  "POST /held/publish",
                  "POST /load/intern",
                  "POST /load/nodes",
                  "POST /load/open",
                  "POST /load/quads",
                  "POST /load/reserve",
                  "POST /load/part",
                  "POST /load/poll",
                  "POST /load/retract",
                  "POST /load/share",
                  "POST /load/space",
                  "POST /load/snapshot",
                  "POST /load/sort",
                  "POST /load/stage",
                  "POST /load/synchronize",
                  "POST /load/timeline"),
          Role.ADMIN,
              List.of(
                  "POST /init",
                  "POST /standby/follow",
                  "POST /standby/promote",
                  "POST /standby/stop",
                  "GET /roles",
                  "PUT /roles",
                  "DELETE /roles",
                  "GET /shapes",
                  "PUT /shapes",
                  "DELETE /shapes",
                  "POST /decommission",
                  "POST /upgrade/finalize",
                  "GET /check",
                  "POST /check",
                  "DELETE /snapshots",
                  "POST /backup",
                  "GET /jobs",
                  "DELETE /jobs",
                  "GET /backups",
                  "POST /jobs/archive",
                  "POST /jobs/backup",
                  "POST /jobs/export",
                  "POST /jobs/load",
                  "POST /jobs/restore",
                  "POST /jobs/verify",
                  "GET /restore",
                  "POST /restore"));

  @RegisterExtension
  static final ClusterExtension CLUSTER = ClusterExtension.createSecuredCluster(3);

  @Test
  void hasNoRouteWithoutAnExpectedRole() throws Exception {
    TestClient client = CLUSTER.createClient(1);
    String resources = client.sendRequest("GET", "/absent").body().lines().toList().getLast();
    List<String> routes = new ArrayList<>();
    for (String path : Splitter.on(' ').split(resources.replace("resources: ", ""))) {
      String methods =
          client.sendRequest("OPTIONS", path).headers().firstValue("Allow").orElseThrow();
      Splitter.on(", ").split(methods).forEach(method -> routes.add(method + " " + path));
    }

    assertThat(routes)
        .containsExactlyInAnyOrderElementsOf(Iterables.concat(ROUTES_BY_ROLE.values()));
  }

  @Test
  void reportsWhenItsCertificatesExpire() throws Exception {
    assertThat(CLUSTER.createClient(0, "read").sendRequest("GET", "/metrics").body())
        .contains(
            "nunatak_certificate_expiry_timestamp_seconds{certificate=\"node\"}",
            "nunatak_certificate_expiry_timestamp_seconds{certificate=\"authority\"}");
  }

  @Test
  void enforcesTheRoleOfEveryRoute() throws Exception {
    CLUSTER.addUser("restricted", Role.RESTRICTED);
    for (ExpectedRoute route : listRoutes()) {
      for (Role role : Role.values()) {
        TestClient client =
            role == Role.NONE ? CLUSTER.createClient(1) : CLUSTER.createClient(1, role.toString());
        HttpResponse<InputStream> response =
            client
                .client()
                .send(
                    client
                        .createRequest(route.path().replace("*", "page.css"))
                        .method(route.method(), HttpRequest.BodyPublishers.noBody())
                        .build(),
                    HttpResponse.BodyHandlers.ofInputStream());
        response.body().close();
        var status =
            assertThat(response.statusCode()).as("%s %s as %s", route.method(), route.path(), role);
        if (route.path().equals("/sign-out")) {
          // It challenges all but the anonymous credentials.
          status.isEqualTo(401);
        } else if (role.includes(route.role())) {
          status.isNotIn(401, 403).isLessThan(500);
        } else {
          status.isEqualTo(role == Role.NONE ? 401 : 403);
        }
      }
    }
  }

  @Test
  void refusesUpdatesThatAReaderSendsToTheQueryRoute() throws Exception {
    TestClient reader = CLUSTER.createClient(0, "read");
    String update = "INSERT DATA { <urn:refused> <urn:p> 1 }";

    assertThat(reader.sendText("POST", "/sparql", "application/sparql-update", update).statusCode())
        .isEqualTo(403);
    assertThat(
            reader
                .sendText(
                    "POST", "/sparql", "application/x-www-form-urlencoded", "update=" + update)
                .statusCode())
        .isEqualTo(403);
    assertThat(reader.selectRows("SELECT * { <urn:refused> ?p ?o }")).isEmpty();
  }

  @Test
  void acceptsBasicOnlyWithTheUsersOwnToken() throws Exception {
    String token = CLUSTER.readToken("read");

    assertThat(fetchStatusCode(encodeBasic("read:" + token))).isEqualTo(200);
    for (String authorization :
        List.of(
            encodeBasic("admin:" + token),
            encodeBasic(token),
            encodeBasic("read:"),
            "Basic !",
            "Bearer",
            "Bearer " + token + "x",
            token)) {
      assertThat(fetchStatusCode(authorization)).isEqualTo(401);
    }
  }

  @Test
  void reloadsUsersWhileRunning() throws Exception {
    CLUSTER.getCredentials().addUser(new Principal("ada", Role.READ));
    String authorization = "Bearer " + CLUSTER.readToken("ada");
    while (fetchStatusCode(authorization) != 200) {
      Thread.sleep(50);
    }

    CLUSTER.getCredentials().removeUser("ada");
    while (fetchStatusCode(authorization) == 200) {
      Thread.sleep(50);
    }
    assertThat(fetchStatusCode(authorization)).isEqualTo(401);
  }

  @Test
  void keepsTheIdempotencyKeysOfUsersApart() throws Exception {
    for (String user : List.of("write", "admin")) {
      CLUSTER
          .createClient(0, user)
          .withHeaders("Idempotency-Key", "1")
          .sendUpdate("INSERT DATA { <urn:keys> <urn:user> '" + user + "' }");
    }

    assertThat(CLUSTER.createClient(2, "read").selectRows("SELECT ?o { <urn:keys> ?p ?o }"))
        .containsExactlyInAnyOrder("write", "admin");
  }

  @Test
  void storesNoTokenOnNodesAndKeepsFilesPrivate() throws IOException {
    try (Stream<Path> files = Files.walk(CLUSTER.getCredentials().directory())) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .isEqualTo("rw-------");
        if (!file.endsWith("admin.token")) {
          assertThat(file).content().doesNotContain(CLUSTER.readToken("admin"));
        }
      }
    }
  }

  @Test
  void acceptsOnlyThisClustersCertificateOnTheInternalPort(@TempDir Path directory)
      throws Exception {
    ClusterCredentials foreign = new ClusterCredentials(directory);
    foreign.createCredentials(List.of());
    // The foreign node trusts this cluster, so that only the cluster's own check can refuse it.
    Files.copy(
        CLUSTER.getCredentials().getCaFile(),
        foreign.getNodeCredentials().getCaFile(),
        StandardCopyOption.REPLACE_EXISTING);

    assertThat(callInternalPort(CLUSTER.getCredentials().getNodeCredentials().readMutualTls()))
        .isTrue();
    assertThat(callInternalPort(foreign.getNodeCredentials().readMutualTls())).isFalse();
    assertThat(callInternalPort(null)).isFalse();
  }

  private static boolean callInternalPort(@Nullable MutualTls tls) {
    RpcMethod<Empty, Empty> method =
        RpcMethod.of("test.ping." + UUID.randomUUID(), Empty.class, Empty.class);
    CLUSTER
        .getCluster()
        .getNode(0)
        .getGateway()
        .getTransport()
        .register(method, Runnable::run, CompletableFuture::completedFuture);
    int port =
        URI.create(CLUSTER.getCluster().getUrl(0)).getPort() + ServerSettings.INTERNAL_PORT_OFFSET;
    try (NettyTransport transport =
        new NettyTransport(NettyTransport.Options.of("127.0.0.1", 0).withTls(tls))) {
      return transport
          .call(
              new Peer(Peer.ANY_NODE, "127.0.0.1", port),
              method,
              Empty.INSTANCE,
              Duration.ofSeconds(30))
          .handle((_, failure) -> failure == null)
          .join();
    }
  }

  private static List<ExpectedRoute> listRoutes() {
    List<ExpectedRoute> routes = new ArrayList<>();
    for (Role role : Role.values()) {
      for (String route : ROUTES_BY_ROLE.getOrDefault(role, List.of())) {
        List<String> words = Splitter.on(' ').splitToList(route);
        routes.add(new ExpectedRoute(words.getFirst(), words.getLast(), role));
      }
    }
    return routes;
  }

  private static int fetchStatusCode(String authorization) throws Exception {
    return CLUSTER
        .createClient(0)
        .withHeaders("Authorization", authorization)
        .sendRequest("GET", "/status")
        .statusCode();
  }

  private static String encodeBasic(String text) {
    return "Basic " + Base64.getEncoder().encodeToString(text.getBytes(StandardCharsets.UTF_8));
  }
}
