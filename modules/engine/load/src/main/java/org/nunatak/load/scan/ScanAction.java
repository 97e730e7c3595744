package org.nunatak.load.scan;

import org.jspecify.annotations.Nullable;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.storage.key.IndexOrder;

/**
 * What a writer does with each statement of a scanned graph.
 *
 * @param isReplacement see {@link BulkWriter#markReplacement}
 * @param destinationId the graph that gets a copy, if any
 */
public record ScanAction(boolean retracts, boolean isReplacement, @Nullable Long destinationId) {
  public static final ScanAction REPLACE = new ScanAction(true, true, null);

  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  void writeQuads(long[] quads, BulkWriter writer) {
    if (isReplacement) {
      writer.markReplacement();
    }
    if (retracts) {
      writer.retractQuads(quads, quads.length / WIDTH);
    }
    if (destinationId != null) {
      long[] copies = quads.clone();
      for (int cell = WIDTH - 1; cell < copies.length; cell += WIDTH) {
        copies[cell] = destinationId;
      }
      writer.addQuads(copies, copies.length / WIDTH);
    }
  }
}
