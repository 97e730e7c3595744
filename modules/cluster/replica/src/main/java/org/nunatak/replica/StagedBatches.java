package org.nunatak.replica;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nunatak.lexicon.SearchStarts;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.SpanSet;
import org.nunatak.protocol.TermShards;
import org.nunatak.protocol.TransactionId;
import org.nunatak.term.TermBatch;

/** The batches of terms that loaders have staged and the log has not yet referred to. */
final class StagedBatches {
  /** A batch, and what is known about where the lexicon has its terms. */
  record Batch(ReplicaMethods.StagedTerms staged, SearchStarts starts) {
    int getByteCount() {
      return staged.terms().data().length;
    }

    /**
     * Returns the terms in {@code spans}. A reference omits ranges that a replica did not confirm.
     */
    TermBatch selectTerms(SpanSet spans) {
      return staged.spans().stream().allMatch(spans::contains)
          ? staged.terms()
          : TermShards.filter(staged.terms(), spans::containsShard);
    }
  }

  private final Map<TransactionId, Batch> batchesById = new LinkedHashMap<>();
  private long byteCount;

  void addBatch(ReplicaMethods.StagedTerms staged, SearchStarts starts) {
    Batch batch = new Batch(staged, starts);
    if (batchesById.putIfAbsent(staged.id(), batch) == null) {
      byteCount += batch.getByteCount();
    }
  }

  @Nullable Batch removeBatch(TransactionId id) {
    Batch batch = batchesById.remove(id);
    if (batch != null) {
      byteCount -= batch.getByteCount();
    }
    return batch;
  }

  /** Removes a batch to which no record will refer, and records that in {@code wal}. */
  void discardBatch(TransactionId id, WriteAheadLog wal) {
    if (removeBatch(id) != null) {
      wal.append(new WalRecord.Discard(id));
    }
  }

  /** Removes the terms that {@code skip} names from their batch, if this node has it. */
  void removeTerms(LogRecord.SkipStagedTerms skip) {
    Batch batch = removeBatch(skip.batchId());
    if (batch != null) {
      ReplicaMethods.StagedTerms staged = batch.staged();
      int[] indexes =
          TermShards.findOtherTerms(staged.terms(), new LongOpenHashSet(skip.fingerprints()));
      addBatch(
          new ReplicaMethods.StagedTerms(
              staged.id(),
              staged.basePosition(),
              staged.spans(),
              TermShards.select(staged.terms(), indexes)),
          batch.starts());
    }
  }

  /** Removes the batches that were staged before {@code watermark}, which the leader refuses. */
  void removeExpiredBatches(long watermark) {
    batchesById.values().removeIf(batch -> batch.staged().basePosition() < watermark);
    byteCount = batchesById.values().stream().mapToLong(Batch::getByteCount).sum();
  }

  List<ReplicaMethods.StagedTerms> listStagedTerms() {
    return batchesById.values().stream().map(Batch::staged).toList();
  }

  long getByteCount() {
    return byteCount;
  }
}
