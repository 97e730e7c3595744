package org.nunatak.log;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * A log entry as it is stored and replicated.
 *
 * @param voters the voters from this entry on, if it changes them
 */
record Entry(long position, long term, long hash, byte[] payload, @Nullable Voters voters) {
  static final byte[] NO_PAYLOAD = {};

  private static final Hasher64 HASHER = Hashing.xxh3_64();
  private static final int OVERHEAD_BYTES = 80;
  private static final int LARGE_PAYLOAD_BYTES = 1 << 20;

  static Entry create(
      long position, long term, long previousHash, byte[] payload, @Nullable Voters voters) {
    return new Entry(position, term, computeHash(previousHash, term, payload), payload, voters);
  }

  /** Returns whether this entry continues the hash chain that ends in {@code previousHash}. */
  boolean followsHash(long previousHash) {
    return hash == computeHash(previousHash, term, payload);
  }

  /** Returns the approximate size on the heap, which bounds the encoded size too. */
  int getSizeInBytes() {
    return OVERHEAD_BYTES + payload.length;
  }

  /** Returns whether this entry exceeds any batch, and so is stored and sent by itself. */
  boolean isLarge() {
    return payload.length > LARGE_PAYLOAD_BYTES;
  }

  Entry withPayload(byte[] newPayload) {
    return new Entry(position, term, hash, newPayload, voters);
  }

  LogEntry toLogEntry() {
    return new LogEntry(position, hash, payload, payload.length == 0 && voters == null);
  }

  private static long computeHash(long previousHash, long term, byte[] payload) {
    return HASHER.hashLongLongLongToLong(previousHash, term, HASHER.hashBytesToLong(payload));
  }
}
