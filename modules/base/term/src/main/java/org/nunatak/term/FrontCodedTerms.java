package org.nunatak.term;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;

/**
 * A {@link TermBatch} for a message, in which each IRI or blank node omits the prefix that it
 * shares with the previous one. That halves the terms of a load.
 *
 * @param prefixLengths the omitted bytes of each term, unsigned; or empty if none omits any
 */
public record FrontCodedTerms(TermBatch suffixes, byte[] prefixLengths) {
  private static final int MAX_PREFIX_BYTES = 255;

  /** Returns {@code terms} without a copy. */
  public static FrontCodedTerms wrapTerms(TermBatch terms) {
    return new FrontCodedTerms(terms, new byte[0]);
  }

  /** Encodes the terms at {@code indexes}, none of which may be unbound. */
  public static FrontCodedTerms encodeTerms(TermBatch terms, int[] indexes) {
    byte[] data = terms.data();
    byte[] prefixLengths = new byte[indexes.length];
    int[] offsets = new int[indexes.length + 1];
    int previousStart = 0;
    int previousEnd = 0;
    for (int element = 0; element < indexes.length; element++) {
      int start = terms.getStart(indexes[element]);
      int end = terms.getEnd(indexes[element]);
      int prefixLength = 0;
      if (isResource(data[start])) {
        int mismatch = Arrays.mismatch(data, previousStart, previousEnd, data, start, end);
        prefixLength = Math.min(MAX_PREFIX_BYTES, mismatch < 0 ? end - start : mismatch);
        previousStart = start;
        previousEnd = end;
      }
      prefixLengths[element] = (byte) prefixLength;
      offsets[element + 1] = offsets[element] + end - start - prefixLength;
    }
    byte[] suffixes = new byte[offsets[indexes.length]];
    for (int element = 0; element < indexes.length; element++) {
      int length = offsets[element + 1] - offsets[element];
      System.arraycopy(
          data, terms.getEnd(indexes[element]) - length, suffixes, offsets[element], length);
    }
    return new FrontCodedTerms(new TermBatch(suffixes, offsets), prefixLengths);
  }

  public TermBatch decodeTerms() {
    if (prefixLengths.length == 0) {
      return suffixes;
    }
    checkArgument(
        prefixLengths.length == suffixes.getCount(),
        "%s prefix lengths for %s terms",
        prefixLengths.length,
        suffixes.getCount());
    int[] offsets = new int[prefixLengths.length + 1];
    for (int index = 0; index < prefixLengths.length; index++) {
      offsets[index + 1] =
          offsets[index] + Byte.toUnsignedInt(prefixLengths[index]) + suffixes.getLength(index);
    }
    byte[] data = new byte[offsets[prefixLengths.length]];
    int previousStart = 0;
    for (int index = 0; index < prefixLengths.length; index++) {
      int start = offsets[index];
      int prefixLength = Byte.toUnsignedInt(prefixLengths[index]);
      System.arraycopy(data, previousStart, data, start, prefixLength);
      System.arraycopy(
          suffixes.data(),
          suffixes.getStart(index),
          data,
          start + prefixLength,
          suffixes.getLength(index));
      previousStart = isResource(data[start]) ? start : previousStart;
    }
    return new TermBatch(data, offsets);
  }

  private static boolean isResource(byte typeByte) {
    return typeByte == TermBytes.IRI || typeByte == TermBytes.BLANK;
  }
}
