package org.nunatak.sequencer.delivery;

import com.google.common.util.concurrent.MoreExecutors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.log.LogEntry;
import org.nunatak.protocol.ChangeSummary;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.runtime.ClusterVersion;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.sequencer.committed.IndexedRecord;

/**
 * Answers {@link LogFetch} requests on a voter or a relay. Thread-safe. Recent entries are answered
 * on the calling thread, because a hand-off costs more than filtering them.
 */
public final class LogServer {
  private static final int MAX_COMMIT_TERM_BYTES = 16 << 10;

  /** Filtering more than this for each subscriber would hold up the calling thread. */
  private static final int INLINE_BYTE_LIMIT = 64 << 10;

  private static final RecordFilter COMPLETE_FILTER =
      new RecordFilter(SpanSet.of(Stream.of(Keyspace.values()).map(Span::ofAll).toList()));

  private record Subscription(long version, RecordFilter filter) {}

  private record Fetch(
      LogFetch request, RecordFilter filter, CompletableFuture<LogFetch.Response> future) {}

  private final Executor ioExecutor;
  private final Executor backlogExecutor;

  /** Decodes one entry at a time, because each decoding copies a long term. */
  private final Executor largeEntryExecutor;

  private final ServedLog log;
  private final HeldRequests heldRequests;
  private final BatchChanges batchChanges;
  private final Map<Long, Subscription> subscriptionsByNode = new HashMap<>();

  public LogServer(
      Environment environment, EventLoop loop, ServedLog log, ClusterVersion clusterVersion) {
    ioExecutor = environment.getIoExecutor();
    backlogExecutor = environment.getBulkReadExecutor();
    largeEntryExecutor = MoreExecutors.newSequentialExecutor(ioExecutor);
    this.log = log;
    batchChanges = new BatchChanges(log, clusterVersion);
    heldRequests = new HeldRequests(loop);
  }

  /** Answers the held requests after the log has advanced. */
  public void answerRequests() {
    heldRequests.answerRequests();
  }

  /** Answers with committed entries. */
  public CompletableFuture<LogFetch.Response> handleFetch(LogFetch request) {
    return holdFetch(
        request, () -> log.getLastPosition() > request.afterPosition(), this::answerFetch);
  }

  /** Answers with committed or tentative entries. Confined to the control loop. */
  public CompletableFuture<LogFetch.Response> continueStream(StreamCursor cursor) {
    return holdFetch(
        cursor.fetch(),
        () -> cursor.canAdvance(log),
        fetch -> {
          if (cursor.precedesCommittedEntries(log)) {
            answerFetch(fetch);
          } else {
            answerTentatively(fetch, cursor);
          }
        });
  }

  private CompletableFuture<LogFetch.Response> holdFetch(
      LogFetch request, BooleanSupplier canAdvance, Consumer<Fetch> answer) {
    RecordFilter filter = request.isUnfiltered() ? COMPLETE_FILTER : findFilter(request);
    if (filter == null) {
      return CompletableFuture.completedFuture(new LogFetch.FilterRequired());
    }
    Fetch fetch = new Fetch(request, filter, new CompletableFuture<>());
    heldRequests.addRequest(
        canAdvance, () -> answer.accept(fetch), () -> fetch.future().complete(new LogFetch.Idle()));
    return fetch.future();
  }

  private void answerTentatively(Fetch fetch, StreamCursor cursor) {
    List<LogEntry> entries = cursor.readTentativeEntries(log);
    if (entries == null) {
      // The subscriber asks again from its last committed entry.
      fetch.future().complete(new LogFetch.Idle());
      return;
    }
    long committedPosition = cursor.findCommittedPosition(log);
    chooseExecutor(fetch, entries, ioExecutor)
        .execute(() ->
            fetch
                .future()
                .complete(
                    new LogFetch.TentativeBatch(createBatch(fetch, entries), committedPosition)));
  }

  private synchronized @Nullable RecordFilter findFilter(LogFetch request) {
    List<Span> spans = request.filter();
    if (spans != null) {
      ClusterState state = log.getState();
      subscriptionsByNode.keySet().removeIf(nodeId -> state.findNode(nodeId) == null);
      subscriptionsByNode.put(
          request.nodeId(),
          new Subscription(request.filterVersion(), new RecordFilter(SpanSet.of(spans))));
    }
    Subscription subscription = subscriptionsByNode.get(request.nodeId());
    return subscription == null || subscription.version() != request.filterVersion()
        ? null
        : subscription.filter();
  }

