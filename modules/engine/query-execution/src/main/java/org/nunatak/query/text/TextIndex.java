package org.nunatak.query.text;

import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/**
 * The trigram index of a prefix of each lexicon shard on this node. Full segments are files that
 * survive a restart. The lexicon may have been rolled back or replaced since they were written, so
 * a search first calls {@link #validateShards}.
 *
 * <p>One thread extends the index. Any thread may read its {@link State}.
 */
final class TextIndex {
  /** Fewer new terms are left for each search to read. */
  static final int MIN_SEGMENT_TERM_COUNT = 1024;

  private static final int SLICE_BYTES = 16 << 10;

  /**
   * An immutable version of the index.
   *
   * @param prefixes the terms that the segments cover
   */
  record State(List<TextSegment> segments, ShardPrefixes prefixes) {
    static final State EMPTY = new State(List.of(), ShardPrefixes.EMPTY);

    long getByteCount() {
      return segments.stream().mapToLong(segment -> segment.bytes().getMemory().byteSize()).sum();
    }
  }

  /** The result of comparing the indexed terms with the lexicon. */
  enum Validity {
    VALID,
    /** A shard was dropped during the comparison. */
    UNKNOWN,
    STALE
  }

  private final Lexicon lexicon;

  /**
   * The full segments. The current state adds small ones on the heap, which a full one replaces.
   */
  private final SegmentFiles files;

  /** For each shard, 1 + the lexicon's drop count when its digest last agreed; otherwise 0. */
  private final AtomicLongArray validatedEpochs = new AtomicLongArray(TermIds.SHARD_COUNT);

  private volatile State current = State.EMPTY;

  TextIndex(Lexicon lexicon, Path directory) {
    this.lexicon = lexicon;
    this.files = new SegmentFiles(directory);
  }

  /** Opens the segments of an earlier process. Must precede all other changes. */
  void openStoredSegments() throws IOException {
    try {
      files.openStoredFiles();
    } finally {
      publishFiles();
    }
  }

  State getState() {
    return current;
  }

  /**
   * Returns whether {@code state} was built from the terms that {@code shards} hold. Thread-safe.
   */
  Validity validateShards(State state, BitSet shards) {
    long epoch = 1 + lexicon.getDropCount();
    for (int shard : shards.stream().toArray()) {
      ShardDigest indexed = state.prefixes.getDigest(shard);
      if (indexed.termCount() > 0 && validatedEpochs.get(shard) != epoch) {
        ShardDigest stored = lexicon.computeDigest(shard, indexed.termCount());
        if (!stored.equals(indexed)) {
          return epoch == 1 + lexicon.getDropCount() ? Validity.STALE : Validity.UNKNOWN;
        }
        validatedEpochs.set(shard, epoch);
      }
    }
    return Validity.VALID;
  }

  /** Deletes all segments, so that they are built again. */
  void discardSegments() throws IOException {
    shrinkFiles(0);
    current = State.EMPTY;
  }

  /** Unmaps all segments and keeps their files. */
  void closeSegments() {
    current = State.EMPTY;
    while (files.getFileCount() > 0) {
      files.closeLastFile();
    }
  }

  long getFileBytes() {
    return files.getByteCount();
  }

  /**
   * Deletes the newest segments until the files have at most {@code byteLimit} bytes. A search that
   * still reads one throws an {@link IllegalStateException}.
   */
  void shrinkFiles(long byteLimit) throws IOException {
    while (files.getFileCount() > 0 && getFileBytes() > byteLimit) {
      current =
          new State(
              files.listSegments().subList(0, files.getFileCount() - 1),
              files.getPreviousPrefixes());
      files.deleteLastFile();
    }
  }

  private void publishFiles() {
    current = new State(files.listSegments(), files.getPrefixes());
  }

  long countUnindexedTerms() {
    long[] termCounts = current.prefixes.termCounts();
    return listShards()
        .mapToLong(shard -> Math.max(0, lexicon.getTermCount(shard) - termCounts[shard]))
        .sum();
  }

  /** Adds one segment if there are enough new terms, and returns whether it did. */
  boolean addSegment() throws IOException {
    return buildSegment(true);
  }

  /** Like {@link #addSegment()}, but builds no small segment, whose terms are indexed twice. */
  boolean addFullSegment() throws IOException {
    return buildSegment(false);
  }

  private boolean buildSegment(boolean allowsSmallSegment) throws IOException {
    long termCount = countUnindexedTerms();
    if (termCount < MIN_SEGMENT_TERM_COUNT) {
      return false;
    }
    long textByteCount = 0;
    for (TextSegment small :
        current.segments.subList(files.getFileCount(), current.segments.size())) {
      termCount += small.termCount();
      textByteCount += small.textByteCount();
    }
    boolean replacesSmallSegments =
        termCount >= TextSegment.MAX_TERM_COUNT
            || textByteCount >= TextSegmentBuilder.FULL_TEXT_BYTES;
    if (!replacesSmallSegments && !allowsSmallSegment) {
      return false;
    }
    ShardPrefixes prefixes =
        (replacesSmallSegments ? files.getPrefixes() : current.prefixes).createCopy();
    TextSegmentBuilder builder = readTerms(prefixes);
    if (builder.isEmpty()) {
      return false;
    }

    TextSegment segment = builder.buildSegment();
    if (builder.isFull()
        && (replacesSmallSegments || current.segments.size() == files.getFileCount())) {
      files.appendSegment(segment, prefixes);
      publishFiles();
    } else {
      List<TextSegment> base = replacesSmallSegments ? files.listSegments() : current.segments;
      current =
          new State(
              ImmutableList.<TextSegment>builder().addAll(base).add(segment).build(), prefixes);
    }
    return true;
  }

  /** Advances the shortest prefix first, so that the unindexed terms have one interval of IDs. */
  private TextSegmentBuilder readTerms(ShardPrefixes prefixes) {
    long[] termCounts = prefixes.termCounts();
    TextSegmentBuilder builder = new TextSegmentBuilder();
    Queue<Integer> shards =
        new PriorityQueue<>(Comparator.comparingLong(shard -> termCounts[shard]));
    listShards().forEach(shards::add);
    while (!shards.isEmpty() && !builder.isFull()) {
      int shard = shards.remove();
      TermBatch terms = lexicon.readTerms(shard, termCounts[shard], SLICE_BYTES);
      if (terms.getCount() > 0) {
        prefixes.appendTerms(shard, terms, builder.addTerms(shard, termCounts[shard], terms));
        if (terms.getStart(terms.getCount()) >= SLICE_BYTES) {
          shards.add(shard);
        }
      }
    }
    return builder;
  }

  private static IntStream listShards() {
    return IntStream.range(0, TermIds.SHARD_COUNT);
  }
}
