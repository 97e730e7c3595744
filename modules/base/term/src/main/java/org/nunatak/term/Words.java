package org.nunatak.term;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Tests eight bytes at a time. A mask has the high bit set in each byte that passes a test. */
public final class Words {
  public static final long HIGH_BITS = 0x8080_8080_8080_8080L;

  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Words() {}

  public static long readWord(byte[] data, int index) {
    return (long) LONGS.get(data, index);
  }

  public static void writeWord(byte[] data, int index, long word) {
    LONGS.set(data, index, word);
  }

  public static long repeatByte(int value) {
    return LOW_BITS * (value & 0xFF);
  }

  /** Returns the mask of the bytes of {@code word} that are below {@code limit}, 1 to 128. */
  public static long maskBelow(long word, int limit) {
    return ~(((word & ~HIGH_BITS) + repeatByte(128 - limit)) | word) & HIGH_BITS;
  }

  /** Returns the mask of the bytes of {@code word} that equal {@code value}. */
  public static long maskEqual(long word, int value) {
    return maskBelow(word ^ repeatByte(value), 1);
  }

  /** Returns the offset of the first byte in the non-zero {@code mask}. */
  public static int getFirstOffset(long mask) {
    return Long.numberOfTrailingZeros(mask) >>> 3;
  }

  /** Returns {@code word} with its ASCII letters in one case. */
  public static long convertCase(long word, boolean upperCase) {
    int firstLetter = upperCase ? 'a' : 'A';
    long letters = maskBelow(word, firstLetter + 26) & ~maskBelow(word, firstLetter);
    return word ^ (letters >>> 2);
  }

  /**
   * Returns the index of the first occurrence of {@code part[partStart, partEnd)} in {@code
   * data[start, end)}, or -1. A long search calls {@code cancellationCheck} now and then.
   */
  public static int findBytes(
      byte[] data,
      int start,
      int end,
      byte[] part,
      int partStart,
      int partEnd,
      Runnable cancellationCheck) {
    int lastOffset = partEnd - partStart - 1;
    if (lastOffset < 0) {
      return start;
    }
    int first = part[partStart] & 0xFF;
    int last = part[partEnd - 1] & 0xFF;
    int limit = end - lastOffset;
    int missCount = 0;
    // A word may extend past the text, but not past the array.
    for (int index = start; index < limit; index += Long.BYTES) {
      long candidates =
          index + lastOffset + Long.BYTES > data.length
              ? HIGH_BITS
              : maskEqual(readWord(data, index), first)
                  & maskEqual(readWord(data, index + lastOffset), last);
      for (; candidates != 0; candidates &= candidates - 1) {
        int candidate = index + getFirstOffset(candidates);
        if (candidate < limit
            && Arrays.equals(
                data, candidate, candidate + lastOffset + 1, part, partStart, partEnd)) {
          return candidate;
        }
        if ((++missCount & 0xFFF) == 0) {
          cancellationCheck.run();
        }
      }
    }
    return -1;
  }
}
