package org.nunatak.sequencer.relay;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.nunatak.protocol.ProgressReport;
import org.nunatak.runtime.CommitTimer;
import org.nunatak.runtime.EventLoop;

/** Times the batches of a relay, and its members' reports of them. Confined to the control loop. */
final class RelayTimer {
  /** About a second of rounds. */
  private static final int BATCH_LIMIT = 256;

  /**
   * Each heartbeat causes a report, so a member that is silent for longer has used another source.
   */
  private static final Duration ABSENCE_LIMIT = Duration.ofMillis(300);

  private record Progress(long position, long reportNanos) {}

  private final EventLoop loop;
  private final CommitTimer timer;
  private final NavigableMap<Long, Long> arrivalNanosByPosition = new TreeMap<>();
  private final Map<Long, Progress> progressByMember = new HashMap<>();

  RelayTimer(EventLoop loop, CommitTimer timer) {
    this.loop = loop;
    this.timer = timer;
  }

  /** Records that the batch that ends at {@code position} has been sent to the members. */
  void recordBatch(long position, long arrivalNanos) {
    if (arrivalNanosByPosition.putIfAbsent(position, arrivalNanos) == null) {
      timer.recordPhase(CommitTimer.Phase.RELAYING, loop.getNanoTime() - arrivalNanos);
    }
    if (arrivalNanosByPosition.size() > BATCH_LIMIT) {
      long oldestPosition = arrivalNanosByPosition.pollFirstEntry().getKey();
      progressByMember.values().removeIf(progress -> progress.position() < oldestPosition);
    }
  }

  void recordReport(ProgressReport report) {
    long position = Math.max(report.durablePosition(), report.tentativePosition());
    long nowNanos = loop.getNanoTime();
    Progress previous = progressByMember.put(report.nodeId(), new Progress(position, nowNanos));
    if (previous != null
        && previous.position() < position
        && nowNanos - previous.reportNanos() < ABSENCE_LIMIT.toNanos()) {
      for (long nanos :
          arrivalNanosByPosition.subMap(previous.position(), false, position, true).values()) {
        timer.recordPhase(CommitTimer.Phase.MEMBER_REPORT, nowNanos - nanos);
      }
    }
  }
}
