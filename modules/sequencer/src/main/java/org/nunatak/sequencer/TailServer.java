package org.nunatak.sequencer;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.nunatak.log.LogEntry;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.EventLoop;

/** Serves the end of a voter's log, unfiltered, to relays. Thread-safe. */
final class TailServer {
  /** Names the last entry that the relay has, or position 0. */
  record Request(long afterPosition, long afterHash) {}

  /**
   * Consecutive entries, or none if the log has not advanced.
   *
   * @param isContinuation false if the entries replace those that the relay has
   */
  record Response(List<LogEntry> entries, boolean isContinuation) {}

  static final RpcMethod<Request, Response> METHOD =
      RpcMethod.ofControl("log.tail", Request.class, Response.class);

  private final Executor ioExecutor;
  private final ServedLog log;
  private final HeldRequests heldRequests;

  TailServer(EventLoop loop, Executor ioExecutor, Transport transport, ServedLog log) {
    this.ioExecutor = ioExecutor;
    this.log = log;
    heldRequests = new HeldRequests(loop, log::getLastPosition);
    transport.register(METHOD, Runnable::run, this::handleRequest);
  }

  /** Answers the held requests after the log has grown. */
  void onCommitted() {
    heldRequests.answerRequests();
  }

  private CompletableFuture<Response> handleRequest(Request request) {
    CompletableFuture<Response> future = new CompletableFuture<>();
    heldRequests.addRequest(
        request.afterPosition(),
        () -> {
          boolean isRecent =
              request.afterPosition() > 0
                  && log.getLastPosition() - request.afterPosition()
                      <= ServedLog.RECENT_ENTRY_COUNT;
          Executor executor = isRecent ? Runnable::run : ioExecutor;
          executor.execute(() -> future.complete(createResponse(request)));
        },
        () -> future.complete(new Response(List.of(), true)));
    return future;
  }

  private Response createResponse(Request request) {
    long lastPosition = log.getLastPosition();
    if (lastPosition - request.afterPosition() <= RelayLog.ENTRY_LIMIT) {
      List<LogEntry> previous = log.readEntries(request.afterPosition(), 0);
      if (!previous.isEmpty() && previous.getFirst().hash() == request.afterHash()) {
        return new Response(
            log.readEntries(request.afterPosition() + 1, ServedLog.BATCH_BYTE_LIMIT), true);
      }
    }
    // Some history lets the relay serve members that are slightly behind.
    List<LogEntry> entries =
        log.readEntries(
            Math.max(1, lastPosition - ServedLog.RECENT_ENTRY_COUNT), ServedLog.BATCH_BYTE_LIMIT);
    return new Response(entries.isEmpty() ? log.readEntries(lastPosition, 0) : entries, false);
  }
}
