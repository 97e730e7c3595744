package org.nunatak.admin.backup;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import org.nunatak.storage.key.IndexOrder;

/**
 * The location of an encoded frame.
 *
 * @param shard that of its terms, or {@link #NO_SHARD} for rows
 * @param contentSize the number of its rows, or of its terms' bytes
 */
record FrameReference(
    String objectName, int offset, int length, Hash hash, int shard, int contentSize) {
  static final int NO_SHARD = -1;

  /** The first 128 bits of the SHA-256 hash of an encoded frame. */
  record Hash(long high, long low) {
    static Hash computeHash(byte[] bytes, int offset, int length) {
      ByteBuffer hash =
          ByteBuffer.wrap(Hashing.sha256().hashBytes(bytes, offset, length).asBytes());
      return new Hash(hash.getLong(), hash.getLong());
    }
  }

  boolean hasTerms() {
    return shard != NO_SHARD;
  }

  long getDecodedBytes() {
    return hasTerms() ? contentSize : (long) contentSize * IndexOrder.COLUMN_COUNT * Long.BYTES;
  }

  int getEnd() {
    return offset + length;
  }
}
