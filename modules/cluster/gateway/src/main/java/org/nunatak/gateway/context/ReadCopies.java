package org.nunatak.gateway.context;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.SpanSet;
import org.nunatak.replica.LocalRead;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;

/**
 * Local copies of data that other nodes own. They only save messages: any part may be missing at
 * any time, and the caller then reads from a replica. Thread-safe.
 */
public interface ReadCopies extends AutoCloseable {
  /**
   * The state of the copies.
   *
   * @param budgetBytes what they may take now, or 0 while there are none
   * @param isFilling whether planned statements or terms are not served yet
   */
  record Statistics(long statementBytes, long termBytes, long budgetBytes, boolean isFilling) {
    public static final Statistics NONE = new Statistics(0, 0, 0, false);
  }

  /** Records that a query looks up {@code key}, wherever that is stored. */
  void recordLookup(IndexOrder order, Key key);

  /**
   * Completes once the copied statements include {@code position}, or at once if none is served.
   */
  CompletableFuture<Void> waitForApplied(long position);

  /** Opens the copied statements at {@code timestamp}, or returns null if none is exact there. */
  @Nullable LocalRead openRead(long timestamp);

  /** Returns the ID of each term, or 0 if it is not copied, which does not prove its absence. */
  long[] findIds(TermBatch terms);

  /** Like {@code Lexicon.getTerms}; a term that is not copied is empty. */
  TermBatch getTerms(long[] ids, int count, int byteLimit);

  /** Appends the term of {@code id} to {@code target} if a recent commit has minted it. */
  boolean copyRecentTerm(long id, TermBatchBuilder target);

  /** Returns the lexicon spans of which this node has all but the newest terms, in any role. */
  SpanSet getLocalShards();

  /**
   * Lets all nodes copy the rows of a sealed load before it is published. Completes when they have,
   * and in any case after two seconds or twice the time that its staging has taken.
   */
  CompletableFuture<Void> announceLoad(LogRecord.Publish publish);

  Statistics getStatistics();

  /** Releases the files. Call it after the environment's threads have stopped. */
  @Override
  void close();
}
