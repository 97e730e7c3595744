package org.nunatak.runtime;

/** Converts values to bytes and back. Thread-safe. */
public interface Codec<T> {
  byte[] encode(T value);

  /** Like {@link #encode}, but the result may share large byte arrays with {@code value}. */
  default ByteChunks encodeChunks(T value) {
    return ByteChunks.of(encode(value));
  }

  T decode(byte[] bytes);
}
