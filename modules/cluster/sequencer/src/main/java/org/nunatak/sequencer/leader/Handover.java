package org.nunatak.sequencer.leader;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.log.ElectionCause;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.PeerHealth;
import org.nunatak.runtime.DiskSpaceMonitor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands the leadership to another voter when this node or its disk is slow, or it is no dedicated
 * voter (journal/elections.md).
 */
public final class Handover {
  private static final Logger LOGGER = LoggerFactory.getLogger(Handover.class);

  /** Lets a healthy disk finish a large entry that the other voters have synced first. */
  private static final Duration SYNC_BACKLOG_TIMEOUT = Duration.ofSeconds(2);

  /** Bounds the rate of the handovers that only shorten latency. */
  private static final Duration MIN_HANDOVER_INTERVAL = Duration.ofSeconds(30);

  private final LeaderContext context;
  private CompletableFuture<?> attempt = CompletableFuture.completedFuture(null);
  private long syncBacklogSinceNanos;
  private long lastHandoverNanos;
  private boolean isDiskFull;
  private @Nullable Long diskExhaustionNanos;

  public Handover(LeaderContext context) {
    this.context = context;
    syncBacklogSinceNanos = context.loop().getNanoTime();
    lastHandoverNanos = context.loop().getNanoTime();
  }

  /**
   * Returns the best successors, or none if all voters are equally good.
   *
   * @param stoppingZone the zone of this node if it is stopping, since all of that zone may be
   */
  public static Set<Long> selectPreferredLeaders(
      ClusterState state, PeerHealth health, @Nullable String stoppingZone) {
    if (stoppingZone == null && state.getLogVoters().stream().noneMatch(health::isSlow)) {
      return state.getDedicatedVoters();
    }
    Set<Long> nodeIds = Set.copyOf(state.getLogVoters());
    nodeIds =
        retainIfAny(
            nodeIds,
            nodeId -> {
              NodeInfo node = state.findNode(nodeId);
              return node != null && !node.zone().equals(stoppingZone);
            });
    nodeIds = retainIfAny(nodeIds, nodeId -> !health.isSlow(nodeId));
    return retainIfAny(nodeIds, state.getDedicatedVoters()::contains);
  }

  private static Set<Long> retainIfAny(Set<Long> nodeIds, Predicate<Long> isRetained) {
    Set<Long> retainedIds = Set.copyOf(Sets.filter(nodeIds, isRetained::test));
    return retainedIds.isEmpty() ? nodeIds : retainedIds;
  }

  /**
   * Hands over if {@code isLeaderSlow}, or if this node stores ranges and a dedicated voter can
   * lead instead.
   */
  public void checkLeader(boolean isLeaderSlow, Predicate<Long> isNodeSlow) {
    long nowNanos = context.loop().getNanoTime();
    Set<Long> dedicatedIds = context.getState().getDedicatedVoters();
    boolean hasPreferredSuccessor =
        !dedicatedIds.contains(context.nodes().getLeaderId())
            && dedicatedIds.stream()
                .anyMatch(
                    nodeId -> context.nodes().isReachable(nodeId) && !isNodeSlow.test(nodeId));
    boolean isDue = nowNanos - lastHandoverNanos >= MIN_HANDOVER_INTERVAL.toNanos();
    // If the previous leader was slow too, the role itself may be the cause.
    if (isLeaderSlow && (isDue || context.log().getElectionCause() != ElectionCause.SLOW_LEADER)) {
      LOGGER.warn("handing over the leadership, because this node is slower than the other voters");
      context.log().transferLeadership(ElectionCause.SLOW_LEADER);
    } else if (hasPreferredSuccessor && isDue) {
      lastHandoverNanos = nowNanos;
      context.log().transferLeadership(ElectionCause.PREFERRED_LEADER);
    }
  }

  /** Hands over before the entries that wait for this node's disk alone make it refuse writes. */
  public void checkSyncBacklog() {
    long nowNanos = context.loop().getNanoTime();
    if (!context.appender().hasSyncBacklog()) {
      syncBacklogSinceNanos = nowNanos;
    } else if (nowNanos - syncBacklogSinceNanos > SYNC_BACKLOG_TIMEOUT.toNanos()) {
      syncBacklogSinceNanos = nowNanos;
      LOGGER.warn(
          "handing over the leadership, because this node's disk is behind those of the other voters");
      startHandover(ElectionCause.SLOW_DISK, context.appender()::hasSyncBacklog);
    }
  }

  /** Hands over if this node's disk is stalled, as a full one is. */
  public void checkDisk(BooleanSupplier isDiskStalled, DiskSpaceMonitor diskSpace) {
    isDiskFull = diskSpace.isFull();
    if (!isDiskFull) {
      diskExhaustionNanos = null;
    } else if (diskExhaustionNanos == null && diskSpace.isExhausted()) {
      diskExhaustionNanos = context.loop().getNanoTime();
    }
    if (isDiskStalled.getAsBoolean()) {
      startHandover(ElectionCause.STALLED_DISK, isDiskStalled);
    }
  }

  /**
   * Hands over once a new record is committed, if {@code isNeeded} still holds. Only that shows
   * that a majority can fsync, as an election needs. Without a successor, queries would stop too.
   */
  private void startHandover(ElectionCause cause, BooleanSupplier isNeeded) {
    if (!attempt.isDone() || !canElectSuccessor()) {
      return;
    }
    long position =
        context.appender().append(new LogRecord.SetLogVoters(context.getState().getLogVoters()));
    attempt =
        context
            .appender()
            .waitForCommit(position)
            .thenCompose(_ ->
                isNeeded.getAsBoolean() && canElectSuccessor()
                    ? context.log().transferLeadership(cause)
                    : CompletableFuture.completedFuture(null));
  }

  /**
   * A full disk can still append within the last block of the log, but a vote needs a new file.
   * Disks often fill together, so only the reports since this one has been exhausted count. Until
   * then, the wait for them would cost the space for a start.
   */
  private boolean canElectSuccessor() {
    List<Long> voterIds = context.getState().getLogVoters();
    long electorCount =
        voterIds.stream()
            .filter(nodeId ->
                !isDiskFull || context.nodes().hasReportedSpace(nodeId, diskExhaustionNanos))
            .count();
    return voterIds.size() > 1 && 2 * electorCount > voterIds.size();
  }
}
