package org.nunatak.sequencer.relay;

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

  private final EventLoop loop;
  private final CommitTimer timer;
  private final NavigableMap<Long, Long> arrivalNanosByPosition = new TreeMap<>();
  private final Map<Long, Long> positionsByMember = new HashMap<>();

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
      positionsByMember.values().removeIf(reported -> reported < oldestPosition);
    }
  }

  void recordReport(ProgressReport report) {
    long position = Math.max(report.durablePosition(), report.tentativePosition());
    Long previousPosition = positionsByMember.putIfAbsent(report.nodeId(), position);
    if (previousPosition != null && previousPosition < position) {
      positionsByMember.put(report.nodeId(), position);
      long nowNanos = loop.getNanoTime();
      for (long nanos :
          arrivalNanosByPosition.subMap(previousPosition, false, position, true).values()) {
        timer.recordPhase(CommitTimer.Phase.MEMBER_REPORT, nowNanos - nanos);
      }
    }
  }
}
