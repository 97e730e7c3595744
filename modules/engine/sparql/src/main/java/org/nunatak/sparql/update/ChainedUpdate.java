package org.nunatak.sparql.update;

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

/** One update's view of its {@link UpdateChain}: the changes and terms of its predecessors. */
final class ChainedUpdate {
  private record SharedState(ReadCache reads, ChainDictionary.InternedTerms terms) {}

  private final UpdateChain.Member member;
  private final ChainDictionary dictionary;
  private final SharedState state;
  private @Nullable PendingCommits pendingCommits;

  ChainedUpdate(UpdateChain.Member member, TermDictionary dictionary) {
    this.member = member;
    state =
        member.getSharedState(
            SharedState.class,
            () -> new SharedState(new ReadCache(), new ChainDictionary.InternedTerms()));
    this.dictionary = new ChainDictionary(dictionary, state.terms());
  }

  TermDictionary getDictionary() {
    return dictionary;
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
        || !dictionary.canRetainTerms(transaction.terms())) {
      return transaction;
    }
    long[] ids =
        transaction.terms().getCount() == 0
            ? new long[0]
            : dictionary.internTerms(transaction.terms());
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
}
