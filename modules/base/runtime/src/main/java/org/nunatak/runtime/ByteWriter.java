package org.nunatak.runtime;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Appends varints and little-endian arrays to a growing byte array. A large byte array is not
 * copied, but becomes a chunk of the result. See {@link ByteReader}.
 */
public final class ByteWriter {
  private static final int MAX_VARINT_BYTES = 10;
  private static final int GROWTH_MARGIN_BYTES = 64;
  private static final int MIN_SHARED_ARRAY_BYTES = 256 << 10;

  /** What precedes {@link #bytes}. */
  private final List<byte[]> finishedChunks = new ArrayList<>(0);

  private final int version;
  private byte[] bytes;
  private int size;

  public ByteWriter(int initialCapacity) {
    this(initialCapacity, Integer.MAX_VALUE);
  }

  /** Creates a writer whose output a node of the cluster version {@code version} must decode. */
  public ByteWriter(int initialCapacity, int version) {
    this.version = version;
    bytes = new byte[initialCapacity];
  }

  public int getVersion() {
    return version;
  }

  public void writeByte(int value) {
    ensureRemaining(1);
    bytes[size++] = (byte) value;
  }

  /** Writes {@code value} as an unsigned number, 7 bits per byte. */
  public void writeVarLong(long value) {
    ensureRemaining(MAX_VARINT_BYTES);
    long remainder = value;
    while ((remainder & ~0x7FL) != 0) {
      bytes[size++] = (byte) (remainder | 0x80);
      remainder >>>= 7;
    }
    bytes[size++] = (byte) remainder;
  }

  /** Writes {@code value} in zigzag encoding, so that small negative numbers are short. */
  public void writeSignedVarLong(long value) {
    writeVarLong((value << 1) ^ (value >> 63));
  }

  /** Writes the length of {@code values}, then its elements, which must not change afterwards. */
  public void writeBytes(byte[] values) {
    writeVarLong(values.length);
    appendChunk(values);
  }

  void writeNested(NestedEncoding encoding) {
    ByteChunks chunks = encoding.toChunks();
    writeVarLong(chunks.getByteCount());
    chunks.chunks().forEach(this::appendChunk);
  }

  private void appendChunk(byte[] values) {
    if (values.length < MIN_SHARED_ARRAY_BYTES) {
      claimBytes(values.length).put(values);
    } else {
      finishedChunks.add(Arrays.copyOf(bytes, size));
      finishedChunks.add(values);
      size = 0;
    }
  }

  /** Writes the length of {@code values}, then its elements. */
  public void writeInts(int[] values) {
    writeVarLong(values.length);
    claimBytes(Math.multiplyExact(values.length, Integer.BYTES)).asIntBuffer().put(values);
  }

  /** Writes the length of {@code values}, then its elements. */
  public void writeLongs(long[] values) {
    writeVarLong(values.length);
    claimBytes(Math.multiplyExact(values.length, Long.BYTES)).asLongBuffer().put(values);
  }

  public void writeString(String value) {
    writeBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  public byte[] toByteArray() {
    return toChunks().toByteArray();
  }

  public ByteChunks toChunks() {
    byte[] lastChunk = Arrays.copyOf(bytes, size);
    if (finishedChunks.isEmpty()) {
      return ByteChunks.of(lastChunk);
    }
    List<byte[]> chunks = new ArrayList<>(finishedChunks);
    chunks.add(lastChunk);
    return new ByteChunks(chunks);
  }

  private ByteBuffer claimBytes(int byteCount) {
    ensureRemaining(byteCount);
    size += byteCount;
    return ByteBuffer.wrap(bytes, size - byteCount, byteCount).order(ByteOrder.LITTLE_ENDIAN);
  }

  private void ensureRemaining(int byteCount) {
    if (bytes.length - size < byteCount) {
      int requiredCapacity = Math.addExact(size + GROWTH_MARGIN_BYTES, byteCount);
      bytes = Arrays.copyOf(bytes, Math.max(requiredCapacity, bytes.length * 2));
    }
  }
}
