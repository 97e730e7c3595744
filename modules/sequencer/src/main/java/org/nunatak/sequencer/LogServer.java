package org.nunatak.sequencer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.nunatak.cluster.ClusterState;
import org.nunatak.cluster.LogFetch;
import org.nunatak.cluster.LogRecord;
import org.nunatak.cluster.Span;
import org.nunatak.cluster.SpanSet;
import org.nunatak.log.LogEntry;
import org.nunatak.log.ReplicatedLog;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.EventLoop;

/**
 * Answers {@link LogFetch} requests from the committed log. Thread-safe. Recent entries are
 * answered on the calling thread, because a hand-off costs more than filtering them.
 */
final class LogServer {
  private static final int BATCH_BYTE_LIMIT = 1 << 20;

  /** A held request is answered within twice this time, so that its sender can detect a failure. */
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(30);

  /** A node that is further behind may need entries from the disk. */
  private static final long RECENT_ENTRY_COUNT = 256;

  /** Filtering more than this for each subscriber would hold up the calling thread. */
  private static final int INLINE_BYTE_LIMIT = 64 << 10;

  private record Subscription(long version, RecordFilter filter) {}

  private record HeldFetch(
      LogFetch request,
      RecordFilter filter,
      long startNanos,
      CompletableFuture<LogFetch.Response> future) {}

  private final EventLoop loop;
  private final Executor ioExecutor;
  private final ReplicatedLog log;
  private final CommittedLog committedLog;
  private final Map<Long, Subscription> subscriptionsByNode = new HashMap<>();
  private final List<HeldFetch> heldFetches = new ArrayList<>();
  private boolean isTimerScheduled;

  LogServer(
      EventLoop loop,
      Executor ioExecutor,
      Transport transport,
      ReplicatedLog log,
      CommittedLog committedLog) {
    this.loop = loop;
    this.ioExecutor = ioExecutor;
    this.log = log;
    this.committedLog = committedLog;
    transport.register(LogFetch.METHOD, Runnable::run, this::handleFetch);
  }

  /** Answers the held requests after the committed log has grown. */
  synchronized void onCommitted() {
    heldFetches.removeIf(this::tryAnswer);
  }

  private synchronized CompletableFuture<LogFetch.Response> handleFetch(LogFetch request) {
    List<Span> spans = request.filter();
    if (spans != null) {
      ClusterState state = committedLog.getHead().state();
      subscriptionsByNode.keySet().removeIf(nodeId -> state.findNode(nodeId) == null);
      subscriptionsByNode.put(
          request.nodeId(),
          new Subscription(request.filterVersion(), new RecordFilter(SpanSet.of(spans))));
    }
    Subscription subscription = subscriptionsByNode.get(request.nodeId());
    if (subscription == null || subscription.version() != request.filterVersion()) {
      return CompletableFuture.completedFuture(new LogFetch.FilterRequired());
    }
    HeldFetch fetch =
        new HeldFetch(
            request, subscription.filter(), loop.getNanoTime(), new CompletableFuture<>());
    if (!tryAnswer(fetch)) {
      heldFetches.add(fetch);
      scheduleIdleAnswers();
    }
    return fetch.future();
  }

  private void scheduleIdleAnswers() {
    if (isTimerScheduled || heldFetches.isEmpty()) {
      return;
    }
    isTimerScheduled = true;
    loop.schedule(IDLE_INTERVAL, this::answerIdleFetches);
  }

  private synchronized void answerIdleFetches() {
    isTimerScheduled = false;
    long nowNanos = loop.getNanoTime();
    heldFetches.removeIf(fetch ->
        nowNanos - fetch.startNanos() >= IDLE_INTERVAL.toNanos()
            && fetch.future().complete(new LogFetch.Idle()));
    scheduleIdleAnswers();
  }

  private boolean tryAnswer(HeldFetch fetch) {
    CommittedLog.Head head = committedLog.getHead();
    LogFetch request = fetch.request();
    if (head.position() <= request.afterPosition() || head.state().getNodes().isEmpty()) {
      return false;
    }
    if (needsReset(request, head)) {
      fetch
          .future()
          .complete(new LogFetch.Reset(head.state().getMetadata(), head.position(), head.hash()));
    } else if (head.position() - request.afterPosition() <= RECENT_ENTRY_COUNT) {
      List<LogEntry> entries = readEntries(request);
      Executor executor =
          fetch.filter().isTrivial() || countBytes(entries) <= INLINE_BYTE_LIMIT
              ? Runnable::run
              : ioExecutor;
      executor.execute(() -> fetch.future().complete(createBatch(fetch, entries)));
    } else {
      ioExecutor.execute(() -> fetch.future().complete(createBatch(fetch, readEntries(request))));
    }
    return true;
  }

  private boolean needsReset(LogFetch request, CommittedLog.Head head) {
    if (request.afterPosition() + 1 < log.getFirstPosition()) {
      return head.position() >= log.getFirstPosition();
    }
    // A new node has no use for the history, unless it is one of the replicas that must have it.
    return request.afterPosition() == 0
        && head.state().getRangeMap().getRanges().stream()
            .noneMatch(range -> range.voters().contains(request.nodeId()));
  }

  private List<LogEntry> readEntries(LogFetch request) {
    return log.read(request.afterPosition() + 1, BATCH_BYTE_LIMIT);
  }

  private static long countBytes(List<LogEntry> entries) {
    long byteCount = 0;
    for (LogEntry entry : entries) {
      byteCount += entry.payload().length;
    }
    return byteCount;
  }

  private LogFetch.Response createBatch(HeldFetch fetch, List<LogEntry> logEntries) {
    LogFetch request = fetch.request();
    List<LogEntry> previous = log.read(request.afterPosition(), 0);
    if (!previous.isEmpty() && previous.getFirst().hash() != request.afterHash()) {
      return new LogFetch.Diverged(previous.getFirst().hash());
    }
    List<LogFetch.Entry> entries = new ArrayList<>();
    LogEntry last = null;
    for (LogEntry entry : logEntries) {
      last = entry;
      if (entry.payload().length == 0) {
        continue;
      }
      IndexedRecord record = committedLog.getRecord(entry);
      LogRecord part = fetch.filter().filterRecord(record);
      if (part != null) {
        byte[] payload =
            part.equals(record.getRecord()) ? entry.payload() : LogRecord.CODEC.encode(part);
        entries.add(new LogFetch.Entry(entry.position(), payload));
      }
      if (part instanceof LogRecord.ReplaceRanges || part instanceof LogRecord.Checkpoint) {
        return new LogFetch.Batch(entries, entry.position(), entry.hash(), true);
      }
    }
    return last == null
        ? new LogFetch.Idle()
        : new LogFetch.Batch(entries, last.position(), last.hash(), false);
  }
}
