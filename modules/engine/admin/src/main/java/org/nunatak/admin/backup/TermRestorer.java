package org.nunatak.admin.backup;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.nunatak.admin.AdminReads;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.dictionary.TermResolver;
import org.nunatak.load.write.ReplicaDiskSpace;
import org.nunatak.protocol.TermShards;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.runtime.memory.SizeLimit;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/** Mints the terms of each shard in their original order, which gives them their original IDs. */
final class TermRestorer {

  /** A batch within these limits is minted as one log record, and so in order. */
  private static final int BATCH_TERM_LIMIT = TermResolver.ORDERED_TERM_LIMIT;

  private static final int BATCH_BYTE_LIMIT = TermResolver.ORDERED_BYTE_LIMIT;
  private static final int PENDING_FRAME_LIMIT = 32;

  /** A term is copied several times while it is minted. A larger frame is minted by itself. */
  private static final long PENDING_BYTE_LIMIT = SizeLimit.RESTORE_BATCH.getValue();

  private record PendingMint(CompletableFuture<Void> result, int byteCount) {}

  private final Gateway gateway;
  private final List<CompletableFuture<Void>> lastMintByShard =
      new ArrayList<>(
          Collections.nCopies(TermIds.SHARD_COUNT, CompletableFuture.completedFuture(null)));
  private final Queue<PendingMint> pendingMints = new ArrayDeque<>();

  private long pendingByteCount;

  TermRestorer(Gateway gateway) {
    this.gateway = gateway;
  }

  /**
   * Returns the term frames, taking one of each shard in turn, since only different shards are
   * minted at once.
   */
  static List<FrameReference> interleaveShards(List<FrameReference> frames) {
    int[] countsByShard = new int[TermIds.SHARD_COUNT];
    Map<Integer, List<FrameReference>> framesByTurn = new TreeMap<>();
    for (FrameReference frame : frames) {
      if (frame.hasTerms()) {
        framesByTurn
            .computeIfAbsent(countsByShard[frame.shard()]++, _ -> new ArrayList<>())
            .add(frame);
      }
    }
    return framesByTurn.values().stream().flatMap(List::stream).toList();
  }

  /** Waits until all frames so far are minted. */
  void awaitMints() {
    awaitMintCapacity(PENDING_BYTE_LIMIT + 1);
  }

  void mintTerms(BackupFrame.Terms frame) {
    ReplicaDiskSpace.checkReserve(gateway);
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
    MemoryAccount memory = gateway.getMemory().openRequest(NodeMemory.INTERNAL_USER);
    memory.forceReserveBytes(byteCount);
    result.whenComplete((_, _) -> memory.close());
    lastMintByShard.set(shard, result);
    pendingMints.add(new PendingMint(result, byteCount));
    pendingByteCount += byteCount;
  }

  /** Waits until a frame of {@code byteCount} fits the limits, or no frame is pending. */
  void awaitMintCapacity(long byteCount) {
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
    long[] ids = AdminReads.waitFor(gateway.getTermResolver().internMintedTerms(terms));
    for (int i = 0; i < ids.length; i++) {
      if (ids[i]
          != TermIds.createMintedId(terms.data()[terms.getStart(i)], firstIndex + i, shard)) {
        throw createConflictError();
      }
    }
  }

  static StoreException createConflictError() {
    return new StoreException(
        StoreException.Code.INVALID_INPUT,
        "the cluster has already given term IDs of the backup to other terms; a backup can be"
            + " restored only into a new cluster");
  }
}
