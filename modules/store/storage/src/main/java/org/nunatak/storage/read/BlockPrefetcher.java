package org.nunatak.storage.read;

import static org.nunatak.storage.segment.SegmentFormat.BLOCK_SHIFT;

import org.jspecify.annotations.Nullable;
import org.nunatak.storage.row.PrefixFilter;
import org.nunatak.storage.segment.Segment;
import org.nunatak.storage.segment.SegmentSearch;
import org.nunatak.storage.state.SegmentIndex;
import org.nunatak.storage.state.Slice;

/** Requests the blocks of coming seeks from the disk, so that their reads overlap. */
final class BlockPrefetcher {
  private final SegmentIndex index;
  private final SegmentSearch search = new SegmentSearch();
  private @Nullable Segment lastSegment;
  private int lastBlock;

  BlockPrefetcher(SegmentIndex index) {
    this.index = index;
  }

  /** Requests the block in which the range [start, end) starts, in each run that may hold it. */
  void prefetchStart(long[] start, long[] end) {
    long prefixHash = PrefixFilter.hashCommonPrefix(start, end);
    for (Slice slice : index.getSlices(index.findPartition(start))) {
      Segment segment = slice.getSegment();
      if (segment.mayContainPrefix(prefixHash)) {
        int block =
            search.findBlock(
                segment,
                start,
                slice.firstRow() >>> BLOCK_SHIFT,
                (slice.rowLimit() - 1) >>> BLOCK_SHIFT);
        if (segment != lastSegment || block != lastBlock) {
          segment.prefetchBlocks(block, block + 1);
          lastSegment = segment;
          lastBlock = block;
        }
      }
    }
  }
}
