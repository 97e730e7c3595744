package org.nunatak.protocol;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Since;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.Tag;
import org.nunatak.storage.read.GraphReplacement;
import org.nunatak.term.TermBatch;

/** The content of a log entry. Its position in the log is its timestamp. */
public sealed interface LogRecord extends LogPayload {
  /** Returns the record in an encoded {@link LogPayload}. */
  static LogRecord decode(byte[] payload) {
    return CODEC.decode(payload).getRecord();
  }

  /** Returns whether an encoded {@link LogPayload} has statements or terms. */
  static boolean hasData(byte[] payload) {
    LogRecord record = payload.length == 0 ? null : decode(payload);
    return record instanceof Commit || record instanceof Intern;
  }

  /** A record that is the outcome of a submission, and appears at most once per ID. */
  sealed interface Outcome extends LogRecord {
    TransactionId id();
  }

  /** Changes statements, given as quads. A quad in both arrays is added. */
  @Tag(0x4BE1)
  record Commit(TransactionId id, long[] adds, long[] retractions) implements Outcome {
    /** Returns this commit with {@code ids} in place of its {@link Placeholders}. */
    public Commit resolvePlaceholders(long[] ids) {
      return ids.length == 0
          ? this
          : new Commit(id, Placeholders.resolve(adds, ids), Placeholders.resolve(retractions, ids));
    }
  }

  /** Records that a transaction was aborted, so that a retry gets the same answer. */
  @Tag(0x1DC0)
  record Abort(
      TransactionId id,
      String message,
      @Since(4) boolean isShapeViolation,
      @Since(5) @Nullable Refusal refusal)
      implements Outcome {
    public Abort(TransactionId id, String message, boolean isShapeViolation) {
      this(id, message, isShapeViolation, null);
    }

    /** Creates the record of a conflict. */
    public Abort(TransactionId id, String message) {
      this(id, message, false);
    }
  }

  /**
   * Mints the absent terms in batch order.
   *
   * @param predictedIds the ID of each term, all of which are new, or empty if an earlier release
   *     did not predict them
   */
  @Tag(0xAFC0)
  record Intern(TermBatch terms, long[] predictedIds) implements LogRecord {
    public Intern(TermBatch terms) {
      this(terms, new long[0]);
    }

    /** Returns the part with the terms at the ascending {@code indexes}. */
    public Intern select(int[] indexes) {
      if (indexes.length == terms.getCount()) {
        return this;
      }
      long[] selectedIds = new long[predictedIds.length == 0 ? 0 : indexes.length];
      Arrays.setAll(selectedIds, element -> predictedIds[indexes[element]]);
      return new Intern(TermShards.select(terms, indexes), selectedIds);
    }
  }

  /**
   * Removes terms from the batch that is staged under {@code batchId}, before its {@link
   * InternStaged}. Each has the fingerprint of a term that was minted after the batch's lookup.
   */
  @Tag(0xA94D)
  record SkipStagedTerms(TransactionId batchId, long[] fingerprints) implements LogRecord {}

  /** Mints the terms that are staged under {@code id} on every voter of {@code spans}. */
  @Tag(0x19B7)
  record InternStaged(TransactionId id, List<Span> spans) implements Outcome {}

  /**
   * Makes the staged segments of a load visible.
   *
   * @param correction present if the load is a rebased replacement: further changes at the same
   *     timestamp, of statements for which the segments have no row
   */
  @Tag(0xCF9A)
  record Publish(
      TransactionId id, long loadId, List<StagedSpan> spans, @Since(5) @Nullable Commit correction)
      implements Outcome {
    public Publish(TransactionId id, long loadId, List<StagedSpan> spans) {
      this(id, loadId, spans, null);
    }
  }

  /** A record that only log voters read. */
  sealed interface VoterRecord extends LogRecord {}

  /**
   * Says that a load replaces graphs. It counts only if its {@link Publish}, or more records of
   * this kind and then that, are the next entries.
   */
  @Tag(0xB040)
  record ReplaceGraphs(long baseSnapshot, long[] graphIds) implements VoterRecord {}

  /** Repeats a replacement after the watermark, before the log releases its previous record. */
  @Tag(0x9F26)
  record RetainReplacement(GraphReplacement replacement) implements VoterRecord {}

  /**
   * Repeats that idempotency keys are used, before the log releases their previous records.
   *
   * @param keyHashes the {@link TransactionId#low} of each key, or none if a recovery has lost
   *     some, so that any key may be used
   * @param lastOutcomePosition a position at or after the outcome of each key
   */
  @Tag(0xCEAB)
  record RetainKeys(long[] keyHashes, long lastOutcomePosition) implements VoterRecord {
    public boolean coversAllKeys() {
      return keyHashes.length == 0;
    }
  }

  /** Says that the keys through {@code position} have expired, and are no longer repeated. */
  @Tag(0xC5BD)
  record ExpireKeys(long position) implements VoterRecord {}

  /** Records a change of the cluster's clock, or repeats its state before a checkpoint. */
  @Since(4)
  @Tag(0xC10C)
  record SetClock(ClockState state) implements VoterRecord {}

  /**
   * Says that the times from the snapshot {@code position} until this record may have named
   * snapshots of another history, or came from a wrong clock, and so name none of this history.
   */
  @Since(4)
  @Tag(0xC10D)
  record AbandonTimes(long position) implements VoterRecord {}

