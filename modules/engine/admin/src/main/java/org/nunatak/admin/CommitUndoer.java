package org.nunatak.admin;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.read.SegmentReader;
import org.nunatak.storage.read.StoreView;
import org.nunatak.term.TermBatch;

/** Commits the inverse of one commit's net changes, unless a later commit wrote one of them. */
final class CommitUndoer {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  /** {@code conflictPosition} is a later commit that wrote a statement of {@code changes}, or 0. */
  record CheckedChunk(StoreView.VersionChunk changes, long conflictPosition) {}

  private final AdminReads reads;
  private final BulkWriters bulkWriters;
  private final RangeReader.Operation<Long, CheckedChunk> commitRead;

  CommitUndoer(AdminReads reads, BulkWriters bulkWriters) {
    this.reads = reads;
    this.bulkWriters = bulkWriters;
    commitRead =
        reads.registerScan(
            RpcMethod.ofBulk("admin.readCommit", Long.class, CheckedChunk.class),
            (read, spans, position) -> readChunk(read, spans.getFirst(), position));
  }

  /** The snapshot {@code position - 1} must be pinned. */
  UndoReport undoCommit(long position, String user, Deadline deadline) {
    try (Snapshot base = reads.openSnapshot(OptionalLong.empty());
        InverseChanges inverse = new InverseChanges()) {
      scanCommit(position, base, deadline, inverse);
      if (inverse.addedCount + inverse.retractedCount == 0) {
        throw new StoreException(
            StoreException.Code.INVALID_INPUT,
            "no statement changed at timestamp " + reads.toTimestamp(position));
      }
      try {
        return new UndoReport(
            reads.toTimestamp(inverse.commitChanges(base.getTimestamp(), user, deadline)),
            inverse.addedCount,
            inverse.retractedCount);
      } catch (StoreException failure) {
        if (failure.getCode() == StoreException.Code.CONFLICT) {
          // Names the commit after the base snapshot that caused the conflict.
          try (Snapshot current = reads.openSnapshot(OptionalLong.empty())) {
            scanCommit(position, current, deadline, null);
          }
        }
        throw failure;
      }
    }
  }

  /** Throws {@code CONFLICT} if a commit in (position, snapshot] wrote a changed statement. */
  private void scanCommit(
      long position, Snapshot snapshot, Deadline deadline, @Nullable InverseChanges inverse) {
    AdminReads.scanSpan(
        Span.ofAll(Keyspace.SPO),
        remainder -> {
          deadline.checkActive();
          CheckedChunk chunk =
              reads.readFirstRange(commitRead, snapshot.getTimestamp(), remainder, position);
          if (chunk.conflictPosition() != 0) {
            throw createConflict(position, chunk.conflictPosition());
          }
          if (inverse != null) {
            ChangeChunks.decodeChunk(chunk.changes(), IndexOrder.SPO, inverse::invertChange);
          }
          return chunk.changes().end();
        });
  }

  private StoreException createConflict(long position, long conflictPosition) {
    Attribution attribution =
        new AttributionReader(reads.getGateway().getCommitHistory(), conflictPosition)
            .findAttribution(conflictPosition);
    return new StoreException(
        StoreException.Code.CONFLICT,
        "cannot undo commit %d: the later commit %d%s wrote one of its statements"
            .formatted(
                reads.toTimestamp(position),
                reads.toTimestamp(conflictPosition),
                attribution == null
                    ? ""
                    : " (by %s at %s)".formatted(attribution.user(), attribution.formatTime())));
  }

  private static CheckedChunk readChunk(LocalRead read, Span span, long position) {
    StoreView view = read.getView();
    StoreView.VersionChunk changes =
        ChangeChunks.exportChunk(
            view,
            span,
            new ChangeFeed.Window(position - 1, position),
            ChangeSelector.ALL_NET_CHANGES);
    Predicate<long[]> hasLaterVersion =
        view.createChangeTest(position, read.getTimestamp(), List.of());
    for (SegmentReader reader = new SegmentReader(changes.data()); reader.next(); ) {
      if (hasLaterVersion.test(reader.getKey().toArray())) {
        return new CheckedChunk(
            changes, view.getLastChange(IndexOrder.SPO, reader.getKey(), read.getTimestamp()));
      }
    }
    return new CheckedChunk(changes, 0);
  }

  /** Buffers one {@link Transaction}, and moves larger changes to a {@link BulkWriter}. */
  private final class InverseChanges implements AutoCloseable {
    private final LongArrayList adds = new LongArrayList();

    /** Includes the added quads: the add wins, and the retraction detects concurrent writes. */
    private final LongArrayList retractions = new LongArrayList();

    private @Nullable BulkWriter bulkWriter;
    long addedCount;
    long retractedCount;

    void invertChange(ChangeFeed.Change change) {
      long[] quad = change.quad().toArray();
      retractions.addElements(retractions.size(), quad);
      if (change.isRetraction()) {
        adds.addElements(adds.size(), quad);
        addedCount++;
      } else {
        retractedCount++;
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

    long commitChanges(long baseSnapshot, String user, Deadline deadline) {
      if (bulkWriter != null) {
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
      return AdminReads.waitFor(reads.getGateway().commit(transaction, deadline.createDetached()));
    }

    @Override
    public void close() {
      if (bulkWriter != null) {
        bulkWriter.close();
      }
    }
  }
}
