package org.nunatak.sequencer.delivery;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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
  private final Function<StreamCursor, CompletableFuture<LogFetch.Response>> fetchHandler;

  private final Map<Long, OpenStream> streamsByNode = new HashMap<>();

  private LogStreamServer(
      EventLoop loop,
      Transport transport,
      LogStream.Methods methods,
      Function<StreamCursor, CompletableFuture<LogFetch.Response>> fetchHandler) {
    this.loop = loop;
    this.transport = transport;
    this.methods = methods;
    this.fetchHandler = fetchHandler;
  }

  public static void register(
      EventLoop loop,
      Transport transport,
      LogStream.Methods methods,
      Function<StreamCursor, CompletableFuture<LogFetch.Response>> fetchHandler) {
    LogStreamServer server = new LogStreamServer(loop, transport, methods, fetchHandler);
    transport.register(methods.open(), loop, server::openStream);
    transport.register(methods.createBulkMethod(), loop, server::fetchLargePart);
  }

  private CompletableFuture<LogStream.Part> fetchLargePart(LogStream request) {
    return fetchHandler
        .apply(StreamCursor.ofRequest(request.fetch()))
        .thenApply(response -> LogStream.Part.of(request.number(), request.fetch(), response));
  }

  private static long countBytes(LogFetch.Response response) {
    return switch (response) {
      case LogFetch.Batch batch -> countBytes(batch.entries(), LogFetch.Entry::payload);
      case LogFetch.TentativeBatch tentative -> countBytes(tentative.batch());
      case LogFetch.Tail tail -> countBytes(tail.entries(), LogFetch.HashedEntry::payload);
      case LogFetch.TentativeTail tail -> countBytes(tail.entries(), LogFetch.HashedEntry::payload);
      default -> 0;
    };
  }

  private static <E> long countBytes(List<E> entries, Function<E, byte[]> getPayload) {
    long byteCount = 0;
    for (E entry : entries) {
      byteCount += getPayload.apply(entry).length;
    }
    return byteCount;
  }

  private CompletableFuture<LogStream.Part> openStream(LogStream request) {
    OpenStream stream = new OpenStream(request);
    streamsByNode.put(request.subscriber().nodeId(), stream);
    stream.fetchPart(StreamCursor.ofRequest(request.fetch()));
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

    void fetchPart(StreamCursor cursor) {
      Futures.onCompletion(
          fetchHandler.apply(cursor),
          loop,
          response -> sendPart(cursor, response),
          _ -> sendPart(cursor, new LogFetch.Unavailable()));
    }

    private void sendPart(StreamCursor cursor, LogFetch.Response response) {
      LogFetch fetch = cursor.fetch();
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
      StreamCursor next = cursor.findNextCursor(response);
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
  }
}
