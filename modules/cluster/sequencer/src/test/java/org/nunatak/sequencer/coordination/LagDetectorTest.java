package org.nunatak.sequencer.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class LagDetectorTest {
  private final LagDetector detector = new LagDetector();

  @Test
  void aNodeLagsWhileItIsUsuallyBehindTheMedian() {
    assertThat(addSamples(5, 90)).isEmpty();
    assertThat(addSamples(15, 90)).containsExactly(3L);
    assertThat(addSamples(5, 100)).containsExactly(3L);
    assertThat(addSamples(15, 100)).isEmpty();
  }

  private List<Long> addSamples(int sampleCount, long thirdPosition) {
    List<Long> laggingIds = List.of();
    for (int count = 0; count < sampleCount; count++) {
      laggingIds = detector.addSample(Map.of(1L, 110L, 2L, 100L, 3L, thirdPosition));
    }
    return laggingIds;
  }
}
