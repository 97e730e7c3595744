package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.LogStream;
import org.nunatak.replica.ReplicaMethods;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.SimulatedDisk;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.StoreMaintenance;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/** Replicas that lack data keep what they have until they have copied the rest. */
final class CatchUpTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final long SMALL_LOG_BYTES = 64 << 10;
  private static final long LARGE_LOG_BYTES = 1 << 30;

  /** Longer than the retention and the time until a store has collected what that releases. */
  private static final Duration COLLECTION_TIME = Duration.ofSeconds(12);

  private SettledCluster settled;
  private RunContext context;
  private Simulation simulation;
  private SimulatedCluster cluster;
  private Member leader;
  private Member first;
  private Member second;

  @Test
  void twoReplicasThatMissedDifferentLoadsRepairEachOther() {
    startCluster(LARGE_LOG_BYTES);
    Change firstLoad = publishLoad(List.of());
    first.getMachine().kill();
    Change secondLoad = publishLoad(firstLoad.adds().subList(1, 20));
    simulation.runFor(COLLECTION_TIME);
    startWithoutCopies(first);
    second.getMachine().kill();
    publishLoad(secondLoad.adds().subList(1, 20));

    // Each copy gets one answer from the leader, which has collected the load that the node missed.
    CompletableFuture<Void> copyStart = new CompletableFuture<>();
    TappedTransport transport = first.getSession().getTransport();
    transport.setCallDelay(TappedTransport.COPY_PREFIX, () -> copyStart);
    simulation.runFor(Duration.ofSeconds(1));
    transport.setCallDelay(TappedTransport.COPY_PREFIX, this::failCall);
    releaseCalls(first, copyStart);
    simulation.runFor(Duration.ofSeconds(1));
    replaceLeaderDisk();
    transport.setCallDelay(TappedTransport.COPY_PREFIX, null);
    cluster.startMember(second);

    settled.recovery().checkRecovery();
  }

  @Test
  void aVoterCollectsTheVersionsBeforeItsGap() {
    startCluster(LARGE_LOG_BYTES);
    Change load = publishLoad(publishLoad(List.of()).adds().subList(1, 20));
    simulation.await(first.getSession().getNode().prepareShutdown());
    StoreMaintenance.Statistics before =
        first.getSession().getNode().getStoreMaintenance().getStatistics();
    first.getMachine().kill();
    publishLoad(load.adds().subList(1, 20));

    startWithoutCopies(first);
    simulation.runFor(COLLECTION_TIME);

    assertThat(simulation.await(cluster.requestStatus()).orElseThrow().nodes())
        .filteredOn(
            node -> node.progress().gaps().stream().anyMatch(gap -> !gap.span().isLexicon()))
        .extracting(node -> cluster.findMember(node.node().getNodeId()))
        .containsExactly(first);
    assertThat(before.historyBytes()).isPositive();
    assertThat(first.getSession().getNode().getStoreMaintenance().getStatistics().historyBytes())
        .isZero();
    first.getSession().getTransport().setCallDelay(TappedTransport.COPY_PREFIX, null);
    settled.recovery().checkRecovery();
  }

  @Test
  void aNodeBehindTheLogKeepsItsStatementsUntilItHasCopiedTheLaterOnes() {
    startCluster(SMALL_LOG_BYTES);
    Change load = publishLoad(List.of());
    simulation.runFor(Duration.ofSeconds(1));
    first.getMachine().kill();
    publishLoad(load.adds().subList(1, 20));
    releaseLog();
    simulation.runFor(COLLECTION_TIME);

    startWithoutCopies(first);
    simulation.await(first.getSession().getNode().prepareShutdown());

    try (RecoveredReplica disk = RecoveredReplica.recoverReplica(first, context.scenario())) {
      assertThat(disk.read().getServedSpans().getSpans()).isEmpty();
      assertThat(
              disk.read().getView().getLastChange(IndexOrder.SPO, load.getMarker(), Long.MAX_VALUE))
          .isPositive();
    }
    cluster.startMember(first);
    settled.recovery().checkRecovery();
  }

  @Test
  void aNodeBehindTheLogPublishesTheLoadThatItHasSealed() {
    startCluster(SMALL_LOG_BYTES);
    CompletableFuture<Void> fetchStart = new CompletableFuture<>();
    TappedTransport transport = first.getSession().getTransport();
    transport.setCallDelay(LogFetch.METHOD.name(), () -> fetchStart);
    transport.setCallDelay(LogStream.FROM_VOTER.open().name(), () -> fetchStart);
    transport.setCallDelay(TappedTransport.COPY_PREFIX, this::failCall);
    releaseLog();
    Change change = createChange(List.of());
    simulation.runFor(Duration.ofSeconds(1));
    second.getMachine().kill();
    publishChange(change);

    releaseCalls(first, fetchStart);
    simulation.runFor(Duration.ofSeconds(2));
    replaceLeaderDisk();
    transport.setCallDelay(TappedTransport.COPY_PREFIX, null);
    cluster.startMember(second);

    settled.recovery().checkRecovery();
  }

  @Test
  void aDamagedReplicaKeepsItsIntactFilesUntilAPeerIsComplete() {
    startCluster(LARGE_LOG_BYTES);
    publishLoad(List.of());
    first.getMachine().kill();
    publishLoad(List.of());
    startWithoutCopies(first);
    second.getMachine().kill();
    simulation.await(leader.getSession().getNode().prepareShutdown());
    simulation.runFor(COLLECTION_TIME);
    SimulatedDisk disk = leader.getMachine().getDisk();
    leader.markCorrupt();
    disk.getFileSizes().entrySet().stream()
        .filter(file -> file.getKey().endsWith(".segment"))
        .max(Map.Entry.comparingByValue())
        .ifPresent(file -> disk.corruptByte(file.getKey(), 20));
    leader.getSession().getNode().setScrubInterval(Duration.ofSeconds(1));
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(leader.getSession().getNode().getDamageStatistics().repairCount()).isZero();
    assertThat(leader.getSession().getNode().getDamageStatistics().hasUnrepairedDamage()).isTrue();

    cluster.startMember(first);
    cluster.startMember(second);
    simulation.runFor(Duration.ofSeconds(3));
    settled.recovery().checkRecovery();
    assertThat(leader.getSession().getNode().getDamageStatistics().hasUnrepairedDamage()).isFalse();
  }

  @Test
  void aReplicaCatchesUpIfEachChunkTakesSixSeconds() {
    startCluster(LARGE_LOG_BYTES);
    first.getMachine().kill();
    publishLoad(List.of());
    delayResponses(
        List.of(leader, second), TappedTransport.COPY_PREFIX + "Versions", Duration.ofSeconds(6));

    cluster.startMember(first);
    settled.recovery().checkRecovery();
  }

  @Test
  void aLoadIsStagedOnAllReplicasIfEachSegmentTakesElevenSeconds() {
    startCluster(LARGE_LOG_BYTES);
    delayResponses(
        List.of(first, second), ReplicaMethods.STAGE_SEGMENT.name(), Duration.ofSeconds(11));
    Change change = createChange(List.of());
    Loaders loaders = settled.workload().getLoaders();
    Loaders.Load load = simulation.await(loaders.beginLoad(leader.getSession(), change));

    var receipts = loaders.stageChange(load.session(), load.loadId(), change);
    simulation.runUntil(receipts::isDone, Duration.ofMinutes(10));
    assertThat(receipts.join()).isNotEmpty().allMatch(receipt -> receipt.nodeIds().size() == 3);
  }

  @Test
  void aReplicaAvoidsASlowSourceAfterItsFirstTimeouts() {
    startCluster(LARGE_LOG_BYTES);
    EventLoop loop = second.getMachine().getEnvironment().createEventLoop("responses");
    AtomicInteger slowCallCount = new AtomicInteger();
    second
        .getSession()
        .getTransport()
        .setResponseDelay(
            TappedTransport.COPY_PREFIX + "Versions",
            () -> {
              slowCallCount.incrementAndGet();
              return Futures.delay(loop, Duration.ofSeconds(10));
            });
    for (int loadIndex = 0; loadIndex < 6; loadIndex++) {
      first.getMachine().pause(Duration.ofSeconds(8));
      simulation.runFor(Duration.ofSeconds(2));
      publishLoad(List.of());
      simulation.runFor(Duration.ofSeconds(30));
    }

    // Only the four concurrent copies can start before a timeout.
    assertThat(slowCallCount.get()).isBetween(1, 4);
    settled.recovery().checkRecovery();
  }

  private static void delayResponses(List<Member> members, String methodName, Duration delay) {
    for (Member member : members) {
      EventLoop loop = member.getMachine().getEnvironment().createEventLoop("responses");
      member
          .getSession()
          .getTransport()
          .setResponseDelay(methodName, () -> Futures.delay(loop, delay));
    }
  }

  private void startCluster(long logByteLimit) {
    ClusterSettings settings =
        new ClusterSettings(
            3,
            Duration.ofSeconds(1),
            Duration.ofSeconds(10),
            logByteLimit,
            Duration.ofMinutes(10),
            Duration.ofSeconds(10),
            1 << 20,
            true);
    settled = SettledCluster.startCluster(Scenario.createLarge(1, 3, settings));
    context = settled.context();
    simulation = context.simulation();
    cluster = context.cluster();
    leader = cluster.findMember(settled.status().leaderId());
    List<Member> followers =
        cluster.listMembers().stream().filter(member -> member != leader).toList();
    first = followers.getFirst();
    second = followers.getLast();
  }

  private Change publishLoad(List<Key> retractions) {
    Change change = createChange(retractions);
    publishChange(change);
    return change;
  }

  private Change createChange(List<Key> retractions) {
    Change draft =
        simulation.await(settled.workload().getWriters().createChange(leader.getSession(), 60, 1));
    return new Change(draft.baseSnapshot(), draft.adds(), retractions);
  }

  /** Returns once the load is in the log, which may be before it is acknowledged. */
  private void publishChange(Change change) {
    Loaders loaders = settled.workload().getLoaders();
    Loaders.Load load = simulation.await(loaders.beginLoad(leader.getSession(), change));
    var _ =
        loaders.publishLoad(
            load, simulation.await(loaders.stageChange(load.session(), load.loadId(), change)));
    simulation.runUntil(() -> context.history().findPosition(change) > 0, TIMEOUT);
    simulation.runFor(Duration.ofMillis(200));
  }

  /** Commits until the voters have released every entry that is in the log now. */
  private void releaseLog() {
    long writtenBytes = 0;
    for (long previousBytes = 0; writtenBytes < 3 * SMALL_LOG_BYTES; ) {
      simulation.await(settled.workload().getWriters().runPlainTransaction(leader.getSession()));
      ClusterStatus status = simulation.await(leader.getSession().getNode().getClusterStatus());
      writtenBytes += Math.max(0, status.retainedLogBytes() - previousBytes);
      previousBytes = status.retainedLogBytes();
    }
  }

  /** Starts {@code member}, whose copies fail, and lets it apply the log. */
  private void startWithoutCopies(Member member) {
    cluster.startMember(member);
    simulation.runUntil(() -> member.getSession() != null, TIMEOUT);
    member.getSession().getTransport().setCallDelay(TappedTransport.COPY_PREFIX, this::failCall);
    simulation.runFor(Duration.ofSeconds(3));
  }

  private void releaseCalls(Member member, CompletableFuture<Void> start) {
    simulation.await(
        member
            .getSession()
            .call("release calls", _ -> CompletableFuture.completedFuture(start.complete(null))));
  }

  private CompletableFuture<Void> failCall() {
    return CompletableFuture.failedFuture(
        new StoreException(StoreException.Code.UNAVAILABLE, "the test blocks this call"));
  }

  private void replaceLeaderDisk() {
    leader.getMachine().crash();
    leader.getMachine().getDisk().wipe();
    leader.setDiskLossNanos(context.getNanoTime());
    cluster.startMember(leader);
  }
}
