package org.nunatak.expression;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** Ranks byte strings, in unsigned order, by sorting them on a few bytes at a time as numbers. */
final class KeyRanks {
  private static final int MIN_RADIX_COUNT = 24;

  private KeyRanks() {}

  /** Returns for each key the number of keys that are smaller. */
  static int[] rankKeys(byte[][] keys) {
    int[] order = new int[keys.length];
    Arrays.setAll(order, index -> index);
    // Each pending range is a start, an end and the length of the prefix that its keys share.
    IntArrayList pending = IntArrayList.of(0, keys.length, 0);
    long[] packed = new long[keys.length];
    while (!pending.isEmpty()) {
      int depth = pending.popInt();
      int end = pending.popInt();
      int start = pending.popInt();
      if (end - start < MIN_RADIX_COUNT) {
        IntArrays.mergeSort(order, start, end, (a, b) -> Arrays.compareUnsigned(keys[a], keys[b]));
      } else {
        splitRange(keys, order, start, end, depth, packed, pending);
      }
    }
    int[] ranks = new int[keys.length];
    for (int position = 1; position < order.length; position++) {
      boolean isTied = Arrays.equals(keys[order[position - 1]], keys[order[position]]);
      ranks[order[position]] = isTied ? ranks[order[position - 1]] : position;
    }
    return ranks;
  }

  /** Sorts a range on the bytes after its common prefix, and queues the ranges that still tie. */
  private static void splitRange(
      byte[][] keys,
      int[] order,
      int start,
      int end,
      int knownDepth,
      long[] packed,
      IntArrayList pending) {
    byte[] first = keys[order[start]];
    int depth = Integer.MAX_VALUE;
    for (int position = start + 1; position < end && depth > knownDepth; position++) {
      byte[] key = keys[order[position]];
      int mismatch = Arrays.mismatch(first, knownDepth, first.length, key, knownDepth, key.length);
      depth = mismatch < 0 ? depth : Math.min(depth, knownDepth + mismatch);
    }
    if (depth == Integer.MAX_VALUE) {
      return;
    }
    // A digit has 9 bits, so that the end of a key sorts before a zero byte.
    int indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(keys.length);
    int digitCount = (Long.SIZE - 1 - indexBits) / 9;
    for (int position = start; position < end; position++) {
      byte[] key = keys[order[position]];
      long digits = 0;
      for (int index = depth; index < depth + digitCount; index++) {
        digits = digits << 9 | (index < key.length ? (key[index] & 0xFF) + 1 : 0);
      }
      packed[position] = digits << indexBits | order[position];
    }
    Arrays.sort(packed, start, end);
    int runStart = start;
    for (int position = start; position < end; position++) {
      order[position] = (int) (packed[position] & ((1L << indexBits) - 1));
      if (position + 1 == end || (packed[position] ^ packed[position + 1]) >>> indexBits != 0) {
        if (position > runStart && keys[order[position]].length >= depth + digitCount) {
          pending.add(runStart);
          pending.add(position + 1);
          pending.add(depth + digitCount);
        }
        runStart = position + 1;
      }
    }
  }
}
