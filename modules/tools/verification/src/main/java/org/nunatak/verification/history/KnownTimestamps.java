package org.nunatak.verification.history;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The highest timestamp that any client had received, as a function of time. */
final class KnownTimestamps {
  private final TreeMap<Long, Attempt> maxima = new TreeMap<>();

  KnownTimestamps(History history) {
    Stream.concat(
            history.reads().stream().map(Read::attempt),
            history.writes().stream().flatMap(write -> write.findAcknowledgement().stream()))
        .sorted(Comparator.comparingLong(Attempt::endNanos))
        .forEachOrdered(attempt -> {
          if (maxima.isEmpty() || attempt.timestamp() > maxima.lastEntry().getValue().timestamp()) {
            maxima.put(attempt.endNanos(), attempt);
          }
        });
  }

  /**
   * Returns the highest timestamp received before {@code nanos}, or {@link Attempt#NO_TIMESTAMP}.
   */
  long getHighestBefore(long nanos) {
    Map.Entry<Long, Attempt> entry = maxima.lowerEntry(nanos);
    return entry == null ? Attempt.NO_TIMESTAMP : entry.getValue().timestamp();
  }
}
