package org.nunatak.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.nunatak.protocol.KeySample;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.storage.key.Key;

/** Chooses the keys at which a range is cut. Every result is sorted and strictly inside it. */
final class SplitKeys {
  private SplitKeys() {}

  /** Returns the key that halves the stored rows, if the range has enough of them. */
  static List<Key> chooseBySize(RangePlan range) {
    Key middleKey = range.estimate.middleKey;
    return middleKey == null ? List.of() : alignKeys(range.getSpan(), List.of(middleKey));
  }

  /** Returns keys that cut the announced data into equal parts of at most {@code byteLimit}. */
  static List<Key> chooseByLoadSamples(RangePlan range, long byteLimit) {
    double partBytes = (double) range.loadBytes / Math.ceilDiv(range.loadBytes, byteLimit);
    List<Key> keys = new ArrayList<>();
    long byteCount = 0;
    for (KeySample sample : range.loadSamples) {
      if (byteCount >= partBytes) {
        keys.add(sample.key());
        byteCount = 0;
      }
      byteCount += sample.byteCount();
    }
    return alignKeys(range.getSpan(), keys);
  }

  /**
   * Returns the key that halves the read work, or the bounds of the one key prefix that causes most
   * of it. Returns none if that prefix is already alone, so that no split can cool the range.
   */
  static List<Key> chooseByReadWork(RangePlan range) {
    Span span = range.getSpan();
    List<Key> samples =
        range.estimate.readSamples.stream()
            .map(key -> span.keyspace() == Keyspace.SPO ? truncateToFirstColumn(key) : key)
            .sorted()
            .toList();
    if (samples.isEmpty()) {
      return List.of();
    }
    Key median = samples.get(samples.size() / 2);
    boolean isDominant = 3 * Collections.frequency(samples, median) >= samples.size();
    return Stream.of(median, isDominant ? getPrefixEnd(median) : median)
        .distinct()
        .filter(key -> isInside(span, key))
        .toList();
  }

  /** Moves keys of the SPO order to the start of their subject where that is inside the span. */
  private static List<Key> alignKeys(Span span, List<Key> keys) {
    return keys.stream()
        .map(key ->
            span.keyspace() == Keyspace.SPO && isInside(span, truncateToFirstColumn(key))
                ? truncateToFirstColumn(key)
                : key)
        .filter(key -> isInside(span, key))
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the first key after all that share the non-zero columns of {@code prefix}. */
  private static Key getPrefixEnd(Key prefix) {
    if (prefix.third() != 0) {
      return new Key(prefix.first(), prefix.second(), prefix.third() + 1, 0);
    }
    return prefix.second() != 0
        ? new Key(prefix.first(), prefix.second() + 1, 0, 0)
        : new Key(prefix.first() + 1, 0, 0, 0);
  }

  private static Key truncateToFirstColumn(Key key) {
    return new Key(key.first(), 0, 0, 0);
  }

  private static boolean isInside(Span span, Key key) {
    return span.getStart().compareTo(key) < 0 && key.compareTo(span.getEnd()) < 0;
  }
}
