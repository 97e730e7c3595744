package org.nunatak.admin.backup;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.OptionalLong;
import org.apache.jena.graph.NodeFactory;
import org.nunatak.admin.AdminReads;
import org.nunatak.admin.AdminService;
import org.nunatak.admin.GraphSelection;
import org.nunatak.admin.StatementReader;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.dictionary.RequestDictionary;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.load.write.GraphScanner;
import org.nunatak.load.write.ReplicaDiskSpace;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.SizeLimit;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.TermIds;

/**
 * Replaces graphs of a serving cluster by their contents in one backup. A backup holds term IDs, so
 * it translates those of the {@link DivergentTerms} to the IDs of the cluster.
 */
final class GraphRestorer implements AutoCloseable {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;
  private static final long NO_ID = -1;

  private final AdminReads reads;
  private final GraphSelection graphs;
  private final Deadline deadline;
  private final BulkWriter writer;
  private final DivergentTerms divergentTerms;
  private final TermBatch graphNames;

  /** The backup's ID of each selected graph, or {@link #NO_ID}. */
  private final long[] graphIds;

  private final long[] statementCounts;
  private boolean hasCurrentGraphIds;

  GraphRestorer(
      AdminService admin, BulkWriters bulkWriters, GraphSelection graphs, Deadline deadline) {
    reads = admin.getReads();
    this.graphs = graphs;
    this.deadline = deadline;
    graphNames =
        TermBatch.fromNodes(graphs.graphIris().stream().map(NodeFactory::createURI).toList());
    graphIds = new long[graphNames.getCount() + (graphs.includesDefaultGraph() ? 1 : 0)];
    Arrays.setAll(
        graphIds, index -> index < graphNames.getCount() ? NO_ID : IndexOrder.DEFAULT_GRAPH);
    statementCounts = new long[graphIds.length];
    divergentTerms = new DivergentTerms(admin.getTermReader(), bulkWriters, deadline);
    writer = bulkWriters.createWriter();
  }

  BulkWriter getWriter() {
    return writer;
  }

  /**
   * Takes each term before the statements that have it. The terms may be omitted if the cluster has
   * all of them under the same IDs.
   */
  void addFrame(BackupFrame frame) {
    switch (frame) {
      case BackupFrame.Terms terms -> {
        divergentTerms.addFrame(terms);
        hasCurrentGraphIds = false;
      }
      case BackupFrame.Statements(byte[] segment) -> {
        long[] allQuads = StatementReader.decodeQuads(segment);
        findGraphIds(allQuads);
        long[] quads = translateIds(selectGraphs(allQuads, graphIds, statementCounts));
        writer.addQuads(quads, quads.length / WIDTH);
      }
      case BackupFrame.EndRestore end -> divergentTerms.checkComplete(end.termDigests());
      default -> {}
    }
  }

  long getStatementCount() {
    return Arrays.stream(statementCounts).sum();
  }

  /** Commits the statements of all frames so far. */
  RestoreReport replaceGraphs(BackupFrame.EndRestore contents, GraphScanner scanner, String user) {
    int emptyIndex = Longs.indexOf(statementCounts, 0);
    if (emptyIndex >= 0) {
      throw graphs.createEmptyGraphError(emptyIndex, " in the backup; to empty it, use CLEAR");
    }
    try (Snapshot base = reads.openSnapshot(OptionalLong.empty())) {
      writer.markReplacement();
      writer.setReadableGraphs(GraphScope.ALL);
      scanner.scanGraphs(
          Arrays.stream(translateIds(graphIds)).sorted().toArray(),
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

  @Override
  public void close() {
    try (divergentTerms) {
      writer.close();
    }
  }

  /** Sets the IDs of the selected graphs among those of {@code quads}. */
  private void findGraphIds(long[] quads) {
    if (!hasCurrentGraphIds) {
      Gateway gateway = reads.getGateway();
      long[] ids =
          gateway
              .getDictionary()
              .findIds(graphNames, gateway.getLeaderTracker().getCommittedPosition());
      for (int index = 0; index < ids.length; index++) {
        if (ids[index] != TermIds.UNBOUND && !divergentTerms.containsId(ids[index])) {
          graphIds[index] = ids[index];
        } else if (statementCounts[index] == 0) {
          graphIds[index] = NO_ID;
        }
      }
      hasCurrentGraphIds = true;
    }
    LongSet checkedIds = new LongOpenHashSet();
    TermBatchBuilder name = new TermBatchBuilder();
    for (int offset = WIDTH - 1; offset < quads.length; offset += WIDTH) {
      long graphId = quads[offset];
      if (divergentTerms.containsId(graphId) && checkedIds.add(graphId)) {
        name.clear();
        divergentTerms.addTerm(name, graphId);
        for (int index = 0; index < graphNames.getCount(); index++) {
          if (graphNames.isEqual(index, name.buildView(), 0)) {
            graphIds[index] = graphId;
          }
        }
      }
    }
  }

  /** Returns the cluster's IDs for those of the backup, and mints the terms that it lacks. */
  private long[] translateIds(long[] ids) {
    long[] divergentIds =
        Arrays.stream(ids).filter(divergentTerms::containsId).distinct().toArray();
    Long2LongMap clusterIds = new Long2LongOpenHashMap();
    for (int start = 0, end = 0; start < divergentIds.length; start = end) {
      TermBatchBuilder terms = new TermBatchBuilder();
      while (end < divergentIds.length
          && terms.getSizeInBytes() < SizeLimit.INTERN_BATCH.getValue()) {
        divergentTerms.addTerm(terms, divergentIds[end++]);
      }
      long[] internedIds = internTerms(terms.buildView());
      for (int index = start; index < end; index++) {
        clusterIds.put(divergentIds[index], internedIds[index - start]);
      }
    }
    return Arrays.stream(ids).map(id -> clusterIds.getOrDefault(id, id)).toArray();
  }

  private long[] internTerms(TermBatch terms) {
    Gateway gateway = reads.getGateway();
    deadline.checkActive();
    ReplicaDiskSpace.checkReserve(gateway);
    TermDictionary dictionary = new RequestDictionary(gateway.getTermResolver(), deadline);
    return gateway
        .getRetrier()
        .retryBlocking(RetryPolicy.BULK, () -> dictionary.internTerms(terms));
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
