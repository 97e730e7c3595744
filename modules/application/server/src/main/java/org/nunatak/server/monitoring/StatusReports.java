package org.nunatak.server.monitoring;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.NodeStatistics;
import org.nunatak.protocol.ProgressReport;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.server.monitoring.StatusReport.NodeReport;
import org.nunatak.server.monitoring.StatusReport.RangeReport;
import org.nunatak.storage.key.Key;

/** Turns the leader's view of the cluster into the reports that users read. */
final class StatusReports {
  private StatusReports() {}

  static String getAddress(String url) {
    return url.substring(url.indexOf("://") + 3);
  }

  static List<NodeReport> createNodeReports(ClusterStatus status) {
    Map<Long, Long> rangeCounts =
        status.metadata().ranges().stream()
            .flatMap(range -> range.getReplicas().stream())
            .collect(Collectors.groupingBy(nodeId -> nodeId, Collectors.counting()));
    return status.nodes().stream()
        .sorted(
            Comparator.comparing((ClusterStatus.NodeStatus node) -> node.node().peer().host())
                .thenComparingInt(node -> node.node().peer().port()))
        .map(node ->
            createNodeReport(status, node, rangeCounts.getOrDefault(node.node().getNodeId(), 0L)))
        .toList();
  }

  static List<RangeReport> createRangeReports(ClusterStatus status) {
    Map<Long, String> addresses = new HashMap<>();
    Map<Span, Long> byteCounts = new HashMap<>();
    Map<Span, Double> readWork = new HashMap<>();
    Map<Long, ProgressReport> reports = new HashMap<>();
    for (ClusterStatus.NodeStatus node : status.nodes()) {
      if (node.progress() != null) {
        reports.put(node.node().getNodeId(), node.progress());
      }
      addresses.put(node.node().getNodeId(), getAddress(node.node().httpUrl()));
      for (NodeStatistics.RangeStatistics replica : listReplicas(node)) {
        byteCounts.merge(replica.span(), replica.byteCount(), Math::max);
        readWork.merge(replica.span(), replica.readWorkPerSecond(), Double::sum);
      }
    }
    Function<List<Long>, List<String>> toAddresses =
        nodeIds -> nodeIds.stream().map(id -> addresses.getOrDefault(id, id.toString())).toList();
    return status.metadata().ranges().stream()
        .map(range ->
            new RangeReport(
                range.span().keyspace().name(),
                formatKey(range.span().getStart()),
                toAddresses.apply(range.voters()),
                toAddresses.apply(range.nonVoters()),
                toAddresses.apply(range.learners()),
                toAddresses.apply(
                    range.getFilledReplicas().stream()
                        .filter(
                            id -> reports.containsKey(id) && reports.get(id).hasGap(range.span()))
                        .toList()),
                byteCounts.getOrDefault(range.span(), 0L),
                readWork.getOrDefault(range.span(), 0.0)))
        .toList();
  }

  /** Returns null if no replica of some range has reported its size. */
  static @Nullable Long estimateStatementCount(ClusterStatus status) {
    Map<Span, Long> rowCounts = new HashMap<>();
    for (ClusterStatus.NodeStatus node : status.nodes()) {
      // Compaction removes old versions, so the smallest estimate is the closest.
      listReplicas(node)
          .forEach(replica -> rowCounts.merge(replica.span(), replica.rowCount(), Math::min));
    }
    List<Span> spans =
        status.metadata().ranges().stream()
            .map(Range::span)
            .filter(span -> span.keyspace() == Keyspace.SPO)
            .toList();
    return rowCounts.keySet().containsAll(spans)
        ? spans.stream().mapToLong(span -> rowCounts.getOrDefault(span, 0L)).sum()
        : null;
  }

  private static NodeReport createNodeReport(
      ClusterStatus status, ClusterStatus.NodeStatus nodeStatus, long rangeCount) {
    NodeInfo node = nodeStatus.node();
    ProgressReport progress = nodeStatus.progress();
    NodeStatistics statistics = nodeStatus.statistics();
    List<NodeStatistics.RangeStatistics> replicas = listReplicas(nodeStatus);
    boolean voter = status.metadata().logVoters().contains(node.getNodeId());
    return new NodeReport(
        Long.toString(node.getNodeId()),
        getAddress(node.httpUrl()),
        node.httpUrl(),
        node.zone(),
        node.state().name().toLowerCase(Locale.ROOT),
        node.program() == null ? null : node.program().release(),
        node.getNodeId() == status.leaderId() ? "leader" : voter ? "voter" : "none",
        nodeStatus.isReachable(),
        progress == null
            ? null
            : Math.max(0, status.committedPosition() - progress.appliedPosition()),
        (int) rangeCount,
        replicas.stream().mapToLong(NodeStatistics.RangeStatistics::byteCount).sum(),
        statistics == null ? 0 : statistics.usableDiskBytes(),
        statistics != null && statistics.usableDiskBytes() == 0,
        replicas.stream().mapToDouble(NodeStatistics.RangeStatistics::readWorkPerSecond).sum(),
        statistics == null ? 0 : statistics.delayNanos() / 1e6);
  }

  private static List<NodeStatistics.RangeStatistics> listReplicas(ClusterStatus.NodeStatus node) {
    NodeStatistics statistics = node.statistics();
    return statistics == null ? List.of() : statistics.ranges();
  }

  private static String formatKey(Key key) {
    return "%x:%x:%x:%x".formatted(key.first(), key.second(), key.third(), key.fourth());
  }
}
