package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.load.protocol.LoadMethods.GroupLoad;
import org.nunatak.load.protocol.LoadMethods.GroupState;
import org.nunatak.load.protocol.LoadMethods.MemberState;
import org.nunatak.load.protocol.LoadMethods.Membership;
import org.nunatak.load.protocol.LoadMethods.Samples;
import org.nunatak.load.protocol.LoadMethods.SealedQuads;
import org.nunatak.load.protocol.LoadMethods.StagedData;
import org.nunatak.load.protocol.RequestFrames;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.server.http.Role;
import org.slf4j.LoggerFactory;

/** Replayed and exchanged load messages of restricted users, over HTTPS. */
@Timeout(180)
class RestrictedLoaderTest {
  private static final String GRAPH = "urn:own:1";
  private static final Samples NO_SAMPLES = new Samples(List.of(), List.of());

  @RegisterExtension
  static final ClusterExtension CLUSTER = ClusterExtension.createSecuredCluster(3);

  private static TestClient admin;
  private static Loader ada;
  private static Loader bob;

  @BeforeAll
  static void addUsers() throws Exception {
    CLUSTER.addUser("ada", Role.RESTRICTED);
    CLUSTER.addUser("bob", Role.RESTRICTED);
    admin = CLUSTER.createClient(0, "admin");
    ada = new Loader(CLUSTER.createClient(1, "ada"));
    bob = new Loader(CLUSTER.createClient(1, "bob"));
  }

  @BeforeEach
  void resetStore() throws Exception {
    grantWrites(admin, "urn:own:*");
    assertThat(admin.sendUpdate("DROP ALL").statusCode()).isEqualTo(204);
  }

  @Test
  void refusesTheMessagesOfAnotherUserWithEqualGrants() throws Exception {
    grantWrites(admin, "default");
    SealedQuads quads = ada.sealQuads("_:a <urn:p> 1 .");
    assertThatThrownBy(() -> bob.addQuads(quads)).hasMessageStartingWith("403");

    grantWrites(admin, GRAPH);
    long sessionId = ada.sendDocument("<urn:s> <urn:p> 1 .");
    Samples samples = ada.call(LoadMethods.SORT_SESSION, sessionId);
    GroupLoad load = ada.beginLoad("swap", 1, samples);
    StagedData data = ada.stageSession(sessionId, load);

    assertThatThrownBy(() -> bob.beginLoad("swap", 1, samples)).hasMessageStartingWith("403");
    assertThatThrownBy(() -> bob.publishLoad("swap", load, data)).hasMessageStartingWith("403");
    assertThatThrownBy(() -> bob.publishLoad("swap", bob.beginLoad("swap", 1, NO_SAMPLES), data))
        .hasMessageStartingWith("403");
    assertThatThrownBy(() -> bob.call(LoadMethods.SORT_SESSION, sessionId))
        .hasMessageContaining("has expired");
    assertThatThrownBy(() -> ada.addQuads(new SealedQuads(samples.sealedSamples().getFirst())))
        .hasMessageStartingWith("403");
    assertThat(readObjects()).isEmpty();
  }

  @Test
  void aReplayedPublicationCommitsNothingAfterALeaderChangeAndARestart() throws Exception {
    GroupLoad load = ada.beginLoad("replay", 1, NO_SAMPLES);
    StagedData data = ada.stageSession(ada.sendDocument("<urn:s> <urn:p> 1 ."), load);
    long timestamp = ada.publishLoad("replay", load, data, data).timestamp();
    assertThat(readObjects()).containsExactly("1");
    admin.sendUpdate("DROP ALL");

    for (int[] nodeIndexes : new int[][] {{}, {0}, {1}, {2}, {0, 1, 2}}) {
      for (int nodeIndex : nodeIndexes) {
        CLUSTER.getCluster().stopNode(nodeIndex);
      }
      CLUSTER.getCluster().startNodes(nodeIndexes);
      String groupName = "replay " + Arrays.toString(nodeIndexes);
      assertThat(ada.publishLoad(groupName, load, data).timestamp()).isEqualTo(timestamp);
      assertThat(readObjects()).isEmpty();
    }
  }

