package org.nunatak.admin;

import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.gateway.change.ChangeCounts;
import org.nunatak.gateway.change.DryRun;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.scan.ScanServer;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/**
 * Returns graphs to an earlier state as a new commit, or as a dry run. Methods block and are
 * thread-safe.
 */
public final class UndoService {
  private final AdminReads reads;
  private final BulkWriters bulkWriters;
  private final SnapshotReverter reverter;
  private final HistoryService history;
  private final ChangeFeed feed;
  private final RetainedCommits retainedCommits;
  private final CommitUndoer undoer;

  UndoService(
      AdminReads reads,
      DifferenceReader differenceReader,
      HistoryService history,
      ChangeFeed feed,
      BulkWriters bulkWriters,
      ScanServer scanServer) {
    this.history = history;
    this.feed = feed;
    retainedCommits = new RetainedCommits(reads);
    this.reads = reads;
    this.bulkWriters = bulkWriters;
    reverter = new SnapshotReverter(reads, differenceReader, scanServer);
    undoer = new CommitUndoer(reads, bulkWriters, scanServer);
  }

  /**
   * Inverts the net changes of the commit at {@code position} to the readable graphs.
   *
   * @throws StoreException {@code CONFLICT} if a later commit wrote one of those statements
   */
  public ChangeCounts undoCommit(
      long position, String user, GraphAccess access, @Nullable DryRun dryRun, Deadline deadline) {
    return history.readHistory(
        OptionalLong.of(position - 1),
        OptionalLong.of(position),
        deadline,
        () -> dryRun == null || !dryRun.decodesTerms(),
        view -> {
          ArchivedHistory archive = view.archive();
          CommitSource source =
              archive == null
                  ? retainedCommits.openCommit(position, deadline)
                  : new ArchivedCommit(position, archive, reads, feed, deadline);
          return undoer.undoCommit(
              position, source, archive == null, user, access, dryRun, deadline);
        });
  }

  /** A null {@code graphs} selects all readable ones. */
  public ChangeCounts revertToSnapshot(
      long timestamp,
      @Nullable GraphSelection graphs,
      String user,
      GraphAccess access,
      @Nullable DryRun dryRun,
      Deadline deadline) {
    if (graphs != null) {
      graphs.checkWritable(access);
    }
    try (Snapshot target = reads.openSnapshot(OptionalLong.of(timestamp), deadline);
        Snapshot base = reads.openSnapshot(OptionalLong.empty(), deadline);
        BulkWriter writer = bulkWriters.createWriter()) {
      long[] graphIds = graphs == null ? null : findRevertedGraphIds(graphs, access, base);
      return reverter.revertStatements(
          new SnapshotReverter.Request(target.getTimestamp(), graphIds),
          base.getTimestamp(),
          writer,
          user,
          access,
          dryRun,
          deadline);
    }
  }

  private long[] findGraphIds(GraphSelection graphs, Snapshot snapshot) {
    return graphs.findGraphIds(reads.getGateway().getDictionary(), snapshot.getTimestamp());
  }

  /**
   * The error for an unknown IRI would tell a restricted user whether a hidden graph mentions it.
   */
  private long[] findRevertedGraphIds(
      GraphSelection graphs, GraphAccess access, Snapshot snapshot) {
    return access.readable().includesAll()
        ? Arrays.stream(findGraphIds(graphs, snapshot)).sorted().toArray()
        : graphs.findKnownGraphIds(reads.getGateway().getDictionary(), snapshot.getTimestamp());
  }
}
