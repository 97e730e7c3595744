package org.nunatak.runtime;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads what a {@link ByteWriter} wrote. Malformed input is a {@link CorruptDataException}. */
public final class ByteReader {
  private final byte[] bytes;
  private final int end;
  private int offset;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  ByteReader(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.offset = offset;
    end = offset + length;
  }

  /** Reads one unsigned byte. */
  public int readByte() {
    if (offset == end) {
      throw new CorruptDataException("unexpected end of input at offset " + offset);
    }
    return bytes[offset++] & 0xFF;
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new CorruptDataException("varint exceeds 64 bits at offset " + offset);
  }

  public long readSignedVarLong() {
    long encoded = readVarLong();
    return (encoded >>> 1) ^ -(encoded & 1);
  }

  /** Reads a count of elements of at least {@code elementBytes} each that fit in the input. */
  public int readCount(int elementBytes) {
    long count = readVarLong();
    if (count < 0 || count > getRemainingBytes() / elementBytes) {
      throw new CorruptDataException(
          "count %d at offset %d exceeds the %d remaining bytes"
              .formatted(count, offset, getRemainingBytes()));
    }
    return (int) count;
  }

  public byte[] readBytes() {
    int length = readCount(1);
    offset += length;
    return Arrays.copyOfRange(bytes, offset - length, offset);
  }

  NestedEncoding readNested() {
    int length = readCount(1);
    offset += length;
    return new NestedEncoding(ByteChunks.of(bytes), offset - length, length);
  }

  public int[] readInts() {
    int[] values = new int[readCount(Integer.BYTES)];
    consumeBytes(values.length * Integer.BYTES).asIntBuffer().get(values);
    return values;
  }

  public long[] readLongs() {
    long[] values = new long[readCount(Long.BYTES)];
    consumeBytes(values.length * Long.BYTES).asLongBuffer().get(values);
    return values;
  }

  public String readString() {
    int length = readCount(1);
    offset += length;
    return new String(bytes, offset - length, length, StandardCharsets.UTF_8);
  }

  public int getRemainingBytes() {
    return end - offset;
  }

  private ByteBuffer consumeBytes(int byteCount) {
    offset += byteCount;
    return ByteBuffer.wrap(bytes, offset - byteCount, byteCount).order(ByteOrder.LITTLE_ENDIAN);
  }
}