  @Test
  void aSessionWhoseReceiptsAreWithheldChangesNothing() throws Exception {
    admin.sendUpdate("INSERT DATA { GRAPH <%s> { <urn:s> <urn:p> 1 } }".formatted(GRAPH));
    GroupLoad load = ada.beginLoad("withheld", 1, NO_SAMPLES);
    long withheldSessionId = ada.sendDocument("<urn:s> <urn:p> 2 .");
    ada.retractGraph(
        withheldSessionId, ada.call(LoadMethods.INTERN_GRAPH, new LoadMethods.GraphName(GRAPH)));
    ada.stageSession(withheldSessionId, load);

    ada.publishLoad(
        "withheld", load, ada.stageSession(ada.sendDocument("<urn:s> <urn:p> 3 ."), load));

    assertThat(readObjects()).containsExactly("1", "3");
  }

  @Test
  void aReportWithoutItsLoadPublishesNothingAfterARevocation() throws Exception {
    GroupLoad load = ada.beginLoad("revoked", 2, NO_SAMPLES);
    StagedData data = ada.stageSession(ada.sendDocument("<urn:s> <urn:p> 1 ."), load);
    ada.reportStaging(new Membership("revoked", 0, 2), load, data);
    grantWrites(admin, "urn:other");

    assertThatThrownBy(() -> ada.reportStaging(new Membership("revoked", 1, 2), null))
        .hasMessageStartingWith("400");
    assertThatThrownBy(() -> ada.reportStaging(new Membership("revoked", 1, 2), load))
        .hasMessageStartingWith("403");
    assertThat(readObjects()).isEmpty();
  }

  @Test
  void refusesTheMessagesOfAnotherClusterWithTheSameCredentials(@TempDir Path directory)
      throws Exception {
    String credentials = CLUSTER.getCredentials().getNodeCredentials().directory().toString();
    try (EmbeddedCluster other =
        EmbeddedCluster.start(directory, 1, Map.of("credentials", credentials))) {
      grantWrites(
          new TestClient(admin.client(), other.getUrl(0), admin.commonHeaders()), "default");
      grantWrites(admin, "default");
      Loader otherLoader =
          new Loader(new TestClient(admin.client(), other.getUrl(0), ada.client.commonHeaders()));
      SealedQuads quads = otherLoader.sealQuads("_:a <urn:p> 'a minted literal' .");
      GroupLoad load = otherLoader.beginLoad("foreign", 1, NO_SAMPLES);

      assertThatThrownBy(() -> ada.addQuads(quads)).hasMessageStartingWith("403");
      assertThatThrownBy(() -> ada.publishLoad("foreign", load)).hasMessageStartingWith("403");
    }
  }

  @Test
  void refusesKeySamplesInPlaintext() throws Exception {
    Loader unrestricted = new Loader(admin);
    Samples samples =
        unrestricted.call(
            LoadMethods.SORT_SESSION, unrestricted.sendDocument("<urn:s> <urn:p> 1 ."));

    assertThatThrownBy(() -> ada.beginLoad("plaintext", 1, samples)).hasMessageStartingWith("403");
  }

  @Test
  void refusesASecondReportWithOtherSessions() throws Exception {
    GroupLoad load = ada.beginLoad("altered", 1, NO_SAMPLES);
    StagedData first = ada.stageSession(ada.sendDocument("<urn:s> <urn:p> 1 ."), load);
    StagedData second = ada.stageSession(ada.sendDocument("<urn:s> <urn:p> 2 ."), load);
    // This seals the load, which then waits for one more report.
    ada.reportStaging(new Membership("altered", 0, 1), load, first);
    Thread.sleep(2000);

    GroupState outcome =
        new Loader(CLUSTER.createClient(2, "ada")).publishLoad("altered", load, first, second);

    assertThat(outcome.failure()).isNotNull();
    assertThat(outcome.failure().message()).contains("already reported with other staged data");
    assertThat(readObjects()).isEmpty();
  }

