package org.nunatak.storage.compaction;

import static org.nunatak.storage.segment.SegmentFormat.BLOCK_ROW_COUNT;

import com.google.common.collect.MapMaker;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.file.SegmentFile;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.segment.Block;
import org.nunatak.storage.segment.TermPage;
import org.nunatak.storage.segment.TermProvider;
import org.nunatak.storage.state.Partition;
import org.nunatak.storage.state.SegmentIndex;
import org.nunatak.storage.state.Slice;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermIds;

/**
 * Finds the SPO partitions whose segments store no terms, and fetches those for a compaction of one
 * partition at a time. See journal/stored-terms.md. Used by one thread at a time.
 */
public final class TermBackfill {
  /** The lexicon, which is on other nodes. Its methods do not block. */
  public interface Source {
    /** Returns whether stored terms save messages, and the cluster version permits them. */
    boolean needsStoredTerms();

    /** Returns a term for each of {@code ids}, or an unbound one beyond {@code byteLimit}. */
    CompletableFuture<TermBatch> fetchTerms(long[] ids, int byteLimit);
  }

  /** A partition is rewritten if at least this part of its rows is in segments without terms. */
  private static final int MISSING_SHARE_DIVISOR = 8;

  private static final int MIN_TERM_BYTES = 16;

  /** The terms of the sorted {@code ids} of {@code slices}. */
  record Fetch(List<Slice> slices, long[] ids, CompletableFuture<TermBatch> terms) {
    /** Returns the job that rewrites the slices, or null if another has replaced one of them. */
    @Nullable CompactionJob createJob(SegmentIndex index) {
      return index.getPartitions().stream()
          .filter(partition -> partition.slices().containsAll(slices))
          .map(partition -> List.of(new Partition(Key.MIN, partition.slices())))
          .map(partitions ->
              new CompactionJob(new SegmentIndex(partitions, List.of()), true, Double.MIN_NORMAL))
          .findFirst()
          .orElse(null);
    }

    /** The fetch must have succeeded. */
    TermProvider createProvider() {
      TermBatch fetched = terms.join();
      return (requestedIds, _) -> {
        TermBatchBuilder builder = new TermBatchBuilder();
        for (long id : requestedIds) {
          int index = Arrays.binarySearch(ids, id);
          var _ = index < 0 ? builder.finishTerm() : builder.addTerm(fetched, index);
        }
        return builder.buildView();
      };
    }
  }

  private final Source source;
  private final int byteLimit;

  /** The files that lack terms because none of theirs can be stored. */
  private final Set<SegmentFile> completeFiles =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  /** {@code byteLimit} bounds the terms of one partition, which are on the heap together. */
  TermBackfill(Source source, int byteLimit) {
    this.source = source;
    this.byteLimit = byteLimit;
  }

  boolean isEnabled() {
    return source.needsStoredTerms();
  }

  /**
   * Returns whether the output of {@code job} should store no terms. The few of its other inputs
   * would make it look complete.
   */
  boolean precedesBackfill(CompactionJob job) {
    return job.isMajor() && !selectIncompleteSlices(job.inputs().listSlices()).isEmpty();
  }

  /** Returns the slices without terms of the first partition that needs a backfill, or none. */
  List<Slice> findIncompleteSlices(SegmentIndex index) {
    for (Partition partition : index.getPartitions()) {
      List<Slice> slices = selectIncompleteSlices(partition.slices());
      if (!slices.isEmpty()) {
        return slices;
      }
    }
    return List.of();
  }

  private List<Slice> selectIncompleteSlices(List<Slice> slices) {
    List<Slice> incomplete =
        slices.stream()
            .filter(
                slice -> !slice.getSegment().hasTerms() && !completeFiles.contains(slice.file()))
            .toList();
    return MISSING_SHARE_DIVISOR * countRows(incomplete) >= countRows(slices)
        ? incomplete
        : List.of();
  }

  private static long countRows(List<Slice> slices) {
    return slices.stream().mapToLong(Slice::getRowCount).sum();
  }

  /** The files of {@code slices} must be retained during this call. */
  Fetch startFetch(List<Slice> slices) {
    LongSet idSet = new LongOpenHashSet();
    slices.forEach(slice -> collectIds(slice, idSet));
    long[] ids = idSet.toLongArray();
    Arrays.sort(ids);
    return new Fetch(
        slices,
        ids,
        ids.length == 0
            ? CompletableFuture.completedFuture(TermBatch.EMPTY)
            : source.fetchTerms(ids, byteLimit));
  }

  private void collectIds(Slice slice, LongSet ids) {
    Block block = new Block();
    long[] values = new long[BLOCK_ROW_COUNT];
    int row = slice.firstRow();
    while (row < slice.rowLimit() && ids.size() < byteLimit / MIN_TERM_BYTES) {
      int firstRow = block.loadRow(slice.getSegment(), row);
      int rowCount = Math.min(BLOCK_ROW_COUNT - firstRow, slice.rowLimit() - row);
      for (int column : new int[] {TermPage.SUBJECT_COLUMN, TermPage.OBJECT_COLUMN}) {
        block.decodeColumn(column, 0, firstRow + rowCount, values, 0);
        for (int index = firstRow; index < firstRow + rowCount; index++) {
          ids.add(TermPage.getStoredId(values[index], column == TermPage.SUBJECT_COLUMN));
        }
      }
      row += rowCount;
    }
    ids.remove(TermIds.UNBOUND);
  }

  /** Excludes {@code files} from later backfills, until the store is opened again. */
  void markComplete(List<SegmentFile> files) {
    completeFiles.addAll(files);
  }
}
