package org.nunatak.query.text;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/**
 * An immutable inverted index from hashed grams to at most 32,768 terms, which are numbered in the
 * order of the slices. Thread-safe.
 *
 * <pre>
 * offsets  int32 for each list and one for the end
 * lists    one for each bucket of grams, one for each TermSet, and a bitmap for each bit of the
 *          ordinal of a term's kind
 * list     the gaps between its terms if that is shorter than a bitmap of all terms, else the bitmap
 * gap      0xxxxxxx or 1xxxxxxx xxxxxxxx: the number of terms that are skipped
 * </pre>
 *
 * @param sliceStarts the number of the first term of each slice, a run of terms of one shard
 * @param sliceKeys the payload of the ID of that term
 */
record TextSegment(
    CheckedBytes bytes,
    int bucketBits,
    int termCount,
    int textByteCount,
    int[] sliceStarts,
    long[] sliceKeys) {
  static final int MAX_TERM_COUNT = 1 << 15;
  static final int SHORT_GAP_LIMIT = 1 << 7;

  /** The terms among which a search looks. Their lists follow those of the buckets. */
  enum TermSet {
    STRINGS,
    TEMPLATES,
    /** All but blank nodes and templates. */
    IRIS_AND_LITERALS,
    /** The terms that are too long to index. */
    OVERLONG_TERMS
  }

  /** The offset of the first list of a kind's bit from the bucket count. */
  static final int FIRST_KIND_LIST = TermSet.values().length;

  static final int KIND_BIT_COUNT = 3;
  static final int EXTRA_LIST_COUNT = FIRST_KIND_LIST + KIND_BIT_COUNT;

  private static final TermKind[] KINDS = TermKind.values();

  /** Reading this many bytes of a list takes about as long as testing the text of a candidate. */
  private static final int LIST_BYTES_PER_CANDIDATE = 512;

  /** The memory that one search reuses for all segments. */
  static final class Buffers {
    private final long[] bitmap = new long[MAX_TERM_COUNT / Long.SIZE];
    private final byte[] list = CheckedBytes.createBuffer(MAX_TERM_COUNT / Byte.SIZE);
    private char[] candidates = new char[64];
  }

  /** Returns the bytes of a bitmap of {@code termCount} terms. */
  static int getBitmapLength(int termCount) {
    return Math.ceilDiv(termCount, Long.SIZE) * Long.BYTES;
  }

  /**
   * Passes the numbers of all members of {@code terms} that have every one of the grams, and of
   * some other members.
   */
  void findCandidates(TermSet terms, int[] gramHashes, Buffers buffers, IntConsumer consumer) {
    long[] listsByLength = new long[1 + gramHashes.length];
    for (int index = 0; index < listsByLength.length; index++) {
      int list =
          index == 0 ? (1 << bucketBits) + terms.ordinal() : gramHashes[index - 1] >>> -bucketBits;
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
        int list = (int) listsByLength[index];
        if (isBitmap(list)) {
          count = retainBitmapMembers(list, count, buffers.candidates);
        } else if (getLength(list) <= count * LIST_BYTES_PER_CANDIDATE) {
          count = retainListMembers(list, count, buffers);
        }
      }
    }
    for (int index = 0; index < count; index++) {
      consumer.accept(buffers.candidates[index]);
    }
  }

  /** Returns the ID of the term with the number {@code term}. */
  long getId(int term) {
    int slice = Arrays.binarySearch(sliceStarts, term);
    slice = slice >= 0 ? slice : -slice - 2;
    int kindOrdinal = 0;
    for (int bit = 0; bit < KIND_BIT_COUNT; bit++) {
      kindOrdinal |= getBit(getOffset((1 << bucketBits) + FIRST_KIND_LIST + bit), term) << bit;
    }
    return TermIds.createMintedId(
        KINDS[kindOrdinal],
        TermIds.getCounter(sliceKeys[slice]) + term - sliceStarts[slice],
        TermIds.getShard(sliceKeys[slice]));
  }

  private int readList(int list, Buffers buffers) {
    int length = getLength(list);
    int start = bytes.copyBytes(getOffset(list), length, buffers.list);
    if (buffers.candidates.length < length) {
      buffers.candidates = new char[2 * length];
    }
    int count = 0;
    for (int index = start, term = -1;
        index < start + length;
        index += getGapLength(buffers.list, index)) {
      term += 1 + getGap(buffers.list, index);
      buffers.candidates[count++] = (char) term;
    }
    return count;
  }

  // Neither method has a branch, which would be mispredicted in a list of both lengths.
  private static int getGapLength(byte[] gaps, int index) {
    return 1 + (gaps[index] >>> 31);
  }

  private static int getGap(byte[] gaps, int index) {
    int twoBytes = (gaps[index] & 0x7F) << Byte.SIZE | (gaps[index + 1] & 0xFF);
    return twoBytes >>> (~(gaps[index] >> 31) & Byte.SIZE);
  }

  /** The low half of each of {@code lists} is the index of a bitmap. */
  private int intersectBitmaps(long[] lists, Buffers buffers) {
    long[] bitmap = buffers.bitmap;
    int wordCount = Math.ceilDiv(termCount, Long.SIZE);
    Arrays.fill(bitmap, 0, wordCount, -1);
    for (long list : lists) {
      int start = bytes.copyBytes(getOffset((int) list), wordCount * Long.BYTES, buffers.list);
      for (int word = 0; word < wordCount; word++) {
        bitmap[word] &= CheckedBytes.readLong(buffers.list, start + word * Long.BYTES);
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

  private int retainBitmapMembers(int list, int count, char[] candidates) {
    int offset = getOffset(list);
    int keptCount = 0;
    for (int index = 0; index < count; index++) {
      candidates[keptCount] = candidates[index];
      keptCount += getBit(offset, candidates[index]);
    }
    return keptCount;
  }

  /** Unlike a merge, a probe of marked candidates has no unpredictable branch. */
  private int retainListMembers(int list, int count, Buffers buffers) {
    char[] candidates = buffers.candidates;
    long[] bitmap = buffers.bitmap;
    Arrays.fill(bitmap, 0);
    for (int index = 0; index < count; index++) {
      bitmap[candidates[index] >>> 6] |= 1L << candidates[index];
    }
    int lastCandidate = candidates[count - 1];
    int length = getLength(list);
    int start = bytes.copyBytes(getOffset(list), length, buffers.list);
    int keptCount = 0;
    for (int index = start, term = -1;
        index < start + length && term < lastCandidate && keptCount < count;
        index += getGapLength(buffers.list, index)) {
      term += 1 + getGap(buffers.list, index);
      candidates[keptCount] = (char) term;
      keptCount += (int) (bitmap[term >>> 6] >>> term) & 1;
    }
    return keptCount;
  }

  private int getBit(int bitmapOffset, int term) {
    return bytes.getByte(bitmapOffset + term / Byte.SIZE) >>> (term % Byte.SIZE) & 1;
  }

  private boolean isBitmap(int list) {
    return getLength(list) == getBitmapLength(termCount);
  }

  private int getLength(int list) {
    return getOffset(list + 1) - getOffset(list);
  }

  private int getOffset(int list) {
    return bytes.getInt(list);
  }
}
