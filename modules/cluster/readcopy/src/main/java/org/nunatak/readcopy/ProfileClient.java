package org.nunatak.readcopy;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.Column;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.rpc.Peer;

/**
 * Reports this node's queries and columns to the {@link ProfileCoordinator}, and keeps its last
 * answer. Confined to the copy loop, apart from the methods that say otherwise.
 */
final class ProfileClient {
  static final Duration IDLE_REPORT_INTERVAL = Duration.ofSeconds(4);
  static final Duration REPORT_INTERVAL = Duration.ofSeconds(2);

  /** A shorter suspicion does not change the coordinator. */
  private static final Duration FAILOVER_DELAY = Duration.ofSeconds(5);

  private static final int MAX_SHAPE_COUNT = 256;

  /** A longer query has mostly waited, for example for the JIT compiler. */
  private static final Duration MAX_COUNTED_DURATION = Duration.ofMillis(10);

  private record Totals(
      Supplier<List<Column>> columns, long queryCount, long callCount, long elapsedNanos) {
    Totals add(Totals other) {
      return new Totals(
          other.columns,
          queryCount + other.queryCount,
          callCount + other.callCount,
          elapsedNanos + other.elapsedNanos);
    }
  }

  private final CopyContext context;
  private final Map<Long, Totals> totalsByShape = new ConcurrentHashMap<>();
  private volatile RouteTable routes = new RouteTable(ProfileMessages.Routes.NONE);
  private ProfileMessages.Assignment assignment = ProfileMessages.Assignment.NONE;
  private List<Long> bytesByKeyspace = List.of();
  private long routeVersion;
  private @Nullable Peer coordinator;
  private long coordinatorConfirmedNanos;
  private long lastReportNanos;
  private boolean isReporting;

  ProfileClient(CopyContext context) {
    this.context = context;
    lastReportNanos = context.loop().getNanoTime();
  }

  /** See {@link ReadCopies#recordQuery}. Thread-safe. */
  void recordQuery(
      long shapeKey, Supplier<List<Column>> columns, int callCount, long elapsedNanos) {
    if (totalsByShape.containsKey(shapeKey) || totalsByShape.size() < MAX_SHAPE_COUNT) {
      totalsByShape.merge(
          shapeKey,
          new Totals(columns, 1, callCount, Math.min(elapsedNanos, MAX_COUNTED_DURATION.toNanos())),
          Totals::add);
    }
  }

  /** Thread-safe. */
  RouteTable getRoutes() {
    return routes;
  }

  ProfileMessages.Assignment getAssignment() {
    return assignment;
  }

  /** Returns an empty list until the sizes are known. */
  List<Long> getBytesByKeyspace() {
    return bytesByKeyspace;
  }

  boolean isCoordinator() {
    return context.self().equals(coordinator);
  }

  /** Sends a report if one is due. */
  void sendReport(ProfileMessages.Holdings holdings, boolean needsSizes) {
    long nowNanos = context.loop().getNanoTime();
    updateCoordinator(nowNanos);
    Duration interval =
        totalsByShape.isEmpty() && assignment.columns().isEmpty()
            ? IDLE_REPORT_INTERVAL
            : REPORT_INTERVAL;
    boolean isDue =
        nowNanos - lastReportNanos >= interval.toNanos()
            || (needsSizes && bytesByKeyspace.isEmpty());
    Peer receiver = coordinator;
    if (receiver == null || isReporting || !isDue) {
      return;
    }
    isReporting = true;
    lastReportNanos = nowNanos;
    ProfileMessages.Report report =
        new ProfileMessages.Report(
            context.self().nodeId(), holdings, drainDemands(), needsSizes, routeVersion);
    Futures.onCompletion(
        context.transport().call(receiver, ProfileMessages.REPORT, report, FAILOVER_DELAY),
        context.loop(),
        this::handleReply,
        _ -> isReporting = false);
  }

  private void handleReply(ProfileMessages.Reply reply) {
    isReporting = false;
    assignment = reply.assignment();
    if (!reply.bytesByKeyspace().isEmpty()) {
      bytesByKeyspace = reply.bytesByKeyspace();
    }
    if (reply.routeVersion() != routeVersion) {
      routeVersion = reply.routeVersion();
      routes = new RouteTable(reply.routes());
    }
  }

  private List<ProfileMessages.Demand> drainDemands() {
    List<ProfileMessages.Demand> demands = new ArrayList<>();
    for (long shapeKey : List.copyOf(totalsByShape.keySet())) {
      Totals totals = requireNonNull(totalsByShape.remove(shapeKey));
      demands.add(
          new ProfileMessages.Demand(
              shapeKey,
              totals.columns().get(),
              totals.queryCount(),
              totals.callCount(),
              totals.elapsedNanos()));
    }
    demands.removeIf(demand -> demand.columns().isEmpty());
    return demands;
  }

  /** The coordinator is the reachable node with the lowest ID, and if possible no log voter. */
  private void updateCoordinator(long nowNanos) {
    ClusterState state = context.getState();
    Peer candidate =
        state.getNodes().stream()
            .filter(node ->
                node.state() == NodeInfo.State.ACTIVE
                    && !context.leaderTracker().isSuspected(node.getNodeId()))
            .min(
                Comparator.comparing(
                        (NodeInfo node) -> state.getLogVoters().contains(node.getNodeId()))
                    .thenComparingLong(NodeInfo::getNodeId))
            .map(NodeInfo::peer)
            .orElse(null);
    if (coordinator == null
        || !context.leaderTracker().isSuspected(coordinator.nodeId())
        || nowNanos - coordinatorConfirmedNanos >= FAILOVER_DELAY.toNanos()) {
      coordinator = candidate;
      coordinatorConfirmedNanos = nowNanos;
    }
  }
}
