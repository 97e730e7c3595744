package org.nunatak.admin;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.gateway.snapshot.TimelineService;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.ReplicaDiskSpace;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.TermShards;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.SizeLimit;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/**
 * Restores one backup stream into an empty cluster. It mints the terms of each shard in their
 * original order, which gives them their original IDs, and then commits all statements at once.
 */
final class BackupRestorer {

  /** A batch within these limits is minted as one log record, and so in order. */
  private static final int BATCH_TERM_LIMIT = 2048;

  private static final int BATCH_BYTE_LIMIT = 256 << 10;
  private static final int PENDING_FRAME_LIMIT = 32;

  /** A term is copied several times while it is minted. A larger frame is minted by itself. */
  private static final long PENDING_BYTE_LIMIT = SizeLimit.RESTORE_BATCH.getValue();

  private record PendingMint(CompletableFuture<Void> result, int byteCount) {}

  private final AdminReads reads;
  private final StatementReader statementReader;

  private final List<CompletableFuture<Void>> lastMintByShard =
      new ArrayList<>(
          Collections.nCopies(TermIds.SHARD_COUNT, CompletableFuture.completedFuture(null)));
  private final Queue<PendingMint> pendingMints = new ArrayDeque<>();

  private long pendingByteCount;
  private long statementCount;

  BackupRestorer(AdminReads reads, StatementReader statementReader) {
    this.reads = reads;
    this.statementReader = statementReader;
  }

  RestoreReport restoreBackup(
      InputStream input, long backupTimestamp, BulkWriter writer, String user, Deadline deadline)
      throws IOException {
    long baseSnapshot = checkEmpty();
    TimelineService timelines = reads.getGateway().getTimelines();
    AdminReads.waitFor(timelines.beginTimeline(backupTimestamp));
    BackupContents contents =
        RestoreStream.readContents(
            new ProxyInputStream(input) {
              // The next frame may be as large as a pending one.
              @Override
              protected void beforeRead(int byteCount) {
                awaitMintCapacity(0);
              }
            },
            reads.getNodeCount(),
            this::mintTerms,
            quads -> {
              writer.addQuads(quads, quads.length / IndexOrder.COLUMN_COUNT);
              statementCount += quads.length / IndexOrder.COLUMN_COUNT;
            });
    pendingMints.forEach(mint -> AdminReads.waitFor(mint.result()));
    checkEmpty();
    if (contents.manifest().snapshot() > backupTimestamp) {
      AdminReads.waitFor(timelines.beginTimeline(contents.manifest().snapshot()));
    }
    return new RestoreReport(
        timelines.toTimestamp(writer.commit(baseSnapshot, null, user, deadline)),
        statementCount,
        contents.manifest().getTermCount());
  }

  /** Returns the current snapshot, or fails if it has statements. */
  long checkEmpty() {
    try (Snapshot snapshot = reads.openSnapshot(OptionalLong.empty())) {
      statementReader.readSegments(
          snapshot.getTimestamp(),
          Span.ofAll(Keyspace.SPO),
          _ -> {
            throw new StoreException(
                StoreException.Code.INVALID_INPUT,
                "the cluster has statements; restore a whole backup into a new cluster, or single graphs with --graph");
          });
      return snapshot.getTimestamp();
    }
  }

  private void mintTerms(BackupFrame.Terms frame) {
    ReplicaDiskSpace.checkReserve(reads.getGateway());
    int shard = frame.shard();

    TermBatch terms = frame.terms();
    int byteCount = terms.getStart(terms.getCount());
    awaitMintCapacity(byteCount);
    CompletableFuture<Void> result = lastMintByShard.get(shard);
    int start = 0;
    for (int end = 1; end <= terms.getCount(); end++) {
      if (end == terms.getCount()
          || end - start == BATCH_TERM_LIMIT
          || terms.getStart(end) - terms.getStart(start) >= BATCH_BYTE_LIMIT) {
        TermBatch batch = TermShards.select(terms, IntStream.range(start, end).toArray());
        long firstIndex = frame.firstIndex() + start;
        start = end;
        result =
            result.thenRunAsync(
                () -> mintBatch(shard, firstIndex, batch), Thread::startVirtualThread);
      }
    }
    lastMintByShard.set(shard, result);
    pendingMints.add(new PendingMint(result, byteCount));
    pendingByteCount += byteCount;
  }

  /** Waits until a frame of {@code byteCount} fits the limits, or no frame is pending. */
  private void awaitMintCapacity(int byteCount) {
    while (!pendingMints.isEmpty()
        && (pendingMints.size() >= PENDING_FRAME_LIMIT
            || pendingByteCount + byteCount > PENDING_BYTE_LIMIT)) {
      PendingMint oldest = pendingMints.remove();
      AdminReads.waitFor(oldest.result());
      pendingByteCount -= oldest.byteCount();
    }
  }

  private void mintBatch(int shard, long firstIndex, TermBatch terms) {
    // Encoding a whole IRI would mint its template, at another index than the backup gives it.
    long[] ids = AdminReads.waitFor(reads.getGateway().getTermResolver().internMintedTerms(terms));
    for (int i = 0; i < ids.length; i++) {
      if (ids[i]
          != TermIds.createMintedId(terms.data()[terms.getStart(i)], firstIndex + i, shard)) {
        throw new StoreException(
            StoreException.Code.INVALID_INPUT,
            "the cluster has already given term IDs of the backup to other terms; a backup can be"
                + " restored only into a new cluster");
      }
    }
  }
}
