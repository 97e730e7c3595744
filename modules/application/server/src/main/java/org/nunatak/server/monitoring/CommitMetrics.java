package org.nunatak.server.monitoring;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.nunatak.load.client.LoadProgress.Phase;
import org.nunatak.runtime.CommitTimer;

/** Publishes the durations of the phases of commits. Thread-safe. */
public final class CommitMetrics implements CommitTimer {
  static final Duration[] BOUNDS =
      LongStream.of(1, 2, 4, 8, 16, 32, 64, 128, 512)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final Map<Phase, Timer> timersByPhase = new EnumMap<>(Phase.class);

  public CommitMetrics(MeterRegistry registry) {
    for (Phase phase : Phase.values()) {
      timersByPhase.put(
          phase,
          Timer.builder("nunatak.commit.phase")
              .description("Duration of a phase of commits")
              .tag("phase", phase.name().toLowerCase(Locale.ROOT))
              .serviceLevelObjectives(BOUNDS)
              .register(registry));
    }
  }

  @Override
  public void recordPhase(Phase phase, long durationNanos) {
    Objects.requireNonNull(timersByPhase.get(phase)).record(durationNanos, TimeUnit.NANOSECONDS);
  }
}
