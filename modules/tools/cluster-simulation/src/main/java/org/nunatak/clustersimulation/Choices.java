package org.nunatak.clustersimulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.nunatak.simulatedruntime.Simulation;

/** Seeded random choices. */
final class Choices {
  private Choices() {}

  static <T> T pick(RandomGenerator random, List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  /** Returns up to {@code count} distinct elements of {@code values}. */
  static <T> List<T> pickSeveral(RandomGenerator random, List<T> values, int count) {
    List<T> shuffled = new ArrayList<>(values);
    Collections.shuffle(shuffled, random);
    return List.copyOf(shuffled.subList(0, Math.min(count, shuffled.size())));
  }

  /** Returns a duration up to {@code maxMillis}, of which short ones are much more likely. */
  static Duration drawDuration(RandomGenerator random, long maxMillis) {
    return Duration.ofNanos((long) (Math.pow(random.nextDouble(), 3) * maxMillis * 1e6));
  }

  /** Runs {@code task} at exponentially distributed intervals while {@code isActive} holds. */
  static void repeatRandomly(
      Simulation simulation, Duration meanInterval, BooleanSupplier isActive, Runnable task) {
    long delayNanos = (long) (simulation.getRandom().nextExponential() * meanInterval.toNanos());
    simulation.schedule(
        Duration.ofNanos(delayNanos),
        () -> {
          if (isActive.getAsBoolean()) {
            task.run();
            repeatRandomly(simulation, meanInterval, isActive, task);
          }
        });
  }
}
