package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ClusterSimulationTest {
  static LongStream listSeeds() {
    return LongStream.range(0, 16);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsAllPromisesUnderFaults(long seed) {
    ClusterSimulation.Summary summary = ClusterSimulation.run(Scenario.createSmall(seed), _ -> {});

    assertThat(summary.counts()).containsKeys("transaction succeeded", "reads checked");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7})
  void keepsAllDataWhileCatchingUpOutlastsTheRetention(long seed) {
    ClusterSimulation.Summary summary =
        ClusterSimulation.run(Scenario.createCatchUp(seed), _ -> {});

    assertThat(summary.counts()).containsKeys("load succeeded", "checks of all disks");
  }

  @Test
  void checksTheTermsThatSegmentsStore() {
    assertThat(ClusterSimulation.run(Scenario.createSmall(0), _ -> {}).counts())
        .containsKey("stored term");
  }

  @Test
  void repeatsARunExactly() {
    List<String> firstTrace = new ArrayList<>();
    List<String> secondTrace = new ArrayList<>();

    ClusterSimulation.Summary first =
        ClusterSimulation.run(Scenario.createSmall(1), firstTrace::add);
    ClusterSimulation.Summary second =
        ClusterSimulation.run(Scenario.createSmall(1), secondTrace::add);

    assertThat(secondTrace).isEqualTo(firstTrace);
    assertThat(second).isEqualTo(first);
  }
}
