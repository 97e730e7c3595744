package org.nunatak.protocol;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.random.RandomGenerator;

/**
 * Identifies a submission across retries, so that it is ordered at most once.
 *
 * @param isClientKey whether a client chose it, and so may retry for the whole key lifetime
 */
public record TransactionId(long high, long low, boolean isClientKey) {
  public static TransactionId createRandom(RandomGenerator random) {
    return new TransactionId(random.nextLong(), random.nextLong(), false);
  }

  public static TransactionId ofIdempotencyKey(String key) {
    ByteBuffer digest =
        ByteBuffer.wrap(Hashing.sha256().hashString(key, StandardCharsets.UTF_8).asBytes());
    return new TransactionId(digest.getLong(), digest.getLong(), true);
  }
}
