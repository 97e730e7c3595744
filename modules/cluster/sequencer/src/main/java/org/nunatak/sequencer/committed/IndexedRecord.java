package org.nunatak.sequencer.committed;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.function.Supplier;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.TermShards;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;

/**
 * A decoded log entry with the work that all subscribers' filters share: the range of each key and
 * the shard of each term. The ranges only speed up filtering, so any range map will do.
 * Thread-safe.
 */
public final class IndexedRecord {
  public static final int NO_RANGE = -1;

  private static final IndexOrder[] ORDERS = IndexOrder.values();

  private final LogRecord record;
  private final RangeMap rangeMap;
  private final Supplier<int[]> addRanges;
  private final Supplier<int[]> retractionRanges;
  private final Supplier<int[]> termShards;

  public IndexedRecord(LogRecord record, RangeMap rangeMap) {
    this.record = record;
    this.rangeMap = rangeMap;
    addRanges = Suppliers.memoize(() -> findRanges(((LogRecord.Commit) record).adds(), rangeMap));
    retractionRanges =
        Suppliers.memoize(() -> findRanges(((LogRecord.Commit) record).retractions(), rangeMap));
    termShards = Suppliers.memoize(() -> findShards(((LogRecord.Intern) record).terms()));
  }

  public LogRecord getRecord() {
    return record;
  }

  public RangeMap getRangeMap() {
    return rangeMap;
  }

  /** Returns, for each added quad and then each order, a range index or {@link #NO_RANGE}. */
  public int[] getAddRanges() {
    return addRanges.get();
  }

  public int[] getRetractionRanges() {
    return retractionRanges.get();
  }

  public int[] getTermShards() {
    return termShards.get();
  }

  private static int[] findRanges(long[] quads, RangeMap rangeMap) {
    int[] indexes = new int[quads.length / IndexOrder.COLUMN_COUNT * ORDERS.length];
    int count = 0;
    for (int offset = 0; offset < quads.length; offset += IndexOrder.COLUMN_COUNT) {
      for (IndexOrder order : ORDERS) {
        indexes[count++] =
            order.includesGraph(quads[offset + IndexOrder.COLUMN_COUNT - 1])
                ? rangeMap.findIndex(Keyspace.of(order), order.getKey(quads, offset))
                : NO_RANGE;
      }
    }
    return indexes;
  }

  private static int[] findShards(TermBatch terms) {
    int[] shards = new int[terms.getCount()];
    Arrays.setAll(shards, index -> TermShards.getShard(terms, index));
    return shards;
  }
}
