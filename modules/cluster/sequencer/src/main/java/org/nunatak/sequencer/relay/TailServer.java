package org.nunatak.sequencer.relay;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.nunatak.log.LogEntry;
import org.nunatak.protocol.LogFetch;
import org.nunatak.runtime.EventLoop;
import org.nunatak.sequencer.delivery.HeldRequests;
import org.nunatak.sequencer.delivery.ServedLog;
import org.nunatak.sequencer.delivery.StreamCursor;

/** Serves the end of a voter's log, unfiltered, to relays. Confined to the control loop. */
public final class TailServer {
  private final Executor ioExecutor;
  private final ServedLog log;
  private final HeldRequests heldRequests;

  public TailServer(EventLoop loop, Executor ioExecutor, ServedLog log) {
    this.ioExecutor = ioExecutor;
    this.log = log;
    heldRequests = new HeldRequests(loop);
  }

  /** Answers the held requests after the log has advanced. */
  public void answerRequests() {
    heldRequests.answerRequests();
  }

  /** Continues a stream that began at the relay's last committed entry, or at position 0. */
  public CompletableFuture<LogFetch.Response> continueStream(StreamCursor cursor) {
    LogFetch request = cursor.fetch();
    CompletableFuture<LogFetch.Response> future = new CompletableFuture<>();
    heldRequests.addRequest(
        () -> cursor.canAdvance(log),
        () -> {
          if (!cursor.precedesCommittedEntries(log)) {
            List<LogEntry> entries = cursor.readTentativeEntries(log);
            future.complete(
                entries == null
                    ? new LogFetch.Idle()
                    : new LogFetch.TentativeTail(
                        convertEntries(entries), cursor.findCommittedPosition(log)));
            return;
          }
          boolean isRecent =
              request.afterPosition() > 0
                  && log.getLastPosition() - request.afterPosition()
                      <= ServedLog.RECENT_ENTRY_COUNT;
          Executor executor = isRecent ? Runnable::run : ioExecutor;
          executor.execute(() -> future.complete(createResponse(request)));
        },
        () -> future.complete(new LogFetch.Idle()));
    return future;
  }

  private LogFetch.Response createResponse(LogFetch request) {
    long lastPosition = log.getLastPosition();
    if (lastPosition - request.afterPosition() <= RelayLog.ENTRY_LIMIT) {
      List<LogEntry> previous = log.readEntries(request.afterPosition(), 0);
      if (!previous.isEmpty() && previous.getFirst().hash() == request.afterHash()) {
        return createTail(log.readBatch(request.afterPosition() + 1), true);
      }
    }
    return createTail(readHistory(lastPosition), false);
  }

  /**
   * Returns at most one batch that ends at {@code lastPosition}, with which a new relay can serve
   * members that are slightly behind.
   */
  private List<LogEntry> readHistory(long lastPosition) {
    List<LogEntry> entries = new ArrayList<>();
    long byteCount = 0;
    long firstPosition = Math.max(1, lastPosition - ServedLog.RECENT_ENTRY_COUNT);
    for (long position = lastPosition; position >= firstPosition; position--) {
      List<LogEntry> found = log.readEntries(position, 0);
      if (found.isEmpty()) {
        break;
      }
      byteCount += found.getFirst().payload().length;
      if (byteCount > ServedLog.BATCH_BYTE_LIMIT && !entries.isEmpty()) {
        break;
      }
      entries.add(found.getFirst());
    }
    return entries.reversed();
  }

  private static LogFetch.Response createTail(List<LogEntry> entries, boolean isContinuation) {
    return entries.isEmpty()
        ? new LogFetch.Unavailable()
        : new LogFetch.Tail(convertEntries(entries), isContinuation);
  }

  private static List<LogFetch.HashedEntry> convertEntries(List<LogEntry> entries) {
    return entries.stream()
        .map(entry -> new LogFetch.HashedEntry(entry.position(), entry.hash(), entry.payload()))
        .toList();
  }
}
