package org.nunatak.lexicon;

import static java.util.Objects.requireNonNull;

import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Checksums;

/**
 * A verified copy of one block of {@value #TERM_COUNT} terms at a time.
 *
 * <pre>
 * block     = entry * 4, length:1 * 4, (literal flags &lt;&lt; 4 | raw flags):1, checksum:4
 * entry     = the stored term, or a reference if its length is 255
 * reference = distance from the term to the block's end:4, length:4, checksum:4
 * </pre>
 *
 * A long term precedes its block, so that reading its neighbours does not copy it. A stored term is
 * raw, or encoded by the symbol table for literals or for resources. Checksums are CRC-32C, that of
 * the block xor its number. Numbers are little-endian.
 */
final class TermBlock {
  static final int TERM_SHIFT = 2;
  static final int TERM_COUNT = 1 << TERM_SHIFT;
  static final int REFERENCE_LENGTH = 255;
  static final int REFERENCE_BYTES = 3 * Integer.BYTES;
  static final int TRAILER_BYTES = TERM_COUNT + 1 + Integer.BYTES;

  static final int MAX_BYTES = TERM_COUNT * REFERENCE_LENGTH + TRAILER_BYTES;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private final ByteSink copy = new ByteSink(256);
  private @Nullable LexiconSegment segment;
  private long endOffset;
  private int number;

  /** Copies and verifies the block that ends at {@code newEndOffset}, unless it is current. */
  void load(LexiconSegment newSegment, long newEndOffset, int newNumber) {
    if (newEndOffset == endOffset && newNumber == number && newSegment == segment) {
      return;
    }
    segment = null;
    newSegment.checkRange(newEndOffset - TRAILER_BYTES, TRAILER_BYTES);
    int lengths =
        newSegment
            .getFile()
            .getMemory()
            .get(ValueLayout.JAVA_INT_UNALIGNED, newEndOffset - TRAILER_BYTES);
    int byteCount = TRAILER_BYTES;
    for (int i = 0; i < TERM_COUNT; i++) {
      byteCount += getEntryByteCount((byte) (lengths >>> (Byte.SIZE * i)));
    }
    copy.length = 0;
    newSegment.copyBytes(newEndOffset - byteCount, byteCount, copy);
    Checksums.verifyChecksum(
        readInt(byteCount - Integer.BYTES) ^ newNumber,
        Checksums.computeChecksum(copy.bytes, 0, byteCount - Integer.BYTES),
        newSegment.getName(),
        newEndOffset - byteCount);
    segment = newSegment;
    endOffset = newEndOffset;
    number = newNumber;
  }

  boolean isRaw(int index) {
    return (copy.bytes[copy.length - TRAILER_BYTES + TERM_COUNT] >> index & 1) != 0;
  }

  boolean isLiteral(int index) {
    return (copy.bytes[copy.length - TRAILER_BYTES + TERM_COUNT] >> (TERM_COUNT + index) & 1) != 0;
  }

  /** Appends the stored form of a term to {@code target}. */
  void copyTerm(int index, ByteSink target) {
    tryCopyTerm(index, Integer.MAX_VALUE, target);
  }

  /** Like {@link #copyTerm}, but returns false if the stored form exceeds {@code byteLimit}. */
  boolean tryCopyTerm(int index, int byteLimit, ByteSink target) {
    int lengthsOffset = copy.length - TRAILER_BYTES;
    int start = 0;
    for (int i = 0; i < index; i++) {
      start += getEntryByteCount(copy.bytes[lengthsOffset + i]);
    }
    int length = copy.bytes[lengthsOffset + index] & 0xff;
    if ((length < REFERENCE_LENGTH ? length : readInt(start + Integer.BYTES)) > byteLimit) {
      return false;
    }
    if (length < REFERENCE_LENGTH) {
      target.append(copy.bytes, start, length);
    } else {
      copyLongTerm(requireNonNull(segment), start, target);
    }
    return true;
  }

  private void copyLongTerm(LexiconSegment source, int referenceOffset, ByteSink target) {
    long offset = endOffset - readInt(referenceOffset);
    int length = readInt(referenceOffset + Integer.BYTES);
    if (source.getFile().isCacheCold()) {
      source.getFile().prefetch(offset, length);
    }
    source.copyBytes(offset, length, target);
    Checksums.verifyChecksum(
        readInt(referenceOffset + 2 * Integer.BYTES),
        Checksums.computeChecksum(target.bytes, target.length - length, length),
        source.getName(),
        offset);
  }

  private int readInt(int offset) {
    return (int) INTS.get(copy.bytes, offset);
  }

  private static int getEntryByteCount(byte length) {
    return length == (byte) REFERENCE_LENGTH ? REFERENCE_BYTES : length & 0xff;
  }
}
