package org.nunatak.query.text;

import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/**
 * An immutable inverted index from hashed grams to at most 65,536 terms, which are numbered in the
 * order of the slices. Thread-safe.
 *
 * <pre>
 * offsets  int32 for each list and one for the end, in 16-bit units from the start of the lists
 * lists    one for each bucket of grams, one of the overlong terms, and one for each bit of the
 *          ordinal of a term's kind
 * list     sorted 16-bit term numbers if that is shorter than a bitmap of all terms, else the bitmap
 * </pre>
 *
 * @param sliceStarts the number of the first term of each slice, a run of terms of one shard
 * @param sliceKeys the payload of the ID of that term
 */
record TextSegment(
    MemorySegment memory,
    int bucketBits,
    int termCount,
    int textByteCount,
    int[] sliceStarts,
    long[] sliceKeys) {
  static final int MAX_TERM_COUNT = 1 << Character.SIZE;

  /** The lists after those of the buckets, by their offset from the bucket count. */
  static final int OVERLONG_LIST = 0;

  static final int FIRST_KIND_LIST = 1;
  static final int KIND_BIT_COUNT = 3;
  static final int EXTRA_LIST_COUNT = FIRST_KIND_LIST + KIND_BIT_COUNT;

  private static final TermKind[] KINDS = TermKind.values();

  /** A list this many times longer than the candidates is searched instead of read. */
  private static final int SEARCH_RATIO = 24;

  /** The memory that one search reuses for all segments. */
  static final class Buffers {
    private final long[] bitmap = new long[MAX_TERM_COUNT / Long.SIZE];
    private char[] candidates = new char[64];
  }

  /** Returns the length of a bitmap of {@code termCount} terms, in 16-bit units. */
  static int getBitmapLength(int termCount) {
    return Math.ceilDiv(termCount, Long.SIZE) * (Long.SIZE / Character.SIZE);
  }

  /** Returns the byte offset at which the lists start. */
  static long getListsOffset(int bucketBits) {
    return ((1L << bucketBits) + EXTRA_LIST_COUNT + 1) * Integer.BYTES;
  }

  TextSegment withMemory(MemorySegment copy) {
    return new TextSegment(copy, bucketBits, termCount, textByteCount, sliceStarts, sliceKeys);
  }

  /** Passes the IDs of all indexed terms that have every one of the grams, and some more. */
  void findCandidates(int[] gramHashes, Buffers buffers, LongConsumer consumer) {
    long[] listsByLength = new long[gramHashes.length];
    for (int index = 0; index < gramHashes.length; index++) {
      int list = gramHashes[index] >>> -bucketBits;
      int length = getLength(list);
      if (length == 0) {
        return;
      }
      listsByLength[index] = (long) length << Integer.SIZE | list;
    }
    Arrays.sort(listsByLength);
    int count;
    if (isBitmap((int) listsByLength[0])) {
      count = intersectBitmaps(listsByLength, buffers);
    } else {
      count = readList((int) listsByLength[0], buffers);
      for (int index = 1; index < listsByLength.length && count > 0; index++) {
        count = retainMembers((int) listsByLength[index], count, buffers);
      }
    }
    passIds(buffers.candidates, count, consumer);
  }

  /** Passes the IDs of the terms that are too long to index. */
  void findOverlongTerms(Buffers buffers, LongConsumer consumer) {
    int list = (1 << bucketBits) + OVERLONG_LIST;
    int count =
        isBitmap(list) ? intersectBitmaps(new long[] {list}, buffers) : readList(list, buffers);
    passIds(buffers.candidates, count, consumer);
  }

  private int readList(int list, Buffers buffers) {
    int length = getLength(list);
    if (buffers.candidates.length < length) {
      buffers.candidates = new char[2 * length];
    }
    MemorySegment.copy(memory, JAVA_CHAR_UNALIGNED, getOffset(list), buffers.candidates, 0, length);
    return length;
  }

  /** The low half of each of {@code lists} is the index of a bitmap. */
  private int intersectBitmaps(long[] lists, Buffers buffers) {
    long[] bitmap = buffers.bitmap;
    int wordCount = Math.ceilDiv(termCount, Long.SIZE);
    Arrays.fill(bitmap, 0, wordCount, -1);
    for (long list : lists) {
      long offset = getOffset((int) list);
      for (int word = 0; word < wordCount; word++) {
        bitmap[word] &= memory.get(JAVA_LONG_UNALIGNED, offset + (long) word * Long.BYTES);
      }
    }
    int count = 0;
    for (int word = 0; word < wordCount; word++) {
      if (buffers.candidates.length < count + Long.SIZE) {
        buffers.candidates = Arrays.copyOf(buffers.candidates, 2 * (count + Long.SIZE));
      }
      for (long bits = bitmap[word]; bits != 0; bits &= bits - 1) {
        buffers.candidates[count++] = (char) (word * Long.SIZE + Long.numberOfTrailingZeros(bits));
      }
    }
    return count;
  }

  /** Keeps those of the first {@code count} candidates that are in {@code list}. */
  private int retainMembers(int list, int count, Buffers buffers) {
    char[] candidates = buffers.candidates;
    long offset = getOffset(list);
    int length = getLength(list);
    int keptCount = 0;
    if (isBitmap(list) || length > SEARCH_RATIO * count) {
      for (int index = 0; index < count; index++) {
        candidates[keptCount] = candidates[index];
        keptCount += containsTerm(offset, length, candidates[index]) ? 1 : 0;
      }
      return keptCount;
    }
    // Unlike a merge, a probe of marked candidates has no unpredictable branch.
    long[] bitmap = buffers.bitmap;
    Arrays.fill(bitmap, 0);
    for (int index = 0; index < count; index++) {
      bitmap[candidates[index] >>> 6] |= 1L << candidates[index];
    }
    for (int index = 0; index < length && keptCount < count; index++) {
      char term = memory.get(JAVA_CHAR_UNALIGNED, offset + (long) index * Character.BYTES);
      candidates[keptCount] = term;
      keptCount += (int) (bitmap[term >>> 6] >>> term) & 1;
    }
    return keptCount;
  }

  private boolean containsTerm(long offset, int length, char term) {
    if (length == getBitmapLength(termCount)) {
      long word = memory.get(JAVA_LONG_UNALIGNED, offset + (long) (term >>> 6) * Long.BYTES);
      return (word >>> term & 1) != 0;
    }
    int low = 0;
    for (int high = length - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (memory.get(JAVA_CHAR_UNALIGNED, offset + (long) middle * Character.BYTES) < term) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return length > 0
        && memory.get(JAVA_CHAR_UNALIGNED, offset + (long) low * Character.BYTES) == term;
  }

  private void passIds(char[] terms, int count, LongConsumer consumer) {
    for (int index = 0, slice = 0; index < count; index++) {
      char term = terms[index];
      while (slice + 1 < sliceStarts.length && sliceStarts[slice + 1] <= term) {
        slice++;
      }
      int kindOrdinal = 0;
      for (int bit = 0; bit < KIND_BIT_COUNT; bit++) {
        int list = (1 << bucketBits) + FIRST_KIND_LIST + bit;
        kindOrdinal |= containsTerm(getOffset(list), getLength(list), term) ? 1 << bit : 0;
      }
      consumer.accept(
          TermIds.createMintedId(
              KINDS[kindOrdinal],
              TermIds.getCounter(sliceKeys[slice]) + term - sliceStarts[slice],
              TermIds.getShard(sliceKeys[slice])));
    }
  }

  private boolean isBitmap(int list) {
    return getLength(list) == getBitmapLength(termCount);
  }

  private int getLength(int list) {
    return memory.getAtIndex(JAVA_INT_UNALIGNED, list + 1L)
        - memory.getAtIndex(JAVA_INT_UNALIGNED, list);
  }

  private long getOffset(int list) {
    return getListsOffset(bucketBits)
        + (long) memory.getAtIndex(JAVA_INT_UNALIGNED, list) * Character.BYTES;
  }
}
