package org.nunatak.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BlockedBloomFilterTest {
  private static final int HASH_COUNT = 1_000_000;

  @ParameterizedTest
  @CsvSource({"8, 0.04", "12, 0.007"})
  void findsEveryAddedHashAndFewOthers(long bitsPerHash, double falsePositiveLimit) {
    SplittableRandom random = new SplittableRandom(1);
    int[] hashes = random.ints(HASH_COUNT).toArray();
    BlockedBloomFilter filter = new BlockedBloomFilter(HASH_COUNT * bitsPerHash / Byte.SIZE);
    Arrays.stream(hashes).forEach(filter::addHash);

    assertThat(Arrays.stream(hashes).allMatch(filter::mightContain)).isTrue();
    assertThat((double) random.ints(HASH_COUNT).filter(filter::mightContain).count() / HASH_COUNT)
        .isLessThan(falsePositiveLimit);
  }
}
