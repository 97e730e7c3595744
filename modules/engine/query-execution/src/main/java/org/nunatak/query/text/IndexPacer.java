package org.nunatak.query.text;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.nunatak.runtime.WorkAccount;
import org.nunatak.runtime.WorkClass;

/**
 * Computes the delays between steps of indexing. The {@link WorkAccount} alone reacts only to this
 * node's clients, and the indexing thread has the same priority as long queries and loads. Not
 * thread-safe.
 */
final class IndexPacer {
  /** The fraction of the node's cores that indexing uses beside a query or a load. */
  private static final double CONTENDED_CORE_FRACTION = 1.0 / 16;

  private final LongSupplier nanoClock;
  private final WorkAccount account;
  private final double contendedCores;
  private final double guaranteedCores;
  private final BooleanSupplier hasRunningQueries;
  private final BooleanSupplier isLoading;
  private long stepStartNanos;
  private long stepDurationNanos;

  IndexPacer(
      LongSupplier nanoClock,
      WorkAccount account,
      int coreCount,
      BooleanSupplier hasRunningQueries,
      BooleanSupplier isLoading) {
    this.nanoClock = nanoClock;
    this.account = account;
    this.hasRunningQueries = hasRunningQueries;
    this.isLoading = isLoading;
    contendedCores = CONTENDED_CORE_FRACTION * coreCount;
    guaranteedCores = Math.min(contendedCores, WorkClass.TEXT_INDEX.guaranteedCores);
    account.setGuaranteedCores(guaranteedCores);
  }

  void startStep() {
    stepStartNanos = nanoClock.getAsLong();
  }

  /** Returns the time since {@link #startStep}. */
  long getElapsedNanos() {
    return nanoClock.getAsLong() - stepStartNanos;
  }

  void finishStep() {
    stepDurationNanos = getElapsedNanos();
    var _ = account.chargeNanos(stepDurationNanos);
  }

  /** Returns how much longer the next step must wait under the current contention, or 0. */
  long computeDelayNanos() {
    double cores =
        isLoading.getAsBoolean()
            ? guaranteedCores
            : hasRunningQueries.getAsBoolean() ? contendedCores : 1;
    return Math.max(
        account.getDelayNanos(), (long) (stepDurationNanos / cores) - getElapsedNanos());
  }
}
