package org.nunatak.load.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.load.TestCluster;
import org.nunatak.load.parse.RdfFormat;
import org.nunatak.load.parse.RdfSource;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.load.protocol.LoadMethods.GroupLoad;
import org.nunatak.load.protocol.LoadMethods.GroupState;
import org.nunatak.load.protocol.LoadMethods.MemberState;
import org.nunatak.load.protocol.LoadMethods.Membership;
import org.nunatak.load.protocol.LoadMethods.Samples;
import org.nunatak.load.protocol.LoadMethods.StagedData;
import org.nunatak.load.protocol.RequestFrames;
import org.nunatak.protocol.GraphScope;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;

/** Messages that the load command never sends, from a user who may write only one graph. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoadMessageTest {
  private static final String GRAPH = "urn:own";
  private static final String DOCUMENT = "_:a <urn:p> <urn:o> .\n";
  private static final GraphScope GRANTS = new GraphScope(false, false, List.of(GRAPH), List.of());
  private static final Samples NO_SAMPLES = new Samples(List.of(), List.of());

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, 3);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesTheLoadOfAnotherUser() throws IOException {
    GroupLoad load = beginLoad("bob", "other");
    long sessionId = sendDocument("ada", "0a");

    assertThatThrownBy(() -> stageSession(sessionId, load))
        .hasMessageContaining("not begun for user ada");
    assertThatThrownBy(() ->
            call(
                "ada",
                LoadMethods.RESERVE_GRAPHS,
                new LoadMethods.GraphReservation(load, new long[0])))
        .hasMessageContaining("not begun for user ada");
  }

  @Test
  void refusesToReserveAGraphWithoutAWriteGrant() throws IOException {
    var reservation =
        new LoadMethods.GraphReservation(beginLoad("ada", "reserving"), new long[] {0});

    assertThatThrownBy(() -> call("ada", LoadMethods.RESERVE_GRAPHS, reservation))
        .hasMessageContaining("no role of this user may write");
  }

  @Test
  void publishesOnlyUnchangedReceiptsOfTheSameLoad() throws IOException {
    GroupLoad load = beginLoad("ada", "first");
    StagedData data = stageSession(sendDocument("ada", "0b"), load);
    byte[] changedContent = data.content().clone();
    changedContent[20] ^= 1;

    for (StagedData invalidData :
        List.of(
            new StagedData(new byte[0]),
            new StagedData(Arrays.copyOf(data.content(), 100)),
            new StagedData(changedContent),
            stageSession(sendDocument("ada", "0c"), beginLoad("ada", "second")))) {
      assertThatThrownBy(() -> publishLoad("ada", "first", load, invalidData))
          .hasMessageContaining("were not staged in this load");
    }

    assertThat(publishLoad("ada", "first", load, data).failure()).isNull();
    assertThat(cluster.readGraph(0, GRAPH)).hasSize(1);
  }

  @Test
  void revealsNoTermId() throws IOException {
    long graphId = call("ada", LoadMethods.INTERN_GRAPH, new LoadMethods.GraphName(GRAPH));
    long sessionId = sendDocument("ada", "0d");
    Samples samples = call("ada", LoadMethods.SORT_SESSION, sessionId);

    assertThat(call("bob", LoadMethods.INTERN_GRAPH, new LoadMethods.GraphName(GRAPH)))
        .isNotEqualTo(graphId);
    assertThat(samples.samples()).isEmpty();
    assertThat(call("ada", LoadMethods.SORT_SESSION, sessionId).sealedSamples().getFirst())
        .isNotEqualTo(samples.sealedSamples().getFirst());
  }

  @Test
  void refusesAnInvalidBlankNodeScopeAndShardCount() {
    assertThatThrownBy(() -> sendDocument("ada", "a <urn:p> <urn:o> <urn:hidden> .\n_:b"))
        .hasMessageContaining("blank node scope");
    assertThatThrownBy(() -> new Membership("large", 0, Integer.MAX_VALUE))
        .hasMessageContaining("expected I/N");
  }

  private static StagedData stageSession(long sessionId, GroupLoad load) throws IOException {
    return call("ada", LoadMethods.STAGE_SESSION, new LoadMethods.Staging(sessionId, load));
  }

  /** Returns the ID of a new session that has parsed {@link #DOCUMENT}. */
  private static long sendDocument(String user, String blankNodeScope) throws IOException {
    long sessionId = call(user, LoadMethods.OPEN_SESSION, 1L).sessionId();
    RdfSource source =
        new RdfSource("input", RdfFormat.NQUADS, null, GRAPH, blankNodeScope, 0, 0, List.of());
    call(user, LoadMethods.SEND_PART, new LoadMethods.Part(sessionId, source, false, false));
    return sessionId;
  }

  private static GroupLoad beginLoad(String user, String name) throws IOException {
    MemberState state =
        new MemberState(
            new Membership(name, 0, 1),
            1,
            1,
            false,
            null,
            NO_SAMPLES,
            null,
            null,
            null,
            null,
            "",
            null);
    while (true) {
      GroupState group = call(user, LoadMethods.SYNCHRONIZE, state);
      assertThat(group.failure()).isNull();
      if (group.load() != null) {
        return group.load();
      }
    }
  }

  private static GroupState publishLoad(String user, String name, GroupLoad load, StagedData data)
      throws IOException {
    MemberState state =
        new MemberState(
            new Membership(name, 0, 1),
            1,
            2,
            false,
            null,
            null,
            load,
            List.of(data),
            null,
            null,
            "",
            null);
    while (true) {
      GroupState group = call(user, LoadMethods.SYNCHRONIZE, state);
      if (group.timestamp() != 0 || group.failure() != null) {
        return group;
      }
    }
  }

  private static <Q, R> R call(String user, RpcMethod<Q, R> method, Q request) throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    RequestFrames.writeRequest(body, method, request);
    if (request instanceof LoadMethods.Part) {
      body.write(DOCUMENT.getBytes(StandardCharsets.UTF_8));
    }
    byte[] response =
        cluster
            .getService(0)
            .handleRequest(
                method.name(),
                new ByteArrayInputStream(body.toByteArray()),
                Deadline.createUnlimited(),
                new LoadUser(user, new GraphAccess(GRANTS, GRANTS)));
    return method.responseCodec().decode(response);
  }
}
