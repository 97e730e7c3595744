package org.nunatak.load.write;

import java.util.function.UnaryOperator;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.SegmentReader;
import org.nunatak.storage.segment.SegmentEncoder;

/** Cuts ascending rows into segments of bounded size that end at given boundaries. */
final class SegmentCutter {
  /** Receives a segment that crosses no boundary. */
  @FunctionalInterface
  interface SegmentConsumer {
    void acceptSegment(byte[] segment, int rowCount, Key firstKey, Key lastKey);
  }

  private final UnaryOperator<Key> findBoundary;
  private final SegmentConsumer consumer;
  private final SegmentEncoder encoder;
  private Key firstKey = Key.MIN;
  private Key boundary = Key.MIN;
  private long lastFirst;
  private long lastSecond;
  private long lastThird;
  private long lastFourth;

  /** {@code findBoundary} returns the next boundary after a key. */
  SegmentCutter(SegmentEncoder encoder, UnaryOperator<Key> findBoundary, SegmentConsumer consumer) {
    this.encoder = encoder;
    this.findBoundary = findBoundary;
    this.consumer = consumer;
  }

  /**
   * Adds the rows of {@code reader}, whose keys must exceed all earlier ones.
   *
   * @param omitsUnchanged whether to omit the keys that are both added and retracted
   */
  void addRows(SegmentReader reader, boolean omitsUnchanged) {
    for (boolean hasRow = reader.next(); hasRow; ) {
      long first = reader.getColumn(0);
      long second = reader.getColumn(1);
      long third = reader.getColumn(2);
      long fourth = reader.getColumn(3);
      boolean isRetraction = reader.isRetraction();
      hasRow = reader.next();
      // The add and the retraction of one key stay in one segment.
      boolean isPair = hasRow && !reader.isNewKey();
      if (isPair) {
        hasRow = reader.next();
      }
      if (!(isPair && omitsUnchanged)) {
        startKey(first, second, third, fourth);
        encoder.add(first, second, third, fourth, isRetraction);
        if (isPair) {
          encoder.add(first, second, third, fourth, true);
        }
      }
    }
  }

  private void startKey(long first, long second, long third, long fourth) {
    if (encoder.getRowCount() >= SegmentEncoder.TARGET_ROW_COUNT
        || (first >= boundary.first()
            && new Key(first, second, third, fourth).compareTo(boundary) >= 0)) {
      finishSegment();
    }
    if (encoder.getRowCount() == 0) {
      firstKey = new Key(first, second, third, fourth);
      boundary = findBoundary.apply(firstKey);
    }
    lastFirst = first;
    lastSecond = second;
    lastThird = third;
    lastFourth = fourth;
  }

  /** Passes the rows since the last segment, if any, to the consumer. */
  void finishSegment() {
    int rowCount = encoder.getRowCount();
    if (rowCount > 0) {
      consumer.acceptSegment(
          encoder.finish(),
          rowCount,
          firstKey,
          new Key(lastFirst, lastSecond, lastThird, lastFourth));
    }
  }
}
