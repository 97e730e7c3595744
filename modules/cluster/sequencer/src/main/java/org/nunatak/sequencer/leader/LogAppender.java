package org.nunatak.sequencer.leader;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.log.ReplicatedLog;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ClockState;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.LogPayload;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.PositionWaiters;
import org.nunatak.protocol.RequestBinding;
import org.nunatak.protocol.TransactionId;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.committed.CommittedLog;
import org.nunatak.sequencer.time.ClusterClock;

/** Appends records during one leadership, and tracks the state that they will produce. */
public final class LogAppender {
  private static final long UNCOMMITTED_BYTE_LIMIT = 64L << 20;

  /** Larger records would occupy the heap twice until their commit. */
  private static final int EXPECTED_PAYLOAD_BYTE_LIMIT = 4 << 10;

  private record Uncommitted(long position, int byteCount, @Nullable TransactionId id) {}

  private final ReplicatedLog log;
  private final CommittedLog committedLog;
  private final ClusterClock clock;
  private final PositionWaiters commitWaiters = new PositionWaiters();
  private final Deque<Uncommitted> uncommitted = new ArrayDeque<>();
  private final Map<TransactionId, Long> uncommittedPositionsById = new HashMap<>();
  private final DiskSpaceTracker diskSpace = new DiskSpaceTracker();
  private ClusterState state;
  private long lastPosition;
  private long lastCommitPosition;
  private long uncommittedBytes;
  private ClockState appendedClockState;
  private boolean isClosed;

  public LogAppender(ReplicatedLog log, CommittedLog committedLog, ClusterClock clock) {
    this.log = log;
    this.committedLog = committedLog;
    this.clock = clock;
    appendedClockState = clock.getState();
    CommittedLog.Head head = committedLog.getHead();
    state = head.state();

    lastPosition = head.position();
    lastCommitPosition = committedLog.getLastCommitPosition();
    commitWaiters.advanceTo(lastPosition);
  }

  /** Returns the state after all appended records, committed or not. */
  public ClusterState getState() {
    return state;
  }

  /** Returns a position at or after every appended record, and before every later one. */
  public long getLastPosition() {
    return lastPosition;
  }

  /** Appends {@code record}, which no user has submitted, and returns its position. */
  public long append(LogRecord record) {
    return append(record, null, Attribution.NO_USER, "");
  }

  /** Appends {@code record} and returns its position. */
  public long append(
      LogRecord record, @Nullable RequestBinding binding, String user, String message) {
    // A checkpoint may release the previous record of the clock. The founding one comes first.
    if (record instanceof LogRecord.Checkpoint && !state.getNodes().isEmpty()) {
      appendClockState();
    } else if (record instanceof LogRecord.Checkpoint) {
      clock.assignTime(lastPosition);
    } else if (record instanceof LogRecord.Commit
        || record instanceof LogRecord.Publish
        || record instanceof LogRecord.SetAccessRules
        || record instanceof LogRecord.SetShapeBindings
        || record instanceof LogRecord.SetNamedSnapshots) {
      clock.assignTime(lastPosition);
      if (clock.getState().isUnknown() != appendedClockState.isUnknown()
          || !Objects.equals(clock.getState().settings(), appendedClockState.settings())) {
        appendClockState();
      }
    }
    LogPayload content =
        switch (record) {
          case LogRecord.Commit _,
              LogRecord.Publish _,
              LogRecord.SetAccessRules _,
              LogRecord.SetShapeBindings _,
              LogRecord.SetNamedSnapshots _,
              LogRecord.Checkpoint _,
              LogRecord.SetClock _ ->
              new LogPayload.AttributedRecord(
                  record, binding, new Attribution(clock.getLastRecordMillis(), user, message));
          case LogRecord.Outcome outcome when binding != null ->
              new LogPayload.BoundOutcome(outcome, binding);
          default -> record;
        };
    // The first checkpoint of a new cluster sets the version.
    int version =
        (record instanceof LogRecord.Checkpoint checkpoint
                ? checkpoint.metadata()
                : state.getMetadata())
            .getClusterVersion();
    byte[] payload = LogPayload.CODEC.encodeChunks(content, version).toByteArray();
    lastPosition = log.append(payload);
    if (payload.length <= EXPECTED_PAYLOAD_BYTE_LIMIT
        && (record instanceof LogRecord.Commit || record instanceof LogRecord.Intern)) {
      committedLog.expectPayload(lastPosition, payload, content);
    }
    diskSpace.addRecord(record, lastPosition);
    state = state.apply(record, lastPosition);

    if (record instanceof LogRecord.Commit || record instanceof LogRecord.Publish) {
      lastCommitPosition = lastPosition;
    }
    TransactionId id = record instanceof LogRecord.Outcome outcome ? outcome.id() : null;
    if (id != null) {
      uncommittedPositionsById.put(id, lastPosition);
    }
    uncommitted.add(new Uncommitted(lastPosition, payload.length, id));
    uncommittedBytes += payload.length;
    return lastPosition;
  }

  public DiskSpaceTracker getDiskSpace() {
    return diskSpace;
  }

  /** Returns the source of the records' times. */
  public ClusterClock getClock() {
    return clock;
  }

  /** Appends the state of the clock, if it has changed since its last record. */
  public void appendClockChange() {
    if (!clock.getState().equals(appendedClockState)) {
      appendClockState();
    }
  }

  public void appendClockState() {
    clock.assignTime(lastPosition);
    if (appendedClockState.isUnknown() && !clock.getState().isUnknown()) {
      // The record that began the unknown times may be released before the commits under them.
      append(new LogRecord.SetClock(appendedClockState));
    }
    appendedClockState = clock.getState();
    append(new LogRecord.SetClock(appendedClockState));
  }

  /** Completes with {@code position} once it is committed, or fails with the leadership. */
  public CompletableFuture<Long> waitForCommit(long position) {
    return commitWaiters.waitFor(position).thenApply(_ -> position);
  }

  /** Completes once everything appended so far is committed. */
  public CompletableFuture<Empty> waitForLastCommit() {
    return commitWaiters.waitFor(lastPosition).thenApply(_ -> Empty.INSTANCE);
  }

  /** Returns the position of the uncommitted outcome with {@code id}, or null. */
  public @Nullable Long findUncommitted(TransactionId id) {
    return uncommittedPositionsById.get(id);
  }

  /** Like {@link CommittedLog#getLastCommitPosition}, including uncommitted records. */
  public long getLastCommitPosition() {
    return lastCommitPosition;
  }

  public boolean isOverloaded() {
    return Math.max(uncommittedBytes, log.getPendingBytes()) > UNCOMMITTED_BYTE_LIMIT;
  }

  /** Returns whether committed entries that this node has not synced fill half of the limit. */
  public boolean hasSyncBacklog() {
    return log.getPendingBytes() - uncommittedBytes > UNCOMMITTED_BYTE_LIMIT / 2;
  }

  public void onCommitted(long position) {
    lastPosition = Math.max(lastPosition, position);
    while (!uncommitted.isEmpty() && uncommitted.getFirst().position() <= position) {
      Uncommitted entry = uncommitted.removeFirst();
      uncommittedBytes -= entry.byteCount();
      uncommittedPositionsById.remove(entry.id());
    }
    commitWaiters.advanceTo(position);
  }

  public boolean isClosed() {
    return isClosed;
  }

  public void close(StoreException failure) {
    isClosed = true;
    commitWaiters.failAll(failure);
  }
}
