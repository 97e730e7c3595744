package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.replica.ReplicaSummary;
import org.nunatak.runtime.StoreException;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.Key;

/** Copies and moves ranges in simulated time. */
final class RangeMoveTest {
  private static final long BYTES_PER_SECOND = 4 << 10;
  private static final int COMMIT_COUNT = 1000;

  private RunContext context;
  private Simulation simulation;
  private Workload workload;
  private Recovery recovery;

  @Test
  void limitsTheRateOfARebuild() {
    Duration unlimitedDuration = measureRebuild(0);
    Duration limitedDuration = measureRebuild(BYTES_PER_SECOND);

    assertThat(unlimitedDuration).isLessThan(Duration.ofSeconds(8));
    assertThat(limitedDuration).isGreaterThan(Duration.ofSeconds(25));
  }

  @Test
  void repairsRangesWithoutAMajorityAtFullSpeed() {
    ClusterStatus status = startFilledCluster(7, BYTES_PER_SECOND);
    List<Long> failedIds = status.metadata().ranges().getFirst().voters().subList(0, 2);
    failedIds.forEach(
        nodeId -> context.cluster().retireMember(context.cluster().findMember(nodeId)));

    // The repair starts after 5 s of silence, which a new leader counts from its election.
    simulation.runFor(Duration.ofSeconds(9));

    assertThat(
            simulation.await(context.cluster().requestStatus()).orElseThrow().metadata().ranges())
        .allMatch(range -> range.hasMajority(nodeId -> !failedIds.contains(nodeId)));
  }

  @Test
  void publishesALoadWhoseReplicasAreDecommissionedWhileItStages() {
    ClusterStatus status = startFilledCluster(6, 0);
    List<Long> leavingIds = status.metadata().ranges().getFirst().voters();
    Session session =
        context.cluster().listSessions().stream()
            .filter(other -> !leavingIds.contains(other.getNode().getGateway().getNodeId()))
            .findFirst()
            .orElseThrow();
    Loaders loaders = workload.getLoaders();

    Change change = simulation.await(workload.getWriters().createChange(session, 200, 0));
    Loaders.Load load = simulation.await(loaders.beginLoad(session, change));
    List<BulkCommits.Receipt> receipts =
        simulation.await(loaders.stageChange(session, load.loadId(), change));

    leavingIds.forEach(nodeId -> simulation.await(session.getNode().decommission(nodeId)));
    simulation.runFor(Duration.ofSeconds(10));
    simulation.await(loaders.publishLoad(load, receipts));
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(recovery.awaitSettled().nodes()).hasSize(3);
    recovery.checkRecovery();
  }

