package org.nunatak.sequencer.committed;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.TransactionId;

/**
 * The positions of recent outcomes by transaction ID. Every voter derives it from the log, so it
 * survives a change of leader. Only 64 bits of an ID are stored; callers verify the record.
 *
 * <p>It forgets no client key within the retention period: the leader repeats the keys whose
 * records the log releases earlier, and admits no new key that would displace one.
 */
public final class OutcomeIndex {
  /** The most that a hash table of 2^17 slots holds, and the most keys of one record. */
  public static final int CLIENT_GENERATION_SIZE = 3 << 15;

  private static final int CLIENT_GENERATION_LIMIT = 32;

  /** For uncommitted keys, and because voters begin their generations at different positions. */
  private static final int SPARE_GENERATION_COUNT = 2;

  private final int clientGenerationSize;
  private final PositionWindow clientKeys;

  /** About a quarter of a million IDs. */
  private final PositionWindow internalIds = new PositionWindow(1 << 16, 4);

  /** {@link LogRecord.RetainKeys#lastOutcomePosition} by the position of each retained record. */
  private final NavigableMap<Long, Long> lastOutcomesByRecord = new TreeMap<>();

  /** The last position that the log has released, and whose record cannot be verified. */
  private long releasedPosition;

  private long expiredPosition;

  OutcomeIndex() {
    this(CLIENT_GENERATION_SIZE);
  }

  OutcomeIndex(int clientGenerationSize) {
    this.clientGenerationSize = clientGenerationSize;
    clientKeys = new PositionWindow(clientGenerationSize, CLIENT_GENERATION_LIMIT);
  }

  void add(TransactionId id, long position) {
    getWindow(id).put(id.low(), position);
  }

  void addRetainedKeys(LogRecord.RetainKeys record, long position) {
    lastOutcomesByRecord.put(position, record.lastOutcomePosition());
    for (long keyHash : record.keyHashes()) {
      clientKeys.put(keyHash, position);
    }
  }

  /** Returns the position of the last retained outcome that may have {@code id}, or 0. */
  public long findPosition(TransactionId id) {
    long position = getWindow(id).getAfter(id.low(), releasedPosition);
    return lastOutcomesByRecord.containsKey(position) ? 0 : position;
  }

  /**
   * Returns whether an attempt after {@code firstAttemptPosition} may have an outcome that {@link
   * #findPosition} no longer finds.
   */
  public boolean mayHaveLostOutcome(TransactionId id, long firstAttemptPosition) {
    PositionWindow window = getWindow(id);
    long position = window.getAfter(id.low(), firstAttemptPosition);
    return firstAttemptPosition < window.getHorizon()
        || (position != 0
            && (position <= releasedPosition || lastOutcomesByRecord.containsKey(position)));
  }

  /** Returns a position after which the log has a record of every key of the retention period. */
  public long getExpiredPosition() {
    return Longs.max(expiredPosition, releasedPosition, clientKeys.getHorizon());
  }

  /** Returns a position after which this index has every client key, also the expired ones. */
  public long getKeyHorizon() {
    return clientKeys.getHorizon();
  }

  /** Raises {@link #getExpiredPosition} to {@code position}. */
  public void expireThrough(long position) {
    expiredPosition = Math.max(expiredPosition, position);
  }

  /** Returns whether further client keys could displace one that has not expired. */
  public boolean isFull() {
    return clientKeys.countGenerationsAfter(getExpiredPosition())
        > CLIENT_GENERATION_LIMIT - SPARE_GENERATION_COUNT;
  }

  /**
   * Returns the records that must be in the log before it releases its entries through {@code
   * lastReleasedPosition}, given that the outcomes through {@code expiredSnapshot} have expired.
   */
  public List<LogRecord.RetainKeys> createRetainingRecords(
      long lastReleasedPosition, long expiredSnapshot) {
    if (lastReleasedPosition <= getExpiredPosition()) {
      return List.of();
    }
    Map<Long, LongArrayList> hashesByLastOutcome = new TreeMap<>();
    clientKeys.forEachLatest(
        getExpiredPosition(),
        lastReleasedPosition,
        (keyHash, position) -> {
          long lastOutcome = lastOutcomesByRecord.getOrDefault(position, lastReleasedPosition);
          if (lastOutcome > expiredSnapshot) {
            hashesByLastOutcome.computeIfAbsent(lastOutcome, _ -> new LongArrayList()).add(keyHash);
          }
        });
    List<LogRecord.RetainKeys> records = new ArrayList<>();
    hashesByLastOutcome.forEach((lastOutcome, hashes) -> {
      for (List<Long> part : Lists.partition(hashes, clientGenerationSize)) {
        records.add(new LogRecord.RetainKeys(Longs.toArray(part), lastOutcome));
      }
    });
    return List.copyOf(records);
  }

  /**
   * Records that the log has released its entries through {@code position}. Their IDs stay, since
   * they still prove that a resubmission is not a duplicate, however short the log has become.
   */
  void releaseThrough(long position) {
    releasedPosition = Math.max(releasedPosition, position);
    lastOutcomesByRecord.headMap(releasedPosition, true).clear();
  }

  /** Records that outcomes through {@code position} may never have been added. */
  void forgetThrough(long position) {
    releaseThrough(position);
    clientKeys.forgetThrough(position);
    internalIds.forgetThrough(position);
  }

  private PositionWindow getWindow(TransactionId id) {
    return id.isClientKey() ? clientKeys : internalIds;
  }
}
