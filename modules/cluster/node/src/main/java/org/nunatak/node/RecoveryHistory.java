package org.nunatak.node;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Gap;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.replica.ReplicaSummary;
import org.nunatak.sequencer.committed.OutcomeTable;
import org.nunatak.storage.read.GraphReplacement;

/**
 * A history of which a recovery can keep a prefix: the log or the replica of one survivor.
 *
 * @param log null if this is the history of the source's replica
 * @param confirmedPosition the position through which the entries are known to be committed
 * @param commitPosition the same, or the end of the tentative entries that count as applied
 * @param lastPosition the last position of the entries that no survivor contradicts
 * @param survivors the members of {@code metadata} that share this history
 */
record RecoveryHistory(
    SurvivorReport source,
    @Nullable LogSummary log,
    long confirmedPosition,
    long commitPosition,
    long lastPosition,
    ClusterMetadata metadata,
    List<SurvivorReport> survivors) {

  static RecoveryHistory ofReplica(SurvivorReport source, List<SurvivorReport> reports) {
    ReplicaSummary replica = source.replica();
    return new RecoveryHistory(
        source,
        null,
        replica.position(),
        replica.position(),
        replica.position(),
        replica.metadata(),
        selectMembers(replica.metadata(), listRelatedReports(source, reports)));
  }

  /** Compares the uncommitted end of {@code log} with what the others know to be committed. */
  static RecoveryHistory ofLog(
      SurvivorReport source, LogSummary log, List<SurvivorReport> reports) {
    List<SurvivorReport> related = listRelatedReports(source, reports);
    long commitPosition = log.commitPosition();
    boolean isEndReplaced = false;
    for (SurvivorReport report : related) {
      for (Commit commit : listKnownCommits(report)) {
        OptionalLong hash = log.findHash(commit.position());
        if (hash.isPresent() && hash.getAsLong() == commit.hash()) {
          commitPosition = Math.max(commitPosition, commit.position());
        } else if (hash.isPresent()) {
          isEndReplaced = true;
        }
      }
      isEndReplaced |= report.log() != null && report.log().lastTerm() > log.lastTerm();
    }
    return new RecoveryHistory(
        source,
        log,
        commitPosition,
        commitPosition,
        isEndReplaced ? commitPosition : log.lastPosition(),
        log.metadata(),
        selectMembers(log.metadata(), related));
  }

  /**
   * Returns the positions after the source's replica at which tentative entries of a survivor end.
   */
  LongStream listTentativeEnds() {
    long sourceEnd = findTentativeEnd(source);
    return survivors.stream()
        .mapToLong(this::findTentativeEnd)
        .filter(position -> position > lastPosition && position <= sourceEnd)
        .distinct();
  }

  /**
   * Returns this history of a replica, in which each survivor that can reach {@code position} by
   * its tentative entries has applied them. The leader may have acknowledged those.
   */
  RecoveryHistory applyTentativeEntries(long position) {
    List<SurvivorReport> reports =
        survivors.stream()
            .map(report ->
                report.replica().position() < position && findTentativeEnd(report) >= position
                    ? report.applyTentativeEntries(position)
                    : report)
            .toList();
    long highestPosition =
        survivors.stream().mapToLong(report -> report.replica().position()).max().orElseThrow();
    return new RecoveryHistory(
        reports.get(survivors.indexOf(source)),
        null,
        Math.min(position, highestPosition),
        position,
        position,
        metadata,
        reports);
  }

  /** Omits the tentative entries that a later leadership is known to have replaced. */
  private long findTentativeEnd(SurvivorReport report) {
    ReplicaSummary replica = report.replica();
    return survivors.stream()
        .flatMap(SurvivorReport::listLeadershipPositions)
        .filter(firstPosition -> firstPosition > replica.position())
        .mapToLong(firstPosition -> firstPosition - 1)
        .reduce(Math.max(replica.position(), replica.tentativePosition()), Math::min);
  }

  /** Returns the last position for which {@code report} and the log hold all of {@code span}. */
  long findCompletePosition(SurvivorReport report, Span span) {
    ReplicaSummary replica = report.replica();
    List<Range> ranges = selectOverlapping(replica.metadata().ranges(), span);
    if (ranges.isEmpty() || !ranges.stream().allMatch(own -> own.isStoredOn(report.nodeId()))) {
      return 0;
    }
    long resumePosition = Math.min(replica.position(), commitPosition);
    long position =
        replica.gaps().stream()
            .filter(gap -> gap.span().overlaps(span))
            .mapToLong(Gap::afterTimestamp)
            .reduce(resumePosition, Math::min);
    if (log == null || position < resumePosition || position + 1 < log.firstPosition()) {
      return position;
    }
    return log.listEvents(position, lastPosition).stream()
        .filter(event -> !canApplyEvent(report, span, event))
        .mapToLong(event -> event.position() - 1)
        .findFirst()
        .orElse(lastPosition);
  }

  /**
   * Returns records of the unexpired keys through {@code keptPosition} that the log lacks if it
   * ends there. It may have released their outcomes, and repeated them later.
   */
  List<LogRecord.RetainKeys> createKeyRecords(long keptPosition) {
    long expiredPosition =
        listOutcomes().mapToLong(RecentOutcomes::expiredPosition).max().orElse(0);
    LongSet keyHashes = new LongLinkedOpenHashSet();
    listLogs()
        .flatMapToLong(summary ->
            summary
                .outcomes()
                .listOutcomeKeys(
                    expiredPosition,
                    Math.max(summary.firstPosition() - 1, log == null ? keptPosition : 0)))
        .forEach(keyHashes::add);
    List<LogRecord.RetainKeys> records =
        new ArrayList<>(OutcomeTable.createKeyRecords(new LongArrayList(keyHashes), keptPosition));
    if (hasUnknownOutcomes(keptPosition)) {
      records.add(new LogRecord.RetainKeys(new long[0], keptPosition));
    }
    return records;
  }

  /** Returns the rules at {@code keptPosition}, or the next ones that a survivor has. */
  LogSummary.RuleChange findRules(long keptPosition) {
    if (log != null) {
      return log.listEvents(0, keptPosition).stream()
          .filter(LogSummary.RuleChange.class::isInstance)
          .map(LogSummary.RuleChange.class::cast)
          .reduce(getRules(0, ClusterState.EMPTY.getMetadata()), (_, later) -> later);
    }
    return survivors.stream()
        .map(SurvivorReport::replica)
        .filter(replica -> replica.position() >= keptPosition)
        .map(replica -> getRules(replica.position(), replica.metadata()))
        .min(Comparator.comparingLong(LogSummary.RuleChange::position))
        .orElseThrow();
  }

  /**
   * Returns the roles at {@code keptPosition} that no survivor knows to have changed since. A later
   * grant may expose data that a lost commit retracted, and a later revocation must hold.
   */
  AccessRules findUnchangedRoles(long keptPosition) {
    AccessRules kept = findRules(keptPosition).accessRules();
    List<AccessRules> laterRules =
        survivors.stream()
            .flatMap(SurvivorReport::listAccessRules)
            .filter(rules -> rules.revision() >= kept.revision() && !rules.equals(kept))
            .toList();
    return laterRules.isEmpty()
        ? kept
        : new AccessRules(
            laterRules.stream().mapToLong(AccessRules::revision).max().orElseThrow() + 1,
            kept.roles().stream()
                .filter(role -> laterRules.stream().allMatch(rules -> rules.roles().contains(role)))
                .toList());
  }

  private static LogSummary.RuleChange getRules(long position, ClusterMetadata metadata) {
    return new LogSummary.RuleChange(position, metadata.getShapeRules(), metadata.getAccessRules());
  }

  /** Returns the replacements in (watermark, keptPosition], once for each log that has them. */
  List<GraphReplacement> listReplacements(long watermark, long keptPosition) {
    return Stream.concat(
            listOutcomes().flatMap(outcomes -> outcomes.replacements().stream()),
            hasUnknownOutcomes(keptPosition)
                ? Stream.of(GraphReplacement.createUnknown(keptPosition))
                : Stream.empty())
        .filter(replacement ->
            replacement.timestamp() > watermark && replacement.timestamp() <= keptPosition)
        .toList();
  }

  /** Replicas get the commits without their keys and their replaced graphs. */
  private boolean hasUnknownOutcomes(long keptPosition) {
    return log == null && listLogs().allMatch(summary -> summary.commitPosition() < keptPosition);
  }

  private Stream<RecentOutcomes> listOutcomes() {
    return listLogs().map(LogSummary::outcomes);
  }

  /** The history of a replica takes the outcomes of all surviving logs. */
  private Stream<LogSummary> listLogs() {
    return (log != null ? Stream.of(source) : survivors.stream())
        .map(SurvivorReport::log)
        .filter(Objects::nonNull);
  }

  /** A rewound replica has used up its staged data, and has the range map of a later position. */
  private boolean canApplyEvent(SurvivorReport report, Span span, LogSummary.Event event) {
    long nodeId = report.nodeId();
    boolean isRewound = report.replica().position() > commitPosition;
    return switch (event) {
      case LogSummary.RangeChange change ->
          !isRewound
              && selectOverlapping(change.ranges(), span).stream()
                  .allMatch(range -> range.isStoredOn(nodeId));
      case LogSummary.MetadataCheckpoint _ -> !isRewound;
      case LogSummary.SkippedTerms _, LogSummary.RuleChange _, LogSummary.LeadershipStart _ -> true;
      case LogSummary.Interning interning ->
          !isRewound || !span.isLexicon() || interning.predictedIds().length > 0;
      case LogSummary.Publication publication ->
          publication.spans().stream()
              .filter(staged -> staged.span().overlaps(span))
              .allMatch(staged ->
                  !isRewound
                      && staged.nodeIds().contains(nodeId)
                      && report.replica().hasSealedRows(publication.loadId(), staged.span()));
      case LogSummary.StagedInterning interning -> {
        List<Span> neededSpans = SpanSet.of(interning.spans()).intersect(span);
        yield neededSpans.isEmpty()
            || (!isRewound
                && report.replica().stagedBatches().stream()
                    .filter(batch -> batch.id().equals(interning.id()))
                    .anyMatch(batch -> SpanSet.of(batch.spans()).containsAll(neededSpans)));
      }
    };
  }

  private record Commit(long position, long hash) {}

  private static List<Commit> listKnownCommits(SurvivorReport report) {
    List<Commit> commits = new ArrayList<>();
    commits.add(new Commit(report.replica().position(), report.replica().hash()));
    LogSummary log = report.log();
    if (log != null) {
      log.findHash(log.commitPosition())
          .ifPresent(hash -> commits.add(new Commit(log.commitPosition(), hash)));
    }
    return commits;
  }

  private static List<SurvivorReport> listRelatedReports(
      SurvivorReport source, List<SurvivorReport> reports) {
    return reports.stream().filter(source::sharesHistory).toList();
  }

  private static List<SurvivorReport> selectMembers(
      ClusterMetadata metadata, List<SurvivorReport> reports) {
    List<Long> memberIds = Lists.transform(metadata.listMembers(), node -> node.getNodeId());
    return reports.stream().filter(report -> memberIds.contains(report.nodeId())).toList();
  }

  private static List<Range> selectOverlapping(List<Range> ranges, Span span) {
    return ranges.stream().filter(range -> range.span().overlaps(span)).toList();
  }
}