  @Test
  void commitsAJoinedLoadOnlyAfterAFurtherReportOfEveryShard() throws Exception {
    grantWrites(admin, "*");
    GroupLoad load = ada.beginLoad("joined", 2, NO_SAMPLES);
    StagedData data = ada.stageSession(ada.sendDocument("<urn:s> <urn:p> 1 ."), load);
    Membership first = new Membership("joined", 0, 2);
    Membership second = new Membership("joined", 1, 2);
    Loader other = new Loader(admin);
    ada.reportStaging(first, load, data);
    grantWrites(admin, "urn:other");

    for (int round = 0; round < 3; round++) {
      assertThat(other.reportStaging(second, load).timestamp()).isZero();
      assertThatThrownBy(() -> ada.reportStaging(first, load, data)).hasMessageStartingWith("403");
    }
    assertThat(readObjects()).isEmpty();

    grantWrites(admin, "*");
    while (ada.reportStaging(first, load, data).timestamp() == 0) {
      assertThat(other.reportStaging(second, load).failure()).isNull();
    }
    assertThat(readObjects()).containsExactly("1");
  }

  @Test
  void logsWhatALoadChangedAndNotWhatItsLoaderClaims() throws Exception {
    admin.sendUpdate("INSERT DATA { GRAPH <%s> { <urn:s> <urn:p> 1 } }".formatted(GRAPH));
    GroupLoad load = ada.beginLoad("audited", 1, NO_SAMPLES);
    long sessionId = ada.sendDocument("<urn:s> <urn:p> 2, [] .");
    long graphId = ada.call(LoadMethods.INTERN_GRAPH, new LoadMethods.GraphName(GRAPH));
    ada.retractGraph(sessionId, graphId);
    StagedData data = ada.stageSession(sessionId, load);
    var claim =
        new LoadMethods.InputSummary(
            new long[] {graphId},
            7,
            0,
            new LoadMethods.ReplacedGraph("urn:other", graphId),
            false,
            0);
    MemberState report =
        new MemberState(
            new Membership("audited", 0, 1),
            0,
            2,
            false,
            claim,
            null,
            load,
            List.of(data, data),
            null,
            null,
            "",
            null);
    ListAppender<ILoggingEvent> appender = new ListAppender<>();
    appender.start();
    Logger logger = (Logger) LoggerFactory.getLogger("org.nunatak.audit");
    Level level = logger.getLevel();
    logger.setLevel(Level.INFO);
    logger.addAppender(appender);
    try {
      GroupState group;
      do {
        group = ada.call(LoadMethods.SYNCHRONIZE, report);
        assertThat(group.failure()).isNull();
      } while (group.timestamp() == 0);
      ada.publishLoad("replayed", load, data);
    } finally {
      logger.detachAppender(appender);
      logger.setLevel(level);
    }

    // The statement with a blank node went back to the loader, which has not added it.
    assertThat(readObjects()).containsExactly("2");
    assertThat(
            appender.list.stream()
                .flatMap(event -> event.getKeyValuePairs().stream())
                .map(pair -> pair.key + "=" + pair.value))
        .contains("statements=1", "skipped_lines=0", "cleared_graphs=" + GRAPH)
        .containsOnlyOnce("action=load", "action=load-outcome");
  }

  private static List<String> readObjects() throws Exception {
    return admin.selectRows("SELECT ?o { GRAPH ?g { ?s ?p ?o } } ORDER BY ?o");
  }

  private static void grantWrites(TestClient client, String graphs) throws Exception {
    String role = "{\"users\": [\"ada\", \"bob\"], \"write\": [\"%s\"]}".formatted(graphs);
    HttpResponse<String> response =
        client.sendText("PUT", "/roles?name=team", "application/json", role);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(204);
  }

