package org.nunatak.sequencer.committed;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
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
    OptionalLong blockStart = committedLog.getTimes().findBlockAfter(query.epochMillis());
    if (blockStart.isEmpty()) {
      return CompletableFuture.completedFuture(query.currentSnapshot());
    }
    long firstPosition = committedLog.getTimes().getFirstPosition();
    return CompletableFuture.supplyAsync(
        () -> {
          HistoryEntry next = findEntryAfter(query.epochMillis(), blockStart.getAsLong());
          // Without an earlier time in the log, a released commit may be later than the query.
          if (next == null || next.position() == firstPosition) {
            throw new StoreException(
                StoreException.Code.SNAPSHOT_COLLECTED,
                "the time %s is before the retained history%s"
                    .formatted(
                        Instant.ofEpochMilli(query.epochMillis()),
                        next == null
                            ? ""
                            : ", which starts at " + next.attribution().formatTime()));
          }
          return Math.min(next.position() - 1, query.currentSnapshot());
        },
        environment.getIoExecutor());
  }

  /** Returns the block's first entry with a later time, or null if the block has been released. */
  private @Nullable HistoryEntry findEntryAfter(long epochMillis, long blockStart) {
    long headPosition = committedLog.getHead().position();
    for (long position = blockStart - 1; position < headPosition; ) {
      HistoryPage page = readPage(position, headPosition);
      if (log.getFirstPosition() > blockStart) {
        break;
      }
      for (HistoryEntry entry : page.entries()) {
        if (entry.attribution().epochMillis() > epochMillis) {
          return entry;
        }
      }
      position = page.lastPosition();
    }
    return null;
  }

  private HistoryPage readPage(long afterPosition, long throughPosition) {
    List<LogEntry> logEntries = log.read(afterPosition + 1, TimeIndex.BLOCK_BYTES);
    long lastPosition =
        logEntries.isEmpty() ? log.getFirstPosition() - 1 : logEntries.getLast().position();
    if (lastPosition <= afterPosition) {
      throw new StoreException(
          StoreException.Code.UNAVAILABLE,
          "the leader cannot read log position " + (afterPosition + 1));
    }
    List<HistoryEntry> entries = new ArrayList<>();
    for (LogEntry entry : logEntries) {
      if (entry.position() <= throughPosition
          && entry.payload().length > 0
          && LogPayload.CODEC.decode(entry.payload())
              instanceof LogPayload.AttributedRecord attributed) {
        entries.add(new HistoryEntry(entry.position(), attributed.attribution()));
      }
    }
    return new HistoryPage(entries, Math.min(lastPosition, throughPosition));
  }

  /** A deposed leader may lack a snapshot that its successor has issued. */
  private void checkDelivered(long position) {
    if (position > committedLog.getHead().position()) {
      throw new StoreException(
          StoreException.Code.WRONG_NODE, "the node lacks log position " + position);
    }
  }
}
