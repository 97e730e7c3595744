package org.nunatak.query.text;

import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.query.table.DerivedFiles;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/**
 * The trigram index of a prefix of each lexicon shard on this node. A shard is the same sequence of
 * terms wherever and whenever it is stored, so an entry never becomes wrong, not even when its
 * shard is dropped. Full segments are mapped temporary files, and each start builds them again.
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
   * @param termCounts for each shard, the length of the prefix that the segments cover
   */
  record State(List<TextSegment> segments, long[] termCounts) {
    static final State EMPTY = new State(List.of(), new long[TermIds.SHARD_COUNT]);

    long getByteCount() {
      return segments.stream().mapToLong(segment -> segment.bytes().getMemory().byteSize()).sum();
    }
  }

  /** The mapping of a full segment, and the prefixes that the earlier segments cover. */
  private record SegmentFile(Arena arena, long[] previousTermCounts) {}

  private final List<SegmentFile> files = new ArrayList<>();
  private final Lexicon lexicon;
  private final Path directory;

  /**
   * The full segments. The current state adds small ones on the heap, which a full one replaces.
   */
  private State sealed = State.EMPTY;

  private volatile State current = State.EMPTY;

  TextIndex(Lexicon lexicon, Path directory) {
    this.lexicon = lexicon;
    this.directory = directory;
  }

  State getState() {
    return current;
  }

  /** Forgets all segments, so that they are built again. */
  void discardSegments() {
    shrinkFiles(0);
    current = State.EMPTY;
  }

  long getFileBytes() {
    return sealed.getByteCount();
  }

  /**
   * Deletes the newest segments until the files fit {@code byteLimit}. A search that still reads
   * one fails with an {@link IllegalStateException}.
   */
  void shrinkFiles(long byteLimit) {
    while (!files.isEmpty() && getFileBytes() > byteLimit) {
      SegmentFile file = files.removeLast();
      sealed =
          new State(List.copyOf(sealed.segments.subList(0, files.size())), file.previousTermCounts);
      current = sealed;
      file.arena.close();
    }
  }

  long countUnindexedTerms() {
    long[] termCounts = current.termCounts;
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
        current.segments.subList(sealed.segments.size(), current.segments.size())) {
      termCount += small.termCount();
      textByteCount += small.textByteCount();
    }
    boolean replacesSmallSegments =
        termCount >= TextSegment.MAX_TERM_COUNT
            || textByteCount >= TextSegmentBuilder.FULL_TEXT_BYTES;
    if (!replacesSmallSegments && !allowsSmallSegment) {
      return false;
    }
    State base = replacesSmallSegments ? sealed : current;
    long[] termCounts = base.termCounts.clone();
    TextSegmentBuilder builder = readTerms(termCounts);
    if (builder.isEmpty()) {
      return false;
    }
    boolean isSealed = builder.isFull() && base.segments.size() == sealed.segments.size();
    TextSegment segment = isSealed ? moveToFile(builder.buildSegment()) : builder.buildSegment();
    current =
        new State(
            ImmutableList.<TextSegment>builder().addAll(base.segments).add(segment).build(),
            termCounts);
    sealed = isSealed ? current : sealed;
    return true;
  }

  /** Advances the shortest prefix first, so that the unindexed terms have one interval of IDs. */
  private TextSegmentBuilder readTerms(long[] termCounts) {
    TextSegmentBuilder builder = new TextSegmentBuilder();
    Queue<Integer> shards =
        new PriorityQueue<>(Comparator.comparingLong(shard -> termCounts[shard]));
    listShards().forEach(shards::add);
    while (!shards.isEmpty() && !builder.isFull()) {
      int shard = shards.remove();
      TermBatch terms = lexicon.readTerms(shard, termCounts[shard], SLICE_BYTES);
      if (terms.getCount() > 0) {
        termCounts[shard] += builder.addTerms(shard, termCounts[shard], terms);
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

  /** The mapping outlives the file's name, and ends when the segment is removed. */
  @SuppressWarnings("MustBeClosedChecker") // shrinkFiles closes the arena.
  private TextSegment moveToFile(TextSegment segment) throws IOException {
    try (FileChannel file = DerivedFiles.createFile(directory, "text-")) {
      ByteBuffer bytes = segment.bytes().getMemory().asByteBuffer();
      while (bytes.hasRemaining()) {
        // The channel copies a heap buffer to a direct one of the same size, which it keeps.
        int length = file.write(bytes.slice().limit(Math.min(bytes.remaining(), 1 << 16)));
        bytes.position(bytes.position() + length);
      }
      Arena arena = Arena.ofShared();
      MemorySegment mapping = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
      files.add(new SegmentFile(arena, sealed.termCounts));
      return segment.withMemory(mapping);
    }
  }
}
