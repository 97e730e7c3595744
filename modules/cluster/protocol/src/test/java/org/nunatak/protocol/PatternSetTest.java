package org.nunatak.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PatternSetTest {
  private static final int ID_COUNT = 3;

  @Test
  void agreesWithTheEnumeratedQuads() {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      long[] patterns = drawPatterns(random, random.nextInt(8));
      long[] others = drawPatterns(random, random.nextInt(3));
      int sizeLimit = 1 + random.nextInt(4);

      long[] widened = new PatternSet(sizeLimit).addPatterns(patterns).toArray();

      assertThat(listQuads(PatternSet.of(patterns).toArray()))
          .as("seed %d", seed)
          .isEqualTo(listQuads(patterns));
      assertThat(PatternSet.of(patterns).overlapsPatterns(others))
          .as("seed %d", seed)
          .isNotEqualTo(Collections.disjoint(listQuads(patterns), listQuads(others)));
      assertThat(listQuads(patterns)).as("seed %d", seed).isSubsetOf(listQuads(widened));
      assertThat(widened.length).as("seed %d", seed).isLessThanOrEqualTo(4 * sizeLimit);
    }
  }

  private static long[] drawPatterns(Random random, int count) {
    return random
        .longs(4L * count, 0, ID_COUNT + 1)
        .map(id -> id == ID_COUNT ? PatternSet.WILDCARD : id)
        .toArray();
  }

  private static Set<List<Long>> listQuads(long[] patterns) {
    Set<List<Long>> quads = new HashSet<>();
    for (int offset = 0; offset < patterns.length; offset += 4) {
      quads.addAll(
          Lists.cartesianProduct(
              Arrays.stream(patterns, offset, offset + 4)
                  .mapToObj(id ->
                      id == PatternSet.WILDCARD
                          ? LongStream.range(0, ID_COUNT).boxed().toList()
                          : List.of(id))
                  .toList()));
    }
    return quads;
  }
}
