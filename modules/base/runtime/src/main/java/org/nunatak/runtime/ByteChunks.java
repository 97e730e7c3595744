package org.nunatak.runtime;

import com.google.common.primitives.Bytes;
import java.util.List;

/** A sequence of bytes that is the concatenation of {@code chunks}, which nobody may modify. */
public record ByteChunks(List<byte[]> chunks) {
  public static ByteChunks of(byte[] bytes) {
    return new ByteChunks(List.of(bytes));
  }

  public int getByteCount() {
    int byteCount = 0;
    for (int index = 0; index < chunks.size(); index++) {
      byteCount = Math.addExact(byteCount, chunks.get(index).length);
    }
    return byteCount;
  }

  /** Returns the bytes in one array, which is a copy only if there are several chunks. */
  public byte[] toByteArray() {
    return chunks.size() == 1 ? chunks.getFirst() : Bytes.concat(chunks.toArray(byte[][]::new));
  }
}
