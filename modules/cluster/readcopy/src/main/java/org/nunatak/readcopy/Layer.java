package org.nunatak.readcopy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.context.ColumnRead;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.TransferChunk;
import org.nunatak.storage.row.VersionBatch;

/**
 * Copied statements that are fetched together and share their gaps. {@link #SPANS} holds keys as
 * the replicas do. Any other layer holds the statements of {@code predicates} by predicate and
 * subject; its gaps are spans of the SPO order, from which they are extracted.
 */
record Layer(List<Long> predicates) {
  static final Layer SPANS = new Layer(List.of());

  private static final int MAX_JOINED_CHUNK_COUNT = 8;

  /** About 5 MB. */
  private static final long JOINED_ROW_LIMIT = 1 << 20;

  boolean hasColumns() {
    return !predicates.isEmpty();
  }

  /** Returns this layer's part of a replica's {@code chunk}, with the same timestamps and end. */
  TransferChunk extractRows(TransferChunk chunk) {
    return extractRows(chunk, _ -> null);
  }

  /**
   * Also includes the following chunks while the result is small.
   *
   * @param readChunk returns the chunk of the same view that starts at a key, or null at the end
   */
  TransferChunk extractRows(
      TransferChunk firstChunk, Function<Key, @Nullable TransferChunk> readChunk) {
    if (!hasColumns()) {
      return firstChunk;
    }
    List<TransferChunk.Part> parts = new ArrayList<>();
    List<ColumnExtractor> extractors = new ArrayList<>();
    long watermark = firstChunk.retention().watermark();
    Key end = firstChunk.end();
    TransferChunk chunk = firstChunk;
    for (int chunkCount = 1; chunk != null; chunkCount++) {
      for (TransferChunk.Part part : chunk.parts()) {
        ColumnExtractor extractor =
            extractors.stream().filter(other -> other.canAddPart(part)).findFirst().orElse(null);
        if (extractor == null) {
          extractor = new ColumnExtractor(predicates, watermark, part.loadTimestamp(), parts::add);
          extractors.add(extractor);
        }
        extractor.addPart(part);
      }
      end = chunk.end();
      long rowCount = extractors.stream().mapToLong(ColumnExtractor::getExtractedRowCount).sum();
      chunk =
          chunkCount < MAX_JOINED_CHUNK_COUNT && rowCount < JOINED_ROW_LIMIT
              ? readChunk.apply(end)
              : null;
    }
    extractors.forEach(ColumnExtractor::finishParts);
    return new TransferChunk(parts, end, firstChunk.retention());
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
