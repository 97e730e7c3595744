package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.sys.JenaSystem;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.access.RuleSource;
import org.nunatak.node.LocalCluster;
import org.nunatak.protocol.AccessRules;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.server.files.DataDirectory;
import org.nunatak.server.http.AccessPolicy;
import org.nunatak.server.http.ConnectionTimeouts;
import org.nunatak.server.http.GrantAuthorizer;
import org.nunatak.server.http.HttpDispatcher;
import org.nunatak.server.http.HttpListener;
import org.nunatak.server.http.Principal;
import org.nunatak.server.http.Role;
import org.nunatak.server.http.Routes;
import org.nunatak.server.monitoring.RunningRequests;
import org.nunatak.server.security.RoleDefinition;
import org.nunatak.server.settings.Ports;
import org.nunatak.server.settings.ServerSettings;

/** Queries a node whose applied rules grant {@code urn:old}, which the current rules do not. */
@Timeout(120)
class GrantPredictionTest {
  private static final Closer CLOSER = Closer.create();
  private static final Routes ROUTES = new Routes();
  private static final int LARGE_ROW_COUNT = 20_000;

  @TempDir static Path directory;
  private static TestClient client;
  private static ServerSocketChannel remoteEndpoint;

  /** Confirms its rules only after a prediction has been made. */
  private record LaggingSource(
      CompletableFuture<Void> prediction, Supplier<AccessRules> currentRules)
      implements RuleSource {
    @Override
    public CompletableFuture<AccessRules> requestRules(long ticket, Duration timeout) {
      return prediction.thenApplyAsync(
          _ -> currentRules.get(), CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS));
    }

    @Override
    public CompletableFuture<AccessRules> requestRulesAt(long snapshot, Duration timeout) {
      return CompletableFuture.completedFuture(getLocalRules());
    }

    @Override
    public AccessRules getLocalRules() {
      prediction.complete(null);
      return createRules(1, "urn:old");
    }
  }

  @BeforeAll
  static void startNode() throws Exception {
    JenaSystem.init();
    remoteEndpoint = CLOSER.register(ServerSocketChannel.open());
    remoteEndpoint
        .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
        .configureBlocking(false);
    LocalCluster cluster = LocalCluster.start(directory.resolve("nodes"), 1);
    CLOSER.register(cluster::close);
    cluster.waitUntilSettled();
    ServerSettings settings =
        ServerSettings.parseValues(
            Map.of(
                "data-dir",
                directory.resolve("server").toString(),
                "allowed-remote-hosts",
                getRemoteAddress()));
    DataDirectory dataDirectory = new DataDirectory(settings.getDataDirectory());
    CLOSER.register(dataDirectory::close);
    CLOSER.register(
        new DataServices(
                cluster.getNode(0),
                settings.shared,
                dataDirectory,
                new byte[0],
                new RunningRequests(null),
                new SimpleMeterRegistry(),
                ROUTES)
            ::close);
    AccessPolicy policy =
        new AccessPolicy(
            token -> CompletableFuture.completedFuture(new Principal("ada", Role.valueOf(token))),
            Role.NONE,
            Set.of(),
            Set.of());
    HttpDispatcher dispatcher =
        new HttpDispatcher(policy, 16, cluster.getGateway(0).getMemory(), (_, _) -> {});
    dispatcher.setRoutes(ROUTES);
    int port = Ports.findFreeBasePort(1);
    HttpListener listener =
        new HttpListener(
            "127.0.0.1",
            port,
            1,
            null,
            new ConnectionTimeouts(Duration.ofMinutes(1), Duration.ofMinutes(1)),
            dispatcher);
    CLOSER.register(() -> listener.stop(Duration.ZERO));
    TestClient anonymous = new TestClient("http://127.0.0.1:" + port);
    client = anonymous.withHeaders("Authorization", "Bearer RESTRICTED");
    for (String graph : List.of("urn:old", "urn:new")) {
      anonymous
          .withHeaders("Authorization", "Bearer WRITE")
          .sendUpdate(
              IntStream.range(0, 200)
                  .mapToObj(row -> "<%s:row:%d>".formatted(graph, row))
                  .collect(
                      Collectors.joining(
                          ",", "INSERT DATA { GRAPH <" + graph + "> { <urn:s> <urn:p> ", "} }")));
    }
  }

  @AfterAll
  static void stopNode() throws IOException {
    CLOSER.close();
  }

  /** The results take one write, and several chunks. */
  @ParameterizedTest
  @ValueSource(ints = {1, LARGE_ROW_COUNT})
  void answersUnderTheCurrentRules(int rowCount) throws Exception {
    setCurrentRules(() -> createRules(2, "urn:new"));

    assertThat(client.selectRows(createQuery(rowCount)))
        .hasSize(rowCount)
        .allMatch(row -> row.startsWith("urn:new"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, LARGE_ROW_COUNT})
  void sendsNoResultWithoutAConfirmedGrant(int rowCount) throws Exception {
    setCurrentRules(() -> new AccessRules(2, List.of()));
    assertThat(client.sendQuery(createQuery(rowCount)).statusCode()).isEqualTo(403);

    setCurrentRules(() -> {
      throw new StoreException(StoreException.Code.TIMEOUT, "no voter answers");
    });
    assertThat(client.sendQuery(createQuery(rowCount)).statusCode()).isEqualTo(503);
  }

  @Test
  void callsNoServiceWithoutAConfirmedGrant() throws Exception {
    setCurrentRules(() -> new AccessRules(2, List.of()));
    String query =
        "SELECT * { GRAPH ?g { ?s ?p ?o } SERVICE <http://%s/> { ?o ?q ?r } }"
            .formatted(getRemoteAddress());

    assertThat(client.sendQuery(query, "timeout=5").statusCode()).isEqualTo(403);
    assertThat(remoteEndpoint.accept()).isNull();
  }

  private static String getRemoteAddress() {
    return "127.0.0.1:" + remoteEndpoint.socket().getLocalPort();
  }

  private static String createQuery(int rowCount) {
    return "SELECT ?a ?b { GRAPH ?g { ?s ?p ?a, ?b } } LIMIT " + rowCount;
  }

  private static void setCurrentRules(Supplier<AccessRules> rules) {
    ROUTES.setGrantAuthorizer(
        new GrantAuthorizer(
            new LaggingSource(new CompletableFuture<>(), rules), NodeMemory.getStandalone()));
  }

  private static AccessRules createRules(long revision, String graphIri) {
    return new AccessRules(
        revision,
        List.of(
            new RoleDefinition(
                    List.of("ada"), List.of(), List.of(graphIri), List.of(), false, false)
                .createRole("team")));
  }
}
