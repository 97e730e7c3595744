package org.nunatak.admin.backup;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.OptionalLong;
import org.nunatak.admin.AdminReads;
import org.nunatak.admin.GraphSelection;
import org.nunatak.admin.StatementReader;
import org.nunatak.admin.TermReader;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.GraphScanner;
import org.nunatak.protocol.GraphScope;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;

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

  GraphRestorer(
      AdminReads reads,
      TermReader termReader,
      GraphSelection graphs,
      BulkWriter writer,
      long[] graphIds) {
    this.reads = reads;
    this.termReader = termReader;
    this.graphs = graphs;
    this.writer = writer;
    this.graphIds = graphIds;
    statementCounts = new long[graphIds.length];
  }

  void addFrame(BackupFrame frame) {
    if (frame instanceof BackupFrame.Statements(byte[] segment)) {
      long[] quads = selectGraphs(StatementReader.decodeQuads(segment), graphIds, statementCounts);
      writer.addQuads(quads, quads.length / WIDTH);
    }
  }

  long getStatementCount() {
    return Arrays.stream(statementCounts).sum();
  }

  /** Commits the statements of all frames so far. */
  RestoreReport replaceGraphs(
      BackupFrame.EndRestore contents, GraphScanner scanner, String user, Deadline deadline) {
    if (!termReader.hasPrefixes(contents.termDigests(), deadline)) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "the backup has other term IDs than this cluster; restore it into a new cluster, export the graph and load it");
    }
    int emptyIndex = Longs.indexOf(statementCounts, 0);
    if (emptyIndex >= 0) {
      throw graphs.createEmptyGraphError(emptyIndex, " in the backup; to empty it, use CLEAR");
    }
    try (Snapshot base = reads.openSnapshot(OptionalLong.empty())) {
      writer.markReplacement();
      writer.setReadableGraphs(GraphScope.ALL);
      scanner.scanGraphs(
          Arrays.stream(graphIds).sorted().toArray(),
          base.getTimestamp(),
          quads -> {
            deadline.checkActive();
            writer.retractQuads(quads, quads.length / WIDTH);
          });
      return new RestoreReport(
          reads.toTimestamp(writer.commit(base.getTimestamp(), null, user, deadline)),
          getStatementCount(),
          contents.getTermCount());
    }
  }

  /** Returns the quads of {@code graphIds}, and counts them by graph. Overwrites {@code quads}. */
  static long[] selectGraphs(long[] quads, long[] graphIds, long[] statementCounts) {
    int length = 0;
    for (int offset = 0; offset < quads.length; offset += WIDTH) {
      int graphIndex = Longs.indexOf(graphIds, quads[offset + WIDTH - 1]);
      if (graphIndex >= 0) {
        statementCounts[graphIndex]++;
        System.arraycopy(quads, offset, quads, length, WIDTH);
        length += WIDTH;
      }
    }
    return Arrays.copyOf(quads, length);
  }
}