  /** Sends load messages. A refusal is an {@link IOException} that starts with its status. */
  private record Loader(TestClient client) {
    long openSession() throws Exception {
      return call(LoadMethods.OPEN_SESSION, 1L).sessionId();
    }

    /** Returns a new session that has parsed {@code turtle} into {@link #GRAPH}. */
    long sendDocument(String turtle) throws Exception {
      long sessionId = openSession();
      sendPart(sessionId, GRAPH, turtle);
      return sessionId;
    }

    /** Returns the quads with blank nodes of {@code turtle}, in the default graph. */
    SealedQuads sealQuads(String turtle) throws Exception {
      return sendPart(openSession(), null, turtle).blankQuads().batches().getFirst();
    }

    private LoadMethods.PartResult sendPart(long sessionId, String graph, String turtle)
        throws Exception {
      RdfSource source =
          new RdfSource("input", RdfFormat.TURTLE, null, graph, "0a", 0, 0, List.of());
      return call(
          LoadMethods.SEND_PART, new LoadMethods.Part(sessionId, source, false, true), turtle);
    }

    void addQuads(SealedQuads quads) throws Exception {
      call(LoadMethods.ADD_QUADS, new LoadMethods.QuadAddition(openSession(), quads, false));
    }

    void retractGraph(long sessionId, long graphId) throws Exception {
      call(
          LoadMethods.RETRACT_GRAPHS,
          new LoadMethods.GraphRetraction(sessionId, new long[] {graphId}, 0));
    }

    StagedData stageSession(long sessionId, GroupLoad load) throws Exception {
      return call(LoadMethods.STAGE_SESSION, new LoadMethods.Staging(sessionId, load));
    }

    GroupLoad beginLoad(String groupName, int shardCount, Samples samples) throws Exception {
      for (int index = 0; ; index = (index + 1) % shardCount) {
        Membership membership = new Membership(groupName, index, shardCount);
        GroupState group =
            call(
                LoadMethods.SYNCHRONIZE,
                new MemberState(
                    membership, index, 1, false, null, samples, null, null, null, null, "", null));
        assertThat(group.failure()).isNull();
        if (group.load() != null) {
          return group.load();
        }
      }
    }

    GroupState reportStaging(Membership membership, GroupLoad load, StagedData... data)
        throws Exception {
      return call(
          LoadMethods.SYNCHRONIZE,
          new MemberState(
              membership,
              membership.index(),
              2,
              false,
              null,
              null,
              load,
              List.of(data),
              null,
              null,
              "",
              null));
    }

    GroupState publishLoad(String groupName, GroupLoad load, StagedData... data) throws Exception {
      while (true) {
        GroupState group = reportStaging(new Membership(groupName, 0, 1), load, data);
        if (group.timestamp() != 0 || group.failure() != null) {
          return group;
        }
      }
    }

    <Q, R> R call(RpcMethod<Q, R> method, Q request) throws Exception {
      return call(method, request, "");
    }

    private <Q, R> R call(RpcMethod<Q, R> method, Q request, String attachment) throws Exception {
      ByteArrayOutputStream body = new ByteArrayOutputStream();
      RequestFrames.writeRequest(body, method, request);
      body.write(attachment.getBytes(StandardCharsets.UTF_8));
      HttpRequest httpRequest =
          client
              .createRequest(LoadRoutes.PATH_PREFIX + method.name())
              .header("Content-Type", LoadRoutes.MEDIA_TYPE)
              .POST(HttpRequest.BodyPublishers.ofByteArray(body.toByteArray()))
              .build();
      HttpResponse<byte[]> response =
          client.client().send(httpRequest, HttpResponse.BodyHandlers.ofByteArray());
      if (response.statusCode() != 200) {
        throw new IOException(
            response.statusCode() + " " + new String(response.body(), StandardCharsets.UTF_8));
      }
      return method.responseCodec().decode(response.body());
    }
  }
}
