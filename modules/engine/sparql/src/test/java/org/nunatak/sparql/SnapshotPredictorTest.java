package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotPredictorTest {
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "5, false", "20, true", "1000, true"})
  void expectsHitsOnlyIfMissesAreRare(int queriesPerMiss, boolean expected) {
    for (boolean wasHit : new boolean[] {false, true}) {
      SnapshotPredictor predictor = new SnapshotPredictor();
      IntStream.range(0, 10_000).forEach(_ -> predictor.recordOutcome(wasHit));

      IntStream.range(0, 500).forEach(i -> predictor.recordOutcome(i % queriesPerMiss != 0));

      assertThat(predictor.expectsHit()).isEqualTo(expected);
    }
  }
}
