package org.nunatak.sequencer.leader;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.LogRecord;
import org.nunatak.sequencer.committed.OutcomeTable;

/**
 * Converts the lifetime of idempotency keys to log positions. Every node feeds it from heartbeats,
 * so that a new leader continues where the previous one stopped. A restart only delays expiry.
 */
public final class KeyExpiry {
  /** The log forgets the keys of one lifetime in this many steps. */
  private static final int STEP_COUNT = 16;

  private final long lifetimeNanos;
  private final long gracePeriodNanos;
  private final OutcomeTable outcomes;
  private final NavigableMap<Long, Long> snapshotsByNanoTime = new TreeMap<>();
  private long expiredPosition;

  /** The position through which the grace period of the keys has passed too. */
  private long forgettablePosition;

  private long lastRecordNanos;

  public KeyExpiry(ClusterSettings settings, OutcomeTable outcomes, long nowNanos) {
    lifetimeNanos = settings.keyLifetime().toNanos();
    gracePeriodNanos = settings.getKeyGracePeriod().toNanos();
    this.outcomes = outcomes;
    lastRecordNanos = nowNanos;
  }

  /** Records that {@code snapshot} was committed by {@code nowNanos}. */
  public void addSample(long nowNanos, long snapshot) {
    if (snapshot > findSnapshot(nowNanos)) {
      snapshotsByNanoTime.put(nowNanos, snapshot);
    }
    expiredPosition = Math.max(expiredPosition, findSnapshot(nowNanos - lifetimeNanos));
    long graceStartNanos = nowNanos - lifetimeNanos - gracePeriodNanos;
    forgettablePosition = Math.max(forgettablePosition, findSnapshot(graceStartNanos));
    snapshotsByNanoTime.headMap(graceStartNanos).clear();
  }

  /** Returns a position through which all keys have expired. */
  public long getExpiredPosition() {
    return Math.max(expiredPosition, outcomes.getExpiredPosition());
  }

  /** Lets the log forget the keys whose grace period has passed. The leader calls it regularly. */
  public void appendDueRecord(LogAppender appender, long nowNanos) {
    if (nowNanos - lastRecordNanos > lifetimeNanos / STEP_COUNT
        && outcomes.canForgetKeys(forgettablePosition)) {
      lastRecordNanos = nowNanos;
      appender.append(new LogRecord.ExpireKeys(forgettablePosition));
    }
  }

  private long findSnapshot(long nanoTime) {
    Map.Entry<Long, Long> sample = snapshotsByNanoTime.floorEntry(nanoTime);
    return sample == null ? 0 : sample.getValue();
  }
}
