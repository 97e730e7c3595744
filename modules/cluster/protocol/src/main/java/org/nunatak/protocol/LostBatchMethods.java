package org.nunatak.protocol;

import java.util.List;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.term.TermBatch;

/**
 * Ends the gap of a reference to staged terms that no replica had, which release 0.4.0 could order.
 * See journal/bugs/0.4.0/001-delayed-term-reference.md.
 */
public final class LostBatchMethods {
  /**
   * A gap within one lexicon range.
   *
   * @param termCounts the size of each shard of the gap on the sender
   */
  public record Query(Gap gap, long[] termCounts) {}

  /** The terms of the gap's shards that the log mints at {@code position}. */
  public record LoggedBatch(long position, TermBatch terms) {}

  /** All batches between the gap and {@code lastPosition}, in order. */
  public record LaterTerms(List<LoggedBatch> batches, long lastPosition) {}

  /**
   * Fails with {@code UNAVAILABLE} unless the log is consistent with the gap's reference having
   * minted nothing. Changes nothing, so it needs no cluster version.
   */
  public static final RpcMethod<Query, LaterTerms> READ_LATER_TERMS =
      RpcMethod.ofBulk("leader.readTermsAfterLostBatch", Query.class, LaterTerms.class);

  private LostBatchMethods() {}
}
