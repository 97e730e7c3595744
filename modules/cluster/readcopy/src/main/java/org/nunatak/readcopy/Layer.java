package org.nunatak.readcopy;

import java.util.ArrayList;
import java.util.List;
import org.nunatak.gateway.context.ColumnRead;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.read.TransferChunk;
import org.nunatak.storage.row.VersionBatch;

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
    ColumnExtractor extractor = new ColumnExtractor(predicates, chunk, parts::add);
    chunk.parts().forEach(extractor::addPart);
    extractor.finishParts();
    return new TransferChunk(parts, chunk.end(), chunk.retention());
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
