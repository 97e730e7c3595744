package org.nunatak.simulatedruntime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.runtime.WakeUpDelayMeter;

final class WakeUpDelayMeterTest {
  /**
   * A random time is in a pause with the probability pause / period, and half of it then remains.
   */
  @ParameterizedTest
  @CsvSource({"200, 400, 50000", "30, 61, 7377", "9, 19, 2132", "1500, 4000, 0"})
  void measuresTheMeanDelayOfRepeatedPauses(
      long pauseMillis, long periodMillis, long expectedMicros) {
    Simulation simulation = new Simulation(1);
    SimulatedNode node = simulation.addNode("node");
    WakeUpDelayMeter meter =
        new WakeUpDelayMeter(node.getEnvironment().createEventLoop("meter"), Duration.ofMillis(10));

    while (simulation.getNanoTime() < Duration.ofSeconds(8).toNanos()) {
      simulation.runFor(Duration.ofMillis(periodMillis - pauseMillis));
      node.pause(Duration.ofMillis(pauseMillis));
      simulation.runFor(Duration.ofMillis(pauseMillis));
    }

    assertThat(meter.getDelay().toNanos() / 1000)
        .isBetween(expectedMicros * 2 / 3, expectedMicros * 4 / 3);
  }
}
