package org.nunatak.node;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.nunatak.protocol.LogRecord;
import org.nunatak.sequencer.committed.ReplacementIndex;
import org.nunatak.storage.read.GraphReplacement;

/**
 * The idempotency keys and replacements of a retained log. A recovery that cuts or replaces the log
 * repeats those of the commits that it keeps.
 *
 * @param expiredPosition the position through which keys have expired
 * @param keyHashes the key of each outcome in the log
 * @param outcomePositions the position of each of these outcomes
 */
public record RecentOutcomes(
    long expiredPosition,
    long[] keyHashes,
    long[] outcomePositions,
    List<RepeatedKeys> repeatedKeys,
    List<GraphReplacement> replacements) {
  /** A record and its position. */
  public record RepeatedKeys(long position, LogRecord.RetainKeys keys) {}

  /** Returns the keys of the outcomes in (afterPosition, throughPosition]. */
  LongStream listOutcomeKeys(long afterPosition, long throughPosition) {
    return IntStream.range(0, keyHashes.length)
        .filter(index ->
            outcomePositions[index] > afterPosition && outcomePositions[index] <= throughPosition)
        .mapToLong(index -> keyHashes[index]);
  }

  /**
   * Returns the keys in records after {@code position} whose outcomes may follow {@code
   * afterOutcomePosition}.
   */
  LongStream listRepeatedKeys(long position, long afterOutcomePosition) {
    return repeatedKeys.stream()
        .filter(record ->
            record.position() > position
                && record.keys().lastOutcomePosition() > afterOutcomePosition)
        .flatMapToLong(record -> LongStream.of(record.keys().keyHashes()));
  }

  /** Takes the records of a log in their order. */
  static final class Builder {
    private final LongArrayList keyHashes = new LongArrayList();
    private final LongArrayList outcomePositions = new LongArrayList();
    private final List<RepeatedKeys> repeatedKeys = new ArrayList<>();
    private final ReplacementIndex replacements = new ReplacementIndex();
    private long expiredPosition;

    void addRecord(LogRecord record, long position) {
      replacements.applyRecord(record, position);
      switch (record) {
        case LogRecord.Outcome outcome when outcome.id().isClientKey() -> {
          keyHashes.add(outcome.id().low());
          outcomePositions.add(position);
        }
        case LogRecord.RetainKeys keys -> repeatedKeys.add(new RepeatedKeys(position, keys));
        case LogRecord.ExpireKeys(long expired) ->
            expiredPosition = Math.max(expiredPosition, expired);
        case LogRecord.SetWatermark(long watermark) ->
            expiredPosition = Math.max(expiredPosition, watermark);
        default -> {}
      }
    }

    RecentOutcomes buildOutcomes() {
      return new RecentOutcomes(
          expiredPosition,
          keyHashes.toLongArray(),
          outcomePositions.toLongArray(),
          repeatedKeys,
          replacements.listAfter(0));
    }
  }
}
