package org.nunatak.query.execution;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/** The actual rows and times of the steps of one execution. Thread-safe. */
public final class Profile {
  /** The totals of one step over all threads. */
  public static final class Counters {
    private final LongAdder outputRowCount = new LongAdder();
    private final LongAdder nanos = new LongAdder();

    public long getOutputRowCount() {
      return outputRowCount.sum();
    }

    /** Returns the thread time in the step and its nested pipelines, without later steps. */
    public long getNanos() {
      return nanos.sum();
    }

    /** Adds the totals of the same step on another node. */
    public void addTotals(long rowCount, long elapsedNanos) {
      outputRowCount.add(rowCount);
      nanos.add(elapsedNanos);
    }

    Operator measureInput(Operator operator) {
      return batch -> measureTime(List.of(this), () -> operator.pushBatch(batch), 1);
    }

    Operator measureOutput(Operator next) {
      return batch -> {
        outputRowCount.add(batch.getRowCount());
        return measureTime(List.of(this), () -> next.pushBatch(batch), -1);
      };
    }
  }

  /** Adds the time of {@code action}, multiplied by {@code sign}, to each of {@code counters}. */
  static boolean measureTime(List<Counters> counters, BooleanSupplier action, int sign) {
    long startNanos = System.nanoTime();
    try {
      return action.getAsBoolean();
    } finally {
      long nanos = sign * (System.nanoTime() - startNanos);
      counters.forEach(stepCounters -> stepCounters.nanos.add(nanos));
    }
  }

  private final Map<Step, Counters> countersByStep = new ConcurrentHashMap<>();

  public Counters getCounters(Step step) {
    return countersByStep.computeIfAbsent(step, _ -> new Counters());
  }
}
