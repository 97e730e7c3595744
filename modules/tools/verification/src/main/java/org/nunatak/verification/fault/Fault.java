package org.nunatak.verification.fault;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * One fault to inject.
 *
 * @param needsSettledCluster whether to wait for full replication first
 */
public record Fault(
    FaultKind kind, Victims victims, Duration duration, boolean needsSettledCluster) {
  private static final Duration TRIAL_DURATION = Duration.ofSeconds(3);
  private static final int LONGEST_RANDOM_MILLIS = 12_000;

  /** Which nodes a fault hits. */
  public enum Victims {
    LEADER,
    NON_LEADER,
    /** The largest possible minority, with or without the leader. */
    MINORITY,
    ALL
  }

  /** Draws a fault. One that loses data hits one node of a fully replicated cluster. */
  public static Fault createRandom(FaultKind kind, RandomGenerator random) {
    List<Victims> choices = new ArrayList<>(List.of(Victims.LEADER, Victims.NON_LEADER));
    if (!kind.losesData()) {
      choices.add(Victims.MINORITY);
    }
    if (kind == FaultKind.KILL) {
      choices.add(Victims.ALL);
    }
    Duration duration =
        Duration.ofMillis((long) (Math.pow(random.nextDouble(), 2) * LONGEST_RANDOM_MILLIS) + 100);
    return new Fault(kind, choices.get(random.nextInt(choices.size())), duration, kind.losesData());
  }

  /** Returns a fault of a fully replicated cluster that outlasts every timeout of an election. */
  public static Fault createSweepStep(FaultKind kind, RandomGenerator random) {
    return new Fault(
        kind, random.nextBoolean() ? Victims.LEADER : Victims.NON_LEADER, TRIAL_DURATION, true);
  }

  /** Returns {@code trialCount} faults of each kind on the leader, and as many on another node. */
  public static List<Fault> createTrials(List<FaultKind> kinds, int trialCount) {
    List<Fault> trials = new ArrayList<>();
    for (int trial = 0; trial < trialCount; trial++) {
      for (FaultKind kind : kinds) {
        trials.add(new Fault(kind, Victims.NON_LEADER, TRIAL_DURATION, true));
        trials.add(new Fault(kind, Victims.LEADER, TRIAL_DURATION, true));
      }
    }
    return trials;
  }
}
