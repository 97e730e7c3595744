package org.nunatak.sequencer;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongConsumer;
import org.nunatak.cluster.LogRecord;
import org.nunatak.cluster.TermShards;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/**
 * The fingerprints of the terms that the last batches minted. Large batches are kept as sorted
 * arrays, because hashing each of their terms would hold up commits for milliseconds.
 */
final class RecentTerms {
  private static final int SMALL_BATCH_SIZE = 256;

  /** 32 MiB, and several seconds of the fastest loads. */
  private static final int LARGE_BATCH_TERM_LIMIT = 1 << 22;

  /** Several seconds of commits, which is longer than their lookups lag. */
  private static final int RECORD_BYTE_LIMIT = 16 << 20;

  private static final int RECORD_OVERHEAD_BYTES = 200;
  private static final int FILTER_BITS_PER_TERM = 32;

  private record LargeBatch(long position, long[] sortedFingerprints) {}

  private final PositionWindow smallBatches = new PositionWindow(1 << 12, 64);

  /** Newest first. */
  private final Deque<LargeBatch> largeBatches = new ArrayDeque<>();

  private final SequencedMap<Long, LogRecord.Intern> recordsByPosition = new LinkedHashMap<>();
  private long recordByteCount;
  private long largeBatchTermCount;
  private long largeBatchHorizon;

  /** Creates a window that knows nothing about the log up to {@code lastPosition}. */
  RecentTerms(long lastPosition) {
    largeBatchHorizon = lastPosition;
  }

  /** Returns the position after which no term has been forgotten. */
  long getHorizon() {
    return Math.max(smallBatches.getHorizon(), largeBatchHorizon);
  }

  /** Adds the batch at {@code position}, which must not decrease. */
  void addBatch(long[] fingerprints, long position) {
    if (fingerprints.length <= SMALL_BATCH_SIZE) {
      for (long fingerprint : fingerprints) {
        smallBatches.put(fingerprint, position);
      }
      return;
    }
    largeBatches.addFirst(new LargeBatch(position, sortCopy(fingerprints)));
    largeBatchTermCount += fingerprints.length;
    while (largeBatchTermCount > LARGE_BATCH_TERM_LIMIT) {
      LargeBatch oldest = largeBatches.removeLast();
      largeBatchTermCount -= oldest.sortedFingerprints().length;
      largeBatchHorizon = oldest.position();
    }
  }

  /** Adds a batch whose terms are in the log, and keeps a small one for {@link #findId}. */
  void addRecord(LogRecord.Intern record, long position) {
    addBatch(TermShards.computeFingerprints(record.terms()), position);
    if (record.terms().getCount() <= SMALL_BATCH_SIZE) {
      recordsByPosition.put(position, record);
      recordByteCount += getByteCount(record);
      while (recordByteCount > RECORD_BYTE_LIMIT) {
        recordByteCount -= getByteCount(recordsByPosition.pollFirstEntry().getValue());
      }
    }
  }

  /** Returns the ID that a recent small record gave to the term at {@code index}, or 0. */
  long findId(TermBatch terms, int index) {
    LogRecord.Intern record =
        recordsByPosition.get(smallBatches.get(TermShards.computeFingerprint(terms, index)));
    for (int other = 0; record != null && other < record.terms().getCount(); other++) {
      if (terms.isEqual(index, record.terms(), other)) {
        return record.predictedIds()[other];
      }
    }
    return TermIds.UNBOUND;
  }

  /** Returns those {@code fingerprints} that occurred after a position from the horizon on. */
  LongSet findMatches(long[] fingerprints, long afterPosition) {
    LongSet matches = new LongOpenHashSet(0);
    if (fingerprints.length <= SMALL_BATCH_SIZE) {
      for (long fingerprint : fingerprints) {
        if (containsAfter(fingerprint, afterPosition)) {
          matches.add(fingerprint);
        }
      }
      return matches;
    }
    long[] sorted = sortCopy(fingerprints);
    int mask = Integer.highestOneBit(FILTER_BITS_PER_TERM * sorted.length) - 1;
    BitSet filter = new BitSet(mask + 1);
    for (long fingerprint : sorted) {
      filter.set(Long.hashCode(fingerprint) & mask);
    }
    forEachAfter(
        afterPosition,
        fingerprint -> {
          if (filter.get(Long.hashCode(fingerprint) & mask)
              && Arrays.binarySearch(sorted, fingerprint) >= 0) {
            matches.add(fingerprint);
          }
        });
    return matches;
  }

  private boolean containsAfter(long fingerprint, long afterPosition) {
    for (LargeBatch batch : largeBatches) {
      if (batch.position() <= afterPosition) {
        break;
      }
      if (Arrays.binarySearch(batch.sortedFingerprints(), fingerprint) >= 0) {
        return true;
      }
    }
    return smallBatches.getAfter(fingerprint, afterPosition) != 0;
  }

  private void forEachAfter(long afterPosition, LongConsumer consumer) {
    smallBatches.forEachAfter(afterPosition, consumer);
    for (LargeBatch batch : largeBatches) {
      if (batch.position() <= afterPosition) {
        break;
      }
      for (long fingerprint : batch.sortedFingerprints()) {
        consumer.accept(fingerprint);
      }
    }
  }

  private static int getByteCount(LogRecord.Intern record) {
    return RECORD_OVERHEAD_BYTES + record.terms().data().length;
  }

  /** Takes linear time for the sorted fingerprints of a staged batch. */
  private static long[] sortCopy(long[] fingerprints) {
    long[] sorted = fingerprints.clone();
    Arrays.sort(sorted);
    return sorted;
  }
}
