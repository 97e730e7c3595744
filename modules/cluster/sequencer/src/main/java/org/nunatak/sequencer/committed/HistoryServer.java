package org.nunatak.sequencer.committed;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.log.LogEntry;
import org.nunatak.log.ReplicatedLog;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LeaderMethods.HistoryEntry;
import org.nunatak.protocol.LeaderMethods.HistoryPage;
import org.nunatak.protocol.LogPayload;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.committed.TimeIndex.CommitTime;

/**
 * Reports the times and users of commits from the retained log (journal/commit-history.md). Called
 * on the log's event loop; reads the log on another thread.
 */
public final class HistoryServer {
  /** The attributed records of the log up to {@code lastPosition}. */
  private record RecordPage(
      SequencedMap<Long, LogPayload.AttributedRecord> recordsByPosition, long lastPosition) {}

  private final Environment environment;
  private final ReplicatedLog log;
  private final CommittedLog committedLog;

  public HistoryServer(Environment environment, ReplicatedLog log, CommittedLog committedLog) {
    this.environment = environment;
    this.log = log;
    this.committedLog = committedLog;
  }

  public CompletableFuture<HistoryPage> readHistory(LeaderMethods.HistoryQuery query) {
    checkDelivered(query.throughPosition());
    return CompletableFuture.supplyAsync(
        () -> readPage(query.afterPosition(), query.throughPosition()),
        environment.getIoExecutor());
  }

  public CompletableFuture<Long> findSnapshot(LeaderMethods.TimeQuery query) {
    checkDelivered(query.currentSnapshot());
    long nowMillis = environment.getEpochMillis();
    if (query.epochMillis() > nowMillis) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "the time %s is in the future: the cluster's time is %s"
              .formatted(
                  Instant.ofEpochMilli(query.epochMillis()), Instant.ofEpochMilli(nowMillis)));
    }
    TimeIndex times = committedLog.getTimes();
    OptionalLong blockStart = times.findBlockAfter(query.epochMillis());
    boolean hasEarlierTime = times.hasCheckpointUpTo(query.epochMillis());
    if (blockStart.isEmpty() && hasEarlierTime) {
      return CompletableFuture.completedFuture(query.currentSnapshot());
    }
    long firstPosition = times.getFirstPosition();
    List<CommitTime> clockRegressions = times.listClockRegressions();
    return CompletableFuture.supplyAsync(
        () -> {
          CommitTime commit =
              hasEarlierTime ? findCommitAfter(query.epochMillis(), blockStart.getAsLong()) : null;
          if (commit == null) {
            throw createCollectedFailure(query.epochMillis(), firstPosition, nowMillis);
          }
          checkUnambiguous(query.epochMillis(), commit, clockRegressions, nowMillis);
          return Math.min(commit.position() - 1, query.currentSnapshot());
        },
        environment.getIoExecutor());
  }

  /**
   * Fails if a leader's clock has since shown an earlier time than that of {@code commit}. The
   * clock may then have been ahead by any amount, so the commit may precede {@code epochMillis}.
   */
  private static void checkUnambiguous(
      long epochMillis, CommitTime commit, List<CommitTime> clockRegressions, long nowMillis) {
    long minimumSubsequentMillis =
        clockRegressions.stream()
            .filter(regression -> regression.position() > commit.position())
            .mapToLong(CommitTime::epochMillis)
            .reduce(nowMillis, Math::min);
    if (minimumSubsequentMillis < commit.epochMillis()) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          ("the time %s is ambiguous: commit %d has the time %s, and the cluster's clock then went"
                  + " back to %s. Name the snapshot by its timestamp")
              .formatted(
                  Instant.ofEpochMilli(epochMillis),
                  commit.position(),
                  Instant.ofEpochMilli(commit.epochMillis()),
                  Instant.ofEpochMilli(minimumSubsequentMillis)));
    }
  }

  /**
   * Returns the block's first commit after {@code epochMillis}, or null if the block has been
   * released.
   */
  private @Nullable CommitTime findCommitAfter(long epochMillis, long blockStart) {
    long headPosition = committedLog.getHead().position();
    for (long position = blockStart - 1; position < headPosition; ) {
      RecordPage page = readRecords(position, headPosition);
      if (log.getFirstPosition() > blockStart) {
        break;
      }
      for (Map.Entry<Long, LogPayload.AttributedRecord> entry :
          page.recordsByPosition().entrySet()) {
        long recordMillis = entry.getValue().attribution().epochMillis();
        if (TimeIndex.isCommit(entry.getValue()) && recordMillis > epochMillis) {
          return new CommitTime(entry.getKey(), recordMillis);
        }
      }
      position = page.lastPosition();
    }
    return null;
  }

  private StoreException createCollectedFailure(
      long epochMillis, long firstPosition, long nowMillis) {
    List<HistoryEntry> entries =
        firstPosition == 0 ? List.of() : readPage(firstPosition - 1, firstPosition).entries();
    String message =
        "the time %s is before the retained history".formatted(Instant.ofEpochMilli(epochMillis));
    if (!entries.isEmpty()) {
      Attribution start = entries.getFirst().attribution();
      message += ", which starts at " + start.formatTime();
      if (start.epochMillis() > nowMillis) {
        message +=
            "; the cluster's clock then went back to %s. Name the snapshot by its timestamp"
                .formatted(Instant.ofEpochMilli(nowMillis));
      }
    }
    return new StoreException(StoreException.Code.SNAPSHOT_COLLECTED, message);
  }

  private HistoryPage readPage(long afterPosition, long throughPosition) {
    RecordPage page = readRecords(afterPosition, throughPosition);
    return new HistoryPage(
        page.recordsByPosition().entrySet().stream()
            .map(entry -> new HistoryEntry(entry.getKey(), entry.getValue().attribution()))
            .toList(),
        page.lastPosition());
  }

  private RecordPage readRecords(long afterPosition, long throughPosition) {
    List<LogEntry> logEntries = log.read(afterPosition + 1, TimeIndex.BLOCK_BYTES);
    long lastPosition =
        logEntries.isEmpty() ? log.getFirstPosition() - 1 : logEntries.getLast().position();
    if (lastPosition <= afterPosition) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "the leader cannot read log position " + (afterPosition + 1));
    }
    SequencedMap<Long, LogPayload.AttributedRecord> recordsByPosition = new LinkedHashMap<>();
    for (LogEntry entry : logEntries) {
      if (entry.position() <= throughPosition
          && entry.payload().length > 0
          && LogPayload.CODEC.decode(entry.payload())
              instanceof LogPayload.AttributedRecord attributed) {
        recordsByPosition.put(entry.position(), attributed);
      }
    }
    return new RecordPage(recordsByPosition, Math.min(lastPosition, throughPosition));
  }

  /** A deposed leader may lack a snapshot that its successor has issued. */
  private void checkDelivered(long position) {
    if (position > committedLog.getHead().position()) {
      throw new StoreException(
          StoreException.Code.WRONG_NODE, "the node lacks log position " + position);
    }
  }
}
