package org.nunatak.admin;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.gateway.access.GraphFilter;
import org.nunatak.gateway.change.ChangeCounts;
import org.nunatak.gateway.change.ChangeTally;
import org.nunatak.gateway.change.DryRun;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.scan.GraphTransfers;
import org.nunatak.load.scan.ScanServer;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.load.write.GraphScanner;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;

/** Commits the inverse of one commit's net changes, unless a later commit wrote one of them. */
final class CommitUndoer {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  private final AdminReads reads;
  private final BulkWriters bulkWriters;
  private final ScanServer scanServer;

  /** Ends the reading of a commit that its replicas will read instead. */
  private static final class LargeCommitException extends RuntimeException {}

  CommitUndoer(AdminReads reads, BulkWriters bulkWriters, ScanServer scanServer) {
    this.scanServer = scanServer;
    this.reads = reads;
    this.bulkWriters = bulkWriters;
  }

  /**
   * With {@code dryRun}, nothing is committed. The replicas have a commit that {@code isRetained}.
   */
  ChangeCounts undoCommit(
      long position,
      CommitSource source,
      boolean isRetained,
      String user,
      GraphAccess access,
      @Nullable DryRun dryRun,
      Deadline deadline) {
    try (Snapshot base = reads.openSnapshot(OptionalLong.empty(), deadline);
        InverseChanges inverse = new InverseChanges()) {
      long[] graphIds = findUndoneGraphs(source, access, deadline);
      ChangeTally tally = new ChangeTally();
      GraphTransfers transfers = new GraphTransfers(scanServer);
      boolean mayUseReplicas = isRetained && dryRun == null && transfers.isSupported();
      long conflictPosition;
      try {
        conflictPosition =
            source.findLaterWrite(
                graphIds,
                base.getTimestamp(),
                change -> {
                  if (mayUseReplicas && tally.getChangeCount() == Transaction.QUAD_LIMIT) {
                    throw new LargeCommitException();
                  }
                  tally.addChange(change.quad().fourth(), !change.isRetraction());
                  if (dryRun == null) {
                    inverse.invertChange(change);
                  }
                });
      } catch (LargeCommitException _) {
        transfers.addReversion(
            List.of(Span.ofAll(Keyspace.SPO)),
            new GraphScanner.ChangeSelection(position - 1, graphIds, /* isOneCommit= */ true));
        conflictPosition = 0;
      }
      throwIfConflict(position, source, conflictPosition);
      if (tally.isEmpty()) {
        throw new StoreException(
            StoreException.Code.INVALID_INPUT,
            "no statement changed at timestamp " + reads.toTimestamp(position));
      }
      if (dryRun != null) {
        dryRun.setSnapshot(base.getTimestamp());
        // A conflict could not be reported once the patch has begun, so that takes a second scan.
        if (dryRun.decodesTerms()) {
          var _ =
              source.findLaterWrite(
                  graphIds,
                  base.getTimestamp(),
                  change -> dryRun.addQuads(change.quad().toArray(), !change.isRetraction()));
        }
        return tally.getCounts(base.getTimestamp());
      }
      try {
        if (transfers.isEmpty()) {
          return tally.getCounts(
              inverse.commitChanges(base.getTimestamp(), user, access, deadline));
        }
        try (BulkWriter writer = bulkWriters.createWriter()) {
          writer.setReadableGraphs(access.readable());
          return transfers.commitAlone(writer, base.getTimestamp(), user, deadline);
        }
      } catch (StoreException failure) {
        if (failure.getCode() == StoreException.Code.CONFLICT) {
          // Names the commit that caused the conflict.
          try (Snapshot current = reads.openSnapshot(OptionalLong.empty(), deadline)) {
            throwIfConflict(
                position, source, source.findLaterWrite(graphIds, current.getTimestamp(), _ -> {}));
          }
        }
        throw failure;
      }
    }
  }

  /**
   * Returns the readable graphs that the commit changed, or null for all. Each must be writable.
   */
  private long @Nullable [] findUndoneGraphs(
      CommitSource source, GraphAccess access, Deadline deadline) {
    if (access.writable().includesAll()) {
      return null;
    }
    Map<Long, Key> quadsByGraph = new TreeMap<>();
    source.scanChanges(change -> quadsByGraph.put(change.quad().fourth(), change.quad()));
    long[] quads =
        GraphFilter.create(access.readable(), reads.getGateway().getTermResolver(), deadline)
            .selectQuads(
                quadsByGraph.values().stream()
                    .flatMapToLong(quad -> Arrays.stream(quad.toArray()))
                    .toArray());
    access.createWriteCheck(reads.getGateway().getDictionary()).accept(quads, quads.length / WIDTH);
    return IntStream.rangeClosed(1, quads.length / WIDTH)
        .mapToLong(count -> quads[count * WIDTH - 1])
        .toArray();
  }

  private void throwIfConflict(long position, CommitSource source, long conflictPosition) {
    if (conflictPosition == 0) {
      return;
    }
    Attribution attribution = source.findAttribution(conflictPosition);
    throw new StoreException(
        StoreException.Code.CONFLICT,
        "cannot undo commit %d: the later commit %d%s wrote one of its statements"
            .formatted(
                reads.toTimestamp(position),
                reads.toTimestamp(conflictPosition),
                attribution == null
                    ? ""
                    : " (by %s at %s)".formatted(attribution.user(), attribution.formatTime())));
  }

  /** Buffers one {@link Transaction}, and moves larger changes to a {@link BulkWriter}. */
  private final class InverseChanges implements AutoCloseable {
    private final LongArrayList adds = new LongArrayList();

    /** Includes the added quads: the add wins, and the retraction detects concurrent writes. */
    private final LongArrayList retractions = new LongArrayList();

    private @Nullable BulkWriter bulkWriter;

    void invertChange(ChangeFeed.Change change) {
      long[] quad = change.quad().toArray();
      retractions.addElements(retractions.size(), quad);
      if (change.isRetraction()) {
        adds.addElements(adds.size(), quad);
      }
      if (adds.size() + retractions.size() > Transaction.QUAD_LIMIT * WIDTH) {
        flushToBulkWriter();
      }
    }

    private BulkWriter flushToBulkWriter() {
      if (bulkWriter == null) {
        bulkWriter = bulkWriters.createWriter();
      }
      bulkWriter.addQuads(adds.elements(), adds.size() / WIDTH);
      bulkWriter.retractQuads(retractions.elements(), retractions.size() / WIDTH);
      adds.clear();
      retractions.clear();
      return bulkWriter;
    }

    long commitChanges(long baseSnapshot, String user, GraphAccess access, Deadline deadline) {
      if (bulkWriter != null) {
        bulkWriter.setReadableGraphs(access.readable());
        return flushToBulkWriter().commit(baseSnapshot, null, user, deadline);
      }
      Transaction transaction =
          new Transaction(
              null,
              user,
              baseSnapshot,
              adds.toLongArray(),
              retractions.toLongArray(),
              TermBatch.EMPTY);
      deadline.beginCommit();
      return AdminReads.waitFor(
          bulkWriters
              .getShapes()
              .commitTransaction(transaction, null, access.readable(), deadline.createDetached()));
    }

    @Override
    public void close() {
      if (bulkWriter != null) {
        bulkWriter.close();
      }
    }
  }
}
