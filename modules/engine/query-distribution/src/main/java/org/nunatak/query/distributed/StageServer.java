package org.nunatak.query.distributed;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LeaderTracker;
import org.nunatak.query.distributed.StageMessages.NodeStatus;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.ThreadClass;
import org.nunatak.runtime.WorkClass;
import org.nunatak.runtime.memory.AccountedCache;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/** Runs the stages that coordinators assign to this node, and serves their rows. Thread-safe. */
public final class StageServer implements AutoCloseable {
  /** About eight polls within a few minutes make a node copy the statements, if they fit. */
  private static final int LOOKUPS_PER_POLL = 32;

  /** From this size on, log voters and relays are less than half of the nodes. */
  private static final int MIN_NODE_COUNT_FOR_RESERVATION = 24;

  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

  private static final int PLAN_CACHE_BYTES = 2 << 20;
  private static final int MIN_PLAN_BYTES = 8192;

  private final NodeServices services;
  private final SessionTable sessions;
  private final AccountedCache<ByteBuffer, StagedPlan> plans;
  private final ExecutorService taskThreads =
      Executors.newCachedThreadPool(ThreadClass.BACKGROUND.createDaemonFactory("query-stage-"));
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("query-leases").daemon().factory());

  public StageServer(NodeServices services) {
    this.services = services;
    plans =
        new AccountedCache<>(
            services.gateway().getMemory(),
            "received stage plans",
            PLAN_CACHE_BYTES,
            (_, plan) -> Math.max(MIN_PLAN_BYTES, plan.estimateRetainedBytes()));
    Transport transport = services.gateway().getTransport();
    sessions =
        new SessionTable(
            transport,
            () -> PageFetcher.choosePageWordCount(services.gateway()),
            services.gateway().getBackgroundScheduler().getAccount(WorkClass.EXCHANGE)::chargeBytes,
            System::nanoTime,
            this::createSession);
    transport.register(StageMessages.POLL_NODE, taskThreads, _ -> handlePoll());
    timer.scheduleWithFixedDelay(sessions::closeExpiredSessions, 1, 1, TimeUnit.SECONDS);
  }

  /**
   * Stages use copies only of whole orders. Lookups of one key ask for those, and displace no chunk
   * that short queries need if the orders do not fit.
   */
  private CompletableFuture<NodeStatus> handlePoll() {
    Gateway gateway = services.gateway();
    for (int i = 0; i < LOOKUPS_PER_POLL; i++) {
      gateway.getReadCopies().recordLookup(IndexOrder.SPO, Key.MIN);
      gateway.getReadCopies().recordLookup(IndexOrder.POS, Key.MIN);
    }
    // Without copies, the next move of a range would make this status wrong.
    boolean isHolder =
        gateway.getReadCopies().getStatistics().budgetBytes() > 0 && hasAllStatements();
    return CompletableFuture.completedFuture(new NodeStatus(isHolder, isReserved()));
  }

  private StageSession createSession(StageMessages.TaskRequest request) {
    services.gateway().getLeaderTracker().checkSharedHistory(request.context().senderPoint());
    return new StageSession(
        services, taskThreads, this::getPlan, request.context().userName(), request.timeout());
  }

  private boolean hasAllStatements() {
    long timestamp = services.gateway().getLeaderTracker().getKnownSnapshot();
    try {
      StageSnapshots.openCompleteSnapshot(services, timestamp, new Deadline(POLL_TIMEOUT)).close();
      return true;
    } catch (StoreException _) {
      return false;
    }
  }

  /** On a slow node, tasks would delay this node's own short queries. */
  private boolean isReserved() {
    return isBusyVoterOrRelay()
        || (services.gateway().getClusterState().getNodes().size()
                > FragmentRunner.MAX_NODE_COUNT_WITH_LEADER
            && services.gateway().getOverloadController().isBusy()
            && services
                .gateway()
                .getPeerMonitor()
                .getHealth()
                .isSlow(services.gateway().getNodeId()));
  }

  /** All snapshots and commits pass through log voters and relays. */
  private boolean isBusyVoterOrRelay() {
    long nodeId = services.gateway().getNodeId();
    ClusterState state = services.gateway().getClusterState();
    LeaderTracker tracker = services.gateway().getLeaderTracker();
    Peer relay = tracker.getRelay();
    return state.getNodes().size() >= MIN_NODE_COUNT_FOR_RESERVATION
        && (state.getLogVoters().contains(nodeId) || (relay != null && relay.nodeId() == nodeId))
        && (services.gateway().getOverloadController().isBusy() || tracker.relaysCommits());
  }

  private StagedPlan getPlan(byte[] description, Deadline deadline) {
    return plans.getValue(
        ByteBuffer.wrap(description),
        () ->
            PlanDescription.CODEC.decode(description).derivePlan(services.statistics(), deadline));
  }

  @Override
  public void close() {
    timer.shutdown();
    taskThreads.shutdown();
    sessions.closeAllSessions();
  }
}
