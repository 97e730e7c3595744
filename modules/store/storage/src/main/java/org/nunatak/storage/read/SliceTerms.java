package org.nunatak.storage.read;

import static org.nunatak.storage.segment.SegmentFormat.BLOCK_ROW_COUNT;
import static org.nunatak.storage.segment.SegmentFormat.BLOCK_SHIFT;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.row.KeyRange;
import org.nunatak.storage.segment.Block;
import org.nunatak.storage.segment.Segment;
import org.nunatak.storage.segment.TermPage;
import org.nunatak.storage.segment.TermProvider;
import org.nunatak.storage.state.Slice;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;

/** Provides the stored terms of slices to the segments that are written from their rows. */
public final class SliceTerms implements TermProvider {
  private final List<Slice> slices;

  private final TermProvider fallback;

  private SliceTerms(List<Slice> slices, TermProvider fallback) {
    this.fallback = fallback;
    this.slices = slices;
  }

  /** The files of {@code slices} must stay retained while the result is in use. */
  public static TermProvider of(List<Slice> slices) {
    return of(slices, NONE);
  }

  /** Like the other form, with {@code fallback} for the terms that the slices lack. */
  public static TermProvider of(List<Slice> slices, TermProvider fallback) {
    List<Slice> sources = slices.stream().filter(slice -> slice.getSegment().hasTerms()).toList();
    return sources.isEmpty() ? fallback : new SliceTerms(sources, fallback);
  }

  @Override
  public TermBatch findTerms(long[] ids, KeyInterval keys) {
    // Another run may have the term of the first or last subject at a row outside the keys.
    long lastSubject = keys.end().first();
    KeyRange range =
        KeyRange.of(
            new KeyInterval(
                new Key(keys.start().first(), 0, 0, 0),
                new Key(lastSubject, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE)));
    Long2IntOpenHashMap indexesById = new Long2IntOpenHashMap(ids.length);
    indexesById.defaultReturnValue(-1);
    TermBatchBuilder found = new TermBatchBuilder();
    for (Slice slice : slices) {
      collectTerms(slice.clip(range), indexesById, found);
    }
    TermBatch foundTerms = found.buildView();
    TermBatchBuilder terms = new TermBatchBuilder(ids.length, foundTerms.getByteCount());
    long[] missingIds = Arrays.stream(ids).filter(id -> !indexesById.containsKey(id)).toArray();
    TermBatch otherTerms = fallback.findTerms(missingIds, keys);
    int otherIndex = 0;
    for (long id : ids) {
      int index = indexesById.get(id);
      terms.addTerm(index < 0 ? otherTerms : foundTerms, index < 0 ? otherIndex++ : index);
    }
    return terms.buildView();
  }

  private static void collectTerms(
      Slice slice, Long2IntOpenHashMap indexesById, TermBatchBuilder terms) {
    Segment segment = slice.getSegment();
    Block block = new Block();
    TermPage page = new TermPage();
    long[][] columns = {new long[BLOCK_ROW_COUNT], {}, new long[BLOCK_ROW_COUNT]};
    for (int row = slice.firstRow(); row < slice.rowLimit(); ) {
      int blockStart = row & -BLOCK_ROW_COUNT;
      int firstRow = block.loadRow(segment, row);
      int rowLimit = Math.min(BLOCK_ROW_COUNT, slice.rowLimit() - blockStart);
      block.decodeColumn(0, 0, rowLimit, columns[0], 0);
      block.decodeColumn(2, 0, rowLimit, columns[2], 0);
      page.load(segment, row >>> BLOCK_SHIFT);
      while (page.advance() && page.getRow() < rowLimit) {
        long[] values = columns[page.getColumn()];
        boolean isSubject = page.getColumn() == 0;
        long id = TermPage.getStoredId(values[page.getRow()], isSubject);
        boolean isLive =
            page.getRow() >= firstRow
                || Arrays.stream(values, firstRow, rowLimit)
                    .anyMatch(value -> TermPage.getStoredId(value, isSubject) == id);
        if (isLive && indexesById.putIfAbsent(id, terms.getCount()) < 0) {
          page.decodeTerm(terms);
        }
      }
      row = blockStart + rowLimit;
    }
  }
}
