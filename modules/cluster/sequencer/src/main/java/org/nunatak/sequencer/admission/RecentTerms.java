package org.nunatak.sequencer.admission;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.TermShards;
import org.nunatak.runtime.memory.SizeLimit;
import org.nunatak.sequencer.committed.PositionWindow;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/**
 * The fingerprints of the terms that the last batches minted. Large batches are kept as sorted
 * arrays, because hashing each of their terms would hold up commits for milliseconds.
 */
final class RecentTerms {
  private static final int SMALL_BATCH_SIZE = 256;

  /** On a large node, more terms than all loaders have between their lookups and the log. */
  private static final long LARGE_BATCH_BYTE_LIMIT = SizeLimit.RECENT_TERMS.getValue();

  /** A leader without ranges has spare heap, and 200 loaders have 26 million terms in flight. */
  private static final int DEDICATED_LIMIT_FACTOR = 2;

  /** Several seconds of commits, which is longer than their lookups lag. */
  private static final long RECORD_BYTE_LIMIT = LARGE_BATCH_BYTE_LIMIT / 4;

  /** A search of a full window takes about 3 ms for this many. */
  private static final int TERMS_PER_TASK = 8192;

  private static final int RECORD_OVERHEAD_BYTES = 200;

  /** The {@code matches} of {@code fingerprints} in the batches between two positions. */
  private record Search(
      long[] fingerprints,
      long[] sortedFingerprints,
      long afterPosition,
      long lastPosition,
      LongSet matches) {}

  private final PositionWindow smallBatches = PositionWindow.createForHeap(3 << 13);

  // The contents of smallBatches in log order, for searches on other threads.
  private final LongArrayList smallFingerprints = new LongArrayList();
  private final LongArrayList smallPositions = new LongArrayList();

  private final BatchWindow largeBatches;

  private final SequencedMap<Long, LogRecord.Intern> recordsByPosition = new LinkedHashMap<>();
  private long recordByteCount;
  private @Nullable Search lastSearch;

  /** Creates a window that knows nothing about the log up to {@code lastPosition}. */
  RecentTerms(long lastPosition, BooleanSupplier hasDedicatedVoters) {
    largeBatches =
        new BatchWindow(
            lastPosition,
            () ->
                LARGE_BATCH_BYTE_LIMIT
                    * (hasDedicatedVoters.getAsBoolean() ? DEDICATED_LIMIT_FACTOR : 1));
  }

  long estimateBytes() {
    return smallBatches.estimateBytes()
        + 2L * Long.BYTES * smallPositions.size()
        + largeBatches.estimateBytes()
        + recordByteCount;
  }

  /** Returns the position after which no term has been forgotten. */
  long getHorizon() {
    return Math.max(smallBatches.getHorizon(), largeBatches.getHorizon());
  }

  /** Frees the large batches and the records through {@code position}. */
  void releaseThrough(long position) {
    largeBatches.releaseThrough(position);
    while (!recordsByPosition.isEmpty() && recordsByPosition.firstEntry().getKey() <= position) {
      removeOldestRecord();
    }
  }

  private void removeOldestRecord() {
    recordByteCount -= getByteCount(recordsByPosition.pollFirstEntry().getValue());
  }

  /** Adds the batch at {@code position}, which must not decrease. */
  void addBatch(long[] fingerprints, long position) {
    if (fingerprints.length <= SMALL_BATCH_SIZE) {
      for (long fingerprint : fingerprints) {
        smallBatches.put(fingerprint, position);
        smallFingerprints.add(fingerprint);
        smallPositions.add(position);
      }
      if (!smallPositions.isEmpty() && smallPositions.getLong(0) <= smallBatches.getHorizon()) {
        int count = countSmallTermsThrough(smallBatches.getHorizon());
        smallFingerprints.removeElements(0, count);
        smallPositions.removeElements(0, count);
      }
    } else {
      largeBatches.addBatch(fingerprints, position);
    }
  }

  /** Adds a batch whose terms are in the log, and keeps a small one for {@link #findId}. */
  void addRecord(LogRecord.Intern record, long position) {
    addBatch(TermShards.computeFingerprints(record.terms()), position);
    if (record.terms().getCount() <= SMALL_BATCH_SIZE && !record.terms().hasLongTerm()) {
      recordsByPosition.put(position, record);
      recordByteCount += getByteCount(record);
      while (recordByteCount > RECORD_BYTE_LIMIT) {
        removeOldestRecord();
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
    long searchedPosition = afterPosition;
    Search search = lastSearch;
    if (search != null
        && search.afterPosition() == afterPosition
        && Arrays.equals(search.fingerprints(), fingerprints)) {
      matches.addAll(search.matches());
      searchedPosition = Math.max(afterPosition, search.lastPosition());
      matches.addAll(intersect(copySmallTermsAfter(searchedPosition), search.sortedFingerprints()));
      lastSearch = null;
    } else {
      for (long fingerprint : fingerprints) {
        if (smallBatches.getAfter(fingerprint, afterPosition) != 0) {
          matches.add(fingerprint);
        }
      }
    }
    largeBatches.collectMatches(fingerprints, searchedPosition, matches);
    return matches;
  }

  /**
   * Searches the batches on {@code executor}, so that {@link #findMatches} with the same arguments
   * need only search those after {@code lastPosition}, the current end of the log. Completes on
   * {@code loop}.
   */
  CompletableFuture<Void> prepareMatches(
      long[] fingerprints,
      long afterPosition,
      long lastPosition,
      Executor executor,
      Executor loop) {
    BatchWindow.View view = largeBatches.createView(afterPosition);
    long[] smallTerms = copySmallTermsAfter(afterPosition);
    Search search =
        new Search(
            fingerprints,
            fingerprints.clone(),
            afterPosition,
            lastPosition,
            new LongOpenHashSet(0));
    List<CompletableFuture<LongSet>> parts = new ArrayList<>();
    parts.add(
        CompletableFuture.supplyAsync(
            () -> {
              Arrays.sort(search.sortedFingerprints());
              return intersect(smallTerms, search.sortedFingerprints());
            },
            executor));
    for (int start = 0; start < fingerprints.length; start += TERMS_PER_TASK) {
      long[] part =
          Arrays.copyOfRange(
              fingerprints, start, Math.min(fingerprints.length, start + TERMS_PER_TASK));
      parts.add(CompletableFuture.supplyAsync(() -> searchView(view, part), executor));
    }
    return Futures.collect(parts)
        .thenAcceptAsync(
            matches -> {
              matches.forEach(search.matches()::addAll);
              lastSearch = search;
            },
            loop);
  }

  private long[] copySmallTermsAfter(long position) {
    return Arrays.copyOfRange(
        smallFingerprints.elements(), countSmallTermsThrough(position), smallFingerprints.size());
  }

  private int countSmallTermsThrough(long position) {
    int low = 0;
    for (int high = smallPositions.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (smallPositions.getLong(middle) <= position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static LongSet intersect(long[] fingerprints, long[] sortedFingerprints) {
    LongSet matches = new LongOpenHashSet(0);
    for (long fingerprint : fingerprints) {
      if (Arrays.binarySearch(sortedFingerprints, fingerprint) >= 0) {
        matches.add(fingerprint);
      }
    }
    return matches;
  }

  private static LongSet searchView(BatchWindow.View view, long[] fingerprints) {
    LongSet matches = new LongOpenHashSet(0);
    view.collectMatches(fingerprints, matches);
    return matches;
  }

  private static int getByteCount(LogRecord.Intern record) {
    return RECORD_OVERHEAD_BYTES + record.terms().data().length;
  }
}
