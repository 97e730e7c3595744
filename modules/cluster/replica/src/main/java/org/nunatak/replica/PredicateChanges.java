package org.nunatak.replica;

import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An upper bound on the position of the last change of each predicate in the whole cluster. One
 * thread writes, and any may read.
 */
public final class PredicateChanges {
  /** Nearly all replicas apply a position within this time after this node. */
  static final Duration DELIVERY_SPREAD = Duration.ofMillis(60);

  /** Predicates share the slots of a hash table, which can only make a change look later. */
  private static final int SLOT_COUNT = 1 << 12;

  private record Mark(long position, long timeNanos) {}

  /** {@code pending} replaces {@code deliveredPosition} once it is old enough. */
  private record Progress(Mark last, Mark pending, long deliveredPosition) {}

  private final LongSupplier nanoClock;
  private final AtomicLongArray positionsBySlot = new AtomicLongArray(SLOT_COUNT);

  /** Any statement may have changed through this position. */
  private volatile long unknownChangePosition = Long.MAX_VALUE;

  private volatile long knownChangePosition;
  private volatile Progress progress;

  PredicateChanges(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    Mark start = new Mark(-1, nanoClock.getAsLong());
    progress = new Progress(start, start, start.position());
  }

  /**
   * Adds the log in (afterPosition, position].
   *
   * @param predicates all that it changes, or null if they are unknown
   */
  void addChanges(long afterPosition, long position, long @Nullable [] predicates) {
    if (afterPosition != getPosition()) {
      unknownChangePosition = afterPosition;
    }
    if (predicates == null) {
      unknownChangePosition = position;
    } else if (predicates.length > 0) {
      for (long predicate : predicates) {
        positionsBySlot.setRelease(findSlot(predicate), position);
      }
      knownChangePosition = position;
    }
    Mark last = new Mark(position, nanoClock.getAsLong());
    Mark pending = isDelivered(progress.pending(), last.timeNanos()) ? last : progress.pending();
    progress = new Progress(last, pending, getDeliveredPosition());
  }

  /** Returns a position whose changes every later {@link #findLastChange} includes. */
  public long getPosition() {
    return progress.last().position();
  }

  /** Returns a recent position that this node has had for {@link #DELIVERY_SPREAD}. */
  public long getDeliveredPosition() {
    Progress current = progress;
    long nowNanos = nanoClock.getAsLong();
    if (isDelivered(current.last(), nowNanos)) {
      return current.last().position();
    }
    return isDelivered(current.pending(), nowNanos)
        ? current.pending().position()
        : current.deliveredPosition();
  }

  /** Returns a bound on the last change of {@code predicates}, of which null stands for all. */
  public long findLastChange(long @Nullable [] predicates) {
    long position = unknownChangePosition;
    if (predicates == null) {
      return Math.max(position, knownChangePosition);
    }
    for (long predicate : predicates) {
      position = Math.max(position, positionsBySlot.get(findSlot(predicate)));
    }
    return position;
  }

  private static boolean isDelivered(Mark mark, long nowNanos) {
    return nowNanos - mark.timeNanos() >= DELIVERY_SPREAD.toNanos();
  }

  private static int findSlot(long predicate) {
    return (int) HashCommon.murmurHash3(predicate) & (SLOT_COUNT - 1);
  }
}
