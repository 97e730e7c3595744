package org.nunatak.protocol;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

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

  /**
   * All batches between the gap and {@code lastPosition}, in order, with a padding term for each ID
   * that they skip.
   */
  public record LaterTerms(List<LoggedBatch> batches, long lastPosition) {}

  /**
   * The IDs of a gap's shards whose terms are not lost.
   *
   * @param laterIds the ascending IDs of the terms that the log mints after the gap
   */
  public record KnownIds(Query query, long[] laterIds) {
    public KnownIds addIds(long[] ids) {
      return new KnownIds(query, LongStream.of(Longs.concat(laterIds, ids)).sorted().toArray());
    }

    /** Returns whether the term of {@code id} is in a shard of the gap, and is lost. */
    public boolean isLostId(long id) {
      int index = TermShards.findShard(id) - query.gap().span().getFirstShard();
      if (index < 0 || index >= query.termCounts().length) {
        return false;
      }
      long mintedId = TermIds.isTemplated(id) ? IriTemplates.getTemplateId(id) : id;
      return TermIds.getCounter(mintedId) >= query.termCounts()[index]
          && Arrays.binarySearch(laterIds, mintedId) < 0;
    }
  }

  /** The statements of {@code span} that were written after the gap, through a position. */
  public record StatementQuery(Span span, long throughPosition, KnownIds knownIds) {}

  /**
   * Returns whether one of the statements has a lost ID. The refusal of release 0.4.0 only delays
   * the repair, so it needs no cluster version.
   */
  public static final RpcMethod<StatementQuery, Boolean> FIND_LOST_ID =
      RpcMethod.ofBulk("replica.findLostTermId", StatementQuery.class, Boolean.class);

  /** Bounds the repair of a gap, which may scan each range of a large store. */
  public static final Duration TIMEOUT = Duration.ofMinutes(30);

  /**
   * Fails with {@code UNAVAILABLE} if a replica or a statement may have a term of the gap's
   * reference. Changes nothing, so it needs no cluster version.
   */
  public static final RpcMethod<Query, LaterTerms> READ_LATER_TERMS =
      RpcMethod.ofBulk("leader.readTermsAfterLostBatch", Query.class, LaterTerms.class);

  private LostBatchMethods() {}
}
