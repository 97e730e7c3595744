package org.nunatak.readcopy;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.nunatak.gateway.context.ColumnRead;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.read.TransferChunk;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.row.VersionBatch;
import org.nunatak.storage.segment.Block;
import org.nunatak.storage.segment.Segment;
import org.nunatak.storage.segment.SegmentEncoder;
import org.nunatak.storage.segment.SegmentFormat;

/**
 * Copied statements that are fetched together and share their gaps. {@link #SPANS} holds keys as
 * the replicas do. Any other layer holds the statements of {@code predicates} by predicate and
 * subject; its gaps are spans of the SPO order, from which they are extracted.
 */
record Layer(List<Long> predicates) {
  static final Layer SPANS = new Layer(List.of());

  boolean hasColumns() {
    return !predicates.isEmpty();
  }

  /** Returns this layer's part of a replica's {@code chunk}, with the same timestamps and end. */
  TransferChunk extractRows(TransferChunk chunk) {
    if (!hasColumns()) {
      return chunk;
    }
    List<TransferChunk.Part> parts = new ArrayList<>();
    for (TransferChunk.Part part : chunk.parts()) {
      for (SegmentEncoder encoder : encodeRows(part)) {
        int rowCount = encoder.getRowCount();
        parts.add(
            new TransferChunk.Part(
                encoder.finish(chunk.retention().watermark()), 0, rowCount, part.loadTimestamp()));
      }
    }
    return new TransferChunk(parts, chunk.end(), chunk.retention());
  }

  private Collection<SegmentEncoder> encodeRows(TransferChunk.Part part) {
    Map<Long, SegmentEncoder> encodersByPredicate = new TreeMap<>();
    Segment segment = new Segment(MemorySegment.ofArray(part.segment()), "exported segment");
    Block block = new Block();
    long[] selectedRows = new long[SegmentFormat.BLOCK_ROW_COUNT + 1];
    long[] key = new long[Rows.KEY_WIDTH];
    for (int row = part.firstRow(); row < part.rowLimit(); ) {
      int firstRow = block.loadRow(segment, row);
      int rowCount = Math.min(SegmentFormat.BLOCK_ROW_COUNT - firstRow, part.rowLimit() - row);
      for (long predicate : predicates) {
        int selectedCount = block.selectRows(1, predicate, firstRow, rowCount, selectedRows);
        if (selectedCount == 0) {
          continue;
        }
        SegmentEncoder encoder =
            encodersByPredicate.computeIfAbsent(predicate, _ -> new SegmentEncoder());
        key[0] = predicate;
        for (int index = 0; index < selectedCount; index++) {
          int selected = (int) selectedRows[index];
          key[1] = block.readValue(0, selected);
          key[2] = block.readValue(2, selected);
          key[3] = block.readValue(3, selected);
          encoder.addVersion(key, block.readValue(Rows.VERSION_COLUMN, selected));
        }
      }
      row += rowCount;
    }
    return encodersByPredicate.values();
  }

  /** Adds the versions of this layer's predicates among {@code quads} to {@code versions}. */
  void addVersions(long[] quads, long position, boolean isRetraction, VersionBatch versions) {
    for (int offset = 0; offset < quads.length; offset += IndexOrder.COLUMN_COUNT) {
      if (predicates.contains(quads[offset + 1])) {
        long[] key = {quads[offset + 1], quads[offset], quads[offset + 2], quads[offset + 3]};
        versions.addVersion(ColumnRead.PSO_ORDER, key, 0, position, isRetraction);
      }
    }
  }
}
