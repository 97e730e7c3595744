package org.nunatak.storage.segment;

import static org.nunatak.storage.segment.SegmentFormat.BLOCK_ROW_COUNT;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * For each zone of 4,096 rows of a segment, a one-word Bloom filter of the second key column. In
 * the SPO order it tells which zones lack a predicate. A word is computed on first use.
 * Thread-safe.
 */
public final class ZoneMap {
  private static final int ZONE_SHIFT = 12;

  private final Segment segment;
  private final AtomicLongArray words;

  ZoneMap(Segment segment) {
    this.segment = segment;
    this.words = new AtomicLongArray((segment.getRowCount() >>> ZONE_SHIFT) + 1);
  }

  /**
   * Returns the first row from {@code row} on whose zone may hold {@code value}, at most {@code
   * endRow}.
   */
  public int skipZones(long value, int row, int endRow) {
    long next = row;
    while (next < endRow && !mayContain((int) (next >>> ZONE_SHIFT), value)) {
      next = ((next >>> ZONE_SHIFT) + 1) << ZONE_SHIFT;
    }
    return (int) Math.min(next, endRow);
  }

  private boolean mayContain(int zone, long value) {
    if (words.get(zone) == 0) {
      words.set(zone, computeWord(zone));
    }
    long bits = getBits(zone, value);
    return (words.get(zone) & bits) == bits;
  }

  private long computeWord(int zone) {
    Block block = new Block();
    long[] values = new long[BLOCK_ROW_COUNT];
    long endRow = Math.min(segment.getRowCount(), (zone + 1L) << ZONE_SHIFT);
    long word = 0;
    for (long row = (long) zone << ZONE_SHIFT; row < endRow; row += BLOCK_ROW_COUNT) {
      int count = (int) Math.min(BLOCK_ROW_COUNT, endRow - row);
      block.decodeColumn(1, block.loadRow(segment, (int) row), count, values, 0);
      for (int i = 0; i < count; i++) {
        word |= getBits(zone, values[i]);
      }
    }
    return word;
  }

  /**
   * The zone is part of the hash, so that a false positive does not recur in every zone of a kind.
   */
  private static long getBits(int zone, long value) {
    long hash = HashCommon.murmurHash3(value + ((long) zone << 32));
    return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12));
  }
}
