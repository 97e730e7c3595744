package org.nunatak.load.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.load.TestCluster;
import org.nunatak.load.client.LoadProgress.Phase;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.load.protocol.LoadMethods.GroupState;
import org.nunatak.load.protocol.LoadMethods.Membership;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.protocol.LoadPolicy;
import org.nunatak.runtime.StoreException;

/** Loaders commit together and report the true outcome, whichever node fails, and whenever. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoadFaultTest {
  private static final String GRAPH = "urn:graph";

  /** The node that fails. */
  enum Role {
    /** Parses the input and hosts the group. */
    ENDPOINT_OF_SINGLE_LOADER,
    /** Parses the input and forwards the reports. */
    ENDPOINT_OF_JOINED_LOADERS,
    /** Hosts the group, and is the endpoint of shard 0. */
    LEADER
  }

  enum Fault {
    KILL,
    PAUSE,
    PARTITION
  }

  @TempDir Path directory;
  private TestCluster cluster;
  private int leaderIndex;
  private final CompletableFuture<Void> testEnd = new CompletableFuture<>();
  private final List<BulkLoad> loaders = new CopyOnWriteArrayList<>();

  @BeforeEach
  void startCluster() {
    cluster = new TestCluster(directory, 3);
    leaderIndex = cluster.getLeaderIndex();
  }

  @AfterEach
  void stopCluster() throws IOException {
    testEnd.complete(null);
    for (BulkLoad loader : loaders) {
      loader.close();
    }
    cluster.close();
  }

  private int getFollowerIndex(int number) {
    return (leaderIndex + 1 + number) % 3;
  }

  private static InputStream openText(String text) {
    return new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8));
  }

  private Future<BulkLoad.Result> startLoader(
      int nodeIndex, Membership membership, boolean replacesNamedGraphs, InputStream input)
      throws IOException {
    return startLoader(cluster.connect(nodeIndex), membership, replacesNamedGraphs, input);
  }

  private Future<BulkLoad.Result> startLoader(
      LoadConnection endpoint,
      Membership membership,
      boolean replacesNamedGraphs,
      InputStream input)
      throws IOException {
    LoadOptions options =
        new LoadOptions(
            null,
            GRAPH,
            null,
            List.of(),
            false,
            replacesNamedGraphs,
            null,
            membership,
            directory,
            32 << 10);
    BulkLoad loader = new BulkLoad(endpoint, List.of("-"), input, options, _ -> {});
    loaders.add(loader);
    FutureTask<BulkLoad.Result> result = new FutureTask<>(loader::run);
    Thread.startVirtualThread(result);
    return result;
  }

  private static boolean matchesState(
      String methodName, byte[] response, Predicate<GroupState> condition) {
    return methodName.equals(LoadMethods.SYNCHRONIZE.name())
        && condition.test(LoadMethods.SYNCHRONIZE.responseCodec().decode(response));
  }

  /** Returns whether a response ends a step of {@code phase}. */
  private static boolean endsStep(
      Phase phase, String methodName, byte[] response, int loaderCount) {
    return switch (phase) {
      case PARSING -> methodName.equals(LoadMethods.SEND_PART.name());
      case PREPARING -> matchesState(methodName, response, state -> state.load() != null);
      case STAGING -> isStagingRequest(methodName);
      case COMMITTING ->
          matchesState(methodName, response, state -> state.stagedCount() == loaderCount);
    };
  }

  private static boolean isStagingRequest(String methodName) {
    return methodName.equals(LoadMethods.STAGE_SESSION.name())
        || methodName.equals(LoadMethods.SHARE_SESSION.name());
  }

  private void injectFault(Fault fault, int nodeIndex) {
    switch (fault) {
      case KILL -> cluster.stopNode(nodeIndex);
      case PARTITION -> cluster.partitionNode(nodeIndex);
      case PAUSE -> {
        cluster.pauseNode(nodeIndex);
        CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS)
            .execute(() -> cluster.resumeNode(nodeIndex));
      }
    }
  }

  static Stream<Arguments> listFaults() {
    return Lists.<Object>cartesianProduct(
            List.of(Role.values()), List.of(Fault.values()), List.of(Phase.values()))
        .stream()
        .map(values -> Arguments.of(values.toArray()));
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void commitsDespiteAFault(Role role, Fault fault, Phase phase) throws Exception {
    int loaderCount = role == Role.ENDPOINT_OF_SINGLE_LOADER ? 1 : 2;
    int victimIndex = role == Role.LEADER ? leaderIndex : getFollowerIndex(0);
    CountDownLatch allStarted = new CountDownLatch(1);
    AtomicBoolean isInjected = new AtomicBoolean();
    cluster.setResponseListener((_, methodName, response) -> {
      if (endsStep(phase, methodName, response, loaderCount) && !isInjected.getAndSet(true)) {
        Uninterruptibles.awaitUninterruptibly(allStarted);
        injectFault(fault, victimIndex);
      }
    });
    List<Future<BulkLoad.Result>> results = new ArrayList<>();
    List<String> expected = new ArrayList<>();
    for (int shard = 0; shard < loaderCount; shard++) {
      expected.add("<urn:s> <urn:p> <urn:o%d>".formatted(shard));
      results.add(
          startLoader(
              shard == 0 ? victimIndex : getFollowerIndex(0),
              new Membership("night", shard, loaderCount),
              false,
              openText(expected.getLast() + " .\n")));
    }
    allStarted.countDown();

    for (Future<BulkLoad.Result> result : results) {
      assertThat(result.get().timestamp()).isEqualTo(results.getFirst().get().timestamp());
    }
    assertThat(isInjected).isTrue();
    assertThat(cluster.readGraph(getFollowerIndex(1), GRAPH))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void allStageSeparatelyIfANodeOfThePreviousReleaseRefusesToShare(int refusingIndex)
      throws Exception {
    Set<Integer> stagingIndexes = ConcurrentHashMap.newKeySet();
    cluster.setRequestListener((nodeIndex, methodName) -> {
      if (nodeIndex == refusingIndex && methodName.equals(LoadMethods.SHARE_SESSION.name())) {
        throw new StoreException(StoreException.Code.INVALID_INPUT, "no such route");
      }
      if (methodName.equals(LoadMethods.STAGE_SESSION.name())) {
        stagingIndexes.add(nodeIndex);
      }
    });
    runTwoShards();
    assertThat(stagingIndexes).containsExactlyInAnyOrder(0, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void commitsAlthoughSharedSessionsAreLost(int lossCount) throws Exception {
    AtomicInteger remainingLossCount = new AtomicInteger(lossCount);
    AtomicBoolean hasStagedSeparately = new AtomicBoolean();
    Map<Integer, Long> sessionIdsByNode = new ConcurrentHashMap<>();
    cluster.setResponseListener((nodeIndex, methodName, response) -> {
      if (methodName.equals(LoadMethods.OPEN_SESSION.name())) {
        sessionIdsByNode.put(
            nodeIndex, LoadMethods.OPEN_SESSION.responseCodec().decode(response).sessionId());
      } else if (methodName.equals(LoadMethods.SHARE_SESSION.name())
          && remainingLossCount.getAndDecrement() > 0) {
        cluster
            .connect(nodeIndex)
            .call(LoadMethods.CLOSE_SESSION, sessionIdsByNode.get(nodeIndex), Duration.ZERO);
      } else if (methodName.equals(LoadMethods.STAGE_SESSION.name())) {
        hasStagedSeparately.set(true);
      }
    });
    runTwoShards();
    assertThat(remainingLossCount).hasValueLessThanOrEqualTo(0);
    assertThat(hasStagedSeparately.get()).isEqualTo(lossCount > 1);
  }

  private void runTwoShards() throws Exception {
    List<Future<BulkLoad.Result>> results = new ArrayList<>();
    for (int shard = 0; shard < 2; shard++) {
      results.add(
          startLoader(
              shard,
              new Membership("night", shard, 2),
              false,
              openText("<u:s> <u:p> <u:o%d> .".formatted(shard))));
    }
    assertThat(results.getFirst().get().timestamp()).isEqualTo(results.getLast().get().timestamp());
    assertThat(cluster.readGraph(2, GRAPH))
        .containsExactlyInAnyOrder("<u:s> <u:p> <u:o0>", "<u:s> <u:p> <u:o1>");
  }

  @Test
  void returnsToANodeWhoseOwnLoadWasNotChosen() throws Exception {
    // The offer of node 0 is lost. Once another node has made one, only node 0 answers.
    AtomicBoolean hasSecondOffer = new AtomicBoolean();
    cluster.setResponseListener((nodeIndex, methodName, response) -> {
      if (endsStep(Phase.PREPARING, methodName, response, 1)
          && (nodeIndex == 0 ? !hasSecondOffer.get() : hasSecondOffer.getAndSet(true))) {
        throw new StoreException(StoreException.Code.UNAVAILABLE, "the response is lost");
      }
    });
    startLoader(0, null, false, openText("<urn:s> <urn:p> <urn:o> .")).get();
    assertThat(cluster.readGraph(0, GRAPH)).hasSize(1);
  }

  @Test
  void anotherNodeParsesThePartsOfANodeWithoutDiskSpace() throws Exception {
    cluster.exhaustDiskSpace(0);
    startLoader(0, null, false, openText("<urn:s> <urn:p> <urn:o> .")).get();
    assertThat(cluster.readGraph(0, GRAPH)).hasSize(1);
  }

  @Test
  void aLoadFailsOnceEveryNodeHasLackedDiskSpace() throws Exception {
    List<Integer> nodeIndexes = List.of(0, 1, 2);
    nodeIndexes.forEach(cluster::exhaustDiskSpace);
    List<Integer> openedIndexes = new CopyOnWriteArrayList<>();
    cluster.setRequestListener((nodeIndex, methodName) -> {
      if (methodName.equals(LoadMethods.OPEN_SESSION.name())) {
        openedIndexes.add(nodeIndex);
      }
    });

    assertThatThrownBy(startLoader(0, null, false, openText("<urn:s> <urn:p> <urn:o> ."))::get)
        .hasMessageFindingMatch("node \\d: .* free disk space");
    assertThat(openedIndexes).containsExactlyInAnyOrderElementsOf(nodeIndexes);
  }

  @Test
  void aLoadSucceedsIfAMinorityOfReplicasLacksDiskSpace() throws Exception {
    cluster.exhaustReplicaDiskSpace(1);
    startLoader(0, null, false, openText("<urn:s> <urn:p> <urn:o> .")).get();
    assertThat(cluster.readGraph(0, GRAPH)).hasSize(1);
  }

  @Test
  void aLoadFailsIfItsMajorityNeedsAReplicaWithoutDiskSpace() throws Exception {
    int stoppedIndex = leaderIndex == 1 ? 2 : 1;
    cluster.stopNode(stoppedIndex);
    cluster.exhaustReplicaDiskSpace(3 - stoppedIndex);
    while (cluster
        .getWriters(0)
        .getGateway()
        .getBulkCommits()
        .findRequiredNodesWithoutDiskSpace()
        .isEmpty()) {
      Thread.sleep(10);
    }

    assertThatThrownBy(startLoader(0, null, false, openText("<urn:s> <urn:p> <urn:o> ."))::get)
        .hasMessageContaining("free disk space on a majority");
  }

  @Test
  void aLoadParsesNothingIfAMajorityOfReplicasLacksDiskSpace() throws Exception {
    List.of(1, 2).forEach(cluster::exhaustReplicaDiskSpace);

    assertThatThrownBy(startLoader(0, null, false, openText("<urn:s> invalid ."))::get)
        .hasMessageContaining("free disk space on a majority");
  }

  @Test
  void aWriterStopsOnceAMajorityOfReplicasLacksDiskSpace() {
    long[] quad = {1, 2, 3, 4};
    try (BulkWriter writer = cluster.getWriters(0).createWriter()) {
      writer.addQuads(quad, 1);
      List.of(1, 2).forEach(cluster::exhaustReplicaDiskSpace);

      assertThatThrownBy(() -> writer.addQuads(quad, 1))
          .hasMessageContaining("free disk space on a majority");
      assertThatThrownBy(() -> writer.commit(0, null, "loader"))
          .hasMessageContaining("free disk space on a majority");
    }
  }

  @Test
  void joinedLoadersMeetWhicheverNodesTheyReach() throws Exception {
    List<Future<BulkLoad.Result>> results = new ArrayList<>();
    for (int shard = 0; shard < 2; shard++) {
      results.add(
          startLoader(
              new IsolatedConnection(cluster.connect(getFollowerIndex(shard))),
              new Membership("night", shard, 2),
              false,
              openText("<urn:s> <urn:p> <urn:o%d> .".formatted(shard))));
    }
    assertThat(results.getFirst().get(60, TimeUnit.SECONDS).timestamp())
        .isEqualTo(results.getLast().get().timestamp());
    assertThat(cluster.readGraph(0, GRAPH)).hasSize(2);
  }

  @Test
  void theLeaderHoldsTheBaseSnapshotOfAStagedReplacement() throws Exception {
    startLoader(getFollowerIndex(0), null, false, openText("<u:s> <u:p> <u:old> <u:g0> .")).get();
    CountDownLatch firstStaged = new CountDownLatch(1);
    CompletableFuture<Void> nodeStop = new CompletableFuture<>();
    cluster.setResponseListener((nodeIndex, methodName, response) -> {
      if (matchesState(
          methodName, response, state -> state.stagedCount() == 1 && state.joinedCount() == 2)) {
        firstStaged.countDown();
      }
      if (nodeIndex == getFollowerIndex(1)
          && matchesState(methodName, response, state -> state.decision() != null)) {
        CompletableFuture.anyOf(nodeStop, testEnd).join();
      }
    });
    List<Future<BulkLoad.Result>> results = new ArrayList<>();
    for (int shard = 0; shard < 2; shard++) {
      results.add(
          startLoader(
              getFollowerIndex(shard),
              new Membership("night", shard, 2),
              true,
              openText("<u:s> <u:p> <u:new> <u:g%d> .".formatted(shard))));
    }
    firstStaged.await();

    cluster.waitForPinState(leaderIndex, true);
    cluster.stopNode(getFollowerIndex(0));
    nodeStop.complete(null);

    assertThat(results.getFirst().get().timestamp()).isEqualTo(results.getLast().get().timestamp());
    assertThat(cluster.readGraph(leaderIndex, "u:g0")).containsExactly("<u:s> <u:p> <u:new>");
    cluster.waitForPinState(leaderIndex, false);
  }

  /** Reaches no node but its own. */
  private record IsolatedConnection(LoadConnection endpoint) implements LoadConnection {
    @Override
    public byte[] sendRequest(String methodName, BodyWriter body, Duration timeout) {
      if (endpoint == null) {
        throw new StoreException(StoreException.Code.UNAVAILABLE, "no route to the node");
      }
      return endpoint.sendRequest(methodName, body, timeout);
    }

    @Override
    public LoadConnection connectTo(String url) {
      return new IsolatedConnection(null);
    }

    @Override
    public String getUrl() {
      return endpoint == null ? "an unreachable node" : endpoint.getUrl();
    }
  }

  @Test
  void aNewLeaderRefusesARestartedShard() throws Exception {
    CountDownLatch staging = new CountDownLatch(2);
    cluster.setRequestListener((_, methodName) -> {
      if (isStagingRequest(methodName) && staging.getCount() > 0) {
        staging.countDown();
        // Neither of the first two processes learns that it has staged its input.
        testEnd.join();
      }
    });
    for (int shard = 0; shard < 2; shard++) {
      startLoader(
          getFollowerIndex(0),
          new Membership("night", shard, 2),
          false,
          openText("<urn:s> <urn:p> <urn:old> ."));
    }
    staging.await();
    loaders.getLast().close();
    cluster.stopNode(leaderIndex);

    Future<BulkLoad.Result> restarted =
        startLoader(
            getFollowerIndex(1),
            new Membership("night", 1, 2),
            false,
            openText("<urn:s> <urn:p> <urn:new> ."));
    assertThatThrownBy(() -> restarted.get(60, TimeUnit.SECONDS))
        .hasMessageContainingAll("another process has, or just had, shard 1", "nothing was loaded");
  }

  @Test
  void aNewLeaderTimesOutAShardThatDiedBeforeTheLoadBegan() throws Exception {
    cluster.close();
    cluster = new TestCluster(directory.resolve("second"), 3, Duration.ofSeconds(6));
    leaderIndex = cluster.getLeaderIndex();
    CountDownLatch allJoined = new CountDownLatch(1);
    cluster.setResponseListener((nodeIndex, methodName, response) -> {
      if (nodeIndex == getFollowerIndex(0)
          && matchesState(methodName, response, state -> state.joinedCount() == 2)) {
        allJoined.countDown();
      }
    });
    Future<BulkLoad.Result> survivor =
        startLoader(getFollowerIndex(0), new Membership("night", 0, 2), false, openText(""));
    GroupMember dying =
        new GroupMember(
            List.of(cluster.connect(getFollowerIndex(1))),
            new Membership("night", 1, 2),
            "",
            LoadPolicy.DEFAULT,
            _ -> {});
    allJoined.await();
    dying.close();
    cluster.stopNode(leaderIndex);

    assertThatThrownBy(() -> survivor.get(60, TimeUnit.SECONDS))
        .hasMessageContaining("shard 1 was silent for 6 s; nothing was loaded");
  }

  @Test
  void joinedLoadersReplaceTheirGraphsAtOneSnapshot() throws Exception {
    startLoader(
            0, null, false, openText("<u:s> <u:p> <u:old> <u:g0> .\n<u:s> <u:p> <u:old> <u:g1> ."))
        .get();
    CountDownLatch firstParsed = new CountDownLatch(1);
    cluster.setResponseListener((_, methodName, response) -> {
      if (matchesState(methodName, response, state -> state.parsedCount() == 1)) {
        firstParsed.countDown();
      }
    });
    List<Future<BulkLoad.Result>> results = new ArrayList<>();
    results.add(
        startLoader(
            0, new Membership("night", 0, 2), true, openText("<u:s> <u:p> <u:new> <u:g0> .")));
    firstParsed.await();
    startLoader(0, null, false, openText("<u:s> <u:p> <u:inserted> <u:g1> .")).get();
    results.add(
        startLoader(
            1, new Membership("night", 1, 2), true, openText("<u:s> <u:p> <u:new> <u:g1> .")));

    assertThat(results.getFirst().get().changes().retracted()).isEqualTo(3);
    assertThat(results.getLast().get().changes()).isNull();
    assertThat(cluster.readGraph(2, "u:g1")).containsExactly("<u:s> <u:p> <u:new>");
  }
}
