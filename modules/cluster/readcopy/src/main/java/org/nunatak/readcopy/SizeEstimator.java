package org.nunatak.readcopy;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.SpanSet;
import org.nunatak.runtime.Empty;

/** Measures the keyspaces on their replicas. Confined to the copy loop. */
final class SizeEstimator {
  private static final Duration MEASUREMENT_INTERVAL = Duration.ofSeconds(30);

  /** A measurement calls every replica group, so a graph that is far too large gets fewer. */
  private static final int MAX_INTERVAL_FACTOR = 20;

  private final CopyContext context;
  private final CopySources sources;
  private List<Long> bytesByKeyspace = List.of();
  private boolean isMeasuring;
  private long nextMeasurementNanos;

  SizeEstimator(CopyContext context, CopySources sources) {
    this.context = context;
    this.sources = sources;
    nextMeasurementNanos = context.loop().getNanoTime();
  }

  /** Returns an empty list until the sizes are known. */
  List<Long> getBytesByKeyspace() {
    return bytesByKeyspace;
  }

  /** Measures the sizes if they are old. {@code budgetBytes} is positive. */
  void updateSizes(long budgetBytes) {
    long nowNanos = context.loop().getNanoTime();
    if (isMeasuring || nowNanos - nextMeasurementNanos < 0) {
      return;
    }
    isMeasuring = true;
    Futures.onCompletion(
        sources.sizes.read(
            RangeReader.ANY_SNAPSHOT,
            SpanSet.ALL.getSpans(),
            _ -> Empty.INSTANCE,
            CopyContext.CALL_TIMEOUT),
        context.loop(),
        parts -> {
          isMeasuring = false;
          long[] byteCounts = new long[Keyspace.values().length];
          for (RangeReader.Part<long[]> part : parts) {
            Arrays.setAll(byteCounts, index -> byteCounts[index] + part.response()[index]);
          }
          bytesByKeyspace = Longs.asList(byteCounts);
          long factor =
              Math.clamp(Arrays.stream(byteCounts).sum() / budgetBytes, 1, MAX_INTERVAL_FACTOR);
          nextMeasurementNanos = nowNanos + factor * MEASUREMENT_INTERVAL.toNanos();
        },
        _ -> isMeasuring = false);
  }
}
