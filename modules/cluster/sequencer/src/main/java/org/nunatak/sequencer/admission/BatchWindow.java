package org.nunatak.sequencer.admission;

import com.google.common.collect.ImmutableList;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * The fingerprints of recent large batches of terms, as sorted arrays. Consecutive batches share a
 * Bloom filter, so a search costs a few memory accesses however many batches follow its position.
 */
final class BatchWindow {
  /** A fingerprint and its share of a filter. */
  static final int BYTES_PER_TERM = 12;

  private static final int FILTER_INDEX_BITS = 17;
  private static final int GENERATION_TERM_COUNT = 2 << FILTER_INDEX_BITS;
  private static final int HASH_FUNCTION_COUNT = 6;
  private static final int BIT_INDEX_BITS = 6;

  private record Batch(long position, long[] sortedFingerprints) {}

  private static final class Generation {
    final long[] filter = new long[1 << FILTER_INDEX_BITS];
    ImmutableList<Batch> batches = ImmutableList.of();
    long lastPosition;
    int termCount;
  }

  /**
   * Batches that any thread may search while the window changes. A later batch only sets more bits
   * of a shared filter, which hides no fingerprint.
   */
  static final class View {
    private final List<FilteredBatches> generations;
    private final long afterPosition;

    private View(List<FilteredBatches> generations, long afterPosition) {
      this.generations = generations;
      this.afterPosition = afterPosition;
    }

    void collectMatches(long[] fingerprints, LongSet matches) {
      long[] masks = new long[fingerprints.length];
      Arrays.setAll(masks, index -> computeFilterMask(fingerprints[index]));
      for (FilteredBatches generation : generations) {
        for (int index = 0; index < masks.length; index++) {
          if ((generation.filter()[getFilterIndex(fingerprints[index])] & masks[index])
                  == masks[index]
              && generation.containsAfter(fingerprints[index], afterPosition)) {
            matches.add(fingerprints[index]);
          }
        }
      }
    }
  }

  private record FilteredBatches(long[] filter, List<Batch> batches) {
    boolean containsAfter(long fingerprint, long afterPosition) {
      for (Batch batch : batches) {
        if (batch.position() > afterPosition
            && Arrays.binarySearch(batch.sortedFingerprints(), fingerprint) >= 0) {
          return true;
        }
      }
      return false;
    }
  }

  private final long termLimit;

  /** Newest first. */
  private final Deque<Generation> generations = new ArrayDeque<>();

  private long termCount;
  private long horizon;

  /** Creates a window that knows nothing about the log up to {@code lastPosition}. */
  BatchWindow(long lastPosition, long termLimit) {
    horizon = lastPosition;
    this.termLimit = termLimit;
  }

  long estimateBytes() {
    return termCount * BYTES_PER_TERM;
  }

  /** Returns the position after which no batch has been forgotten. */
  long getHorizon() {
    return horizon;
  }

  /** Adds the batch at {@code position}, which must not decrease. */
  void addBatch(long[] fingerprints, long position) {
    if (generations.isEmpty() || generations.getFirst().termCount >= GENERATION_TERM_COUNT) {
      generations.addFirst(new Generation());
    }
    // The fingerprints of a staged batch arrive sorted, and then this takes linear time.
    long[] sorted = fingerprints.clone();
    Arrays.sort(sorted);
    Generation newest = generations.getFirst();
    for (long fingerprint : sorted) {
      newest.filter[getFilterIndex(fingerprint)] |= computeFilterMask(fingerprint);
    }
    newest.batches =
        ImmutableList.<Batch>builder()
            .addAll(newest.batches)
            .add(new Batch(position, sorted))
            .build();
    newest.lastPosition = position;
    newest.termCount += sorted.length;
    termCount += sorted.length;
    while (termCount > termLimit) {
      Generation oldest = generations.removeLast();
      termCount -= oldest.termCount;
      horizon = oldest.lastPosition;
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

  /** Uses the high bits, so that sorted fingerprints access a filter sequentially. */
  private static int getFilterIndex(long fingerprint) {
    return (int) (fingerprint >>> (Long.SIZE - FILTER_INDEX_BITS));
  }

  private static long computeFilterMask(long fingerprint) {
    long hash = HashCommon.murmurHash3(fingerprint);
    long mask = 0;
    for (int index = 0; index < HASH_FUNCTION_COUNT; index++) {
      mask |= 1L << (int) (hash >>> (index * BIT_INDEX_BITS));
    }
    return mask;
  }
}
