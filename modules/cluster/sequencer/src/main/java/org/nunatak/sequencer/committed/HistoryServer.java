package org.nunatak.sequencer.committed;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.nunatak.log.LogEntry;
import org.nunatak.log.ReplicatedLog;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LeaderMethods.HistoryEntry;
import org.nunatak.protocol.LeaderMethods.HistoryPage;
import org.nunatak.protocol.LogPayload;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.StoreException;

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
    return CompletableFuture.supplyAsync(
        () -> {
          long commitPosition =
              hasEarlierTime ? findCommitAfter(query.epochMillis(), blockStart.getAsLong()) : 0;
          if (commitPosition == 0) {
            throw createCollectedFailure(query.epochMillis(), firstPosition);
          }
          return Math.min(commitPosition - 1, query.currentSnapshot());
        },
        environment.getIoExecutor());
  }

  /**
   * Returns the position of the block's first commit after {@code epochMillis}, or 0 if the block
   * has been released.
   */
  private long findCommitAfter(long epochMillis, long blockStart) {
    long headPosition = committedLog.getHead().position();
    for (long position = blockStart - 1; position < headPosition; ) {
      RecordPage page = readRecords(position, headPosition);
      if (log.getFirstPosition() > blockStart) {
        break;
      }
      for (Map.Entry<Long, LogPayload.AttributedRecord> entry :
          page.recordsByPosition().entrySet()) {
        if (TimeIndex.isCommit(entry.getValue())
            && entry.getValue().attribution().epochMillis() > epochMillis) {
          return entry.getKey();
        }
      }
      position = page.lastPosition();
    }
    return 0;
  }

  private StoreException createCollectedFailure(long epochMillis, long firstPosition) {
    List<HistoryEntry> entries =
        firstPosition == 0 ? List.of() : readPage(firstPosition - 1, firstPosition).entries();
    return new StoreException(
        StoreException.Code.SNAPSHOT_COLLECTED,
        "the time %s is before the retained history%s"
            .formatted(
                Instant.ofEpochMilli(epochMillis),
                entries.isEmpty()
                    ? ""
                    : ", which starts at " + entries.getFirst().attribution().formatTime()));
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
