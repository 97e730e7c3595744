package org.nunatak.sparql.update;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.gateway.commit.UpdateChain;
import org.nunatak.protocol.Placeholders;
import org.nunatak.query.PendingCommits;
import org.nunatak.query.access.ChangeLog;
import org.nunatak.query.access.ReadCache;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.TermIds;

/**
 * One update's view of its {@link UpdateChain}: the changes of its predecessors, and as a
 * dictionary their terms, which may be newer than the snapshot.
 */
final class ChainedUpdate implements TermDictionary {
  /** A chain whose interned terms exceed this takes no further update. */
  private static final int TERM_BYTE_LIMIT = 256 << 10;

  private static final int BYTES_PER_TERM = 128;

  private record SharedState(
      ReadCache reads, Map<ByteBuffer, Long> idsByTerm, AtomicLong termBytes) {}

  private final UpdateChain.Member member;
  private final TermDictionary dictionary;
  private final SharedState state;
  private @Nullable PendingCommits pendingCommits;

  ChainedUpdate(UpdateChain.Member member, TermDictionary dictionary) {
    this.member = member;
    this.dictionary = dictionary;
    state =
        member.getSharedState(
            SharedState.class,
            () -> new SharedState(new ReadCache(), new ConcurrentHashMap<>(), new AtomicLong()));
  }

  long getSnapshot() {
    return member.getSnapshot();
  }

  /** The result is valid while the memory from {@code memorySupplier} is open. */
  PendingCommits getPendingCommits(Supplier<QueryMemory> memorySupplier) {
    if (pendingCommits == null) {
      ChangeLog.Overlay overlay = null;
      if (!member.getPresenceByQuad().isEmpty()) {
        ChangeLog changes = new ChangeLog(memorySupplier.get());
        member
            .getPresenceByQuad()
            .forEach((quad, isPresent) -> changes.appendQuads(quad.toArray(), 1, 0, isPresent));
        overlay = changes.createOverlay();
      }
      pendingCommits = new PendingCommits(state.reads(), overlay);
    }
    return pendingCommits;
  }

  /**
   * Starts the next update of the chain, if there is one, and returns what this one must commit.
   */
  Transaction startSuccessor(Transaction transaction) {
    int cellCount = transaction.adds().length + transaction.retractions().length;
    if (!member.mayHaveSuccessor(cellCount / IndexOrder.COLUMN_COUNT)
        || state.termBytes().get() + countBytes(transaction.terms()) > TERM_BYTE_LIMIT) {
      return transaction;
    }
    long[] ids =
        transaction.terms().getCount() == 0 ? new long[0] : internTerms(transaction.terms());
    Transaction resolved =
        new Transaction(
            transaction.idempotencyKey(),
            transaction.user(),
            transaction.baseSnapshot(),
            Placeholders.resolve(transaction.adds(), ids),
            Placeholders.resolve(transaction.retractions(), ids),
            TermBatch.EMPTY);
    member.startSuccessor(resolved.adds(), resolved.retractions());
    return resolved;
  }

  @Override
  public long[] findIds(TermBatch terms, long snapshot) {
    long[] ids = dictionary.findIds(terms, snapshot);
    for (int index = 0; index < ids.length; index++) {
      if (ids[index] == TermIds.UNBOUND) {
        ids[index] =
            state.idsByTerm().getOrDefault(ByteBuffer.wrap(terms.copyTerm(index)), TermIds.UNBOUND);
      }
    }
    return ids;
  }

  @Override
  public long[] internTerms(TermBatch terms) {
    long[] ids = dictionary.internTerms(terms);
    if (state.termBytes().addAndGet(countBytes(terms)) <= TERM_BYTE_LIMIT) {
      for (int index = 0; index < ids.length; index++) {
        state.idsByTerm().put(ByteBuffer.wrap(terms.copyTerm(index)), ids[index]);
      }
    }
    return ids;
  }

  @Override
  public TermBatch getTerms(long[] ids, int count, int byteLimit) {
    return dictionary.getTerms(ids, count, byteLimit);
  }

  private static long countBytes(TermBatch terms) {
    return terms.getByteCount() + (long) BYTES_PER_TERM * terms.getCount();
  }
}
