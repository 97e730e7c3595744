package org.nunatak.protocol;

import java.util.Arrays;
import java.util.List;
import org.nunatak.storage.read.GraphReplacement;
import org.nunatak.term.TermBatch;

/** The content of a log entry. Its position in the log is its timestamp. */
public sealed interface LogRecord extends LogPayload {
  /** Returns the record in an encoded {@link LogPayload}. */
  static LogRecord decode(byte[] payload) {
    return CODEC.decode(payload).getRecord();
  }

  /** A record that is the outcome of a submission, and appears at most once per ID. */
  sealed interface Outcome extends LogRecord {
    TransactionId id();
  }

  /** Changes statements, given as quads. A quad in both arrays is added. */
  record Commit(TransactionId id, long[] adds, long[] retractions) implements Outcome {
    /** Returns this commit with {@code ids} in place of its {@link Placeholders}. */
    public Commit resolvePlaceholders(long[] ids) {
      return ids.length == 0
          ? this
          : new Commit(id, Placeholders.resolve(adds, ids), Placeholders.resolve(retractions, ids));
    }
  }

  /** Records that a transaction was aborted, so that a retry gets the same answer. */
  record Abort(TransactionId id, String message) implements Outcome {}

  /**
   * Mints the absent terms in batch order.
   *
   * @param predictedIds the ID of each term, all of which are new, or empty if an earlier release
   *     did not predict them
   */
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
  record SkipStagedTerms(TransactionId batchId, long[] fingerprints) implements LogRecord {}

  /** Mints the terms that are staged under {@code id} on every voter of {@code spans}. */
  record InternStaged(TransactionId id, List<Span> spans) implements Outcome {}

  /** Makes the staged segments of a load visible. */
  record Publish(TransactionId id, long loadId, List<StagedSpan> spans) implements Outcome {}

  /** A record that only log voters read. */
  sealed interface VoterRecord extends LogRecord {}

  /**
   * Says that a load replaces graphs. It counts only if its {@link Publish}, or more records of
   * this kind and then that, are the next entries.
   */
  record ReplaceGraphs(long baseSnapshot, long[] graphIds) implements VoterRecord {}

  /** Repeats a replacement after the watermark, before the log releases its previous record. */
  record RetainReplacement(GraphReplacement replacement) implements VoterRecord {}

  /**
   * Repeats that idempotency keys are used, before the log releases their previous records within
   * the retention period.
   *
   * @param keyHashes the {@link TransactionId#low} of each key
   * @param lastOutcomePosition a position at or after the outcome of each key
   */
  record RetainKeys(long[] keyHashes, long lastOutcomePosition) implements VoterRecord {}

  /** Says that the keys through {@code position} have expired, while the watermark is held back. */
  record ExpireKeys(long position) implements VoterRecord {}

  /** A span, and the nodes that have made all of its staged data durable. */
  record StagedSpan(Span span, List<Long> nodeIds) {}

  /** Begins a load, whose ID is the position of this record. */
  record BeginLoad() implements LogRecord {}

  /** Marks a load as staging. */
  record BeginStaging(long loadId) implements LogRecord {}

  /** Ends a load without publishing it. */
  record AbortLoad(long loadId) implements LogRecord {}

  /** Adds a member or changes it. */
  record PutNode(NodeInfo node) implements LogRecord {}

  /** Removes a member that stores no range. */
  record RemoveNode(long nodeId) implements LogRecord {}

  /** Tells all nodes which members hold the log. */
  record SetLogVoters(List<Long> nodeIds) implements LogRecord {}

  /**
   * Splits, merges or reconfigures ranges: these displace the ranges that they overlap, with the
   * position of this record as their epoch.
   */
  record ReplaceRanges(List<Range> ranges) implements LogRecord {}

  /**
   * Begins a leadership, whose mark {@code lineage} then still lacks, or repeats the lineage after
   * a checkpoint.
   *
   * @param predictedMark the mark of the leadership in its first heartbeats
   */
  record SetLineage(Lineage.Mark predictedMark, Lineage lineage) implements LogRecord {
    /** Returns the lineage after this record for a replica, which sees no entry without payload. */
    public Lineage predictLineage() {
      return lineage.getLastLeadershipId() == predictedMark.leadershipId()
          ? lineage
          : lineage.appendMark(predictedMark);
    }
  }

  /** Advances the oldest readable snapshot. */
  record SetWatermark(long timestamp) implements LogRecord {}

  /**
   * Repeats the current metadata. The retained log always starts with such a record.
   *
   * @param firstRetainedPosition the checkpoint before which voters release the log
   */
  record Checkpoint(ClusterMetadata metadata, long firstRetainedPosition) implements LogRecord {}
}
