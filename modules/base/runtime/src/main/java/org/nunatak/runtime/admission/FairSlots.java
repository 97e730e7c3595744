package org.nunatak.runtime.admission;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.StoreException;

/**
 * A limit on what a node runs at once. Its last eighth is only for users who hold less than an
 * equal share, so a user may take what others leave, and still locks nobody out. Thread-safe.
 */
public final class FairSlots {
  private static final int RESERVE_DIVISOR = 8;

  private final String name;
  private final String limitSource;
  private final int slotLimit;
  private final Function<UserUsage, AtomicInteger> userCounter;
  private final ToIntFunction<UserLimits> userLimit;
  private final AtomicInteger usedCount = new AtomicInteger();
  private final AtomicInteger holderCount = new AtomicInteger();

  private FairSlots(
      String name,
      String limitSource,
      int slotLimit,
      Function<UserUsage, AtomicInteger> userCounter,
      ToIntFunction<UserLimits> userLimit) {
    this.name = name;
    this.limitSource = limitSource;
    this.slotLimit = slotLimit;
    this.userCounter = userCounter;
    this.userLimit = userLimit;
  }

  public static FairSlots createForRequests(int slotLimit) {
    return new FairSlots(
        "requests", "max-requests", slotLimit, user -> user.requestCount, UserLimits::requestCount);
  }

  public static FairSlots createForLongQueries(int slotLimit) {
    return new FairSlots(
        "long queries",
        "cores",
        slotLimit,
        user -> user.longQueryCount,
        UserLimits::longQueryCount);
  }

  /** Takes a slot for {@code user}, or throws an {@code UNAVAILABLE} that names the limit. */
  public void acquireSlot(UserUsage user) {
    int userCount = userCounter.apply(user).incrementAndGet();
    int userTotal = userCount == 1 ? holderCount.incrementAndGet() : holderCount.get();
    String refusal = findRefusal(user, userCount, userTotal, usedCount.incrementAndGet());
    if (refusal != null) {
      releaseSlot(user);
      throw new StoreException(StoreException.Code.UNAVAILABLE, refusal);
    }
  }

  /** Returns why {@code user} could not take {@code slotCount} more slots now, or null. */
  public @Nullable String findRefusal(UserUsage user, int slotCount) {
    int heldCount = userCounter.apply(user).get();
    return findRefusal(
        user,
        heldCount + slotCount,
        holderCount.get() + (heldCount == 0 ? 1 : 0),
        usedCount.get() + slotCount);
  }

  private @Nullable String findRefusal(
      UserUsage user, int userCount, int userTotal, int totalCount) {
    int configuredLimit = userLimit.applyAsInt(user.getLimits());
    if (userCount > configuredLimit) {
      return "%s is at the limit of %d %s (user-limits)"
          .formatted(user.getName(), configuredLimit, name);
    }
    if (totalCount > slotLimit) {
      return "the node is at its limit of %d %s (%s)".formatted(slotLimit, name, limitSource);
    }
    if (totalCount > slotLimit - slotLimit / RESERVE_DIVISOR
        && userCount > Math.ceilDiv(slotLimit, Math.max(1, userTotal) + 1)) {
      return "the node is near its limit of %d %s (%s), and %s has %d of them"
          .formatted(slotLimit, name, limitSource, user.getName(), userCount - 1);
    }
    return null;
  }

  public void releaseSlot(UserUsage user) {
    usedCount.decrementAndGet();
    if (userCounter.apply(user).decrementAndGet() == 0) {
      holderCount.decrementAndGet();
    }
  }

  public int getUsedCount() {
    return usedCount.get();
  }
}
