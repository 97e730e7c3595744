package org.nunatak.runtime;

/** Converts values to bytes and back. Thread-safe. */
public interface Codec<T> {
  byte[] encode(T value);

  T decode(byte[] bytes);
}
