package org.nunatak.gateway.dictionary;

import java.util.concurrent.CompletableFuture;
import org.nunatak.protocol.Futures;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.RequestAccount;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermDictionary;

/** A blocking dictionary whose waits end at the deadline of one request. */
public record RequestDictionary(TermResolver resolver, Deadline deadline)
    implements TermDictionary {
  /** The caller's batch, the encoder's copies, and a message to each replica. */
  private static final long COPIES_IN_FLIGHT = 6;

  /** The offsets, indexes, IDs and fingerprint of one term. */
  private static final long BYTES_PER_TERM = 96;

  @Override
  public long[] findIds(TermBatch terms, long snapshot) {
    return Futures.await(resolver.findIds(terms, snapshot), deadline);
  }

  /** After a failure, the caller must not change {@code terms}, which may still be in use. */
  @Override
  public long[] internTerms(TermBatch terms) {
    CompletableFuture<long[]> minting = resolver.internTerms(terms);
    try {
      return Futures.await(minting, deadline);
    } finally {
      reserveUntilDone(minting, terms, deadline);
    }
  }

  @Override
  public TermBatch getTerms(long[] ids, int count, int byteLimit) {
    return Futures.await(resolver.getTerms(ids, count, byteLimit), deadline);
  }

  /**
   * Charges a {@code minting} that outlives its request to the same user, so that retries during a
   * stall are refused before they exhaust the heap.
   */
  public static void reserveUntilDone(
      CompletableFuture<?> minting, TermBatch terms, Deadline deadline) {
    if (!minting.isDone()) {
      RequestAccount request = deadline.getMemory();
      RequestAccount account = request.getNode().openRequest(request.getUser());
      account.forceReserveBytes(
          COPIES_IN_FLIGHT * terms.getByteCount() + BYTES_PER_TERM * terms.getCount());
      minting.whenComplete((_, _) -> account.close());
    }
  }
}
