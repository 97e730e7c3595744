package org.nunatak.lexicon;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.nunatak.term.Words;

/**
 * A static table of up to 255 symbols of 1 to 8 bytes that compresses each term by itself, after
 * FSST (Boncz, Neumann and Leis, VLDB 2020). A code is one byte; {@link #ESCAPE} precedes a literal
 * byte. The codes of the table's {@link Namespaces} come first. Immutable.
 */
final class SymbolTable {
  static final int ESCAPE = 255;
  static final int MAX_SYMBOL_COUNT = 255;
  static final int MAX_SYMBOL_LENGTH = Long.BYTES;
  static final SymbolTable EMPTY = new SymbolTable(new long[0], new byte[0]);

  private static final int BUCKET_BITS = 11;
  private static final int DECODE_SLICE_LENGTH = 64;

  /** A term that may be longer is measured first, so that its buffer does not grow by doubling. */
  private static final int MAX_UNMEASURED_BYTES = 1 << 20;

  private final Namespaces namespaces;
  private final int symbolCount;
  private final long[] symbols;
  private final byte[] lengths;

  /** Takes symbols as little-endian integers, longest first. */
  SymbolTable(long[] symbols, byte[] lengths) {
    this(symbols, lengths, Namespaces.EMPTY);
  }

  private SymbolTable(long[] symbols, byte[] lengths, Namespaces namespaces) {
    this.namespaces = namespaces;
    this.symbolCount = symbols.length;
    this.symbols = Arrays.copyOf(symbols, 256);
    this.lengths = Arrays.copyOf(lengths, 256);
  }

  static SymbolTable read(ByteBuffer source) {
    int namespaceCount = source.getShort();
    int count = source.getShort();
    long[] symbols = new long[count];
    byte[] lengths = new byte[count];
    for (int code = 0; code < count; code++) {
      symbols[code] = source.getLong();
      lengths[code] = source.get();
    }
    return new SymbolTable(symbols, lengths, Namespaces.read(source, namespaceCount));
  }

  SymbolTable withNamespaces(Namespaces newNamespaces) {
    return new SymbolTable(Arrays.copyOf(symbols, symbolCount), lengths, newNamespaces);
  }

  boolean hasNamespaces() {
    return namespaces.getCount() > 0;
  }

  void write(ByteBuffer target) {
    // Without namespaces, these two equal the big-endian int of earlier versions.
    target.putShort((short) namespaces.getCount()).putShort((short) symbolCount);
    for (int code = 0; code < symbolCount; code++) {
      target.putLong(symbols[code]).put(lengths[code]);
    }
    namespaces.write(target);
  }

  int getSerializedSize() {
    return Integer.BYTES + symbolCount * (Long.BYTES + 1) + namespaces.getSerializedSize();
  }

  boolean isEmpty() {
    return symbolCount == 0 && !hasNamespaces();
  }

  long getSymbol(int code) {
    return symbols[code];
  }

  int getLength(int code) {
    return lengths[code];
  }

  boolean hasSameSymbols(SymbolTable other) {
    return Arrays.equals(symbols, other.symbols)
        && Arrays.equals(lengths, other.lengths)
        && namespaces.isEqual(other.namespaces);
  }

  /** Appends the decoded form of the first {@code codeCount} bytes of {@code codes}. */
  void decode(byte[] codes, int codeCount, ByteSink target) {
    namespaces.decodePrefix(codes, target);
    for (int index = namespaces.getCodeCount(codes); index < codeCount; ) {
      // Reserving for a slice at a time keeps a long term from reserving 8 times its size.
      int sliceEnd = Math.min(codeCount, index + DECODE_SLICE_LENGTH);
      target.reserve((long) MAX_SYMBOL_LENGTH * (sliceEnd - index));
      byte[] output = target.bytes;
      int length = target.length;
      while (index < sliceEnd) {
        int code = codes[index++] & 0xff;
        if (code == ESCAPE) {
          output[length++] = codes[index++];
        } else {
          Words.writeWord(output, length, symbols[code]);
          length += lengths[code];
        }
      }
      target.length = length;
    }
  }

