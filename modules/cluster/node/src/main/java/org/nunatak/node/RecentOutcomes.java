package org.nunatak.node;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.nunatak.sequencer.committed.OutcomeTable;
import org.nunatak.sequencer.committed.ReplacementIndex;
import org.nunatak.storage.read.GraphReplacement;

/**
 * The idempotency keys and replacements of a retained log, as a survivor reports them. A recovery
 * that cuts or replaces the log repeats those of the commits that it keeps.
 *
 * @param expiredPosition the position through which keys have expired
 * @param outcomePositions for each of {@code keyHashes}, the position of its outcome. Before the
 *     start of the log it is an upper bound
 */
public record RecentOutcomes(
    long expiredPosition,
    long[] keyHashes,
    long[] outcomePositions,
    List<GraphReplacement> replacements) {

  static RecentOutcomes collectOutcomes(OutcomeTable table, ReplacementIndex replacements) {
    LongArrayList keyHashes = new LongArrayList();
    LongArrayList positions = new LongArrayList();
    table.visitUnexpiredKeys((keyHash, position) -> {
      keyHashes.add(keyHash);
      positions.add(position);
    });
    return new RecentOutcomes(
        table.getExpiredPosition(),
        keyHashes.toLongArray(),
        positions.toLongArray(),
        replacements.listAfter(0));
  }

  /** Returns the keys of the outcomes in (afterPosition, throughPosition]. */
  LongStream listOutcomeKeys(long afterPosition, long throughPosition) {
    return IntStream.range(0, keyHashes.length)
        .filter(index ->
            outcomePositions[index] > afterPosition && outcomePositions[index] <= throughPosition)
        .mapToLong(index -> keyHashes[index]);
  }
}
