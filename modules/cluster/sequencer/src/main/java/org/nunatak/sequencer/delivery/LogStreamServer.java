package org.nunatak.sequencer.delivery;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.LogStream;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.EventLoop;

/** Serves {@link LogStream}s by repeating their fetches. Confined to the control loop. */
public final class LogStreamServer {
  /** With the byte limit, this bounds what is sent to a subscriber that has stopped reading. */
  private static final Duration STREAM_DURATION = Duration.ofMillis(250);

  /** Only a part with an entry that exceeds a batch is larger. */
  private static final long MAX_CONTROL_BYTES = 2L * ServedLog.BATCH_BYTE_LIMIT;

  private final EventLoop loop;
  private final Transport transport;
  private final LogStream.Methods methods;
  private final Function<LogFetch, CompletableFuture<LogFetch.Response>> fetchHandler;

  private final Map<Long, OpenStream> streamsByNode = new HashMap<>();

  private LogStreamServer(
      EventLoop loop,
      Transport transport,
      LogStream.Methods methods,
      Function<LogFetch, CompletableFuture<LogFetch.Response>> fetchHandler) {
    this.loop = loop;
    this.transport = transport;
    this.methods = methods;
    this.fetchHandler = fetchHandler;
  }

  public static void register(
      EventLoop loop,
      Transport transport,
      LogStream.Methods methods,
      Function<LogFetch, CompletableFuture<LogFetch.Response>> fetchHandler) {
    LogStreamServer server = new LogStreamServer(loop, transport, methods, fetchHandler);
    transport.register(methods.open(), loop, server::openStream);
    transport.register(methods.createBulkMethod(), loop, server::fetchLargePart);
  }

  private CompletableFuture<LogStream.Part> fetchLargePart(LogStream request) {
    return fetchHandler
        .apply(request.fetch())
        .thenApply(response -> LogStream.Part.of(request.number(), request.fetch(), response));
  }

  private static long countBytes(LogFetch.Response response) {
    long byteCount = 0;
    if (response instanceof LogFetch.Batch batch) {
      for (LogFetch.Entry entry : batch.entries()) {
        byteCount += entry.payload().length;
      }
    } else if (response instanceof LogFetch.Tail tail) {
      for (LogFetch.HashedEntry entry : tail.entries()) {
        byteCount += entry.payload().length;
      }
    }
    return byteCount;
  }

  private CompletableFuture<LogStream.Part> openStream(LogStream request) {
    OpenStream stream = new OpenStream(request);
    streamsByNode.put(request.subscriber().nodeId(), stream);
    stream.fetchPart(request.fetch());
    return stream.lastPart;
  }

  private final class OpenStream {
    final CompletableFuture<LogStream.Part> lastPart = new CompletableFuture<>();
    private final LogStream request;
    private final long startNanos = loop.getNanoTime();
    private long byteCount;

    OpenStream(LogStream request) {
      this.request = request;
    }

    void fetchPart(LogFetch fetch) {
      Futures.onCompletion(
          fetchHandler.apply(fetch),
          loop,
          response -> sendPart(fetch, response),
          _ -> sendPart(fetch, new LogFetch.Unavailable()));
    }

    private void sendPart(LogFetch fetch, LogFetch.Response response) {
      long nodeId = request.subscriber().nodeId();
      if (!equals(streamsByNode.get(nodeId))) {
        // Entries would make the subscriber replace the newer stream too, and so on forever.
        lastPart.complete(LogStream.Part.of(request.number(), fetch, new LogFetch.Idle()));
        return;
      }
      long responseBytes = countBytes(response);
      if (responseBytes > MAX_CONTROL_BYTES) {
        streamsByNode.remove(nodeId);
        lastPart.complete(LogStream.Part.of(request.number(), fetch, new LogFetch.BulkRequired()));
        return;
      }
      byteCount += responseBytes;
      LogStream.Part part = LogStream.Part.of(request.number(), fetch, response);
      LogFetch next = findNextFetch(fetch, response);
      if (next == null
          || byteCount >= ServedLog.BATCH_BYTE_LIMIT
          || loop.getNanoTime() - startNanos > STREAM_DURATION.toNanos()) {
        streamsByNode.remove(nodeId);
        lastPart.complete(part);
        return;
      }
      transport.send(request.subscriber(), methods.push(), part);
      fetchPart(next);
    }

    /** Returns null if the subscriber must act on {@code response}. */
    private @Nullable LogFetch findNextFetch(LogFetch fetch, LogFetch.Response response) {
      if (response instanceof LogFetch.Batch batch && !batch.changesRanges()) {
        return fetch.continueAfter(batch.position(), batch.hash());
      }
      if (response instanceof LogFetch.Tail tail) {
        return fetch.continueAfter(
            tail.entries().getLast().position(), tail.entries().getLast().hash());
      }
      return null;
    }
  }
}
