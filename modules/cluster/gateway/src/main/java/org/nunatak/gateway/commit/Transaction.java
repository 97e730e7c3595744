package org.nunatak.gateway.commit;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.IdempotencyKey;
import org.nunatak.protocol.Placeholders;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;

/**
 * The changes of one update request, as quads of term IDs. A quad in both arrays is checked for a
 * collision like any retraction, and then added.
 *
 * @param idempotencyKey the client's key, under which the first outcome is returned again
 * @param baseSnapshot the snapshot since which the retracted statements must be unchanged, or
 *     {@link #CURRENT_SNAPSHOT}; unused if there are none
 * @param terms the terms for which the quads hold {@link Placeholders}; they may repeat
 * @param reads null if the transaction has read nothing; its patterns may hold placeholders too
 * @param shapeChecker without one, the leader refuses the transaction while any shapes are bound
 */
public record Transaction(
    @Nullable IdempotencyKey idempotencyKey,
    String user,
    long baseSnapshot,
    long[] adds,
    long[] retractions,
    TermBatch terms,
    @Nullable ReadSet reads,
    @Nullable ShapeChecker shapeChecker) {

  /** The most quads in a transaction. Larger changes go through {@code BulkCommits}. */
  public static final int QUAD_LIMIT = 50_000;

  /**
   * The base of a transaction that has read nothing. No commit that was acknowledged before it
   * began can abort it.
   */
  public static final long CURRENT_SNAPSHOT = -1;

  /** Creates a transaction without a shape checker. */
  public Transaction(
      @Nullable IdempotencyKey idempotencyKey,
      String user,
      long baseSnapshot,
      long[] adds,
      long[] retractions,
      TermBatch terms,
      @Nullable ReadSet reads) {
    this(idempotencyKey, user, baseSnapshot, adds, retractions, terms, reads, null);
  }

  /** Creates a transaction that has read nothing. */
  public Transaction(
      @Nullable IdempotencyKey idempotencyKey,
      String user,
      long baseSnapshot,
      long[] adds,
      long[] retractions,
      TermBatch terms) {
    this(idempotencyKey, user, baseSnapshot, adds, retractions, terms, null, null);
  }

  /** Creates a transaction without a user or placeholders. */
  public Transaction(
      @Nullable IdempotencyKey idempotencyKey, long baseSnapshot, long[] adds, long[] retractions) {
    this(idempotencyKey, Attribution.NO_USER, baseSnapshot, adds, retractions, TermBatch.EMPTY);
  }

  /**
   * Returns this transaction with {@code newReads}, whose placeholders stand for {@code readTerms}.
   */
  public Transaction withReads(ReadSet newReads, TermBatch readTerms) {
    TermBatch allTerms = terms;
    long[] placeholders = new long[readTerms.getCount()];
    if (placeholders.length > 0) {
      Arrays.setAll(placeholders, index -> Placeholders.create(terms.getCount() + index));
      TermBatchBuilder builder = new TermBatchBuilder();
      builder.addTerms(terms);
      builder.addTerms(readTerms);
      allTerms = builder.buildView();
    }
    return new Transaction(
        idempotencyKey,
        user,
        baseSnapshot,
        adds,
        retractions,
        allTerms,
        newReads.resolvePlaceholders(placeholders),
        shapeChecker);
  }

  public Transaction withShapeChecker(ShapeChecker checker) {
    return new Transaction(
        idempotencyKey, user, baseSnapshot, adds, retractions, terms, reads, checker);
  }
}
