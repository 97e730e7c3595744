package org.nunatak.sequencer.committed;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Supplier;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.TermShards;
import org.nunatak.term.TermBatch;

/**
 * A decoded log entry with the work that all subscribers' filters share: the range of each key and
 * the shard of each term. The ranges only speed up filtering, so any range map will do.
 * Thread-safe.
 */
public final class IndexedRecord {
  /** The results of {@link RangeMap#findQuadIndexes} for a commit, and their union. */
  public record CommitRanges(int[] addIndexes, int[] retractionIndexes, BitSet touchedIndexes) {}

  private final LogRecord record;
  private final RangeMap rangeMap;
  private final Supplier<CommitRanges> commitRanges;
  private final Supplier<int[]> termShards;

  public IndexedRecord(LogRecord record, RangeMap rangeMap) {
    this.record = record;
    this.rangeMap = rangeMap;
    commitRanges = Suppliers.memoize(() -> findRanges((LogRecord.Commit) record, rangeMap));
    termShards = Suppliers.memoize(() -> findShards(((LogRecord.Intern) record).terms()));
  }

  public LogRecord getRecord() {
    return record;
  }

  public RangeMap getRangeMap() {
    return rangeMap;
  }

  public CommitRanges getCommitRanges() {
    return commitRanges.get();
  }

  public int[] getTermShards() {
    return termShards.get();
  }

  private static CommitRanges findRanges(LogRecord.Commit commit, RangeMap rangeMap) {
    BitSet touchedIndexes = new BitSet(rangeMap.getRanges().size());
    return new CommitRanges(
        rangeMap.findQuadIndexes(commit.adds(), touchedIndexes),
        rangeMap.findQuadIndexes(commit.retractions(), touchedIndexes),
        touchedIndexes);
  }

  private static int[] findShards(TermBatch terms) {
    int[] shards = new int[terms.getCount()];
    Arrays.setAll(shards, index -> TermShards.getShard(terms, index));
    return shards;
  }
}