  @Test
  void publishesALoadOfWhichEachReplicaMissedAPart() {
    startFilledCluster(3, 0);
    Loaders loaders = workload.getLoaders();
    Session first = context.cluster().listSessions().getFirst();
    Change change = simulation.await(workload.getWriters().createChange(first, 300, 0));
    Loaders.Load load = simulation.await(loaders.beginLoad(first, change));
    List<List<Key>> parts = Lists.partition(change.adds(), Math.ceilDiv(change.adds().size(), 3));
    List<Member> members = context.cluster().listMembers();
    List<BulkCommits.Receipt> receipts = new ArrayList<>();
    for (int index = 0; index < members.size(); index++) {
      members.get(index).getMachine().crash();
      Session session = members.get((index + 1) % members.size()).getSession();
      Change part = new Change(0, parts.get(index), List.of());
      receipts.addAll(simulation.await(loaders.stageChange(session, load.loadId(), part)));
      context.cluster().startMember(members.get(index));
      simulation.runFor(Duration.ofSeconds(3));
    }
    assertThat(receipts).allMatch(receipt -> receipt.nodeIds().size() == 2);

    simulation.await(loaders.publishLoad(load, receipts));
    recovery.checkRecovery();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void aLearnerCollectsOldVersionsWhileItCopies(boolean missesLoad, boolean savesCheckpoint) {
    ClusterStatus status = startFilledCluster(3, BYTES_PER_SECOND, Duration.ofSeconds(1));
    Session session = context.cluster().listSessions().getFirst();
    Member learner = addLearner(status, session);
    if (missesLoad) {
      missLoad(learner, session, savesCheckpoint);
    }
    for (int count = 0; count < 100; count++) {
      var _ = workload.getWriters().runTransaction(session, 2);
      simulation.runFor(Duration.ofMillis(50));
    }
    long lastChangePosition = context.history().getPosition();
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(simulation.await(context.cluster().requestStatus()).orElseThrow().nodes())
        .anyMatch(node -> node.progress().gaps().stream().anyMatch(gap -> !gap.span().isLexicon()));
    assertThat(learner.getSession().getNode().getStoreMaintenance().getStatistics().historyBytes())
        .as("the history up to position %d", lastChangePosition)
        .isZero();
    // At BYTES_PER_SECOND, the copy takes 1.5 to 2.5 minutes, which can exceed the recovery
    // timeout.
    simulation.runFor(Duration.ofMinutes(1));
    recovery.checkRecovery();
  }

  /** An open snapshot holds the watermark, so the copy meets adds at that timestamp. */
  @Test
  void aLearnerThatHasCompactedPastAMissedLoadKeepsNoRetractedStatement() {
    ClusterStatus status = startFilledCluster(3, BYTES_PER_SECOND, Duration.ofSeconds(1));
    Session session = context.cluster().listSessions().getFirst();
    Member learner = addLearner(status, session);
    missLoad(learner, session, /* savesCheckpoint= */ true);
    simulation.runUntil(() -> learner.getSession() != null, Duration.ofSeconds(10));
    TappedTransport transport = learner.getSession().getTransport();
    StoreException failure = new StoreException(StoreException.Code.TIMEOUT, "the copy failed");
    transport.setCallDelay(
        TappedTransport.COPY_PREFIX, () -> CompletableFuture.failedFuture(failure));
    simulation.await(workload.getWriters().runPlainTransaction(session));
    try (var _ = simulation.await(workload.getReaders().openSnapshot(session))) {
      simulation.runFor(Duration.ofSeconds(15));
      transport.setCallDelay(TappedTransport.COPY_PREFIX, null);
      simulation.runFor(Duration.ofSeconds(30));
    }

    recovery.checkRecovery();
  }

  /** A forced recovery rewinds a survivor to any snapshot from its oldest timestamp on. */
  @Test
  void aStoppedLearnerReportsTheWatermarkOfItsWriteAheadLog() {
    ClusterStatus status = startFilledCluster(3, BYTES_PER_SECOND, Duration.ofSeconds(1));
    Session session = context.cluster().listSessions().getFirst();
    Member learner = addLearner(status, session);
    for (int count = 0; count < 100; count++) {
      var _ = workload.getWriters().runTransaction(session, 2);
      simulation.runFor(Duration.ofMillis(50));
    }
    learner.getMachine().kill();

    ReplicaSummary summary =
        ReplicaSummary.read(
            learner.getMachine().getDisk().openDirectory(learner.getStorePath()),
            learner.getNodeId());

    assertThat(summary.gaps()).anyMatch(gap -> !gap.span().isLexicon());
    assertThat(summary.oldestTimestamp()).isEqualTo(summary.metadata().watermark() - 1);
  }

  private Member addLearner(ClusterStatus status, Session session) {
    Member learner = context.cluster().addMember();
    simulation.runFor(Duration.ofSeconds(1));
    simulation.await(
        session.getNode().decommission(status.metadata().nodes().getLast().getNodeId()));
    return learner;
  }

  /** The load retracts statements that {@code learner} has already copied. */
  private void missLoad(Member learner, Session session, boolean savesCheckpoint) {
    simulation.runFor(Duration.ofSeconds(8));
    if (savesCheckpoint) {
      simulation.await(learner.getSession().getNode().prepareShutdown());
    }
    learner.getMachine().crash();
    simulation.await(workload.getLoaders().runLoad(session, 300, true));
    context.cluster().startMember(learner);
  }

  private Duration measureRebuild(long bytesPerSecond) {
    ClusterStatus status = startFilledCluster(3, bytesPerSecond);
    long startNanos = context.getNanoTime();
    context.cluster().addMember();
    simulation.runFor(Duration.ofSeconds(1));
    long leavingId = status.metadata().nodes().getFirst().getNodeId();
    simulation.await(
        context.cluster().findMember(leavingId).getSession().getNode().decommission(leavingId));
    while (context.cluster().findMember(leavingId) != null) {
      simulation.runFor(Duration.ofMillis(100));
      assertThat(Duration.ofNanos(context.getNanoTime() - startNanos))
          .isLessThan(Duration.ofMinutes(5));
    }
    return Duration.ofNanos(context.getNanoTime() - startNanos);
  }

  private ClusterStatus startFilledCluster(int nodeCount, long bytesPerSecond) {
    return startFilledCluster(nodeCount, bytesPerSecond, ClusterSettings.DEFAULTS.retention());
  }

  private ClusterStatus startFilledCluster(int nodeCount, long bytesPerSecond, Duration retention) {
    ClusterSettings defaults = ClusterSettings.DEFAULTS;
    ClusterSettings settings =
        new ClusterSettings(
            3,
            retention,
            defaults.maximumQueryAge(),
            defaults.logByteLimit(),
            defaults.repairDelay(),
            defaults.loadTimeout(),
            defaults.rangeByteLimit(),
            true,
            0,
            bytesPerSecond,
            defaults.relayThreshold(),
            ClusterSettings.DEFAULTS.directRoundSize());
    SettledCluster settled =
        SettledCluster.startCluster(Scenario.createLarge(1, nodeCount, settings));
    context = settled.context();
    simulation = context.simulation();
    workload = settled.workload();
    recovery = settled.recovery();
    Session session = context.cluster().listSessions().getFirst();
    for (int count = 0; count < COMMIT_COUNT; count++) {
      simulation.await(workload.getWriters().runPlainTransaction(session));
    }
    return recovery.awaitSettled();
  }
}
