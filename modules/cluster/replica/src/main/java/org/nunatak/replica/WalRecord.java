package org.nunatak.replica;

import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.TransactionId;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.Since;
import org.nunatak.runtime.Tag;

/** An entry of the write-ahead log. */
sealed interface WalRecord {
  Codec<WalRecord> CODEC = Codecs.of(WalRecord.class);

  /** A part of the log, which follows {@code afterPosition}. */
  @Tag(0x81E3)
  record Delivery(long afterPosition, LogFetch.Advance advance) implements WalRecord {}

  /** The first record of each file from version 3 on. Deliveries are filtered for this node. */
  @Tag(0x0E4D)
  @Since(4)
  record Owner(long nodeId) implements WalRecord {}

  @Tag(0x7C46)
  record Staging(ReplicaMethods.StagedTerms terms) implements WalRecord {}

  /** Frees a staged batch, so that a replay holds no more batches at once than the node did. */
  @Tag(0x538A)
  record Discard(TransactionId batchId) implements WalRecord {}

  /**
   * Entries that may never be committed. A replay keeps them in the {@link TentativeEntries}, and a
   * {@link Delivery} repeats them once they are.
   *
   * @param afterPosition earlier records have all of this node's entries before those of {@code
   *     batch}
   */
  @Tag(0x7E47)
  @Since(6)
  record Tentative(long leadershipId, long afterPosition, LogFetch.Batch batch)
      implements WalRecord {}
}
