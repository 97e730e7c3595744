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

    /** Counts the bytes of {@code response}, and returns null if the subscriber must act on it. */
    private @Nullable LogFetch findNextFetch(LogFetch fetch, LogFetch.Response response) {
      if (response instanceof LogFetch.Batch batch && !batch.changesRanges()) {
        batch.entries().forEach(entry -> byteCount += entry.payload().length);
        return fetch.continueAfter(batch.position(), batch.hash());
      }
      if (response instanceof LogFetch.Tail tail) {
        tail.entries().forEach(entry -> byteCount += entry.payload().length);
        return fetch.continueAfter(
            tail.entries().getLast().position(), tail.entries().getLast().hash());
      }
      return null;
    }
  }
}
