package org.nunatak.storage.read;

import java.util.List;
import org.nunatak.storage.file.SegmentDirectory;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.row.Retention;
import org.nunatak.storage.segment.Segment;
import org.nunatak.storage.state.Slice;

/**
 * Versions on their way to another store. Large slices travel as their stored blocks, because
 * encoding them again would take most of a transfer's time.
 *
 * @param parts non-empty, and possibly overlapping
 * @param end the exclusive end of the keys covered, never between the versions of one key
 * @param retention the snapshots that the source could still read
 */
public record TransferChunk(List<Part> parts, Key end, Retention retention) {
  /** The rows [firstRow, rowLimit) of an encoded segment, as in a {@link Slice}. */
  public record Part(byte[] segment, int firstRow, int rowLimit, long loadTimestamp) {}

  public int getByteCount() {
    return parts.stream().mapToInt(part -> part.segment().length).sum();
  }

  /** Returns this chunk for use at those of its snapshots that are in {@code limit}. */
  public TransferChunk limitRetention(Retention limit) {
    return new TransferChunk(parts, end, retention.intersect(limit));
  }

  /** Verifies and writes the parts. The caller owns one reference to the file of each slice. */
  public List<Slice> writeSlices(SegmentDirectory directory) {
    parts.forEach(part -> Segment.verifyReceivedBytes(part.segment()));
    List<Slice> slices =
        parts.stream()
            .map(part ->
                new Slice(
                    directory.writeSegment("imported", part.segment()),
                    part.firstRow(),
                    part.rowLimit(),
                    part.loadTimestamp()))
            .toList();
    // Mapped pages spare the first queries their faults, and outlast pages that were only written.
    slices.forEach(slice -> slice.getSegment().verifyBlocks());
    return slices;
  }
}
