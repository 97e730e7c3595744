package org.nunatak.replica;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nunatak.cluster.TransactionId;
import org.nunatak.lexicon.SearchStarts;

/** The batches of terms that loaders have staged and the log has not yet referred to. */
final class StagedBatches {
  /** A batch, and what is known about where the lexicon has its terms. */
  record Batch(ReplicaMethods.StagedTerms staged, SearchStarts starts) {
    int getByteCount() {
      return staged.terms().data().length;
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
