package org.nunatak.storage.read;

import java.util.List;
import java.util.stream.Stream;
import org.nunatak.runtime.DamagedReplicaException;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.row.PrefixFilter;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.segment.Block;
import org.nunatak.storage.segment.Segment;
import org.nunatak.storage.segment.SegmentSearch;
import org.nunatak.storage.state.SegmentIndex;
import org.nunatak.storage.state.Slice;

/**
 * Tests ascending keys for a version in the current slices of an index. It remembers the next key
 * of each slice, so a series of keys between two stored ones costs one search.
 */
public final class KeyProbe {
  private static final class SlicePosition {
    final Slice slice;
    final SegmentSearch search = new SegmentSearch();
    int row;

    /** The key of {@link #row}. No lesser key that is still to be tested is in the slice. */
    long[] key = Key.MIN.toArray();

    SlicePosition(Slice slice) {
      this.slice = slice;
      row = slice.firstRow();
    }

    boolean containsKey(long[] probe, long prefixHash) {
      Segment segment = slice.getSegment();
      if (Rows.compareKeys(probe, 0, key, 0) < 0 || !segment.mayContainPrefix(prefixHash)) {
        return false;
      }
      row = search.findRowAhead(segment, probe, row, slice.rowLimit());
      Block block = search.block;
      key =
          (row < slice.rowLimit() ? block.readKey(block.loadRow(segment, row)) : Key.MAX).toArray();
      return Rows.hasEqualKeys(probe, 0, key, 0);
    }
  }

  private final SegmentIndex index;
  private long[] partitionEnd = Key.MIN.toArray();
  private List<SlicePosition> positions = List.of();

  public KeyProbe(SegmentIndex index) {
    this.index = index;
  }

  /** Requires that {@code key} is not less than the previous one. A damaged slice may hold any. */
  public boolean mayContainKey(long[] key) {
    try {
      return containsKey(key);
    } catch (DamagedReplicaException _) {
      return true;
    }
  }

  private boolean containsKey(long[] key) {
    if (Rows.compareKeys(key, 0, partitionEnd, 0) >= 0) {
      int partitionIndex = index.findPartition(key);
      partitionEnd = index.getPartitionInterval(partitionIndex).end().toArray();
      positions = Stream.of(index.getSlices(partitionIndex)).map(SlicePosition::new).toList();
    }
    long prefixHash = PrefixFilter.hashPrefix(key[0], key[1]);
    for (SlicePosition position : positions) {
      if (position.containsKey(key, prefixHash)) {
        return true;
      }
    }
    return false;
  }
}
