package org.nunatak.load.write;

import java.util.function.UnaryOperator;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.SegmentReader;
import org.nunatak.storage.segment.SegmentEncoder;

/** Cuts the rows of a merge into segments of bounded size that end at given boundaries. */
final class SegmentCutter {
  /** Receives a segment that crosses no boundary. */
  @FunctionalInterface
  interface SegmentConsumer {
    void acceptSegment(byte[] segment, int rowCount, Key firstKey, Key lastKey);
  }

  private SegmentCutter() {}

  /** Encodes all rows of {@code reader}. {@code findBoundary} returns the next one after a key. */
  static void cutSegments(
      SegmentReader reader, UnaryOperator<Key> findBoundary, SegmentConsumer consumer) {
    SegmentEncoder encoder = new SegmentEncoder();
    boolean hasRow = reader.next();
    while (hasRow) {
      Key firstKey = reader.getKey();
      Key boundary = findBoundary.apply(firstKey);
      long first;
      long second;
      long third;
      long fourth;
      boolean isSameKey;
      do {
        first = reader.getColumn(0);
        second = reader.getColumn(1);
        third = reader.getColumn(2);
        fourth = reader.getColumn(3);
        encoder.add(first, second, third, fourth, reader.isRetraction());
        hasRow = reader.next();
        // The add and the retraction of one key stay together.
        isSameKey =
            hasRow
                && reader.isRetraction()
                && reader.getKey().equals(new Key(first, second, third, fourth));
      } while (isSameKey
          || (hasRow
              && encoder.getRowCount() < SegmentEncoder.TARGET_ROW_COUNT
              && isBefore(reader, boundary)));
      int rowCount = encoder.getRowCount();
      consumer.acceptSegment(
          encoder.finish(), rowCount, firstKey, new Key(first, second, third, fourth));
    }
  }

  private static boolean isBefore(SegmentReader reader, Key boundary) {
    return reader.getColumn(0) < boundary.first() || reader.getKey().compareTo(boundary) < 0;
  }
}
