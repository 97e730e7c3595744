package org.nunatak.runtime;

import java.util.Arrays;

/** Converts values to bytes and back. Thread-safe. */
public interface Codec<T> {
  byte[] encode(T value);

  /** Like {@link #encode}, but the result may share large byte arrays with {@code value}. */
  default ByteChunks encodeChunks(T value) {
    return ByteChunks.of(encode(value));
  }

  /**
   * Like {@link #encodeChunks(Object)}, for a reader of the cluster version {@code version}. A
   * hand-written codec overrides this once its encoding differs between supported versions.
   *
   * @throws VersionMismatchException if {@code value} needs a later version
   */
  default ByteChunks encodeChunks(T value, int version) {
    return encodeChunks(value);
  }

  T decode(byte[] bytes);

  /** Decodes {@code bytes[offset, offset + length)}. */
  default T decodeRange(byte[] bytes, int offset, int length) {
    return decode(
        length == bytes.length ? bytes : Arrays.copyOfRange(bytes, offset, offset + length));
  }
}
