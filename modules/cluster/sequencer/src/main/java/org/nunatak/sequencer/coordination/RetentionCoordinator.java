package org.nunatak.sequencer.coordination;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.OpenLoad;
import org.nunatak.protocol.ProgressReport;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.sequencer.committed.CommittedLog;
import org.nunatak.sequencer.leader.AcknowledgementTracker;
import org.nunatak.sequencer.leader.LeaderContext;

/** Advances the garbage collection watermark and truncates the log. */
public final class RetentionCoordinator {
  /** How long the pins of a node that has stopped reporting are honoured. */
  private static final Duration PIN_TIMEOUT = Duration.ofSeconds(30);

  /** Each of the retention period and the log's byte limit is passed in this many steps. */
  private static final int STEP_COUNT = 16;

  private final LeaderContext context;
  private final SnapshotHistory history;
  private final AcknowledgementTracker acknowledgements;
  private final LineageCoordinator lineage;
  private long lastStepNanos;
  private boolean isCheckpointPending;

  public RetentionCoordinator(
      LeaderContext context,
      SnapshotHistory history,
      AcknowledgementTracker acknowledgements,
      LineageCoordinator lineage) {
    this.lineage = lineage;
    this.context = context;
    this.history = history;
    this.acknowledgements = acknowledgements;
    lastStepNanos = context.loop().getNanoTime();
  }

  public void tick() {
    long nowNanos = context.loop().getNanoTime();
    context.keyExpiry().appendDueRecord(context.appender(), nowNanos);
    ClusterSettings settings = context.settings();
    boolean isDue =
        nowNanos - lastStepNanos > settings.retention().toNanos() / STEP_COUNT
            || context.committedLog().getBytesSinceCheckpoint()
                > settings.logByteLimit() / STEP_COUNT
            || canReleaseExcess();
    // After an upgrade from release 0.1.0, the history starts with this checkpoint.
    boolean hasHistory = context.committedLog().getTimes().getFirstPosition() != 0;
    if ((hasHistory && !isDue) || isCheckpointPending || !lineage.isRecorded()) {
      return;
    }
    lastStepNanos = nowNanos;
    long watermark =
        context
            .committedLog()
            .getReplacements()
            .limitWatermark(Math.min(history.getExpiredSnapshot(), findOldestPin()));
    if (watermark > context.getState().getWatermark()) {
      context.appender().append(new LogRecord.SetWatermark(watermark));
    }
    long firstRetainedPosition = findFirstNeededPosition();
    appendRetainingRecords(firstRetainedPosition - 1);
    lineage.retainLineage(firstRetainedPosition);
    long position =
        context
            .appender()
            .append(
                new LogRecord.Checkpoint(context.getState().getMetadata(), firstRetainedPosition));
    isCheckpointPending = true;
    context
        .appender()
        .waitForCommit(position)
        .thenRun(() -> {
          isCheckpointPending = false;
          acknowledgements.advanceSnapshot(position);
        });
  }

  /** A full log takes no writes, so its growth cannot make the step due that releases it. */
  private boolean canReleaseExcess() {
    CommittedLog committedLog = context.committedLog();
    long byteLimit = context.settings().logByteLimit();
    return committedLog.getRetainedBytes() - byteLimit > 2 * (byteLimit / STEP_COUNT)
        && findFirstNeededPosition() > committedLog.getFirstCheckpoint();
  }

  /** Repeats what voters still need of the entries that a checkpoint releases. */
  private void appendRetainingRecords(long lastReleasedPosition) {
    CommittedLog committedLog = context.committedLog();
    committedLog
        .getOutcomes()
        .createRetainingRecords(lastReleasedPosition)
        .forEach(context.appender()::append);
    committedLog
        .getReplacements()
        .createRetainingRecords(lastReleasedPosition, context.getState().getWatermark())
        .forEach(context.appender()::append);
  }

  private long findOldestPin() {
    long oldestPin =
        context.getState().getMetadata().jobs().stream()
            .mapToLong(ClusterJob::heldPosition)
            .min()
            .orElse(ClusterJob.NO_HOLD);
    oldestPin = Math.min(oldestPin, context.getState().getMetadata().getSite().heldPosition());
    for (OpenLoad load : context.getState().listHeldLoads()) {
      long baseSnapshot = requireNonNull(load.hold()).baseSnapshot();
      oldestPin = baseSnapshot == 0 ? oldestPin : Math.min(oldestPin, baseSnapshot);
    }
    for (NodeInfo node : context.getState().getNodes()) {
      if (context.nodes().getSilenceInLeadership(node.getNodeId()).compareTo(PIN_TIMEOUT) < 0) {
        ProgressReport progress = context.nodes().getProgress(node.getNodeId());
        oldestPin = Math.min(oldestPin, progress == null ? 0 : progress.oldestPinnedSnapshot());
      }
    }
    return oldestPin;
  }

  /**
   * Keeps the log for every readable snapshot and for every member, both within the byte limit, and
   * for a majority of every range regardless of it.
   */
  private long findFirstNeededPosition() {
    CommittedLog committedLog = context.committedLog();
    long position = Math.min(history.getExpiredSnapshot(), context.getState().getWatermark());
    for (NodeInfo node : context.getState().getNodes()) {
      if (node.state() != NodeInfo.State.LOST) {
        ProgressReport progress = context.nodes().getProgress(node.getNodeId());
        position = Math.min(position, progress == null ? 0 : progress.resumePosition());
      }
    }
    position =
        Math.max(position, committedLog.findCheckpointWithin(context.settings().logByteLimit()));
    for (Range range : context.getState().getRangeMap().getRanges()) {
      long[] positions =
          range.voters().stream()
              .mapToLong(nodeId -> getResumePosition(nodeId, range.span()))
              .sorted()
              .toArray();
      position = Math.min(position, positions[(positions.length - 1) / 2]);
    }
    return committedLog.findCheckpoint(position);
  }

  /** Returns the position from which the node can restore {@code span} with the log alone. */
  private long getResumePosition(long nodeId, Span span) {
    ProgressReport progress = context.nodes().getProgress(nodeId);
    return progress != null && progress.isDurable(span, progress.resumePosition())
        ? progress.resumePosition()
        : 0;
  }
}
