package org.nunatak.runtime;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Divides the capacity that commits and short queries leave among the background work of one node.
 * See journal/background-scheduler.md. Thread-safe and lock-free.
 *
 * <p>A node that serves no clients sets no limit. Otherwise all classes share one budget of at most
 * half the cores, which halves in each interval while the p99 of requests misses its target, and
 * grows by a quarter in each other one. Every class gets its guaranteed rate, even beyond the
 * budget, and the active ones divide the remainder by weight.
 *
 * <p>Requests can miss their target for other reasons than background work. So loads also have a
 * budget of their own, which falls only while requests are slower than without them.
 */
public final class BackgroundScheduler {
  private static final long INTERVAL_NANOS = OverloadController.INTERVAL.toNanos();
  private static final double MAX_CORE_FRACTION = 0.5;
  private static final double MIN_CORE_FRACTION = 1.0 / 64;
  private static final double MAX_SLOW_FRACTION = 0.01;
  private static final double DECREASE_FACTOR = 0.5;
  private static final double INCREASE_FACTOR = 1.25;

  /**
   * A load on many nodes needs only a small part of each, and its signal lags by a second or more.
   */
  private static final double MIN_LOAD_CORE_FRACTION = 1.0 / 1024;

  private static final double LOAD_DECREASE_FACTOR = 0.85;
  private static final double LOAD_INCREASE_FACTOR = 1.1;

  private record Budget(long updateNanos, double coreFraction) {}

  private final LongSupplier nanoClock;
  private final int coreCount;
  private final OverloadController overloadController;
  private final List<WorkAccount> accounts;
  private final AtomicReference<Budget> budget;
  private final AtomicReference<Budget> loadBudget;

  public BackgroundScheduler(
      LongSupplier nanoClock, int coreCount, OverloadController overloadController) {
    this.nanoClock = nanoClock;
    this.coreCount = coreCount;
    this.overloadController = overloadController;
    budget = new AtomicReference<>(new Budget(nanoClock.getAsLong(), MAX_CORE_FRACTION));
    loadBudget = new AtomicReference<>(new Budget(nanoClock.getAsLong(), MIN_LOAD_CORE_FRACTION));
    accounts =
        Stream.of(WorkClass.values())
            .map(workClass -> new WorkAccount(workClass, nanoClock, this::allocateCores))
            .toList();
  }

  public WorkAccount getAccount(WorkClass workClass) {
    return accounts.get(workClass.ordinal());
  }

  /** Returns the cores for all background work, which are infinite on an idle node. */
  public double getBudgetCores() {
    if (!overloadController.isServingClients()) {
      return Double.POSITIVE_INFINITY;
    }
    Budget previous = requireNonNull(budget.get());
    long nowNanos = nanoClock.getAsLong();
    long intervalCount = (nowNanos - previous.updateNanos) / INTERVAL_NANOS;
    if (intervalCount <= 0) {
      return coreCount * previous.coreFraction;
    }
    boolean isUnderPressure = overloadController.getSlowFraction() > MAX_SLOW_FRACTION;
    // The last interval is taken as a sample of those in which no worker has asked.
    double factor =
        Math.pow(isUnderPressure ? DECREASE_FACTOR : INCREASE_FACTOR, (double) intervalCount);
    double coreFraction =
        Math.clamp(previous.coreFraction * factor, MIN_CORE_FRACTION, MAX_CORE_FRACTION);
    budget.compareAndSet(previous, new Budget(nowNanos, coreFraction));
    return coreCount * coreFraction;
  }

  private double allocateCores(WorkAccount account) {
    double spareCores = getBudgetCores();
    if (Double.isInfinite(spareCores)) {
      return spareCores;
    }
    long nowNanos = nanoClock.getAsLong();
    int weightSum = 0;
    for (WorkAccount other : accounts) {
      if (other == account || other.isActive(nowNanos)) {
        spareCores -= other.getGuaranteedCores();
        weightSum += other.workClass.weight;
      }
    }
    double sharedCores = Math.max(0, spareCores) * account.workClass.weight / weightSum;
    return account.getGuaranteedCores()
        + (account.workClass == WorkClass.LOAD
            ? Math.max(sharedCores, updateLoadBudget(account.isActive(nowNanos), nowNanos))
            : sharedCores);
  }

  /** Returns the cores that a load may use beyond its guarantee without delaying requests. */
  private double updateLoadBudget(boolean isLoadActive, long nowNanos) {
    Budget previous = requireNonNull(loadBudget.get());
    long intervalCount = (nowNanos - previous.updateNanos) / INTERVAL_NANOS;
    double coreFraction = previous.coreFraction;
    if (intervalCount > 0) {
      // An interval in which the load did not run says nothing in favour of a higher rate.
      double factor =
          isLoadActive && !overloadController.isDelayedByLoad()
              ? LOAD_INCREASE_FACTOR
              : Math.pow(LOAD_DECREASE_FACTOR, (double) intervalCount);
      coreFraction = Math.clamp(coreFraction * factor, MIN_LOAD_CORE_FRACTION, MAX_CORE_FRACTION);
      loadBudget.compareAndSet(previous, new Budget(nowNanos, coreFraction));
      if (isLoadActive && coreFraction > 2 * MIN_LOAD_CORE_FRACTION) {
        overloadController.recordFastLoad();
      }
    }
    return coreCount * (coreFraction - MIN_LOAD_CORE_FRACTION);
  }
}
