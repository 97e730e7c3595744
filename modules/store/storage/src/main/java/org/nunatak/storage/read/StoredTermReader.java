package org.nunatak.storage.read;

import java.util.Arrays;
import java.util.IdentityHashMap;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.row.PrefixFilter;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.segment.Block;
import org.nunatak.storage.segment.Segment;
import org.nunatak.storage.segment.SegmentFormat;
import org.nunatak.storage.segment.SegmentSearch;
import org.nunatak.storage.segment.TermPage;
import org.nunatak.storage.state.SegmentIndex;
import org.nunatak.storage.state.Slice;
import org.nunatak.term.TermBatchBuilder;

/** Finds the terms that are stored with SPO rows. Used by one thread, while its view is open. */
public final class StoredTermReader {
  /** The block and page of a slice that were read last. */
  private record Position(SegmentSearch search, TermPage page) {}

  private final SegmentIndex index;
  private final IdentityHashMap<Slice, Position> positionsBySlice = new IdentityHashMap<>(4);

  StoredTermReader(SegmentIndex index) {
    this.index = index;
  }

  /**
   * Adds the term of {@link TermPage#getStoredId} for the subject or object of the row {@code key}
   * to {@code target}, and returns whether it is stored.
   */
  public boolean copyTerm(Key key, boolean isSubject, TermBatchBuilder target) {
    long[] probe = key.toArray();
    int partition = index.findPartition(probe);
    // Any row of the subject serves, since a commit stores only the terms that it has minted.
    Arrays.fill(probe, isSubject ? 1 : 3, Rows.KEY_WIDTH, 0);
    if (searchPartition(partition, probe, isSubject, target)) {
      return true;
    }
    int firstPartition = index.findPartition(probe);
    return firstPartition < partition && searchPartition(firstPartition, probe, isSubject, target);
  }

  private boolean searchPartition(
      int partition, long[] probe, boolean isSubject, TermBatchBuilder target) {
    long prefixHash =
        isSubject ? PrefixFilter.hashPrefix(probe[0]) : PrefixFilter.hashPrefix(probe[0], probe[1]);
    for (Slice slice : index.getSlices(partition)) {
      Segment segment = slice.getSegment();
      if (!segment.hasTerms() || !segment.mayContainPrefix(prefixHash)) {
        continue;
      }
      Position position =
          positionsBySlice.computeIfAbsent(
              slice, _ -> new Position(new SegmentSearch(), new TermPage()));
      int row = position.search.findRow(segment, probe, slice.firstRow(), slice.rowLimit());
      if (row == slice.rowLimit()) {
        continue;
      }
      Block block = position.search.block;
      int blockRow = block.loadRow(segment, row);
      if (block.readValue(0, blockRow) == probe[0]
          && (isSubject || block.readValue(2, blockRow) == probe[2])) {
        position.page.load(segment, row >>> SegmentFormat.BLOCK_SHIFT);
        if (position.page.copyTerm(block, blockRow, isSubject, target)) {
          return true;
        }
      }
    }
    return false;
  }
}
