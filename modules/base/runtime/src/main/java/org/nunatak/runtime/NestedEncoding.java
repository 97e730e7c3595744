package org.nunatak.runtime;

import java.util.Arrays;

/**
 * An encoded value as a component of another. It is encoded like a {@code byte[]}, but shares its
 * bytes with the inner value when it is written, and with the outer encoding when it is read.
 */
public final class NestedEncoding {
  private final ByteChunks bytes;
  private final int offset;
  private final int length;

  public NestedEncoding(ByteChunks bytes) {
    this(bytes, 0, bytes.getByteCount());
  }

  NestedEncoding(ByteChunks bytes, int offset, int length) {
    this.bytes = bytes;
    this.offset = offset;
    this.length = length;
  }

  public <T> T decodeValue(Codec<T> codec) {
    return codec.decodeRange(bytes.toByteArray(), offset, length);
  }

  /** Copies the bytes only if they are a part of a received message. */
  ByteChunks toChunks() {
    return length == bytes.getByteCount()
        ? bytes
        : ByteChunks.of(Arrays.copyOfRange(bytes.toByteArray(), offset, offset + length));
  }
}
