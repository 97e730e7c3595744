package org.nunatak.query.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OffsetIndexTest {
  @Test
  void matchesLikeABinarySearch() {
    Random random = new Random(1);
    OffsetIndex index = new OffsetIndex();
    for (int trial = 0; trial < 500; trial++) {
      long firstKey = 10 + random.nextLong(1L << 62);
      int span = 1 + random.nextInt(1 << random.nextInt(17));
      long[] keys =
          random.longs(1 + span / 8, firstKey, firstKey + span).distinct().sorted().toArray();
      long[] probes = random.longs(300, firstKey - 10, firstKey + span + 10).toArray();
      int start = random.nextInt(100);
      int[] keyRows = new int[probes.length - start];
      int[] probeRows = new int[keyRows.length];

      assertThat(OffsetIndex.acceptsKeys(keys, 0, keys.length)).isTrue();
      int count =
          index.matchRows(keys, 0, keys.length, probes, start, probes.length, keyRows, probeRows);

      int[] expectedRows =
          IntStream.range(start, probes.length)
              .filter(row -> Arrays.binarySearch(keys, probes[row]) >= 0)
              .toArray();
      assertThat(Arrays.copyOf(probeRows, count)).isEqualTo(expectedRows);
      assertThat(Arrays.stream(keyRows, 0, count).mapToLong(row -> keys[row]).toArray())
          .isEqualTo(Arrays.stream(expectedRows).mapToLong(row -> probes[row]).toArray());
    }
  }

  @Test
  void refusesRepeatedUnsortedAndSparseKeys() {
    assertThat(new long[][] {{}, {1, 2, 2}, {1, 3, 2}, {3, 2, 1}, {1, 1000}})
        .matches(cases ->
            Arrays.stream(cases).noneMatch(keys -> OffsetIndex.acceptsKeys(keys, 0, keys.length)));
  }
}
