package org.nunatak.admin;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.OptionalLong;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.GraphScanner;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;

/**
 * Replaces graphs of a serving cluster by their contents in one backup. A backup holds term IDs, so
 * the cluster must have each of its terms under the same ID, which this class verifies.
 */
final class GraphRestorer {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  private final AdminReads reads;
  private final TermReader termReader;
  private final GraphSelection graphs;
  private final BulkWriter writer;
  private final long[] graphIds;
  private final long[] statementCounts;
  private final long termSnapshot;
  private final long[] termCounts;

  /** {@code termSnapshot} must stay pinned. */
  GraphRestorer(
      AdminReads reads,
      TermReader termReader,
      GraphSelection graphs,
      BulkWriter writer,
      long termSnapshot) {
    this.reads = reads;
    this.termReader = termReader;
    this.graphs = graphs;
    this.writer = writer;
    this.termSnapshot = termSnapshot;
    graphIds = graphs.findGraphIds(reads.getGateway().getDictionary(), termSnapshot);
    statementCounts = new long[graphIds.length];
    termCounts = termReader.countTerms(termSnapshot);
  }

  RestoreReport restoreGraphs(InputStream input, GraphScanner scanner, String user)
      throws IOException {
    BackupManifest manifest = RestoreStream.readContents(input, this::checkTerms, this::addQuads);
    int emptyIndex = Longs.indexOf(statementCounts, 0);
    if (emptyIndex >= 0) {
      throw graphs.createEmptyGraphError(emptyIndex, " in the backup; to empty it, use CLEAR");
    }
    try (Snapshot base = reads.openSnapshot(OptionalLong.empty())) {
      writer.markReplacement();
      scanner.scanGraphs(
          Arrays.stream(graphIds).sorted().toArray(),
          base.getTimestamp(),
          quads -> writer.retractQuads(quads, quads.length / WIDTH));
      return new RestoreReport(
          writer.commit(base.getTimestamp(), null, user),
          Arrays.stream(statementCounts).sum(),
          manifest.getTermCount());
    }
  }

  private void addQuads(long[] quads) {
    int length = 0;
    for (int offset = 0; offset < quads.length; offset += WIDTH) {
      int graphIndex = Longs.indexOf(graphIds, quads[offset + WIDTH - 1]);
      if (graphIndex >= 0) {
        statementCounts[graphIndex]++;
        System.arraycopy(quads, offset, quads, length, WIDTH);
        length += WIDTH;
      }
    }
    writer.addQuads(quads, length / WIDTH);
  }

  private void checkTerms(BackupFrame.Terms frame) {
    TermBatch expected = frame.terms();
    long endIndex = frame.firstIndex() + expected.getCount();
    boolean isEqual = endIndex <= termCounts[frame.shard()];
    for (int index = 0; isEqual && index < expected.getCount(); ) {
      TermBatch stored =
          termReader.readTerms(termSnapshot, frame.shard(), frame.firstIndex() + index, endIndex);
      for (int storedIndex = 0; storedIndex < stored.getCount(); storedIndex++, index++) {
        isEqual &=
            Arrays.equals(
                stored.data(),
                stored.getStart(storedIndex),
                stored.getStart(storedIndex + 1),
                expected.data(),
                expected.getStart(index),
                expected.getStart(index + 1));
      }
    }
    if (!isEqual) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "the backup has other term IDs than this cluster; restore it into a new cluster, export the graph and load it");
    }
  }
}
