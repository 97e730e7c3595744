package org.nunatak.protocol;

import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Tag;

/** The types whose derived encoding a log entry has. */
sealed interface StoredPayload permits LogPayload, StoredPayload.PackedCommit {
  /** A {@link LogPayload.AttributedRecord} of a commit, with quads from {@link LogPayloadCodec}. */
  @Tag(0x5110)
  record PackedCommit(
      TransactionId id,
      byte[] adds,
      byte[] retractions,
      @Nullable RequestBinding binding,
      Attribution attribution)
      implements StoredPayload {}
}
