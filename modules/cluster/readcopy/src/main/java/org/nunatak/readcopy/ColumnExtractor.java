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

/**
 * Encodes the rows of some predicates in ascending parts of SPO chunks by predicate and subject.
 */
final class ColumnExtractor {
  /** Reading one row takes as long as decoding this many in sequence. */
  private static final int DECODED_ROWS_PER_READ = 8;

  private static final int[] OTHER_COLUMNS = {0, 2, 3, Rows.VERSION_COLUMN};

  private final long watermark;
  private final long loadTimestamp;
  private final Consumer<TransferChunk.Part> output;

  /** Sparse, because most lookups miss. */
  private final Long2IntOpenHashMap indexesByPredicate;

  private final @Nullable SegmentEncoder[] encoders;
  private final Block block = new Block();
  private final long[][] columns = new long[Rows.VERSION_COLUMN + 1][SegmentFormat.BLOCK_ROW_COUNT];
  private final int[] matchOffsets = new int[SegmentFormat.BLOCK_ROW_COUNT];
  private final long[] key = new long[Rows.KEY_WIDTH];
  private Key lastKey = Key.MIN;
  private long extractedRowCount;

  ColumnExtractor(
      List<Long> predicates,
      long watermark,
      long loadTimestamp,
      Consumer<TransferChunk.Part> output) {
    this.watermark = watermark;
    this.loadTimestamp = loadTimestamp;
    this.output = output;
    encoders = new SegmentEncoder[predicates.size()];
    indexesByPredicate = new Long2IntOpenHashMap(predicates.size(), 1f / 16);
    indexesByPredicate.defaultReturnValue(-1);
    for (long predicate : predicates) {
      indexesByPredicate.put(predicate, indexesByPredicate.size());
    }
  }

  boolean canAddPart(TransferChunk.Part part) {
    return part.loadTimestamp() == loadTimestamp
        && openSegment(part).getKey(part.firstRow()).compareTo(lastKey) > 0;
  }

  long getExtractedRowCount() {
    return extractedRowCount;
  }

  /** Parts share their output segments, because each segment becomes a mapped file. */
  void addPart(TransferChunk.Part part) {
    Segment segment = openSegment(part);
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

  private static Segment openSegment(TransferChunk.Part part) {
    return new Segment(MemorySegment.ofArray(part.segment()), "exported segment");
  }

  private void addRows(int firstRow, int rowCount) {
    block.decodeColumn(1, firstRow, rowCount, columns[1], 0);
    int matchCount = 0;
    for (int offset = 0; offset < rowCount; offset++) {
      if (indexesByPredicate.containsKey(columns[1][offset])) {
        matchOffsets[matchCount++] = offset;
      }
    }
    for (int column : OTHER_COLUMNS) {
      if (matchCount * DECODED_ROWS_PER_READ >= rowCount) {
        block.decodeColumn(column, firstRow, rowCount, columns[column], 0);
      } else {
        for (int match = 0; match < matchCount; match++) {
          int offset = matchOffsets[match];
          columns[column][offset] = block.readValue(column, firstRow + offset);
        }
      }
    }
    for (int match = 0; match < matchCount; match++) {
      addRow(matchOffsets[match]);
    }
    extractedRowCount += matchCount;
  }

  private void addRow(int offset) {
    long predicate = columns[1][offset];
    int index = indexesByPredicate.get(predicate);
    SegmentEncoder encoder = encoders[index];
    if (encoder == null) {
      encoder = new SegmentEncoder();
      encoders[index] = encoder;
    }
    key[0] = predicate;
    key[1] = columns[0][offset];
    key[2] = columns[2][offset];
    key[3] = columns[3][offset];
    encoder.addVersion(key, columns[Rows.VERSION_COLUMN][offset]);
    if (encoder.getRowCount() >= SegmentEncoder.TARGET_ROW_COUNT) {
      finishPart(index);
    }
  }

  private void finishPart(int index) {
    SegmentEncoder encoder = encoders[index];
    if (encoder != null) {
      int rowCount = encoder.getRowCount();
      output.accept(new TransferChunk.Part(encoder.finish(watermark), 0, rowCount, loadTimestamp));
      encoders[index] = null;
    }
  }
}
