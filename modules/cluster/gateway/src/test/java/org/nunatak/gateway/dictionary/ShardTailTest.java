package org.nunatak.gateway.dictionary;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardTailTest {
  /** The term at each index has that index as its hash. The prefix grows, and sometimes shrinks. */
  @Test
  void findsEachTermAfterThePrefix() {
    RandomGenerator random = new SplittableRandom(1);
    ShardTail tail = ShardTail.createEmpty(0);
    int termCount = 0;
    for (int position = 1; position < 500; position++) {
      termCount += random.nextInt(2000);
      int prefixTermCount = Math.max(0, termCount - random.nextInt(20_000, 22_000));
      tail = tail.continuePrefix(prefixTermCount);
      tail = tail.append(IntStream.range((int) tail.endIndex(), termCount).toArray(), position);

      assertThat(tail.endIndex()).isEqualTo(termCount);
      assertThat(tail.endIndex() - tail.firstIndex()).isLessThan(2 * 22_000);
      assertThat(tail.parts()).hasSizeLessThan(16);
      assertThat(tail.completesPrefix(prefixTermCount)).isTrue();
      assertThat(tail.findIndex(termCount)).isEqualTo(ShardTail.NO_INDEX);
      for (int index = prefixTermCount; index < termCount; index += 1 + random.nextInt(100)) {
        assertThat(tail.findIndex(index)).isEqualTo(index);
      }
    }
  }

  @Test
  void completesNoPrefixWithoutAPositionOrAcrossAGap() {
    ShardTail tail = ShardTail.createEmpty(10);

    assertThat(tail.completesPrefix(10)).isFalse();
    assertThat(tail.append(new int[0], 5).completesPrefix(10)).isTrue();
    assertThat(tail.append(new int[0], 5).completesPrefix(9)).isFalse();
    assertThat(tail.append(new int[0], 5).continuePrefix(11).completesPrefix(10)).isFalse();
    assertThat(tail.append(new int[0], 5).continuePrefix(11).completesPrefix(11)).isTrue();
  }

  @Test
  void findsNegativeHashesAtIndexesBeyond32Bits() {
    long firstIndex = (1L << 33) - 2;
    int[] hashes = {7, -1, Integer.MIN_VALUE, 0, Integer.MAX_VALUE};
    ShardTail tail = ShardTail.createEmpty(firstIndex).append(hashes, 1);

    for (int offset = 0; offset < hashes.length; offset++) {
      assertThat(tail.findIndex(hashes[offset])).isEqualTo(firstIndex + offset);
    }
    assertThat(tail.findIndex(-2)).isEqualTo(ShardTail.NO_INDEX);
  }
}
