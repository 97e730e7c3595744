package org.nunatak.runtime.admission;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.ToIntFunction;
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
    int totalCount = usedCount.incrementAndGet();
    int configuredLimit = userLimit.applyAsInt(user.getLimits());
    String refusal;
    if (userCount > configuredLimit) {
      refusal =
          "%s is at the limit of %d %s (user-limits)"
              .formatted(user.getName(), configuredLimit, name);
    } else if (totalCount > slotLimit) {
      refusal = "the node is at its limit of %d %s (%s)".formatted(slotLimit, name, limitSource);
    } else if (totalCount > slotLimit - slotLimit / RESERVE_DIVISOR
        && userCount > Math.ceilDiv(slotLimit, Math.max(1, userTotal) + 1)) {
      refusal =
          "the node is near its limit of %d %s (%s), and %s has %d of them"
              .formatted(slotLimit, name, limitSource, user.getName(), userCount - 1);
    } else {
      return;
    }
    releaseSlot(user);
    throw new StoreException(StoreException.Code.UNAVAILABLE, refusal);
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
