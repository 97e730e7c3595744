package org.nunatak.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nunatak.node.SurvivorReport.LogSummary;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Range;
import org.nunatak.replica.ReplicaSummary;

/**
 * How the survivors of a cluster that has lost its majority continue as a new one. It depends only
 * on the set of reports, so every machine computes the same plan. See journal/forced-recovery.md.
 *
 * @param clusterId the new ID, which keeps lost nodes that return from reaching the survivors
 * @param sourceId the survivor that becomes the only log voter
 * @param log the entries that are kept; there are none if the source's replica is the basis
 * @param members the survivors that stay members
 * @param ranges the ranges, each with the survivors that can complete it as its voters
 */
public record RecoveryPlan(
    long clusterId, long sourceId, LogSummary log, List<NodeInfo> members, List<Range> ranges) {

  /**
   * Returns the plan that keeps the most commits and has a replica of every range.
   *
   * @throws IllegalArgumentException if there is none, or the reports do not belong together
   */
  public static RecoveryPlan create(List<SurvivorReport> unsortedReports) {
    List<SurvivorReport> reports =
        unsortedReports.stream().sorted(Comparator.comparingLong(SurvivorReport::nodeId)).toList();
    checkArgument(
        reports.stream().map(SurvivorReport::clusterId).distinct().count() == 1,
        "the survivors belong to different clusters, or some have been recovered already");
    checkArgument(
        reports.stream().map(SurvivorReport::nodeId).distinct().count() == reports.size(),
        "a node is given twice, or its directory has changed since its report was written");
    List<RecoveryPlan> plans = listPlans(reports);
    checkArgument(!plans.isEmpty(), "no survivor has any data of the cluster");
    return plans.stream()
        .filter(plan -> plan.countMissingRanges().isEmpty())
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "these numbers of ranges have no complete replica on the survivors: %s. Add the other survivors, or restore a backup"
                    .formatted(plans.getFirst().countMissingRanges())));
  }

  /** Returns the last position that is kept. */
  public long getPosition() {
    return log.lastPosition();
  }

  /** Returns the members that the plan removes. */
  public List<NodeInfo> listRemovedNodes() {
    return log.metadata().listMembers().stream().filter(node -> !members.contains(node)).toList();
  }

  public boolean isMember(long nodeId) {
    return members.stream().anyMatch(node -> node.getNodeId() == nodeId);
  }

  /** Returns the records that continue the log. */
  List<LogRecord> createRecords() {
    List<LogRecord> records = new ArrayList<>();
    records.add(new LogRecord.Checkpoint(log.metadata(), 0));
    log.metadata().loads().forEach(load -> records.add(new LogRecord.AbortLoad(load.loadId())));
    records.add(new LogRecord.SetLogVoters(List.of(sourceId)));
    records.add(new LogRecord.ReplaceRanges(ranges));
    for (NodeInfo node : listRemovedNodes()) {
      records.add(new LogRecord.PutNode(node.withState(NodeInfo.State.DECOMMISSIONED)));
    }
    return records;
  }

  /** Lists the plans from the newest log and from each replica, the latest position first. */
  private static List<RecoveryPlan> listPlans(List<SurvivorReport> reports) {
    Hasher hasher = Hashing.sha256().newHasher();
    reports.forEach(report -> hasher.putBytes(SurvivorReport.CODEC.encode(report)));
    long clusterId = Math.max(1, hasher.hash().asLong() & (NodeIdentity.ID_LIMIT - 1));
    List<RecoveryPlan> plans = new ArrayList<>();
    for (SurvivorReport report : reports) {
      if (report.log() != null) {
        plans.add(createPlan(clusterId, report.nodeId(), report.log(), reports));
      }
    }
    // A longer log of an earlier term may end in entries that a later leader has replaced.
    long newestTerm = plans.stream().mapToLong(plan -> plan.log.lastTerm()).max().orElse(0);
    plans.removeIf(plan -> plan.log.lastTerm() < newestTerm);
    for (SurvivorReport report : reports) {
      long position = report.replica().position();
      LogSummary log =
          new LogSummary(position + 1, position, 0, report.replica().metadata(), List.of());
      plans.add(createPlan(clusterId, report.nodeId(), log, reports));
    }
    plans.removeIf(plan -> !plan.isMember(plan.sourceId));
    plans.sort(Comparator.comparingLong(RecoveryPlan::getPosition).reversed());
    return plans;
  }

  private static RecoveryPlan createPlan(
      long clusterId, long sourceId, LogSummary log, List<SurvivorReport> reports) {
    ClusterState state = ClusterState.of(log.metadata());
    // A replica cannot undo what it has applied.
    Map<Long, SurvivorReport> reportsByNode =
        reports.stream()
            .filter(report -> report.replica().position() <= log.lastPosition())
            .collect(Collectors.toMap(SurvivorReport::nodeId, report -> report));
    List<NodeInfo> members =
        state.getNodes().stream()
            .filter(node -> reportsByNode.containsKey(node.getNodeId()))
            .toList();
    List<Range> ranges = new ArrayList<>();
    for (Range range : log.metadata().ranges()) {
      List<Long> voters =
          range.getFilledReplicas().stream()
              .filter(nodeId -> canCompleteRange(reportsByNode.get(nodeId), range, log))
              .toList();
      ranges.add(Range.of(range.span(), range.epoch(), voters));
    }
    return new RecoveryPlan(clusterId, sourceId, log, members, ranges);
  }

  /** Returns whether the node's files and the log together hold all of {@code range}. */
  private static boolean canCompleteRange(
      @Nullable SurvivorReport report, Range range, LogSummary log) {
    if (report == null || report.replica().position() + 1 < log.firstPosition()) {
      return false;
    }
    ReplicaSummary replica = report.replica();
    return replica.metadata().ranges().stream()
            .filter(own -> own.span().overlaps(range.span()))
            .allMatch(own -> own.isStoredOn(report.nodeId()))
        && replica.gaps().stream().noneMatch(gap -> gap.span().overlaps(range.span()))
        && log.stagedData().stream()
            .filter(data -> data.position() > replica.position())
            .map(SurvivorReport.StagedData::staged)
            .filter(staged -> staged.span().overlaps(range.span()))
            .allMatch(staged -> staged.nodeIds().contains(report.nodeId()));
  }

  private Map<Keyspace, Long> countMissingRanges() {
    return ranges.stream()
        .filter(range -> range.voters().isEmpty())
        .collect(
            Collectors.groupingBy(
                range -> range.span().keyspace(), TreeMap::new, Collectors.counting()));
  }
}
