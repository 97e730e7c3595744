package org.nunatak.admin;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.access.GraphAccess;
import org.nunatak.gateway.access.GraphFilter;
import org.nunatak.gateway.change.ChangeCounts;
import org.nunatak.gateway.change.ChangeTally;
import org.nunatak.gateway.change.DryRun;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.BulkWriters;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.SegmentReader;
import org.nunatak.storage.read.StoreView;
import org.nunatak.term.TermBatch;

/** Commits the inverse of one commit's net changes, unless a later commit wrote one of them. */
final class CommitUndoer {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  /**
   * {@code conflictPosition} is the last later commit that wrote a statement of {@code changes}, or
   * 0.
   */
  record CheckedChunk(StoreView.VersionChunk changes, long conflictPosition) {}

  /** {@code graphIds} ascend; null selects all graphs. */
  record Request(long position, long @Nullable [] graphIds) {}

  private final AdminReads reads;
  private final BulkWriters bulkWriters;
  private final RangeReader.Operation<Request, CheckedChunk> commitRead;

  CommitUndoer(AdminReads reads, BulkWriters bulkWriters) {
    this.reads = reads;
    this.bulkWriters = bulkWriters;
    commitRead =
        reads.registerScan(
            RpcMethod.ofBulk("admin.readCommit", Request.class, CheckedChunk.class),
            (read, spans, request) -> readChunk(read, spans.getFirst(), request));
  }

  /**
   * The snapshot {@code position - 1} must be pinned. With {@code dryRun}, nothing is committed.
   */
  ChangeCounts undoCommit(
      long position, String user, GraphAccess access, @Nullable DryRun dryRun, Deadline deadline) {
    try (Snapshot base = reads.openSnapshot(OptionalLong.empty(), deadline);
        InverseChanges inverse = new InverseChanges()) {
      Request request = new Request(position, findUndoneGraphs(position, access, deadline));
      ChangeTally tally = new ChangeTally();
      scanCommit(
          request,
          base,
          deadline,
          change -> {
            tally.addChange(change.quad().fourth(), !change.isRetraction());
            if (dryRun == null) {
              inverse.invertChange(change);
            }
          });
      if (tally.isEmpty()) {
        throw new StoreException(
            StoreException.Code.INVALID_INPUT,
            "no statement changed at timestamp " + reads.toTimestamp(position));
      }
      if (dryRun != null) {
        dryRun.setSnapshot(base.getTimestamp());
        // A conflict could not be reported once the patch has begun, so that takes a second scan.
        if (dryRun.decodesTerms()) {
          scanCommit(
              request,
              base,
              deadline,
              change -> dryRun.addQuads(change.quad().toArray(), !change.isRetraction()));
        }
        return tally.getCounts(base.getTimestamp());
      }
      try {
        return tally.getCounts(inverse.commitChanges(base.getTimestamp(), user, access, deadline));
      } catch (StoreException failure) {
        if (failure.getCode() == StoreException.Code.CONFLICT) {
          // Names the commit after the base snapshot that caused the conflict.
          try (Snapshot current = reads.openSnapshot(OptionalLong.empty(), deadline)) {
            scanCommit(request, current, deadline, _ -> {});
          }
        }
        throw failure;
      }
    }
  }

  /**
   * Returns the readable graphs that the commit changed, or null for all. Each must be writable.
   */
  private long @Nullable [] findUndoneGraphs(long position, GraphAccess access, Deadline deadline) {
    if (access.writable().includesAll()) {
      return null;
    }
    Map<Long, Key> quadsByGraph = new TreeMap<>();
    AdminReads.scanSpan(
        Span.ofAll(Keyspace.SPO),
        remainder -> {
          StoreView.VersionChunk changes =
              reads
                  .readFirstRange(
                      commitRead, position, remainder, new Request(position, null), deadline)
                  .changes();
          ChangeChunks.decodeChunk(
              changes,
              IndexOrder.SPO,
              change -> quadsByGraph.put(change.quad().fourth(), change.quad()));
          return changes.end();
        });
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

  /**
   * Throws {@code CONFLICT} if a commit in (position, snapshot] wrote a changed statement. It names
   * the last one, because the first in key order would reveal the order of term IDs.
   */
  private void scanCommit(
      Request request, Snapshot snapshot, Deadline deadline, Consumer<ChangeFeed.Change> consumer) {
    long[] conflictPosition = {0};
    AdminReads.scanSpan(
        Span.ofAll(Keyspace.SPO),
        remainder -> {
          CheckedChunk chunk =
              reads.readFirstRange(
                  commitRead, snapshot.getTimestamp(), remainder, request, deadline);
          conflictPosition[0] = Math.max(conflictPosition[0], chunk.conflictPosition());
          if (conflictPosition[0] == 0) {
            ChangeChunks.decodeChunk(chunk.changes(), IndexOrder.SPO, consumer);
          }
          return chunk.changes().end();
        });
    if (conflictPosition[0] != 0) {
      throw createConflict(request.position(), conflictPosition[0], deadline);
    }
  }

  private StoreException createConflict(long position, long conflictPosition, Deadline deadline) {
    Attribution attribution =
        new AttributionReader(reads.getGateway().getCommitHistory(), conflictPosition, deadline)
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

  private static CheckedChunk readChunk(LocalRead read, Span span, Request request) {
    long position = request.position();
    StoreView view = read.getView();
    StoreView.VersionChunk changes =
        ChangeChunks.exportChunk(
            view,
            span,
            new ChangeFeed.Window(position - 1, position),
            new ChangeSelector(PatternSet.WILDCARD, PatternSet.WILDCARD, request.graphIds(), true));
    Predicate<long[]> hasLaterVersion =
        view.createChangeTest(position, read.getTimestamp(), List.of());
    long conflictPosition = 0;
    for (SegmentReader reader = new SegmentReader(changes.data()); reader.next(); ) {
      if (hasLaterVersion.test(reader.getKey().toArray())) {
        conflictPosition =
            Math.max(
                conflictPosition,
                view.getLastChange(IndexOrder.SPO, reader.getKey(), read.getTimestamp()));
      }
    }
    return new CheckedChunk(changes, conflictPosition);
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
