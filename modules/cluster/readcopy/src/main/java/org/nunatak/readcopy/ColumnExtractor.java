package org.nunatak.readcopy;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.TransferChunk;
import org.nunatak.storage.row.Rows;
import org.nunatak.storage.segment.Block;
import org.nunatak.storage.segment.Segment;
import org.nunatak.storage.segment.SegmentEncoder;
import org.nunatak.storage.segment.SegmentFormat;

/** Encodes the rows of some predicates in the parts of one SPO chunk by predicate and subject. */
final class ColumnExtractor {
  private final TransferChunk chunk;
  private final Consumer<TransferChunk.Part> output;

  /** Sparse, because most lookups miss. */
  private final Long2IntOpenHashMap indexesByPredicate;

  private final @Nullable SegmentEncoder[] encoders;
  private final Block block = new Block();
  private final long[] rowPredicates = new long[SegmentFormat.BLOCK_ROW_COUNT];
  private final long[] key = new long[Rows.KEY_WIDTH];
  private Key lastKey = Key.MIN;
  private long loadTimestamp;

  ColumnExtractor(List<Long> predicates, TransferChunk chunk, Consumer<TransferChunk.Part> output) {
    this.chunk = chunk;
    this.output = output;
    encoders = new SegmentEncoder[predicates.size()];
    indexesByPredicate = new Long2IntOpenHashMap(predicates.size(), 1f / 16);
    indexesByPredicate.defaultReturnValue(-1);
    for (long predicate : predicates) {
      indexesByPredicate.put(predicate, indexesByPredicate.size());
    }
  }

  /** Consecutive parts share their segments, because each segment becomes a file. */
  void addPart(TransferChunk.Part part) {
    Segment segment = new Segment(MemorySegment.ofArray(part.segment()), "exported segment");
    if (part.loadTimestamp() != loadTimestamp
        || segment.getKey(part.firstRow()).compareTo(lastKey) <= 0) {
      finishParts();
    }
    loadTimestamp = part.loadTimestamp();
    lastKey = segment.getKey(part.rowLimit() - 1);
    for (int row = part.firstRow(); row < part.rowLimit(); ) {
      int firstRow = block.loadRow(segment, row);
      int rowCount = Math.min(SegmentFormat.BLOCK_ROW_COUNT - firstRow, part.rowLimit() - row);
      addRows(firstRow, rowCount);
      row += rowCount;
    }
  }

  void finishParts() {
    for (int index = 0; index < encoders.length; index++) {
      finishPart(index);
    }
  }

  private void addRows(int firstRow, int rowCount) {
    block.decodeColumn(1, firstRow, rowCount, rowPredicates, 0);
    for (int offset = 0; offset < rowCount; offset++) {
      int index = indexesByPredicate.get(rowPredicates[offset]);
      if (index >= 0) {
        addRow(index, rowPredicates[offset], firstRow + offset);
      }
    }
  }

  private void addRow(int index, long predicate, int row) {
    SegmentEncoder encoder = encoders[index];
    if (encoder == null) {
      encoder = new SegmentEncoder();
      encoders[index] = encoder;
    }
    key[0] = predicate;
    key[1] = block.readValue(0, row);
    key[2] = block.readValue(2, row);
    key[3] = block.readValue(3, row);
    encoder.addVersion(key, block.readValue(Rows.VERSION_COLUMN, row));
    if (encoder.getRowCount() >= SegmentEncoder.TARGET_ROW_COUNT) {
      finishPart(index);
    }
  }

  private void finishPart(int index) {
    SegmentEncoder encoder = encoders[index];
    if (encoder != null) {
      int rowCount = encoder.getRowCount();
      output.accept(
          new TransferChunk.Part(
              encoder.finish(chunk.retention().watermark()), 0, rowCount, loadTimestamp));
      encoders[index] = null;
    }
  }
}