  /**
   * Precedes the records of a {@link ChangeRequest}, of which a new leader may keep only a part.
   */
  @Since(5)
  @Tag(0xC4A1)
  record BeginChange(TransactionId id) implements VoterRecord {}

  /**
   * Follows the records of a {@link ChangeRequest}, so that each copy of it gets the same answer.
   *
   * @param response the encoded response, unless there is a {@code refusal}
   */
  @Since(5)
  @Tag(0xC4A2)
  record EndChange(TransactionId id, byte[] response, @Nullable ChangeRefusal refusal)
      implements VoterRecord {}

  /** The failure of a {@link ChangeRequest} that has changed nothing. */
  record ChangeRefusal(StoreException.Code code, String message) {}

  /** A span, and the nodes that have made all of its staged data durable. */
  record StagedSpan(Span span, List<Long> nodeIds) {}

  /** Begins a load, whose ID is the position of this record. */
  @Tag(0xF09F)
  record BeginLoad() implements LogRecord {}

  /** Marks a load as staging. */
  @Tag(0x5F86)
  record BeginStaging(long loadId) implements LogRecord {}

  /** Fixes the segments that a load may seal and publish, by the digest of their IDs. */
  @Since(5)
  @Tag(0x6D17)
  record FixLoadSegments(long loadId, String segmentDigest) implements LogRecord {}

  /** Keeps a sealed load open without a loader. */
  @Since(6)
  @Tag(0x401D)
  record HoldLoad(long loadId, LoadHold hold, long expiryEpochMillis) implements LogRecord {}

  /** Ends a load without publishing it. */
  @Tag(0x5200)
  record AbortLoad(long loadId) implements LogRecord {}

  /** Adds a member or changes it. */
  @Tag(0x7AAB)
  record PutNode(NodeInfo node) implements LogRecord {}

  /** Removes a member that stores no range. */
  @Tag(0xAC8F)
  record RemoveNode(long nodeId) implements LogRecord {}

  /** Finalizes an upgrade: the records after this one may use what {@code version} has added. */
  @Tag(0x5643)
  @Since(4)
  record SetClusterVersion(int version) implements LogRecord {}

  /** Tells all nodes which members hold the log. */
  @Tag(0xF0F6)
  record SetLogVoters(List<Long> nodeIds) implements LogRecord {}

  /**
   * Splits, merges or reconfigures ranges: these displace the ranges that they overlap, with the
   * position of this record as their epoch.
   */
  @Tag(0xF5EB)
  record ReplaceRanges(List<Range> ranges) implements LogRecord {}

  /**
   * Begins a leadership in a log that retains a {@link SetLineage}.
   *
   * @param predictedMark the mark of the leadership in its first heartbeats
   */
  @Since(4)
  @Tag(0x4B1E)
  record BeginLeadership(Lineage.Mark predictedMark) implements LogRecord {}

  /**
   * Begins a leadership, whose mark {@code lineage} then still lacks, or repeats the lineage before
   * the log releases its previous copy.
   *
   * @param predictedMark the mark of the leadership in its first heartbeats
   */
  @Tag(0xA070)
  record SetLineage(Lineage.Mark predictedMark, Lineage lineage) implements LogRecord {
    /** Returns the lineage after this record for a replica, which sees no entry without payload. */
    public Lineage predictLineage() {
      return lineage.getLastLeadershipId() == predictedMark.leadershipId()
          ? lineage
          : lineage.appendMark(predictedMark);
    }
  }

  /** Replaces the mapping of positions to the timestamps that clients see. */
  @Tag(0x71E1)
  @Since(4)
  record SetTimeline(Timeline timeline) implements LogRecord {}

  /** Adds a job or changes it. */
  @Tag(0x10B1)
  @Since(4)
  record PutJob(ClusterJob job) implements LogRecord {}

  /** Forgets a job. */
  @Tag(0x10B2)
  @Since(4)
  record RemoveJob(long jobId) implements LogRecord {}

  /** Replaces the roles and their grants. */
  @Tag(0xACCE)
  @Since(4)
  record SetAccessRules(AccessRules rules) implements LogRecord {}

  /** Replaces all bindings of shapes. */
  @Tag(0x5AC1)
  @Since(4)
  record SetShapeBindings(List<ShapeRules.Binding> bindings) implements LogRecord {}

  /** Replaces all names. Each is of a position that was readable before this record. */
  @Tag(0x5A4E)
  @Since(4)
  record SetNamedSnapshots(List<NamedSnapshot> snapshots) implements LogRecord {}

  /** Replaces the role of the cluster beside its primary or its standby. */
  @Tag(0x517E)
  @Since(6)
  record SetSite(SiteState state) implements LogRecord {}

  /** Advances the oldest readable snapshot. */
  @Tag(0x7B7E)
  record SetWatermark(long timestamp) implements LogRecord {}

  /**
   * Repeats the current metadata. The retained log always starts with such a record.
   *
   * @param firstRetainedPosition the checkpoint before which voters release the log
   */
  @Tag(0xE01C)
  record Checkpoint(ClusterMetadata metadata, long firstRetainedPosition) implements LogRecord {
    /** The checkpoints that create or recover a cluster release no entries. */
    public boolean mayChangeMetadata() {
      return firstRetainedPosition == 0;
    }
  }
}
