package org.nunatak.sequencer.snapshot;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.TermProbe;
import org.nunatak.rpc.RpcMethod;

/**
 * The follower's side of {@link SnapshotIssuer}: it repeats the leader's newest offer. Thread-safe.
 */
public final class SnapshotDelegate {
  /**
   * An offer for one run of a process. A restarted one has forgotten what it confirmed, so it
   * ignores the update.
   */
  public record Update(long bootId, TermProbe.Offer offer) {}

  /** Returns the boot ID of the receiver, or {@link #NO_BOOT_ID} if it is in another term. */
  public static final RpcMethod<Update, Long> UPDATE =
      RpcMethod.ofControl("log.delegateSnapshot", Update.class, Long.class);

  static final long NO_BOOT_ID = 0;

  private final long bootId;
  private volatile TermProbe.@Nullable Offer offer;

  public SnapshotDelegate(RandomGenerator random) {
    bootId = random.nextLong(NO_BOOT_ID + 1, Long.MAX_VALUE);
  }

  public TermProbe.@Nullable Offer getOffer() {
    return offer;
  }

  /** {@code term} is that of the local log, which has none until it has ruled out a rollback. */
  public synchronized long handleUpdate(Update update, long term) {
    if (update.offer().term() != term) {
      return NO_BOOT_ID;
    }
    TermProbe.Offer current = offer;
    // A later term starts with an entry of its own, so positions order the offers of all terms.
    if (update.bootId() == bootId
        && (current == null || update.offer().snapshot() > current.snapshot())) {
      offer = update.offer();
    }
    return bootId;
  }
}
