package org.nunatak.sequencer.committed;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nunatak.log.LogEntry;
import org.nunatak.log.ReplicatedLog;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.LogPayload;
import org.nunatak.protocol.LogRecord;

/**
 * What a voter derives from the committed log. Confined to the log's event loop, apart from {@link
 * #getHead}, {@link #getDeliverableHead} and {@link #getRecord}.
 */
public final class CommittedLog {
  /**
   * The last committed entry and the state after it.
   *
   * @param lineage null until the replay of the retained log has reached its copy of the lineage
   */
  public record Head(long position, long hash, ClusterState state, @Nullable Lineage lineage) {}

  private record AppendedPayload(long position, byte[] bytes, LogPayload payload) {}

  private final OutcomeTable outcomes = new OutcomeTable();
  private final ReplacementIndex replacements = new ReplacementIndex();
  private final LineageTracker lineages = new LineageTracker();
  private final TimeIndex times = new TimeIndex();
  private final RuleIndex rules = new RuleIndex();
  private final RecentRecords recentRecords = new RecentRecords();

  /** For each retained checkpoint, the value of {@link #deliveredBytes} before it. */
  private final NavigableMap<Long, Long> byteOffsetsByCheckpoint = new TreeMap<>();

  /** The commits and terms that this node has appended as the leader, which it need not decode. */
  private final Deque<AppendedPayload> appendedPayloads = new ArrayDeque<>();

  private long deliveredBytes;
  private long lastChangePosition;
  private long lastCommitPosition;
  private long lastPublishPosition;
  private volatile Head head = new Head(0, 0, ClusterState.EMPTY, null);
  private volatile Head deliverableHead = head;
  private long lastRecordPosition;
  private long lastRecordHash;
  private boolean hasTermWithoutRecord;

  /** Applies {@code entries} and releases the part of {@code log} that they make obsolete. */
  public void apply(List<LogEntry> entries, ReplicatedLog log) {
    ClusterState state = head.state();
    long position = head.position();
    for (LogEntry entry : entries) {
      if (entry.position() != position + 1) {
        outcomes.skipThrough(entry.position() - 1);
        releaseBefore(entry.position());
        lineages.skipThrough(entry.position() - 1);
      }
      position = entry.position();
      if (entry.payload().length == 0) {
        lineages.applyEmptyEntry(entry);
        hasTermWithoutRecord |= entry.startsTerm();
        continue;
      }
      hasTermWithoutRecord = false;
      lastRecordPosition = position;
      lastRecordHash = entry.hash();
      LogPayload payload = decodePayload(entry);
      if (payload instanceof LogPayload.AttributedRecord attributed) {
        times.addRecord(attributed, position, deliveredBytes);
      }
      LogRecord record = payload.getRecord();
      if (record instanceof LogRecord.AbandonTimes abandoned) {
        times.openInterval(abandoned.position());
      }
      state = state.apply(record, position);
      recentRecords.addRecord(entry, new IndexedRecord(record, state.getRangeMap()));
      replacements.applyRecord(record, position);
      lineages.applyRecord(record, position);
      rules.applyRecord(record, position);
      lastPublishPosition = record instanceof LogRecord.Publish ? position : lastPublishPosition;
      lastCommitPosition = record instanceof LogRecord.Commit ? position : lastCommitPosition;
      outcomes.applyRecord(record, position);
      if (record instanceof LogRecord.Outcome) {
        lastChangePosition = position;
      } else if (record instanceof LogRecord.Checkpoint checkpoint) {
        byteOffsetsByCheckpoint.put(position, deliveredBytes);
        // A follower's log may have taken this start from the leader before the checkpoint arrived.
        releaseBefore(checkpoint.firstRetainedPosition());
        if (checkpoint.firstRetainedPosition() > log.getFirstPosition()) {
          log.truncateBefore(checkpoint.firstRetainedPosition());
        }
      }
      // Releasing the log cannot reduce these, so they do not count toward its limit.
      if (!(record instanceof LogRecord.RetainKeys
          || record instanceof LogRecord.SetLineage
          || record instanceof LogRecord.RetainReplacement)) {
        deliveredBytes += entry.payload().length;
      }
    }
    if (!entries.isEmpty()) {
      head =
          new Head(
              position,
              entries.getLast().hash(),
              state,
              lineages.isComplete() ? lineages.getLineage() : null);
      deliverableHead =
          hasTermWithoutRecord
              ? new Head(lastRecordPosition, lastRecordHash, state, head.lineage())
              : head;
    }
  }

