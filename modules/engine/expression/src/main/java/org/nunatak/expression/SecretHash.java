package org.nunatak.expression;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.security.SecureRandom;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A hash with a secret key of this process. Values of a counter or of a fast generator would tell a
 * user in which order rows were evaluated, which depends on hidden graphs. Thread-safe.
 */
final class SecretHash {
  private static final HashFunction FUNCTION = createFunction();

  private SecretHash() {}

  static long hashLong(long value) {
    return FUNCTION.hashLong(value).asLong();
  }

  /** Returns a uniform random number in [0, 1). */
  static double generateDouble() {
    long bits = hashLong(ThreadLocalRandom.current().nextLong());
    return Math.scalb((double) (bits >>> (Long.SIZE - Double.PRECISION)), -Double.PRECISION);
  }

  private static HashFunction createFunction() {
    SecureRandom random = new SecureRandom();
    return Hashing.sipHash24(random.nextLong(), random.nextLong());
  }
}