  /** Like {@link #decode}, but returns false if the decoded form exceeds {@code byteLimit}. */
  boolean tryDecode(byte[] codes, int codeCount, int byteLimit, ByteSink target) {
    long byteCount = namespaces.getDecodedLength(codes);
    if (byteCount + (long) MAX_SYMBOL_LENGTH * codeCount
        > Math.min(byteLimit, MAX_UNMEASURED_BYTES)) {
      for (int index = namespaces.getCodeCount(codes); index < codeCount; ) {
        int code = codes[index] & 0xff;
        byteCount += code == ESCAPE ? 1 : lengths[code];
        index += code == ESCAPE ? 2 : 1;
      }
      if (byteCount > byteLimit) {
        return false;
      }
      target.reserve(byteCount + MAX_SYMBOL_LENGTH * DECODE_SLICE_LENGTH);
    }
    decode(codes, codeCount, target);
    return true;
  }

  /** Builds the lookup tables for compression, which readers do not need. */
  Encoder createEncoder() {
    return new Encoder();
  }

  /** Finds the longest symbol at each position. Immutable. */
  final class Encoder {
    /** The first code of at least 3 bytes in each bucket; {@link #nextCodes} chains the rest. */
    private final byte[] bucketCodes = new byte[1 << BUCKET_BITS];

    private final byte[] nextCodes = new byte[256];
    private final long[] masks = new long[256];
    private final byte[] singleCodes = new byte[256];

    /** The longest code of at most 2 bytes for each pair of bytes. */
    private final byte[] pairCodes = new byte[1 << 16];

    private Encoder() {
      Arrays.fill(bucketCodes, (byte) ESCAPE);
      Arrays.fill(singleCodes, (byte) ESCAPE);
      for (int code = symbolCount - 1; code >= 0; code--) {
        masks[code] = -1L >>> (Long.SIZE - Byte.SIZE * lengths[code]);
        if (lengths[code] == 1) {
          singleCodes[(int) symbols[code]] = (byte) code;
        } else if (lengths[code] > 2) {
          int bucket = getBucket(symbols[code]);
          nextCodes[code] = bucketCodes[bucket];
          bucketCodes[bucket] = (byte) code;
        }
      }
      for (int offset = 0; offset < pairCodes.length; offset += singleCodes.length) {
        System.arraycopy(singleCodes, 0, pairCodes, offset, singleCodes.length);
      }
      for (int code = 0; code < symbolCount; code++) {
        if (lengths[code] == 2) {
          pairCodes[(int) symbols[code]] = (byte) code;
        }
      }
    }

    /** Returns the code of the longest symbol at {@code offset}, or {@link #ESCAPE}. */
    int findCode(byte[] bytes, int offset, int end) {
      int remaining = end - offset;
      long word =
          offset <= bytes.length - Long.BYTES
              ? Words.readWord(bytes, offset)
              : readTail(bytes, offset);
      int code = bucketCodes[getBucket(word)] & 0xff;
      while (code != ESCAPE) {
        if ((word & masks[code]) == symbols[code] && lengths[code] <= remaining) {
          return code;
        }
        code = nextCodes[code] & 0xff;
      }
      return (remaining > 1 ? pairCodes[(int) word & 0xffff] : singleCodes[(int) word & 0xff])
          & 0xff;
    }

    /** Appends the codes of the term from {@code start} to {@code end}. */
    void encode(byte[] bytes, int start, int end, ByteSink target) {
      int offset = namespaces.encodePrefix(bytes, start, end, target);
      target.reserve(2L * (end - offset));
      byte[] output = target.bytes;
      int length = target.length;
      while (offset < end) {
        int code = findCode(bytes, offset, end);
        output[length++] = (byte) code;
        if (code == ESCAPE) {
          output[length++] = bytes[offset++];
        } else {
          offset += lengths[code];
        }
      }
      target.length = length;
    }

    private static long readTail(byte[] bytes, int offset) {
      long word = 0;
      for (int index = bytes.length - 1; index >= offset; index--) {
        word = word << Byte.SIZE | (bytes[index] & 0xff);
      }
      return word;
    }

    private static int getBucket(long word) {
      return (((int) word << Byte.SIZE) * 0x9E3779B1) >>> (Integer.SIZE - BUCKET_BITS);
    }
  }
}
