package org.nunatak.query.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.IntToLongFunction;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;

/** The terms from which one segment is built. */
final class IndexBatch {
  private static final int SLICE_BYTES = 16 << 10;
  private static final int BYTES_PER_STEP = 1 << 20;
  private static final int TERMS_PER_STEP = 256;
  private static final int HASH_COUNT = TermIds.SHARD_COUNT * TermBytes.HASHES_PER_SHARD;

  /** Shorter terms count as this size, because a segment's heap usage also follows their number. */
  static final int MIN_MEAN_TERM_BYTES = 48;

  /** Consecutive terms of one shard, with their {@link TermBytes#computeShardedHash}. */
  private record Slice(TermBatch terms, long firstCounter, int[] hashes) {}

  private final List<Slice> slices = new ArrayList<>();
  private long byteCount;

  private IndexBatch() {}

  /**
   * Reads about {@code byteLimit} bytes after {@code prefixes}, and advances those, each to at most
   * its {@code termCountLimit}. It advances the shortest prefix first, so that the unindexed terms
   * have one interval of IDs.
   */
  static IndexBatch readTerms(
      Lexicon lexicon,
      BitSet selection,
      ShardPrefixes prefixes,
      IntToLongFunction termCountLimit,
      int byteLimit,
      Runnable stepListener) {
    long[] termCounts = prefixes.termCounts();
    IndexBatch batch = new IndexBatch();
    Queue<Integer> shards =
        new PriorityQueue<>(Comparator.comparingLong(shard -> termCounts[shard]));
    selection.stream().forEach(shards::add);
    for (long stepEnd = BYTES_PER_STEP; !shards.isEmpty() && batch.byteCount < byteLimit; ) {
      int shard = shards.remove();
      TermBatch terms = lexicon.readTerms(shard, termCounts[shard], SLICE_BYTES);
      long remainingCount = termCountLimit.applyAsLong(shard) - termCounts[shard];
      if (terms.getCount() > remainingCount) {
        terms =
            new TermBatch(
                terms.data(),
                Arrays.copyOf(terms.offsets(), (int) Math.max(0, remainingCount) + 1));
      }
      batch.addSlice(terms, termCounts[shard]);
      prefixes.setDigest(shard, prefixes.getDigest(shard).appendTerms(terms));
      if (terms.getByteCount() >= SLICE_BYTES && terms.getCount() < remainingCount) {
        shards.add(shard);
      }
      if (batch.byteCount >= stepEnd) {
        stepEnd += BYTES_PER_STEP;
        stepListener.run();
      }
    }
    return batch;
  }

  private void addSlice(TermBatch terms, long firstCounter) {
    int[] hashes = new int[terms.getCount()];
    Arrays.setAll(hashes, index -> TermBytes.computeShardedHash(terms, index));
    slices.add(new Slice(terms, firstCounter, hashes));
    byteCount += Math.max(terms.getByteCount(), MIN_MEAN_TERM_BYTES * terms.getCount());
  }

  long getByteCount() {
    return byteCount;
  }

  /** Adds the terms other than blank nodes to {@code builder}, in the order of their hashes. */
  void addDocuments(SegmentBuilder builder, Runnable stepListener) {
    long[] entries = sortByHash();
    // The order is random in memory. Short loops over a group overlap its cache misses.
    boolean[] isBlank = new boolean[TERMS_PER_STEP];
    int[] hashes = new int[TERMS_PER_STEP];
    int[] starts = new int[TERMS_PER_STEP];
    for (int first = 0; first < entries.length; first += TERMS_PER_STEP) {
      int count = Math.min(TERMS_PER_STEP, entries.length - first);
      for (int element = 0; element < count; element++) {
        Slice slice = getSlice(entries[first + element]);
        int index = (int) entries[first + element];
        starts[element] = slice.terms.getStart(index);
        hashes[element] = slice.hashes[index];
      }
      for (int element = 0; element < count; element++) {
        isBlank[element] =
            getSlice(entries[first + element]).terms.data()[starts[element]] == TermBytes.BLANK;
      }
      for (int element = 0; element < count; element++) {
        Slice slice = getSlice(entries[first + element]);
        int index = (int) entries[first + element];
        if (!isBlank[element]) {
          builder.addDocument(slice.terms, index, slice.firstCounter + index, hashes[element]);
        }
      }
      stepListener.run();
    }
  }

  private Slice getSlice(long entry) {
    return slices.get((int) (entry >>> Integer.SIZE));
  }

  /**
   * Returns for each term the index of its slice in the high half, and its index there in the low.
   */
  private long[] sortByHash() {
    int[] positions = new int[HASH_COUNT + 1];
    for (Slice slice : slices) {
      for (int hash : slice.hashes) {
        positions[hash + 1]++;
      }
    }
    for (int hash = 0; hash < HASH_COUNT; hash++) {
      positions[hash + 1] += positions[hash];
    }
    long[] entries = new long[positions[HASH_COUNT]];
    for (int sliceIndex = 0; sliceIndex < slices.size(); sliceIndex++) {
      int[] hashes = slices.get(sliceIndex).hashes;
      for (int index = 0; index < hashes.length; index++) {
        entries[positions[hashes[index]]++] = (long) sliceIndex << Integer.SIZE | index;
      }
    }
    return entries;
  }
}
