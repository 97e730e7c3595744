package org.nunatak.sequencer.committed;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.TransactionId;
import org.nunatak.runtime.memory.SizeLimit;

/**
 * Decides whether a transaction ID has an outcome after a log position. It is a function of the log
 * alone, for voters and for a forced recovery. Only 64 bits of an ID are stored; callers verify the
 * record. See journal/idempotency-keys.md.
 *
 * <p>Invariant: the retained log names every client key whose outcome follows the last {@link
 * LogRecord.ExpireKeys} position, in that outcome or in a {@link LogRecord.RetainKeys}.
 */
public final class OutcomeTable {
  /** The result of {@link #findOutcome} if there is provably no outcome. */
  public static final long ABSENT = 0;

  /** The result of {@link #findOutcome} if the log may have released an outcome. */
  public static final long UNKNOWN = -1;

  /** The most that a hash table of 2^17 slots holds, and the most keys of one record. */
  private static final int CLIENT_GENERATION_SIZE = 3 << 15;

  private static final int CLIENT_GENERATION_LIMIT = 32;

  /** For uncommitted keys, and because voters begin their generations at different positions. */
  private static final int SPARE_GENERATION_COUNT = 2;

  private final int clientGenerationSize;

  /**
   * Only the admission of keys follows the heap. A voter holds all that a larger leader has
   * admitted, because a displaced key would count as expired.
   */
  private final int admittedGenerationLimit;

  /** Up to a quarter of a million IDs. */
  private final PositionWindow internalIds = PositionWindow.createForHeap(1 << 16);

  /** The records of the retained log that repeat keys. */
  private final NavigableMap<Long, LogRecord.RetainKeys> repetitionsByPosition = new TreeMap<>();

  /** The keys whose outcomes follow {@link #skippedPosition}. */
  private PositionWindow clientKeys;

  /** The other keys, each with a position at or after its outcome. */
  private Long2LongMap skippedKeys = new Long2LongOpenHashMap();

  /** The last position whose entry was released before this table could apply it. */
  private long skippedPosition;

  private long releasedPosition;

  /** The highest {@link LogRecord.ExpireKeys#position}. */
  private long forgottenPosition;

  /** Where the log last states {@link #forgottenPosition}. */
  private long expiryRecordPosition;

  private long watermark;
  private long lastKeyPosition;
  private long lastUnknownKeyPosition;

  public OutcomeTable() {
    this(CLIENT_GENERATION_SIZE, SizeLimit.UNEXPIRED_KEYS.getValue());
  }

  OutcomeTable(int clientGenerationSize, int keyByteLimit) {
    admittedGenerationLimit =
        Math.min(
            CLIENT_GENERATION_LIMIT - SPARE_GENERATION_COUNT,
            PositionWindow.countGenerations(clientGenerationSize, keyByteLimit));
    this.clientGenerationSize = clientGenerationSize;
    clientKeys = new PositionWindow(clientGenerationSize, CLIENT_GENERATION_LIMIT);
  }

  public long estimateBytes() {
    return internalIds.estimateBytes()
        + clientKeys.estimateBytes()
        + 4L * Long.BYTES * skippedKeys.size();
  }

  /** Takes the records of a log in their order. */
  public void applyRecord(LogRecord record, long position) {
    switch (record) {
      case LogRecord.Outcome outcome when outcome.id().isClientKey() -> {
        clientKeys.put(outcome.id().low(), position);
        lastKeyPosition = position;
      }
      case LogRecord.Outcome outcome -> internalIds.put(outcome.id().low(), position);
      case LogRecord.BeginChange change -> internalIds.put(change.id().low(), position);
      case LogRecord.EndChange change -> internalIds.put(change.id().low(), position);
      case LogRecord.RetainKeys keys -> applyRepetition(keys, position);
      case LogRecord.ExpireKeys expiry when expiry.position() >= forgottenPosition ->
          applyExpiry(expiry, position);
      case LogRecord.SetWatermark(long timestamp) -> watermark = Math.max(watermark, timestamp);
      default -> {}
    }
  }

  /** Records that the log has released its entries through {@code position}. Their IDs stay. */
  void releaseThrough(long position) {
    releasedPosition = Math.max(releasedPosition, position);
    repetitionsByPosition.headMap(releasedPosition, true).clear();
  }

  /** Records that the log continues after {@code position}, without the entries through it. */
  public void skipThrough(long position) {
    releaseThrough(position);
    skippedPosition = position;
    clientKeys = new PositionWindow(clientGenerationSize, CLIENT_GENERATION_LIMIT);
    skippedKeys = new Long2LongOpenHashMap();
    internalIds.forgetThrough(position);
  }

