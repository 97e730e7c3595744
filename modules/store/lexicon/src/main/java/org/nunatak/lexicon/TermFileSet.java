package org.nunatak.lexicon;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.UnsupportedFormatException;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies of other nodes' lexicon files, which together hold a prefix of each shard. They are read
 * as they are and never merged: a file that a replica has merged replaces those that it covers. A
 * damaged file is deleted. Thread-safe.
 */
public final class TermFileSet implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TermFileSet.class);

  /** A file without new terms is worth its transfer if it replaces this many runs of a shard. */
  private static final int MIN_REPLACED_RUN_COUNT = 5;

  private final Disk directory;
  private final Executor executor;

  private final ShardTable shards = new ShardTable();

  private volatile long byteCount;

  // Guarded by this.
  private final List<LexiconSegment> segments = new ArrayList<>();
  private final List<SegmentRun> listedRuns = new ArrayList<>();
  private IntPredicate isRetained = _ -> true;
  private boolean isClosed;

  /** Creates an empty set, whose unused files {@code executor} deletes. */
  public TermFileSet(Disk directory, Executor executor) {
    this.directory = directory;
    this.executor = executor;
  }

  /** Returns whether {@code file} extends or compacts the prefix of a shard in {@code isNeeded}. */
  public boolean isUseful(TermFile file, IntPredicate isNeeded) {
    for (TermFile.Run run : file.runs()) {
      long termCount = shards.getTermCount(run.shard());
      if (isNeeded.test(run.shard())
          && run.firstIndex() <= termCount
          && (run.endIndex() > termCount || countCoveredRuns(run) >= MIN_REPLACED_RUN_COUNT)) {
        return true;
      }
    }
    return false;
  }

  /** Writes a part of the file that will have {@code number} here. Blocking. */
  public void writeBytes(long number, long offset, byte[] bytes) {
    try (DiskFile file = directory.openFile(LexiconSegment.getFileName(number))) {
      file.write(offset, ByteBuffer.wrap(bytes));
      // Bounds how long a commit's fsync queues behind these writes.
      file.sync();
    }
  }

  /** Deletes a file that was not added. Blocking. */
  public void deleteFile(long number) {
    directory.delete(LexiconSegment.getFileName(number));
  }

  /**
   * Starts to use a completely written copy of {@code file}, or returns false if it is of no use.
   * It ignores the runs that {@code file} omits, whose IDs may have been minted again. Blocking.
   */
  public boolean addFile(long number, TermFile file) {
    LexiconSegment segment;
    try {
      segment = LexiconSegment.open(directory, number);
    } catch (CorruptDataException | UnsupportedFormatException failure) {
      LOGGER.warn("a copied lexicon file is damaged: {}", failure.getMessage());
      deleteFile(number);
      return false;
    }
    synchronized (this) {
      segments.add(segment);
      segment.getRuns().stream()
          .filter(run -> file.runs().contains(TermFile.describeRun(run)))
          .forEach(listedRuns::add);
      selectRuns();
      return segments.contains(segment);
    }
  }

  /** Deletes the files that hold no shard of {@code newIsRetained}, now and later. */
  public synchronized void retainShards(IntPredicate newIsRetained) {
    boolean isChanged =
        IntStream.range(0, TermIds.SHARD_COUNT)
            .anyMatch(shard -> isRetained.test(shard) != newIsRetained.test(shard));
    isRetained = newIsRetained;
    if (isChanged) {
      selectRuns();
    }
  }

  public long getByteCount() {
    return byteCount;
  }

  public long getTermCount(int shard) {
    return shards.getTermCount(shard);
  }

  /** Returns the ID of each term, or 0 if no file has it. */
  public long[] findIds(TermBatch terms) {
    return read(
        lookup -> lookup.findIds(terms, SearchStarts.NONE, (_, _, _, _, _) -> TermIds.UNBOUND));
  }

  /** See {@link Lexicon#getTerms}. */
  public TermBatch getTerms(long[] ids, int count, int byteLimit) {
    return read(lookup -> lookup.getTerms(ids, count, byteLimit));
  }

  /** Unmaps all files after the current readers. */
  @Override
  public synchronized void close() {
    isClosed = true;
    selectRuns();
  }

  /** Repeats {@code operation} without the damaged files. Each repetition has fewer files. */
  private <T> T read(Function<TermLookup, T> operation) {
    while (true) {
      try (var _ = shards.pinRuns()) {
        return operation.apply(new TermLookup(shards));
      } catch (CorruptDataException | InternalError failure) {
        LOGGER.warn("a copied lexicon file is damaged: {}", failure.getMessage());
        removeDamagedFiles(failure);
      }
    }
  }

  private synchronized void removeDamagedFiles(Throwable failure) {
    if (segments.stream().allMatch(segment -> segment.getDamagedRuns().isEmpty())) {
      // The failure names no file.
      segments.forEach(segment -> segment.reportDamage(failure));
    }
    selectRuns();
  }

  private long countCoveredRuns(TermFile.Run covering) {
    return Arrays.stream(shards.getRuns(covering.shard()))
        .filter(run ->
            run.getFirstIndex() >= covering.firstIndex()
                && run.getEndIndex() <= covering.endIndex())
        .count();
  }

  /** Covers the longest prefix of each shard with the fewest runs, and removes the unused files. */
  private void selectRuns() {
    Map<Integer, List<SegmentRun>> runsByShard =
        listedRuns.stream()
            .filter(run -> !isClosed && run.getSegment().getDamagedRuns().isEmpty())
            .filter(run -> isRetained.test(run.getShard()))
            .collect(Collectors.groupingBy(SegmentRun::getShard));
    List<LexiconSegment> unused = new ArrayList<>(segments);
    for (int shard = 0; shard < TermIds.SHARD_COUNT; shard++) {
      List<SegmentRun> runs = coverPrefix(runsByShard.getOrDefault(shard, List.of()));
      runs.forEach(run -> unused.remove(run.getSegment()));

      shards.setRuns(shard, runs);
    }
    segments.removeAll(unused);
    listedRuns.removeIf(run -> unused.contains(run.getSegment()));
    byteCount = segments.stream().mapToLong(LexiconSegment::getByteCount).sum();
    if (isClosed) {
      shards.releaseAfterReaders(() -> unused.forEach(LexiconSegment::close));
    } else if (!unused.isEmpty()) {
      // Unmapping stops all threads briefly, so the last reader leaves it to the executor.
      shards.releaseAfterReaders(() -> executor.execute(() -> unused.forEach(this::deleteSegment)));
    }
  }

  private void deleteSegment(LexiconSegment segment) {
    segment.close();
    deleteFile(segment.getNumber());
  }

  private static List<SegmentRun> coverPrefix(List<SegmentRun> candidates) {
    List<SegmentRun> selected = new ArrayList<>();
    while (true) {
      long endIndex = selected.isEmpty() ? 0 : selected.getLast().getEndIndex();
      Optional<SegmentRun> next =
          candidates.stream()
              .filter(run -> run.getFirstIndex() <= endIndex && run.getEndIndex() > endIndex)
              .max(Comparator.comparingLong(SegmentRun::getEndIndex));
      if (next.isEmpty()) {
        return selected;
      }
      selected.add(next.get());
    }
  }
}
