package org.nunatak.protocol;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Since;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.read.GraphReplacement;
import org.nunatak.term.TermBatch;

/**
 * A request to order a record at most once.
 *
 * @param binding present if the record has the ID of an idempotency key
 * @param firstAttemptPosition a position that precedes every earlier attempt with the same ID; with
 *     a {@code binding}, the last record of the key, unless that had expired when the request
 *     arrived
 * @param validatedPosition the position up to which the record's retractions collide with nothing,
 *     or at which its terms were staged
 * @param condition present for a load, for staged terms and for new terms
 * @param reads present if the record was computed from statements that it need not change
 * @param reservationId that of the sender's {@link LeaderMethods#RESERVE_PATTERNS}, or {@link
 *     #NO_RESERVATION}
 * @param senderTerm the term of the sender's last heartbeat, or {@link #ANY_TERM}
 * @param shapeCheck required for a commit or a load while any shapes are bound
 * @param unconfirmedRevision the first revision of the {@link AccessRules} against which the sender
 *     has not confirmed the rights of {@code user}, or {@link #ANY_REVISION}
 * @param message see {@link Attribution#message}
 */
public record Submission(
    LogRecord.Outcome record,
    @Nullable RequestBinding binding,
    String user,
    long firstAttemptPosition,
    long validatedPosition,
    @Nullable Condition condition,
    @Nullable Reads reads,
    long reservationId,
    long senderTerm,
    @Nullable ShapeCheck shapeCheck,
    @Since(value = 5, ignorable = true) long unconfirmedRevision,
    @Since(6) String message) {
  public static final long NO_RESERVATION = 0;

  /** Like {@link #NO_RESERVATION}, from a sender that asks for {@link Held} instead of a wait. */
  public static final long REPORT_HOLD = -1;

  public static final long ANY_TERM = Long.MAX_VALUE;

  /** The {@code unconfirmedRevision} of a submission that no change of roles affects. */
  public static final long ANY_REVISION = 0;

  /** Creates a submission that has read no statement. */
  public Submission(
      LogRecord.Outcome record,
      @Nullable RequestBinding binding,
      String user,
      long firstAttemptPosition,
      long validatedPosition,
      @Nullable Condition condition) {
    this(
        record,
        binding,
        user,
        firstAttemptPosition,
        validatedPosition,
        condition,
        null,
        NO_RESERVATION,
        ANY_TERM,
        null,
        ANY_REVISION,
        "");
  }

  public @Nullable ChainLink getChainLink() {
    return reads == null ? null : reads.chainLink();
  }

  public Submission withAttempt(long position, long term) {
    return new Submission(
        record,
        binding,
        user,
        position,
        validatedPosition,
        condition,
        reads,
        reservationId,
        term,
        shapeCheck,
        unconfirmedRevision,
        message);
  }

  /** Returns this submission of a commit with {@code ids} in place of its {@link NewTerms}. */
  public Submission resolvePlaceholders(long[] ids) {
    return new Submission(
        ((LogRecord.Commit) record).resolvePlaceholders(ids),
        binding,
        user,
        firstAttemptPosition,
        validatedPosition,
        null,
        reads == null ? null : reads.resolvePlaceholders(ids),
        reservationId,
        senderTerm,
        shapeCheck == null ? null : shapeCheck.resolvePlaceholders(ids),
        unconfirmedRevision,
        message);
  }

  /**
   * The patterns, as in a {@link PatternSet}, whose matches determined a record.
   *
   * @param position a committed position at which they have the matches that the sender read
   * @param stableReads always null; cluster version 5 encodes it
   */
  public record Reads(
      long[] patterns,
      long position,
      @Nullable StableReads stableReads,
      @Since(6) @Nullable ChainLink chainLink) {
    public Reads(long[] patterns, long position, @Nullable ChainLink chainLink) {
      this(patterns, position, null, chainLink);
    }

    Reads resolvePlaceholders(long[] ids) {
      return new Reads(Placeholders.resolve(patterns, ids), position, chainLink);
    }
  }

  /**
   * States that a record has read the changes of {@code index} predecessors, which were submitted
   * under the same reservation and need not be committed yet. The leader orders it after them. If
   * one of them is not ordered, or another write may have changed what it read, every copy of the
   * submission fails with {@code CONFLICT}. A token is granted only once, so that is final.
   *
   * @param token from {@link LeaderMethods#ACQUIRE_RESERVATION}
   * @param hasSuccessor whether the reservation outlasts this record
   */
  public record ChainLink(long token, int index, boolean hasSuccessor) {}

  /** The type of an unused component of {@link Reads}. */
  public record StableReads(long[] patterns, long position) {}

  /**
   * States that a record satisfies the {@link ShapeRules} of {@code rulesPosition}, provided that
   * {@code patterns} still have the matches that they had at the committed {@code position}.
   */
  public record ShapeCheck(long rulesPosition, long[] patterns, long position) {
    /** Matches no rules, so the sequencer asks for a validation. */
    public static final ShapeCheck PENDING = createUnconditional(-1);

    /** Returns the check of a record that changes no bound graph. */
    public static ShapeCheck createUnconditional(long rulesPosition) {
      return new ShapeCheck(rulesPosition, new long[0], 0);
    }

    /** Returns this check with {@code ids[i]} in place of the placeholder of term i. */
    public ShapeCheck resolvePlaceholders(long[] ids) {
      return new ShapeCheck(rulesPosition, Placeholders.resolve(patterns, ids), position);
    }
  }

  /** What the sequencer needs, beyond the record, to decide whether it is still valid. */
  public sealed interface Condition {}

  /**
   * Distinct terms that a lookup did not find. A commit holds {@link Placeholders} for them.
   *
   * @param shardTermCounts for each term, the size of its shard at {@code lookupPosition} or later,
   *     or {@link #UNCHECKED}
   * @param lookupPosition a committed position at which all the checked terms were absent
   */
  public record NewTerms(TermBatch terms, long[] shardTermCounts, long lookupPosition)
      implements Condition {
    /** Marks a commit's term that nobody has looked up. Needs {@link Heartbeat#filtersTerms}. */
    public static final long UNCHECKED = -1;

    public boolean hasUncheckedTerms() {
      return Longs.contains(shardTermCounts, UNCHECKED);
    }

    /** Returns the part with the terms at the distinct {@code indexes}. */
    public NewTerms select(int[] indexes) {
      return indexes.length == terms.getCount()
          ? this
          : new NewTerms(
              TermShards.select(terms, indexes),
              Arrays.stream(indexes).mapToLong(index -> shardTermCounts[index]).toArray(),
              lookupPosition);
    }
  }

  /**
   * {@link NewTerms} that are staged on their replicas.
   *
   * @param spans the nodes that have fsynced each span of the batch
   * @param fingerprints the sorted results of {@link TermShards#computeFingerprint}
   * @param termCountByShard the size at {@code lookupPosition} or later of each shard of the batch
   */
  public record StagedOn(
      List<LogRecord.StagedSpan> spans,
      long[] fingerprints,
      long[] termCountByShard,
      long lookupPosition)
      implements Condition {}

  /**
   * What a load changes. Its record does not list the statements.
   *
   * @param adds patterns, as in a {@link PatternSet}, that cover the added statements
   * @param retractions the same for the retracted statements
   * @param replacedGraphIds in ascending order, the graphs of which the load retracts everything at
   *     {@code baseSnapshot}, without a version for what it adds again
   */
  public record LoadScope(
      long[] adds, long[] retractions, long baseSnapshot, long[] replacedGraphIds)
      implements Condition {}

  /** The sequencer's answer. */
  public sealed interface Result {}

  /** The first outcome for the ID. */
  public sealed interface Outcome extends Result {
    /** Returns the position of its record. */
    long timestamp();

    /** Returns what the log has with that record. */
    @Nullable RequestBinding binding();

    /**
     * Throws {@code KEY_REUSED} if this is the outcome of another request than {@code expected}.
     */
    default void checkBinding(@Nullable RequestBinding expected) {
      RequestBinding actual = binding();
      // Earlier releases logged no binding, so their outcomes answer any request with the key.
      if (expected != null
          && actual != null
          && actual.requestDigest() != RequestBinding.UNKNOWN_DIGEST
          && expected.requestDigest() != actual.requestDigest()) {
        throw new StoreException(
            StoreException.Code.KEY_REUSED,
            "the Idempotency-Key was used for a different request; use a new key");
      }
    }
  }

  /** The first outcome for the ID is a commit, which is now durable. */
  public record Committed(long timestamp, @Nullable RequestBinding binding) implements Outcome {}

  /** The first outcome for the ID is an abort. */
  public record Aborted(
      long timestamp,
      @Nullable RequestBinding binding,
      String message,
      boolean isShapeViolation,
      @Since(5) @Nullable Refusal refusal)
      implements Outcome {
    public StoreException.Code getCode() {
      if (refusal != null) {
        return refusal.code;
      }
      return isShapeViolation ? StoreException.Code.SHAPE_VIOLATION : StoreException.Code.CONFLICT;
    }
  }

  /** There is no outcome for the ID up to {@code position}. Only a lookup gets this answer. */
  public record Absent(long position) implements Result {}

  /** The record was not ordered, because its key may have an outcome that the log has released. */
  public record Unknown() implements Result {}

  /** The record was not ordered. Its next submission will wait for another sender's reservation. */
  @Since(5)
  public record Held() implements Result {}

  /**
   * The record was not ordered, because the roles have changed since the sender confirmed them.
   *
   * @param revision that of the roles, which every new snapshot includes
   */
  @Since(5)
  public record ConfirmationRequired(long revision) implements Result {}

  /**
   * The record was not ordered, because some of its {@link NewTerms#UNCHECKED} terms may exist.
   *
   * @param termIndexes the indexes of those in the {@link NewTerms}
   */
  @Since(6)
  public record TermsMayExist(int[] termIndexes) implements Result {}

  /** The record was not ordered. Its new terms must be looked up at the committed position. */
  public record LookupRequired(long position) implements Result {}

  /**
   * The record was not ordered. The sender must validate up to the committed {@code position}
   * first.
   *
   * @param replacements those after the validated position that may concern the record
   * @param includesReads unused; cluster version 5 encodes it
   */
  public record ValidationRequired(
      long position, List<GraphReplacement> replacements, boolean includesReads)
      implements Result {}
}
