package org.nunatak.term;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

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
}
