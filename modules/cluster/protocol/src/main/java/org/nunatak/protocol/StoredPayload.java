package org.nunatak.protocol;

import org.jspecify.annotations.Nullable;

/** The types whose derived encoding a log entry has. */
sealed interface StoredPayload permits LogPayload, StoredPayload.PackedCommit {
  /** A {@link LogPayload.AttributedRecord} of a commit, with quads from {@link LogPayloadCodec}. */
  record PackedCommit(
      TransactionId id,
      byte[] adds,
      byte[] retractions,
      @Nullable RequestBinding binding,
      Attribution attribution)
      implements StoredPayload {}
}
