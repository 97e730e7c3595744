package org.nunatak.query.distributed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.node.Histories;
import org.nunatak.node.LocalCluster;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.protocol.Lineage;
import org.nunatak.query.access.LocalSource;
import org.nunatak.query.distributed.StageMessages.SessionContext;
import org.nunatak.query.distributed.StageMessages.TaskId;
import org.nunatak.query.distributed.StageMessages.TaskRequest;
import org.nunatak.query.exchange.KeyShare;
import org.nunatak.query.exchange.Routing;
import org.nunatak.query.planner.Statistics;
import org.nunatak.query.schedule.QueryScheduler;
import org.nunatak.query.stage.ClusterShape;
import org.nunatak.query.stage.FragmentSpec;
import org.nunatak.query.table.ArrayPool;
import org.nunatak.query.table.MemoryLimits;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.runtime.StoreException;
import org.nunatak.term.TermBatch;

class StageSessionTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final long MEMORY_BYTES = 1L << 30;
  private static final StagedPlan PLAN =
      new StagedPlan(
          null,
          List.of(),
          2,
          1,
          new ClusterShape(1, 0, true, ClusterShape.Basis.FORCED),
          new byte[0],
          0);

  @Test
  void refusesACoordinatorWhoseLeadershipEndsEarlyWhileTheSnapshotOpens(@TempDir Path directory) {
    try (LocalCluster cluster = LocalCluster.start(directory.resolve("nodes"), 1)) {
      cluster.waitUntilSettled();
      Gateway gateway = cluster.getGateway(0);
      LeaderTracker tracker = gateway.getLeaderTracker();
      try (Snapshot snapshot = Futures.await(gateway.openSnapshot(TIMEOUT));
          QueryScheduler scheduler =
              new QueryScheduler(1, MEMORY_BYTES, () -> 1, gateway.getOverloadController())) {
        long position = snapshot.getTimestamp();
        long leadershipId = tracker.getKnownPoint().leadershipId();
        // The coordinator knows of commits in this leadership that the cluster lacks.
        Lineage.Point senderPoint = new Lineage.Point(leadershipId, position + 100, 0);
        tracker.checkSharedHistory(senderPoint);
        NodeServices services =
            createServices(
                gateway,
                scheduler,
                directory.resolve("spill"),
                (read, _, _) -> {
                  Histories.endLeadership(tracker, position);
                  return new LocalSource(read);
                });
        StageSession session =
            new StageSession(services, Runnable::run, (_, _) -> PLAN, "tester", TIMEOUT);

        assertThatThrownBy(() -> session.startTask(createRequest(senderPoint, position)).join())
            .hasMessageContaining("history lacks position");
        session.closeSession();
      }
    }
  }

  @Test
  void theSnapshotOfAStageDoesNotBecomeTheKnownSnapshot(@TempDir Path directory) {
    try (LocalCluster cluster = LocalCluster.start(directory.resolve("nodes"), 1)) {
      cluster.waitUntilSettled();
      Gateway gateway = cluster.getGateway(0);
      long lostTimestamp = gateway.getKnownTimestamp() + 1_000_000;
      try (QueryScheduler scheduler =
          new QueryScheduler(1, MEMORY_BYTES, () -> 1, gateway.getOverloadController())) {
        NodeServices services =
            createServices(
                gateway,
                scheduler,
                directory.resolve("spill"),
                (read, _, _) -> new LocalSource(read));
        StageSnapshots.openSnapshot(services, lostTimestamp).close();
      }

      assertThatThrownBy(
              () -> Futures.await(gateway.openSnapshotAt(lostTimestamp, TIMEOUT)).close())
          .hasMessageContaining("is newer than the current snapshot");
    }
  }

  @Test
  void aStoppingNodeRefusesATaskWithoutAnInternalError(@TempDir Path directory) {
    try (LocalCluster cluster = LocalCluster.start(directory.resolve("nodes"), 1)) {
      Gateway gateway = cluster.getGateway(0);
      try (QueryScheduler scheduler =
          new QueryScheduler(1, MEMORY_BYTES, () -> 1, gateway.getOverloadController())) {
        NodeServices services =
            createServices(
                gateway,
                scheduler,
                directory.resolve("spill"),
                (read, _, _) -> new LocalSource(read));
        ExecutorService taskThreads = Executors.newCachedThreadPool();
        taskThreads.shutdown();
        StageSession session =
            new StageSession(services, taskThreads, (_, _) -> PLAN, "tester", TIMEOUT);
        TaskRequest request = createRequest(gateway.getLeaderTracker().getKnownPoint(), 0);

        assertThatThrownBy(() -> Futures.await(session.startTask(request)))
            .isInstanceOfSatisfying(
                StoreException.class,
                failure ->
                    assertThat(failure.getCode()).isEqualTo(StoreException.Code.UNAVAILABLE));
        session.closeSession();
      }
    }
  }

  private static NodeServices createServices(
      Gateway gateway,
      QueryScheduler scheduler,
      Path spillDirectory,
      NodeServices.SourceFactory sourceFactory) {

    MemoryLimits limits = MemoryLimits.forNode(gateway.getMemory(), spillDirectory);
    return new NodeServices(
        gateway,
        scheduler,
        new StageCoordinator(gateway),
        new Statistics(gateway.getMemory()),
        deadline -> new QueryMemory(limits, new ArrayPool(gateway.getMemory()), deadline),
        sourceFactory,
        (_, _) -> fail("the task has started to read terms"));
  }

  private static TaskRequest createRequest(Lineage.Point senderPoint, long snapshot) {
    return createRequest(senderPoint, snapshot, 0);
  }

  static TaskRequest createRequest(Lineage.Point senderPoint, long snapshot, int taskIndex) {
    SessionContext context =
        new SessionContext(
            1,
            "tester",
            new byte[0],
            0,
            senderPoint,
            snapshot,
            TermBatch.EMPTY,
            null,
            null,
            GraphScope.ALL,
            Map.of(),
            false,
            false);
    Routing routing = Routing.fromPartitions(0);
    return new TaskRequest(
        context,
        new FragmentId(new FragmentSpec(0, List.of()), 0),
        0,
        new TaskId(0, taskIndex),
        List.of(),
        List.of(),
        KeyShare.ALL,
        routing,
        routing,
        0,
        List.of(),
        List.of(),
        true,
        TIMEOUT);
  }
}
