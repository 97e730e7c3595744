package org.nunatak.readcopy;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.Column;
import org.nunatak.protocol.Keyspace;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link ProfilePlanner} on the node to which the others report. It stores nothing: a new
 * coordinator learns the profiles from the reports. Confined to the copy loop.
 */
final class ProfileCoordinator {
  /** Every node reports within this time, so a new coordinator then knows all profiles. */
  private static final Duration STARTUP_DELAY = ProfileClient.IDLE_REPORT_INTERVAL.plusSeconds(1);

  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(15);

  private static final Logger LOGGER = LoggerFactory.getLogger(ProfileCoordinator.class);

  private final CopyContext context;
  private final SizeEstimator sizes;
  private final Map<Long, Long> reportNanosByNode = new TreeMap<>();
  private ProfilePlanner planner;
  private long startNanos;
  private boolean needsSizes;
  private List<String> loggedProfiles = List.of();

  /** Null until the first plan. */
  private ProfileMessages.@Nullable Routes routes;

  private long routeVersion;

  ProfileCoordinator(CopyContext context, CopySources sources) {
    this.context = context;
    sizes = new SizeEstimator(context, sources);
    planner = createPlanner();
    context
        .transport()
        .register(
            ProfileMessages.REPORT,
            context.loop(),
            report -> CompletableFuture.completedFuture(handleReport(report)));
  }

  /** Plans only if {@code isElected}, so that nodes which disagree about that change nothing. */
  void updatePlan(boolean isElected) {
    long nowNanos = context.loop().getNanoTime();
    for (long nodeId :
        List.copyOf(
            Maps.filterValues(reportNanosByNode, nanos -> nowNanos - nanos > NODE_TIMEOUT.toNanos())
                .keySet())) {
      reportNanosByNode.remove(nodeId);
      planner.removeNode(nodeId);
    }
    if (reportNanosByNode.isEmpty()) {
      return;
    }
    Set<Column> columns = planner.listColumns(nowNanos);
    if (needsSizes || !columns.isEmpty()) {
      needsSizes = false;
      sizes.updateSizes(columns);
    }
    if (!sizes.getBytesByKeyspace().isEmpty()) {
      planner.setSubjectOrderBytes(sizes.getBytesByKeyspace().get(Keyspace.SPO.ordinal()));
    }
    if (isElected
        && nowNanos - startNanos >= STARTUP_DELAY.toNanos()
        && planner.updatePlan(sizes.getBytesByColumn(), nowNanos)) {
      if (!planner.describeProfiles().equals(loggedProfiles)) {
        loggedProfiles = planner.describeProfiles();
        LOGGER.info("the profiles of read copies are: {}", String.join("; ", loggedProfiles));
      }
      ProfileMessages.Routes newRoutes = planner.listRoutes(nowNanos);
      if (!newRoutes.equals(routes)) {
        routes = newRoutes;
        routeVersion = context.environment().getRandom().nextLong();
      }
    }
  }

  private ProfilePlanner createPlanner() {
    return new ProfilePlanner(() -> context.environment().getRandom().nextLong());
  }

  private ProfileMessages.Reply handleReport(ProfileMessages.Report report) {
    long nowNanos = context.loop().getNanoTime();
    if (reportNanosByNode.isEmpty()) {
      planner = createPlanner();
      routes = null;
      startNanos = nowNanos;
    }
    reportNanosByNode.put(report.nodeId(), nowNanos);
    needsSizes |= report.needsSizes();
    planner.addReport(report, nowNanos);
    return new ProfileMessages.Reply(
        planner.getAssignment(report.nodeId()),
        routes == null ? report.routeVersion() : routeVersion,
        routes == null || report.routeVersion() == routeVersion
            ? ProfileMessages.Routes.NONE
            : routes,
        sizes.getBytesByKeyspace());
  }
}
