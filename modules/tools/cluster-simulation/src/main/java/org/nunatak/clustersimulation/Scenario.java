package org.nunatak.clustersimulation;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.nunatak.protocol.ClusterSettings;

/**
 * The parameters of one run.
 *
 * @param spareNodeCount nodes that may join during the run
 * @param faultInterval the mean time between faults
 * @param requestInterval the mean time between requests of one kind
 * @param loadInterval the mean time between bulk loads
 * @param reshapesRanges whether random splits, merges and moves are added to the balancer's
 * @param startsSettled whether the workload waits until the cluster has formed
 * @param delaysCopies whether the faults are those of {@link CatchUpSchedule}
 */
record Scenario(
    long seed,
    int nodeCount,
    int spareNodeCount,
    int zoneCount,
    ClusterSettings settings,
    long memtableBytes,
    Duration duration,
    Duration faultInterval,
    Duration requestInterval,
    Duration loadInterval,
    boolean reshapesRanges,
    boolean startsSettled,
    boolean delaysCopies) {
  private static final Duration LONG_RETENTION = Duration.ofDays(1);
  private static final long LARGE_LOG_BYTES = 1L << 30;
  private static final int SMALL_RELAY_THRESHOLD = 6;
  private static final int SMALL_DIRECT_ROUND_SIZE = 1;

  /** Draws a cluster of up to 15 nodes with tiny limits. */
  static Scenario createSmall(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    int nodeCount = Choices.pick(random, List.of(1, 3, 3, 3, 4, 5, 5, 5, 6, 7, 10, 13));
    boolean collects = random.nextInt(3) > 0;
    int replicationFactor = nodeCount >= 5 && random.nextInt(4) == 0 ? 5 : 3;
    Duration retention = collects ? Duration.ofMillis(random.nextInt(1000, 6000)) : LONG_RETENTION;
    ClusterSettings settings =
        new ClusterSettings(
            replicationFactor,
            retention,
            Duration.ofSeconds(10),
            collects && random.nextBoolean() ? 256 << 10 : LARGE_LOG_BYTES,
            Duration.ofMillis(random.nextInt(4) == 0 ? 15_000 : random.nextInt(1000, 8000)),
            Duration.ofSeconds(4),
            1L << random.nextInt(12, 17),
            true,
            Choices.pick(random, List.of(0L, 8L << 10, 128L << 10, 1L << 30, 1L << 30)),
            Choices.pick(random, List.of(0L, 64L << 10, 1L << 20)),
            SMALL_RELAY_THRESHOLD,
            SMALL_DIRECT_ROUND_SIZE,
            retention,
            ClusterSettings.DEFAULTS.subjectStripeCount());
    return new Scenario(
        seed,
        nodeCount,
        random.nextInt(3),
        random.nextInt(1, 4),
        settings,
        1L << random.nextInt(15, 21),
        Duration.ofSeconds(25),
        Duration.ofMillis(Choices.pick(random, List.of(300, 800, 2000))),
        Duration.ofMillis(60),
        Duration.ofMillis(random.nextInt(5) == 0 ? 700 : 3000),
        random.nextInt(5) > 0,
        random.nextInt(4) > 0,
        false);
  }

  /** Draws a cluster in which catching up outlasts the retention, across several loads. */
  static Scenario createCatchUp(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    ClusterSettings settings =
        new ClusterSettings(
            3,
            Duration.ofMillis(random.nextInt(400, 1200)),
            Duration.ofSeconds(10),
            random.nextBoolean() ? 64 << 10 : LARGE_LOG_BYTES,
            Duration.ofSeconds(random.nextInt(4) == 0 ? 3 : 15),
            Duration.ofSeconds(4),
            1L << random.nextInt(12, 15),
            true);
    return new Scenario(
        seed,
        Choices.pick(random, List.of(3, 3, 3, 4, 5)),
        0,
        1,
        settings,
        1L << random.nextInt(15, 18),
        Duration.ofSeconds(25),
        Duration.ZERO,
        Duration.ofMillis(120),
        Duration.ofMillis(400),
        random.nextInt(3) == 0,
        true,
        true);
  }

  /** Returns a cluster of {@code nodeCount} nodes in three zones. */
  static Scenario createLarge(long seed, int nodeCount) {
    ClusterSettings settings =
        new ClusterSettings(
            3,
            Duration.ofSeconds(8),
            Duration.ofSeconds(10),
            LARGE_LOG_BYTES,
            Duration.ofSeconds(5),
            Duration.ofSeconds(10),
            4 << 10,
            true);
    return createLarge(seed, nodeCount, settings);
  }

  static Scenario createLarge(long seed, int nodeCount, ClusterSettings settings) {
    return new Scenario(
        seed,
        nodeCount,
        2,
        3,
        settings,
        1 << 20,
        Duration.ofSeconds(20),
        Duration.ofSeconds(1),
        Duration.ofMillis(20),
        Duration.ofSeconds(1),
        true,
        true,
        false);
  }

  /** Returns whether idempotency keys are remembered for the whole run. */
  boolean retainsOutcomes() {
    return settings.retention().equals(LONG_RETENTION);
  }
}
