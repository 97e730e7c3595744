package org.nunatak.clustersimulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs for long enough that nodes copy all statements, which the readers then check under faults.
 */
final class WholeCopyTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void copiesStayExactAcrossCommitsLoadsAndFaults(long seed) {
    Scenario large = Scenario.createLarge(seed, 8);
    Scenario scenario =
        new Scenario(
            seed,
            large.nodeCount(),
            0,
            large.zoneCount(),
            large.settings(),
            1 << 17,
            Duration.ofSeconds(40),
            Duration.ofSeconds(4),
            Duration.ofMillis(200),
            Duration.ofSeconds(3),
            true,
            true,
            false);

    ClusterSimulation.Summary summary = ClusterSimulation.run(scenario, _ -> {});

    assertThat(summary.counts().getOrDefault("read of a copy", 0L)).isGreaterThan(20);
    assertThat(summary.counts().getOrDefault(CompleteChangeWindows.EVENT_NAME, 0L))
        .isGreaterThan(20);
    assertThat(summary.counts().getOrDefault(ForwardedLookups.EVENT_NAME, 0L)).isGreaterThan(100);
  }
}