  private void answerFetch(Fetch fetch) {
    LogFetch request = fetch.request();
    long entryCount = log.getLastPosition() - request.afterPosition();
    // No commit waits for a dedicated voter, but all would wait for the summary of its batch.
    if (entryCount <= ServedLog.RECENT_ENTRY_COUNT
        && !log.getState().isDedicatedVoter(request.nodeId())) {
      filterEntries(fetch, ioExecutor);
    } else {
      (entryCount > LogFetch.BACKLOG_ENTRY_COUNT ? backlogExecutor : ioExecutor)
          .execute(() -> filterEntries(fetch, Runnable::run));
    }
  }

  /** Answers {@code fetch}, on {@code slowExecutor} if that would hold up the calling thread. */
  private void filterEntries(Fetch fetch, Executor slowExecutor) {
    List<LogEntry> entries = log.readBatch(fetch.request().afterPosition() + 1);
    chooseExecutor(fetch, entries, slowExecutor)
        .execute(() -> fetch.future().complete(createResponse(fetch, entries)));
  }

  private Executor chooseExecutor(Fetch fetch, List<LogEntry> entries, Executor slowExecutor) {
    long byteCount = countBytes(entries);
    if (byteCount > ServedLog.BATCH_BYTE_LIMIT) {
      return largeEntryExecutor;
    }
    return fetch.filter().isTrivial() || byteCount <= INLINE_BYTE_LIMIT
        ? Runnable::run
        : slowExecutor;
  }

  private static long countBytes(List<LogEntry> entries) {
    long byteCount = 0;
    for (LogEntry entry : entries) {
      byteCount += entry.payload().length;
    }
    return byteCount;
  }

  private LogFetch.Response createResponse(Fetch fetch, List<LogEntry> logEntries) {
    LogFetch request = fetch.request();
    List<LogEntry> previous = log.readEntries(request.afterPosition(), 0);
    if (previous.isEmpty()) {
      LogFetch.Response alternative = log.findAlternativeResponse(request);
      if (alternative != null) {
        return alternative;
      }
    } else if (previous.getFirst().hash() != request.afterHash()) {
      return new LogFetch.Diverged();
    }
    return logEntries.isEmpty() ? new LogFetch.Idle() : createBatch(fetch, logEntries);
  }

  private LogFetch.Batch createBatch(Fetch fetch, List<LogEntry> logEntries) {
    LogFetch request = fetch.request();
    List<LogFetch.Entry> entries = new ArrayList<>();
    int entryCount = 0;
    LogEntry last = null;
    boolean changesRanges = false;
    for (LogEntry entry : logEntries) {
      LogEntry preceding = last;
      last = entry;
      entryCount++;
      if (entry.payload().length == 0) {
        continue;
      }
      IndexedRecord record = log.getRecord(entry);
      LogRecord part = fetch.filter().filterRecord(record);
      if (part == null) {
        continue;
      }
      if (preceding != null && fetch.filter().addsSubjectRows(part)) {
        addCommitTerms(preceding, entries);
      }
      byte[] payload =
          part.equals(record.getRecord()) ? entry.payload() : RecordFilter.encodePart(part);
      entries.add(new LogFetch.Entry(entry.position(), payload));
      if (!request.isUnfiltered() && fetch.filter().isChangedBy(part, request.nodeId())) {
        changesRanges = true;
        break;
      }
    }
    if (last == null) {
      return new LogFetch.Batch(entries, request.afterPosition(), request.afterHash(), false);
    }
    ChangeSummary changes = batchChanges.findChanges(logEntries.subList(0, entryCount));
    return new LogFetch.Batch(
        entries, last.position(), last.hash(), changesRanges, changes.predicates(), changes.keys());
  }

  /**
   * Sends all new terms of a commit, if the {@code preceding} entry has them, so that the replicas
   * of its rows can attach them to their replies without a lookup.
   */
  private void addCommitTerms(LogEntry preceding, List<LogFetch.Entry> entries) {
    int byteCount = preceding.payload().length;
    if (byteCount > 0
        && byteCount <= MAX_COMMIT_TERM_BYTES
        && log.getRecord(preceding).getRecord() instanceof LogRecord.Intern) {
      if (!entries.isEmpty() && entries.getLast().position() == preceding.position()) {
        entries.removeLast();
      }
      entries.add(new LogFetch.Entry(preceding.position(), preceding.payload()));
    }
  }
}
