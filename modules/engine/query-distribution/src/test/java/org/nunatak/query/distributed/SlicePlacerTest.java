package org.nunatak.query.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlicePlacerTest {
  private static final int[] BUCKETS = {5, 5, 5, 2};

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 1000})
  void cutsCoverAllValuesOnce(int sampleCount) {
    List<Long> samples = LongStream.range(0, sampleCount).map(i -> i / 3).boxed().toList();
    long expectedStart = 0;
    for (SlicePlacer.Cut<Long> cut : SlicePlacer.cutSamples(samples, 0L, Long.MAX_VALUE, BUCKETS)) {
      assertThat(cut.start()).isEqualTo(expectedStart).isLessThanOrEqualTo(cut.end());
      expectedStart = cut.end();
    }
    assertThat(expectedStart).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void onlyAClearlySlowerNodeGetsASmallerShare() {
    int[] buckets = new NodeSelector(new double[] {1.4, 0.6, 0.8}, null).selectHashBuckets(3, 1);
    assertThat(SlicePlacer.roundShares(buckets)).containsExactly(0, 0, 0, 1, 1, 2, 2, 2);
  }

  @Test
  void sharesFollowTheBucketCountsButNotTheirOrder() {
    List<Long> samples = LongStream.range(0, 1600).boxed().toList();
    List<SlicePlacer.Cut<Long>> cuts = SlicePlacer.cutSamples(samples, 0L, 1600L, BUCKETS);
    assertThat(cuts.stream().filter(cut -> cut.node() == 2).map(cut -> cut.end() - cut.start()))
        .containsExactly(100L, 100L, 100L, 100L);
    assertThat(SlicePlacer.cutSamples(samples, 0L, 1600L, new int[] {2, 5, 5, 5})).isEqualTo(cuts);
  }
}
