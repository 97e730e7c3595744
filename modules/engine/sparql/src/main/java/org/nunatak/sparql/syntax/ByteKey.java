package org.nunatak.sparql.syntax;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;

/** A map key that is a prefix of a byte array. */
final class ByteKey {
  private final byte[] data;
  private final int length;
  private final int hash;

  /** Wraps the bytes that were appended to {@code builder}, which must not be used afterwards. */
  ByteKey(TermBatchBuilder builder) {
    data = builder.getData();
    length = builder.getSizeInBytes();
    hash = (int) TermBytes.computeHash(data, 0, length);
  }

  int getSizeInBytes() {
    return data.length;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ByteKey key && Arrays.equals(data, 0, length, key.data, 0, key.length);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
