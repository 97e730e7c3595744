package org.nunatak.storage.read;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.memtable.MemtableReference;
import org.nunatak.storage.row.KeyRange;
import org.nunatak.storage.row.Retention;
import org.nunatak.storage.row.VersionFilter;
import org.nunatak.storage.segment.Segment;
import org.nunatak.storage.segment.SegmentEncoder;
import org.nunatak.storage.segment.SegmentFormat;
import org.nunatak.storage.segment.TermProvider;
import org.nunatak.storage.segment.TermSectionEncoder;
import org.nunatak.storage.state.SegmentIndex;
import org.nunatak.storage.state.Slice;

/**
 * Creates {@link TransferChunk}s of the versions in an index and its memtables that pass a filter.
 */
public record ChunkExporter(
    SegmentIndex index,
    List<MemtableReference> memtables,
    VersionFilter filter,
    Retention retention) {

  /** Exports a prefix of {@code interval} that has up to about twice {@code byteLimit} bytes. */
  public TransferChunk exportChunk(KeyInterval interval, int byteLimit) {
    Key end = findEnd(interval, byteLimit);
    KeyInterval prefix = new KeyInterval(interval.start(), end);
    List<Slice> copiedSlices = selectSlices(prefix);
    SegmentIndex uncopied = index.replaceSlices(copiedSlices, List.of());
    StoreView.VersionChunk remainder =
        new SourceSelector(uncopied, memtables, filter)
            .openVersionCursor(prefix)
            .encodeChunk(
                new SegmentEncoder(!copiedSlices.isEmpty(), isCompact(prefix)),
                end,
                byteLimit,
                retention.watermark());

    List<TransferChunk.Part> parts = new ArrayList<>();
    KeyRange covered = KeyRange.of(new KeyInterval(interval.start(), remainder.end()));
    for (Slice slice : copiedSlices) {
      Slice clipped = slice.clip(covered);
      if (!clipped.isEmpty()) {
        parts.add(copyBlocks(clipped));
      }
    }
    int rowCount =
        new Segment(MemorySegment.ofArray(remainder.data()), "exported segment").getRowCount();
    if (rowCount > 0) {
      TermProvider terms = SliceTerms.of(uncopied.clipSlices(covered));
      parts.add(
          new TransferChunk.Part(
              TermSectionEncoder.addTerms(remainder.data(), terms), 0, rowCount, 0));
    }
    return new TransferChunk(parts, remainder.end(), retention);
  }

  /** A compact segment shows that the cluster version permits them. */
  private boolean isCompact(KeyInterval interval) {
    return index.clipSlices(KeyRange.of(interval)).stream()
        .anyMatch(slice -> slice.getSegment().isCompact());
  }

  /** Returns the key at which the slices to copy reach {@code byteLimit}. */
  private Key findEnd(KeyInterval interval, int byteLimit) {
    long remainingBytes = byteLimit;
    for (Slice slice : selectSlices(interval)) {
      long rowCount = Math.max(1, remainingBytes * slice.getRowCount() / slice.getByteCount());
      if (rowCount < slice.getRowCount()) {
        // A slice that does not fit is cut only if it is the first.
        return slice
            .getSegment()
            .getKey(slice.firstRow() + (remainingBytes == byteLimit ? (int) rowCount : 0));
      }
      remainingBytes -= slice.getByteCount();
    }
    return interval.end();
  }

  /**
   * Returns the part in {@code interval} of each partition's largest slice, if it needs no
   * filtering.
   */
  private List<Slice> selectSlices(KeyInterval interval) {
    KeyRange range = KeyRange.of(interval);
    return IntStream.rangeClosed(index.findPartition(range.start), index.findPartition(range.end))
        .mapToObj(partition ->
            Stream.of(index.getSlices(partition))
                .filter(this::isCopyable)
                .max(Comparator.comparingInt(Slice::getRowCount)))
        .flatMap(Optional::stream)
        .map(slice -> slice.clip(range))
        .filter(slice -> slice.getRowCount() >= SegmentFormat.BLOCK_ROW_COUNT)
        .toList();
  }

  /** The counts of retractions and shadowed rows are not known per block. */
  private boolean isCopyable(Slice slice) {
    return slice.getSegment().getRetractionCount() == 0
        && slice.getSegment().getShadowedRowCount() == 0
        && filter.includesTimestamp(slice.getMinTimestamp())
        && filter.includesTimestamp(slice.getMaxTimestamp());
  }

  private TransferChunk.Part copyBlocks(Slice slice) {
    int firstBlock = slice.firstRow() >>> SegmentFormat.BLOCK_SHIFT;
    int skippedRowCount = firstBlock << SegmentFormat.BLOCK_SHIFT;
    return new TransferChunk.Part(
        SegmentEncoder.copyBlocks(
            slice.getSegment(),
            firstBlock,
            SegmentFormat.getBlockCount(slice.rowLimit()),
            retention.watermark()),
        slice.firstRow() - skippedRowCount,
        slice.rowLimit() - skippedRowCount,
        slice.loadTimestamp());
  }
}
