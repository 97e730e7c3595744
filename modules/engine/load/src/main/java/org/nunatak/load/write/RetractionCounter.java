package org.nunatak.load.write;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Empty;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.SegmentReader;
import org.nunatak.storage.read.StoreView;

/**
 * Counts what a replacement has retracted, which only the replicas know once they have merged it.
 */
public final class RetractionCounter implements AutoCloseable {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final ExecutorService executor = LoadThreads.createPool("load-count-", 1);
  private final RangeReader.Operation<Empty, Long> countRead;

  /** Registers its read, so every node must create exactly one. */
  public RetractionCounter(Gateway gateway) {
    countRead =
        gateway
            .getRangeReader()
            .register(
                RpcMethod.of("load.countRetractions", Empty.class, Long.class),
                executor,
                (read, spans, _) ->
                    spans.stream().mapToLong(span -> countInSpan(read, span)).sum());
  }

  /** Returns the number of retractions of the commit at {@code timestamp}. Blocks. */
  public long countRetractions(long timestamp) {
    return Futures.await(
            countRead.read(
                timestamp, List.of(Span.ofAll(Keyspace.SPO)), _ -> Empty.INSTANCE, TIMEOUT))
        .stream()
        .mapToLong(RangeReader.Part::response)
        .sum();
  }

  private static long countInSpan(LocalRead read, Span span) {
    long timestamp = read.getTimestamp();
    long count = 0;
    for (Key start = span.getStart(); start.compareTo(span.getEnd()) < 0; ) {
      StoreView.VersionChunk chunk =
          read.getView()
              .exportVersions(
                  IndexOrder.SPO,
                  new KeyInterval(start, span.getEnd()),
                  timestamp - 1,
                  timestamp,
                  CHUNK_BYTES);
      for (SegmentReader reader = new SegmentReader(chunk.data()); reader.next(); ) {
        count += reader.isRetraction() ? 1 : 0;
      }
      start = chunk.end();
    }
    return count;
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
