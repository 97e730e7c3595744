package org.nunatak.sequencer.relay;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.nunatak.protocol.ProgressReport;

/**
 * The reports that a relay has yet to send. One round of the log makes each member report once, so
 * they go out when all members have advanced, or just after three quarters have. So a slow member
 * does not delay the reports of the others (journal/commit-tails.md). The leader also needs the
 * relay's commit marker for that round, so the reports wait for it too.
 */
final class ProgressBuffer {
  /** The delay of a report of the relay itself that has no new commit marker. */
  private static final Duration OWN_REPORT_DELAY = Duration.ofMillis(10);

  private final long selfId;
  private final Map<Long, ProgressReport> reportsByNode = new LinkedHashMap<>();
  private final Map<Long, Long> durablePositionsByMember = new HashMap<>();
  private long groupPosition;

  /** The position that three quarters of the members have reached. */
  private long quartilePosition;

  ProgressBuffer(long selfId) {
    this.selfId = selfId;
  }

  /** Sets the members for which reports wait. */
  void setMembers(Set<Long> nodeIds) {
    durablePositionsByMember.keySet().retainAll(nodeIds);
    nodeIds.forEach(nodeId -> durablePositionsByMember.putIfAbsent(nodeId, 0L));
  }

  /** Adds {@code report}, and returns how long it may wait for those of the other members. */
  Duration addReport(ProgressReport report, Duration roundInterval) {
    reportsByNode.merge(
        report.nodeId(), report, (previous, next) -> next.supersedes(previous) ? next : previous);
    boolean isOwnReport = report.nodeId() == selfId;
    long position =
        isOwnReport
            ? report.resumePosition()
            : Math.max(report.durablePosition(), report.tentativePosition());
    Long previousMemberPosition = durablePositionsByMember.replace(report.nodeId(), position);
    long previousPosition = groupPosition;
    long previousQuartilePosition = quartilePosition;
    long[] positions = Longs.toArray(durablePositionsByMember.values());
    Arrays.sort(positions);
    groupPosition = positions.length == 0 ? 0 : positions[0];
    quartilePosition =
        positions.length == 0
            ? 0
            : Math.min(
                positions[positions.length / 4],
                durablePositionsByMember.getOrDefault(selfId, Long.MAX_VALUE));
    if (groupPosition > previousPosition) {
      return Duration.ZERO;
    }
    if (quartilePosition > previousQuartilePosition) {
      return roundInterval.dividedBy(16);
    }
    return isOwnReport && Objects.equals(previousMemberPosition, position)
        ? OWN_REPORT_DELAY
        : roundInterval.dividedBy(2);
  }

  /** Returns each report once, so that the leader hears only of nodes that are alive. */
  List<ProgressReport> removeReports() {
    List<ProgressReport> reports = List.copyOf(reportsByNode.values());
    reportsByNode.clear();
    return reports;
  }
}
