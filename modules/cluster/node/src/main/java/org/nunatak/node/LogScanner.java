package org.nunatak.node;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.log.LogEntry;
import org.nunatak.log.OfflineLog;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.LogRecord;
import org.nunatak.replica.ReplicaSummary;
import org.nunatak.sequencer.committed.OutcomeTable;
import org.nunatak.sequencer.committed.ReplacementIndex;

/** Derives a {@link LogSummary} from the entries of a log. */
final class LogScanner {
  /** Bounds a report to about 10 MB. A recovery that goes back further starts a new log. */
  private static final int HASH_COUNT_LIMIT = 1 << 20;

  private final OfflineLog log;
  private final ReplicaSummary replica;
  private final long[] lastHashes;
  private final List<LogSummary.Event> events = new ArrayList<>();
  private final OutcomeTable outcomes = new OutcomeTable();
  private final ReplacementIndex replacements = new ReplacementIndex();
  private ClusterState state = ClusterState.EMPTY;
  private long commitPosition;
  private boolean isReplicaConfirmed;

  /** {@code replica} is that of the same node, which has applied only committed entries. */
  LogScanner(OfflineLog log, ReplicaSummary replica) {
    this.log = log;
    this.replica = replica;
    commitPosition = log.getCommitPosition();
    long hashCount = log.getLastPosition() - log.getFirstPosition() + 2;
    lastHashes = new long[(int) Math.min(hashCount, HASH_COUNT_LIMIT)];
  }

  /**
   * Returns null if the log has no cluster state, or may be of another history than the replica.
   *
   * @param isDiverged whether the node has found that its replica contradicts the cluster's log
   */
  @Nullable LogSummary summarizeLog(boolean isDiverged) {
    addHash(log.getFirstPosition() - 1, log.getBaseHash());
    outcomes.skipThrough(log.getFirstPosition() - 1);
    log.visitEntries(this::addEntry);
    boolean mustBeConfirmed =
        isDiverged
            || (replica.position() >= log.getFirstPosition() - 1
                && replica.position() <= log.getCommitPosition());
    if (state.getNodes().isEmpty() || (mustBeConfirmed && !isReplicaConfirmed)) {
      return null;
    }
    return new LogSummary(
        log.getFirstPosition(),
        commitPosition,
        log.getLastPosition(),
        log.getLastTerm(),
        lastHashes,
        state.getMetadata(),
        events,
        RecentOutcomes.collectOutcomes(outcomes, replacements));
  }

  private void addEntry(LogEntry entry) {
    long position = entry.position();
    addHash(position, entry.hash());
    if (entry.payload().length == 0) {
      return;
    }
    LogRecord record = LogRecord.decode(entry.payload());
    ClusterMetadata previous = state.getMetadata();
    state = state.apply(record, position);
    ClusterMetadata metadata = state.getMetadata();
    if (metadata.shapePosition() != previous.shapePosition()
        || metadata.accessRevision() != previous.accessRevision()) {
      // The first checkpoint repeats the rules of released entries.
      events.add(
          new LogSummary.RuleChange(
              previous.nodes().isEmpty() ? 1 : position,
              metadata.getShapeRules(),
              metadata.getAccessRules()));
    }
    outcomes.applyRecord(record, position);
    replacements.applyRecord(record, position);
    // An entry before the replica's position is committed, or else the replica refutes it.
    boolean mayBeUncommitted =
        position > commitPosition
            && (position > replica.position() || replica.position() > log.getLastPosition());
    switch (record) {
      case LogRecord.ReplaceRanges change ->
          events.add(new LogSummary.RangeChange(position, change.ranges()));
      case LogRecord.Publish publish ->
          events.add(new LogSummary.Publication(position, publish.loadId(), publish.spans()));
      case LogRecord.InternStaged intern ->
          events.add(new LogSummary.StagedInterning(position, intern.id(), intern.spans()));
      case LogRecord.SkipStagedTerms skip ->
          events.add(new LogSummary.SkippedTerms(position, skip.batchId(), skip.fingerprints()));
      case LogRecord.BeginLeadership(Lineage.Mark mark) ->
          events.add(new LogSummary.LeadershipStart(position, mark.firstPosition()));
      case LogRecord.SetLineage lineage ->
          lineage
              .predictLineage()
              .marks()
              .forEach(mark ->
                  events.add(new LogSummary.LeadershipStart(position, mark.firstPosition())));
      case LogRecord.Intern intern when mayBeUncommitted ->
          events.add(new LogSummary.Interning(position, intern.predictedIds()));
      case LogRecord.Checkpoint _ when mayBeUncommitted ->
          events.add(new LogSummary.MetadataCheckpoint(position));
      default -> {}
    }
  }

  private void addHash(long position, long hash) {
    long index = lastHashes.length - 1 - (log.getLastPosition() - position);
    if (index >= 0) {
      lastHashes[(int) index] = hash;
    }
    if (position == replica.position() && hash == replica.hash()) {
      isReplicaConfirmed = true;
      commitPosition = Math.max(commitPosition, position);
    }
  }
}
