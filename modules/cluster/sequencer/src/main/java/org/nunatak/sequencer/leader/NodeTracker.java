package org.nunatak.sequencer.leader;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nunatak.placement.ClusterObservation;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.Heartbeat;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.NodeStatistics;
import org.nunatak.protocol.ProgressReport;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.DiskAccount;
import org.nunatak.runtime.DiskSpeed;
import org.nunatak.runtime.EventLoop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The reports that one leadership has received. */
public final class NodeTracker implements ClusterObservation {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeTracker.class);

  private static final Duration SUSPICION_TIMEOUT = Duration.ofMillis(350);
  private static final Duration REACHABILITY_TIMEOUT = Duration.ofSeconds(1);

  /**
   * A node whose statistics are older may have restarted, so it counts as cold until its next ones.
   */
  private static final Duration STATISTICS_TIMEOUT = Duration.ofMillis(2500);

  /**
   * The nodes of a cluster do not all start at once, so this much of their silence is no failure.
   */
  private static final Duration START_GRACE_PERIOD = Duration.ofSeconds(3);

  private final EventLoop loop;
  private final boolean isAfterStart;
  private final long leaderId;
  private final long leadershipId;
  private final LogAppender appender;
  private final CommitMarkers markers = new CommitMarkers();
  private final long startNanos;
  private final Map<Long, ProgressReport> progressByNode = new HashMap<>();
  private final Map<Long, Long> reportNanosByNode = new HashMap<>();
  private final Map<Long, Long> earlierSilenceMillisByNode = new HashMap<>();
  private final Map<Long, NodeStatistics> statisticsByNode = new HashMap<>();
  private final Map<Long, Long> statisticsNanosByNode = new HashMap<>();

  /** The members that were silent at the last {@link #refresh}; checked for each commit. */
  private Set<Long> silentNodeIds = Set.of();

  private boolean isMajorityReachable = true;
  private List<Long> slowDiskNodeIds = List.of();

  /**
   * {@code earlierSuspects} are those of the last heartbeat of an earlier leadership, or null if
   * this process has had none.
   */
  public NodeTracker(
      EventLoop loop,
      long leaderId,
      long leadershipId,
      LogAppender appender,
      @Nullable List<Heartbeat.Suspect> earlierSuspects) {
    this.loop = loop;
    this.leaderId = leaderId;
    this.leadershipId = leadershipId;
    this.appender = appender;
    startNanos = loop.getNanoTime();
    isAfterStart = earlierSuspects == null;
    if (earlierSuspects != null) {
      earlierSuspects.forEach(
          suspect -> earlierSilenceMillisByNode.put(suspect.nodeId(), suspect.silenceMillis()));
    }
  }

  public void addProgress(ProgressReport report) {
    ProgressReport previous = progressByNode.get(report.nodeId());
    if (previous == null || report.supersedes(previous)) {
      progressByNode.put(report.nodeId(), report);
      markers.addMarker(report.nodeId(), report.resumePosition(), getState());
      reportNanosByNode.put(report.nodeId(), loop.getNanoTime());
      if (silentNodeIds.contains(report.nodeId())) {
        refresh();
      }
    }
  }

  public void addStatistics(NodeStatistics statistics) {
    statisticsByNode.put(statistics.nodeId(), statistics);
    statisticsNanosByNode.put(statistics.nodeId(), loop.getNanoTime());
    ProgressReport progress = progressByNode.get(statistics.nodeId());
    appender
        .getDiskSpace()
        .addReport(
            statistics.nodeId(),
            statistics.usableDiskBytes(),
            progress == null ? 0 : progress.durablePosition(),
            Math.max(1, getState().countColocatedNodes(statistics.nodeId())));
  }

  /** Re-evaluates which nodes are silent or have a slow disk, and forgets those that have left. */
  public void refresh() {
    Set<Long> silent = Set.copyOf(findSilentNodes(REACHABILITY_TIMEOUT));
    silentNodeIds = silent;
    isMajorityReachable = isMajority(nodeId -> !silent.contains(nodeId));
    for (Map<Long, ?> reports :
        List.of(progressByNode, reportNanosByNode, statisticsByNode, statisticsNanosByNode)) {
      reports.keySet().removeIf(nodeId -> getState().findNode(nodeId) == null);
    }
    statisticsByNode.replaceAll((nodeId, statistics) ->
        getNanoTime() - statisticsNanosByNode.getOrDefault(nodeId, startNanos)
                > STATISTICS_TIMEOUT.toNanos()
            ? statistics.withRemainingWarmUp(1)
            : statistics);
    appender.getDiskSpace().removeNodes(nodeId -> getState().findNode(nodeId) == null);
    updateSlowDiskNodes();
  }

  /** See {@link Heartbeat#slowDiskNodeIds}. */
  public List<Long> getSlowDiskNodeIds() {
    return slowDiskNodeIds;
  }

  /** See {@link Heartbeat#lowDiskSpaceNodeIds}. */
  public List<Long> findLowDiskSpaceNodeIds() {
    return findNodeIdsWithLessSpace(Heartbeat.RESERVED_DISK_BYTES);
  }

  /** Returns the nodes that have last reported no free disk space. */
  public List<Long> findFullDiskNodeIds() {
    return findNodeIdsWithLessSpace(1);
  }

  private List<Long> findNodeIdsWithLessSpace(long byteCount) {
    return statisticsByNode.values().stream()
        .filter(statistics -> statistics.usableDiskBytes() < byteCount)
        .map(NodeStatistics::nodeId)
        .sorted()
        .toList();
  }

  /**
   * Returns whether the node is reachable, and has reported free space after {@code sinceNanos}, if
   * given.
   */
  boolean hasReportedSpace(long nodeId, @Nullable Long sinceNanos) {
    NodeStatistics statistics = statisticsByNode.get(nodeId);
    return statistics != null
        && statistics.usableDiskBytes() > 0
        && (sinceNanos == null
            || statisticsNanosByNode.getOrDefault(nodeId, sinceNanos) - sinceNanos > 0)
        && isReachable(nodeId);
  }

  /**
   * Returns those of {@code voterIds} to which {@code record} would leave less than {@code floor},
   * unless a majority without them remains.
   */
  public List<Long> findRequiredFullDiskNodeIds(
      List<Long> voterIds, LogRecord record, DiskAccount.Floor floor) {
    List<Long> fullIds =
        voterIds.stream()
            .filter(nodeId -> !appender.getDiskSpace().hasSpace(nodeId, record, floor))
            .toList();
    long usableCount =
        voterIds.stream()
            .filter(nodeId -> !fullIds.contains(nodeId) && !silentNodeIds.contains(nodeId))
            .count();
    return 2 * usableCount > voterIds.size() ? List.of() : fullIds;
  }

  private void updateSlowDiskNodes() {
    List<Long> nodeIds =
        progressByNode.values().stream()
            .filter(progress ->
                progress.diskSpeed() == DiskSpeed.SLOW || lacksStagingSpace(progress.nodeId()))
            .map(ProgressReport::nodeId)
            .filter(this::hasHealthyMajorities)
            .sorted()
            .toList();
    if (!nodeIds.equals(slowDiskNodeIds)) {
      LOGGER.warn(
          "the nodes that loads skip because of a slow or almost full disk are now {}", nodeIds);
      slowDiskNodeIds = nodeIds;
    }
  }

  /** Such a node is about to refuse staged terms, and each refusal delays their commit. */
  private boolean lacksStagingSpace(long nodeId) {
    NodeStatistics statistics = statisticsByNode.get(nodeId);
    return statistics != null
        && statistics.usableDiskBytes() < 2 * DiskAccount.Floor.GROWTH.getByteCount();
  }

  /** Returns whether each range of the node has a majority of healthy replicas. */
  private boolean hasHealthyMajorities(long nodeId) {
    return getState().getRangeMap().getRanges().stream()
        .filter(range -> range.isStoredOn(nodeId))
        .allMatch(range -> range.hasMajority(voterId -> isHealthyReplica(voterId, range.span())));
  }

  private boolean isHealthyReplica(long nodeId, Span span) {
    ProgressReport progress = progressByNode.get(nodeId);
    return progress != null
        && progress.diskSpeed() == DiskSpeed.NORMAL
        && !lacksStagingSpace(nodeId)
        && !progress.hasDamage()
        && progress.isDurable(span, progress.durablePosition())
        && isReachable(nodeId);
  }

  /**
   * Returns whether more than half of all members satisfy {@code condition}. A member and its
   * replacement at the same address count once, so that one machine is never two failures. A member
   * that only awaits the end of its decommission does not count.
   */
  public boolean isMajority(LongPredicate condition) {
    Map<Peer, Boolean> resultsByAddress = new HashMap<>();
    for (NodeInfo node : getState().getNodes()) {
      if (node.state() != NodeInfo.State.LOST && !isAwaitingRemoval(node)) {
        resultsByAddress.merge(
            node.peer().withoutNodeId(), condition.test(node.getNodeId()), Boolean::logicalOr);
      }
    }
    return 2 * Collections.frequency(resultsByAddress.values(), true) > resultsByAddress.size();
  }

  private boolean isAwaitingRemoval(NodeInfo node) {
    return node.state() == NodeInfo.State.DECOMMISSIONING
        && getState().isRemovable(node.getNodeId());
  }

  public boolean isMajorityReachable() {
    return isMajorityReachable;
  }

  /** Returns the {@link NodeStatistics#delayNanos} of the reachable nodes that have one. */
  public Map<Long, Long> getDelayNanos() {
    return statisticsByNode.values().stream()
        .filter(statistics -> statistics.delayNanos() > 0 && isReachable(statistics.nodeId()))
        .collect(Collectors.toMap(NodeStatistics::nodeId, NodeStatistics::delayNanos));
  }

  /** Returns the {@link NodeStatistics#remainingWarmUp} of the reachable nodes. */
  public Map<Long, Double> getRemainingWarmUps() {
    Map<Long, Double> remainingByNode = new HashMap<>();
    if (getNanoTime() - startNanos > STATISTICS_TIMEOUT.toNanos()) {
      // A node that was down during the election reports its progress before its statistics.
      progressByNode.keySet().forEach(nodeId -> remainingByNode.put(nodeId, 1.0));
    }
    statisticsByNode.forEach(
        (nodeId, statistics) -> remainingByNode.put(nodeId, statistics.remainingWarmUp()));
    remainingByNode.keySet().removeIf(nodeId -> !isReachable(nodeId));
    return remainingByNode;
  }

  public int countReachableNodes() {
    return getState().getNodes().size() - silentNodeIds.size();
  }

  /** Returns whether any range is known to lack a majority. */
  public boolean hasUnavailableRanges() {
    return !silentNodeIds.isEmpty()
        && !getState().getRangeMap().getGroupRanges().stream().allMatch(this::isAvailable);
  }

  /** Returns whether {@code range} is not known to lack a majority. */
  public boolean isAvailable(Range range) {
    return silentNodeIds.isEmpty() || range.hasMajority(nodeId -> !silentNodeIds.contains(nodeId));
  }

  /**
   * If most nodes fall silent at once, the leader itself has probably stalled, so they get longer.
   */
  public List<Long> getSuspectedNodeIds() {
    List<Long> silentIds = findSilentNodes(SUSPICION_TIMEOUT);
    return 2 * silentIds.size() > getState().getNodes().size()
        ? findSilentNodes(REACHABILITY_TIMEOUT)
        : silentIds;
  }

  public @Nullable ProgressReport getProgress(long nodeId) {
    return progressByNode.get(nodeId);
  }

  /** Returns whether the node has reported {@code span} fsynced up to {@code position}. */
  public boolean isDurable(long nodeId, Span span, long position) {
    ProgressReport progress = progressByNode.get(nodeId);
    return progress != null && progress.isDurable(span, position);
  }

  /** Returns whether a majority of the voters has fsynced the range up to {@code position}. */
  public boolean isDurable(Range range, long position) {
    return position <= findMajorityPosition(range, 0);
  }

  /**
   * Returns the position through which committed entries of the range may be acknowledged, or -1.
   * Tentative copies count as far as the {@link CommitMarkers} have come.
   */
  long findAcknowledgeablePosition(Range range) {
    return findMajorityPosition(range, markers.getPosition());
  }

  /** Returns the position that a majority of the range has fsynced, tentatively or not, or -1. */
  long findCopiedPosition(Range range) {
    return findMajorityPosition(range, Long.MAX_VALUE);
  }

  long getMarkerPosition() {
    return markers.getPosition();
  }

  /**
   * Returns a lower bound of {@link #findAcknowledgeablePosition} for all ranges of {@code
   * rangeMap}.
   */
  long findCommonAcknowledgeablePosition(RangeMap rangeMap) {
    long position = Long.MAX_VALUE;
    for (Range range : rangeMap.getGroupRanges()) {
      position =
          Math.min(
              position,
              findMajorityPosition(
                  range,
                  progress ->
                      hasVoterGap(progress, rangeMap)
                          ? -1
                          : findSyncedPosition(progress, markers.getPosition())));
    }
    return position;
  }

  /** The tentative copies of another leadership may be of entries that this one has replaced. */
  private long findSyncedPosition(ProgressReport progress, long tentativeLimit) {
    return progress.tentativeLeadershipId() == leadershipId
        ? Math.max(
            progress.durablePosition(), Math.min(progress.tentativePosition(), tentativeLimit))
        : progress.durablePosition();
  }

  /** A learner's gaps affect no majority, and whole replica groups have them while ranges move. */
  private static boolean hasVoterGap(ProgressReport progress, RangeMap rangeMap) {
    for (Gap gap : progress.gaps()) {
      for (Range range : rangeMap.findRanges(gap.span())) {
        if (range.voters().contains(progress.nodeId())) {
          return true;
        }
      }
    }
    return false;
  }

  private long findMajorityPosition(Range range, long tentativeLimit) {
    return findMajorityPosition(
        range,
        progress ->
            progress.findCompletePosition(
                range.span(), findSyncedPosition(progress, tentativeLimit)));
  }

  private long findMajorityPosition(Range range, ToLongFunction<ProgressReport> getPosition) {
    long[] positions = new long[range.voters().size()];
    for (int index = 0; index < positions.length; index++) {
      ProgressReport progress = progressByNode.get(range.voters().get(index));
      positions[index] = progress == null ? -1 : getPosition.applyAsLong(progress);
    }
    Arrays.sort(positions);
    return positions[(positions.length - 1) / 2];
  }

  @Override
  public ClusterState getState() {
    return appender.getState();
  }

  @Override
  public long getLeaderId() {
    return leaderId;
  }

  @Override
  public long getNanoTime() {
    return loop.getNanoTime();
  }

  /** Includes earlier leaderships, so that changes of the leader do not postpone a repair. */
  @Override
  public Duration getSilenceDuration(long nodeId) {
    Duration silence = getSilenceInLeadership(nodeId);
    if (isAfterStart && !reportNanosByNode.containsKey(nodeId)) {
      return Comparators.max(Duration.ZERO, silence.minus(START_GRACE_PERIOD));
    }
    // The node may have returned since the last heartbeat, so it first gets time to report.
    return reportNanosByNode.containsKey(nodeId) || silence.compareTo(SUSPICION_TIMEOUT) <= 0
        ? silence
        : silence.plusMillis(earlierSilenceMillisByNode.getOrDefault(nodeId, 0L));
  }

  public Duration getSilenceInLeadership(long nodeId) {
    return Duration.ofNanos(getNanoTime() - reportNanosByNode.getOrDefault(nodeId, startNanos));
  }

  @Override
  public boolean isReachable(long nodeId) {
    return progressByNode.containsKey(nodeId) && !silentNodeIds.contains(nodeId);
  }

  @Override
  public @Nullable NodeStatistics getStatistics(long nodeId) {
    return statisticsByNode.get(nodeId);
  }

  /** Starts the silence of a joining node now rather than at the start of the leadership. */
  public void addJoiningNode(long nodeId) {
    reportNanosByNode.put(nodeId, loop.getNanoTime());
  }

  private List<Long> findSilentNodes(Duration timeout) {
    return getState().getNodes().stream()
        .map(NodeInfo::getNodeId)
        .filter(nodeId -> getSilenceInLeadership(nodeId).compareTo(timeout) > 0)
        .toList();
  }
}