  /**
   * Returns the position of the last outcome of {@code id} if the log retains it. Otherwise returns
   * {@link #ABSENT} or {@link #UNKNOWN}, for the positions after {@code afterPosition}.
   */
  public long findOutcome(TransactionId id, long afterPosition) {
    PositionWindow window = id.isClientKey() ? clientKeys : internalIds;
    long position = window.getAfter(id.low(), Math.min(afterPosition, releasedPosition));
    if (position > releasedPosition) {
      return position;
    }
    boolean mayBeSkipped =
        id.isClientKey()
            && afterPosition < skippedPosition
            && (afterPosition < forgottenPosition || skippedKeys.get(id.low()) > afterPosition);
    boolean mayBeLost = id.isClientKey() && afterPosition < lastUnknownKeyPosition;
    return position > afterPosition
            || afterPosition < window.getHorizon()
            || mayBeSkipped
            || mayBeLost
        ? UNKNOWN
        : ABSENT;
  }

  /** Returns a position through which the log proves that all keys have expired. */
  public long getExpiredPosition() {
    return Longs.max(forgottenPosition, watermark, clientKeys.getHorizon());
  }

  /** Returns whether an {@link LogRecord.ExpireKeys} of {@code position} may drop a key. */
  public boolean canForgetKeys(long position) {
    return Math.min(position, lastKeyPosition) > forgottenPosition;
  }

  /**
   * Returns whether further client keys could exceed the heap's limit, or displace one after {@code
   * expiredPosition}.
   */
  public boolean isFull(long expiredPosition) {
    int skippedKeyCount = expiredPosition < skippedPosition ? skippedKeys.size() : 0;
    return clientKeys.countGenerationsAfter(expiredPosition)
            + skippedKeyCount / clientGenerationSize
        > admittedGenerationLimit;
  }

  /** Passes on each unexpired key's hash, and a position at or after its outcome. */
  public void visitUnexpiredKeys(LongLongBiConsumer visitor) {
    long expiredPosition = getExpiredPosition();
    for (Long2LongMap.Entry entry : skippedKeys.long2LongEntrySet()) {
      if (entry.getLongValue() > expiredPosition) {
        visitor.accept(entry.getLongKey(), entry.getLongValue());
      }
    }
    clientKeys.visitInterval(expiredPosition, Long.MAX_VALUE, visitor);
  }

  /**
   * Returns the records that preserve the invariant when the log releases its entries through
   * {@code lastReleasedPosition}.
   */
  public List<LogRecord> createRetainingRecords(long lastReleasedPosition) {
    List<LogRecord> records = new ArrayList<>();
    long horizon = Math.max(forgottenPosition, clientKeys.getHorizon());
    if (horizon > forgottenPosition
        || (horizon > 0 && expiryRecordPosition <= lastReleasedPosition)) {
      records.add(new LogRecord.ExpireKeys(horizon));
    }
    repetitionsByPosition.headMap(lastReleasedPosition, true).values().stream()
        .filter(keys -> keys.lastOutcomePosition() > horizon)
        .forEach(records::add);
    LongList keyHashes = new LongArrayList();
    clientKeys.visitInterval(
        Math.max(horizon, releasedPosition),
        lastReleasedPosition,
        (keyHash, _) -> keyHashes.add(keyHash));
    records.addAll(createKeyRecords(keyHashes, lastReleasedPosition));
    return records;
  }

  /** Splits {@code keyHashes} into records of bounded size. */
  public static List<LogRecord.RetainKeys> createKeyRecords(
      LongList keyHashes, long lastOutcomePosition) {
    return Lists.partition(keyHashes, CLIENT_GENERATION_SIZE).stream()
        .map(part -> new LogRecord.RetainKeys(Longs.toArray(part), lastOutcomePosition))
        .toList();
  }

  private void applyRepetition(LogRecord.RetainKeys keys, long position) {
    repetitionsByPosition.put(position, keys);
    lastKeyPosition = Math.max(lastKeyPosition, keys.lastOutcomePosition());
    if (keys.coversAllKeys()) {
      lastUnknownKeyPosition = Math.max(lastUnknownKeyPosition, keys.lastOutcomePosition());
    }
    if (forgottenPosition >= skippedPosition) {
      return;
    }
    long outcomePosition = Math.min(keys.lastOutcomePosition(), skippedPosition);
    for (long keyHash : keys.keyHashes()) {
      if (!clientKeys.containsThrough(keyHash, keys.lastOutcomePosition())) {
        skippedKeys.mergeLong(keyHash, outcomePosition, Math::max);
      }
    }
  }

  private void applyExpiry(LogRecord.ExpireKeys expiry, long position) {
    forgottenPosition = expiry.position();
    expiryRecordPosition = position;
    clientKeys.releaseGenerations(forgottenPosition);
    repetitionsByPosition
        .values()
        .removeIf(keys -> keys.lastOutcomePosition() <= forgottenPosition);
    if (forgottenPosition >= skippedPosition) {
      skippedKeys = new Long2LongOpenHashMap();
    }
  }
}
