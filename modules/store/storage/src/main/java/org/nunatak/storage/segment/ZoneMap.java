package org.nunatak.storage.segment;

import static org.nunatak.storage.segment.SegmentFormat.BLOCK_ROW_COUNT;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.concurrent.atomic.AtomicLongArray;
import org.nunatak.storage.row.Rows;

/**
 * For each zone of 8,192 rows of a segment, a split-block Bloom filter of the second key column. In
 * the SPO order it tells which zones lack a predicate. It also has the last key column, which is
 * mostly the graph, of each zone in which that is constant. Both are computed when the file is
 * written, or on first use after a restart. Thread-safe.
 */
public final class ZoneMap {
  private static final int ZONE_SHIFT = 13;

  /** With two bits per word, a zone of 10 predicates admits another in 1 of 30,000 cases. */
  private static final int WORDS_PER_ZONE = 4;

  /** A filter of more values would exclude little, so it admits all. */
  private static final int MAX_VALUE_COUNT = 128;

  private static final int LAST_COLUMN = Rows.KEY_WIDTH - 1;
  private static final long UNKNOWN = 0;
  private static final long VARYING = 1;

  private final Segment segment;
  private final AtomicLongArray words;

  /**
   * For each zone the complement of its constant last column, {@link #VARYING} or {@link #UNKNOWN}.
   */
  private final AtomicLongArray lastValues;

  ZoneMap(Segment segment) {
    this.segment = segment;
    this.words =
        new AtomicLongArray(WORDS_PER_ZONE * Math.ceilDiv(segment.getRowCount(), 1 << ZONE_SHIFT));
    this.lastValues = new AtomicLongArray(words.length() / WORDS_PER_ZONE);
  }

  /**
   * Returns a row up to {@code endRow} before which all rows from {@code row} on have {@code value}
   * in their last key column. Reads one zone at most.
   */
  public int skipConstantZones(long value, int row, int endRow) {
    int zone = row >>> ZONE_SHIFT;
    if (row < endRow && lastValues.get(zone) == UNKNOWN) {
      lastValues.set(zone, findLastValue(segment, zone));
    }
    while ((long) zone << ZONE_SHIFT < endRow && lastValues.get(zone) == ~value) {
      zone++;
    }
    return Math.clamp((long) zone << ZONE_SHIFT, row, endRow);
  }

  private static long findLastValue(Segment source, int zone) {
    Block block = new Block();
    long value = block.readValue(LAST_COLUMN, block.loadRow(source, zone << ZONE_SHIFT));
    long endRow = Math.min(source.getRowCount(), (zone + 1L) << ZONE_SHIFT);
    for (long row = (long) zone << ZONE_SHIFT; row < endRow; row += BLOCK_ROW_COUNT) {
      if (block.readValue(LAST_COLUMN, block.loadRow(source, (int) row)) != value
          || !block.isConstant(LAST_COLUMN)) {
        return VARYING;
      }
    }
    return ~value;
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

  /** Computes all filters from {@code copy}, which has the segment's bytes in memory. */
  public void computeFilters(Segment copy) {
    for (int zone = 0; zone < words.length() / WORDS_PER_ZONE; zone++) {
      computeFilter(copy, zone);
      lastValues.set(zone, findLastValue(copy, zone));
    }
  }

  private boolean mayContain(int zone, long value) {
    // The last word is written last, and no word of a computed filter is 0.
    if (words.get(WORDS_PER_ZONE * (zone + 1) - 1) == 0) {
      computeFilter(segment, zone);
    }
    long hash = computeHash(zone, value);
    for (int index = 0; index < WORDS_PER_ZONE; index++) {
      if ((getBits(hash, index) & ~words.get(WORDS_PER_ZONE * zone + index)) != 0) {
        return false;
      }
    }
    return true;
  }

  private void computeFilter(Segment source, int zone) {
    Block block = new Block();
    long[] values = new long[BLOCK_ROW_COUNT];
    LongSet distinctValues = new LongOpenHashSet(MAX_VALUE_COUNT + BLOCK_ROW_COUNT);
    long endRow = Math.min(source.getRowCount(), (zone + 1L) << ZONE_SHIFT);
    for (long row = (long) zone << ZONE_SHIFT;
        row < endRow && distinctValues.size() <= MAX_VALUE_COUNT;
        row += BLOCK_ROW_COUNT) {
      int count = (int) Math.min(BLOCK_ROW_COUNT, endRow - row);
      block.decodeColumn(1, block.loadRow(source, (int) row), count, values, 0);
      for (int i = 0; i < count; i++) {
        if (i == 0 || values[i] != values[i - 1]) {
          distinctValues.add(values[i]);
        }
      }
    }
    long[] hashes = distinctValues.longStream().map(value -> computeHash(zone, value)).toArray();
    for (int index = 0; index < WORDS_PER_ZONE; index++) {
      long word = hashes.length > MAX_VALUE_COUNT ? -1 : 0;
      for (long hash : hashes) {
        word |= getBits(hash, index);
      }
      words.set(WORDS_PER_ZONE * zone + index, word);
    }
  }

  /**
   * The zone is part of the hash, so that a false positive does not recur in every zone of a kind.
   */
  private static long computeHash(int zone, long value) {
    return HashCommon.murmurHash3(value + ((long) zone << 32));
  }

  private static long getBits(long hash, int wordIndex) {
    long part = hash >>> (12 * wordIndex);
    return (1L << part) | (1L << (part >>> 6));
  }
}
