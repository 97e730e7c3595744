package org.nunatak.sequencer.admission;

import com.google.common.collect.ImmutableList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The fingerprints of recent large batches of terms, as sorted arrays. Consecutive batches form a
 * generation, whose filter rejects nearly all new terms. The filter of each batch then selects the
 * array to search. See journal/stand-in-runs.md.
 */
final class BatchWindow {
  private static final int TERMS_PER_GENERATION_WORD = 2;
  private static final int TERMS_PER_BATCH_WORD = 4;

  /** A fingerprint and its share of both filters. */
  static final int BYTES_PER_TERM =
      Long.BYTES + Long.BYTES / TERMS_PER_GENERATION_WORD + Long.BYTES / TERMS_PER_BATCH_WORD;

  /** A search reads one word per term and generation, so there are few generations. */
  private static final int GENERATION_COUNT = 4;

  /** The filters of this many batches fit the CPU's cache, unlike that of their generation. */
  private static final int MAX_DIRECT_SEARCH_BATCH_COUNT = 3;

  private record Batch(long position, long[] sortedFingerprints, FingerprintFilter filter) {}

  private static final class Generation {
    final long termCapacity;
    final FingerprintFilter filter;
    ImmutableList<Batch> batches = ImmutableList.of();
    long lastPosition;
    int addedTermCount;

    Generation(long termCapacity) {
      this.termCapacity = termCapacity;
      filter = new FingerprintFilter((int) (termCapacity / TERMS_PER_GENERATION_WORD + 1));
    }
  }

  /** Batches that any thread may search while the window changes. */
  static final class View {
    private final List<FilteredBatches> generations;
    private final long afterPosition;

    private View(List<FilteredBatches> generations, long afterPosition) {
      this.generations = generations;
      this.afterPosition = afterPosition;
    }

    void collectMatches(long[] fingerprints, LongSet matches) {
      long[] masks = FingerprintFilter.computeMasks(fingerprints);
      int[] candidateIndexes = new int[fingerprints.length];
      for (FilteredBatches generation : generations) {
        boolean hasFewBatches =
            generation.batches().size() <= MAX_DIRECT_SEARCH_BATCH_COUNT
                || generation.batches().get(MAX_DIRECT_SEARCH_BATCH_COUNT).position()
                    <= afterPosition;
        int candidateCount = 0;
        for (int index = 0; index < masks.length; index++) {
          if (hasFewBatches || generation.filter().mayContain(fingerprints[index], masks[index])) {
            candidateIndexes[candidateCount++] = index;
          }
        }
        for (Batch batch : generation.batches()) {
          if (candidateCount == 0 || batch.position() <= afterPosition) {
            break;
          }
          int remainingCount = 0;
          for (int element = 0; element < candidateCount; element++) {
            int index = candidateIndexes[element];
            if (batch.filter().mayContain(fingerprints[index], masks[index])
                && Arrays.binarySearch(batch.sortedFingerprints(), fingerprints[index]) >= 0) {
              matches.add(fingerprints[index]);
            } else {
              candidateIndexes[remainingCount++] = index;
            }
          }
          candidateCount = remainingCount;
        }
      }
    }
  }

  /** The newest of {@code batches} is the first. */
  private record FilteredBatches(FingerprintFilter filter, List<Batch> batches) {}

  private final LongSupplier byteLimit;

  /** Newest first. */
  private final Deque<Generation> generations = new ArrayDeque<>();

  private long termCount;
  private long horizon;

  /** Creates a window that knows nothing about the log up to {@code lastPosition}. */
  BatchWindow(long lastPosition, LongSupplier byteLimit) {
    horizon = lastPosition;
    this.byteLimit = byteLimit;
  }

  long estimateBytes() {
    long wordCount = termCount + termCount / TERMS_PER_BATCH_WORD;
    for (Generation generation : generations) {
      wordCount += generation.termCapacity / TERMS_PER_GENERATION_WORD;
    }
    return Long.BYTES * wordCount;
  }

  /** Returns the position after which no batch has been forgotten. */
  long getHorizon() {
    return horizon;
  }

  /** Adds the batch at {@code position}, which must not decrease. */
  void addBatch(long[] fingerprints, long position) {
    long termLimit = byteLimit.getAsLong() / BYTES_PER_TERM;
    Generation newest = generations.peekFirst();
    if (newest == null || newest.addedTermCount >= newest.termCapacity) {
      newest = new Generation(termLimit / GENERATION_COUNT);
      generations.addFirst(newest);
    }
    // The fingerprints of a staged batch arrive sorted, and then this takes linear time.
    long[] sorted = fingerprints.clone();
    Arrays.sort(sorted);
    long[] masks = FingerprintFilter.computeMasks(sorted);
    FingerprintFilter filter = new FingerprintFilter(sorted.length / TERMS_PER_BATCH_WORD + 1);
    filter.addFingerprints(sorted, masks);
    newest.filter.addFingerprints(sorted, masks);
    newest.batches =
        ImmutableList.<Batch>builder()
            .add(new Batch(position, sorted, filter))
            .addAll(newest.batches)
            .build();
    newest.lastPosition = position;
    newest.addedTermCount += sorted.length;
    termCount += sorted.length;
    while (termCount > termLimit) {
      removeOldestBatch();
    }
  }

  /** Forgets the batches through {@code position}. The horizon rises only to the last of them. */
  void releaseThrough(long position) {
    while (!generations.isEmpty()
        && generations.getLast().batches.getLast().position() <= position) {
      removeOldestBatch();
    }
  }

  private void removeOldestBatch() {
    Generation oldest = generations.getLast();
    Batch batch = oldest.batches.getLast();
    termCount -= batch.sortedFingerprints().length;
    horizon = batch.position();
    oldest.batches = ImmutableList.copyOf(oldest.batches.subList(0, oldest.batches.size() - 1));
    if (oldest.batches.isEmpty()) {
      generations.removeLast();
    }
  }

  /**
   * Adds those {@code fingerprints} that occurred after {@code afterPosition} to {@code matches}.
   */
  void collectMatches(long[] fingerprints, long afterPosition, LongSet matches) {
    if (!generations.isEmpty() && generations.getFirst().lastPosition > afterPosition) {
      createView(afterPosition).collectMatches(fingerprints, matches);
    }
  }

  /** Returns the batches after {@code afterPosition} that have been added so far. */
  View createView(long afterPosition) {
    return new View(
        generations.stream()
            .takeWhile(generation -> generation.lastPosition > afterPosition)
            .map(generation -> new FilteredBatches(generation.filter, generation.batches))
            .toList(),
        afterPosition);
  }
}