  /**
   * Records that the entry at {@code position} will probably be {@code payload}, as {@code bytes}.
   */
  public void expectPayload(long position, byte[] bytes, LogPayload payload) {
    appendedPayloads.add(new AppendedPayload(position, bytes, payload));
  }

  private LogPayload decodePayload(LogEntry entry) {
    while (!appendedPayloads.isEmpty()
        && appendedPayloads.getFirst().position() <= entry.position()) {
      AppendedPayload appended = appendedPayloads.removeFirst();
      // Another leader may have replaced the entry.
      if (Arrays.equals(appended.bytes(), entry.payload())) {
        return appended.payload();
      }
    }
    return LogPayload.CODEC.decode(entry.payload());
  }

  public Head getHead() {
    return head;
  }

  /**
   * Returns the last entry that replicas may apply. A new leader's empty entries wait for its first
   * record, without which a replica would attribute them to the previous leadership.
   */
  public Head getDeliverableHead() {
    return deliverableHead;
  }

  /** Returns the record of a committed entry that has a payload. */
  public IndexedRecord getRecord(LogEntry entry) {
    return recentRecords.getRecord(entry, head.state().getRangeMap());
  }

  /** Returns the position of the last record that a client has submitted, or 0 if none is known. */
  public long getLastChangePosition() {
    return lastChangePosition;
  }

  /** Returns the position of the last commit or publication, or 0 if none is known. */
  public long getLastCommitPosition() {
    return Math.max(lastCommitPosition, lastPublishPosition);
  }

  /** Returns the position of the last publication of a load, or 0 if none is known. */
  public long getLastPublishPosition() {
    return lastPublishPosition;
  }

  public LineageTracker getLineages() {
    return lineages;
  }

  public TimeIndex getTimes() {
    return times;
  }

  RuleIndex getRules() {
    return rules;
  }

  public ReplacementIndex getReplacements() {
    return replacements;
  }

  public OutcomeTable getOutcomes() {
    return outcomes;
  }

  /** Returns the last retained checkpoint at or before {@code position}, or 0. */
  public long findCheckpoint(long position) {
    return Objects.requireNonNullElse(byteOffsetsByCheckpoint.floorKey(position), 0L);
  }

  /** Returns the first checkpoint that at most {@code byteCount} bytes follow, or the last one. */
  public long findCheckpointWithin(long byteCount) {
    return byteOffsetsByCheckpoint.entrySet().stream()
        .filter(entry -> deliveredBytes - entry.getValue() <= byteCount)
        .map(Map.Entry::getKey)
        .findFirst()
        .orElseGet(() -> findCheckpoint(Long.MAX_VALUE));
  }

  /** Returns the checkpoint with which the retained log starts, or 0. */
  public long getFirstCheckpoint() {
    return byteOffsetsByCheckpoint.isEmpty() ? 0 : byteOffsetsByCheckpoint.firstKey();
  }

  public long getRetainedBytes() {
    return getBytesAfter(byteOffsetsByCheckpoint.firstEntry());
  }

  public long getBytesSinceCheckpoint() {
    return getBytesAfter(byteOffsetsByCheckpoint.lastEntry());
  }

  private long getBytesAfter(Map.@Nullable Entry<Long, Long> checkpoint) {
    return checkpoint == null ? 0 : deliveredBytes - checkpoint.getValue();
  }

  private void releaseBefore(long position) {
    outcomes.releaseThrough(position - 1);
    times.releaseBefore(position);
    rules.releaseBefore(position);
    byteOffsetsByCheckpoint.headMap(position).clear();
  }
}
