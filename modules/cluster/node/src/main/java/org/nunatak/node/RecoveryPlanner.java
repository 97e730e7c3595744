package org.nunatak.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.nunatak.lexicon.ShardDigest;
import org.nunatak.protocol.AccessRules;
import org.nunatak.protocol.ClusterJob;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.NamedSnapshot;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.protocol.TermShards;
import org.nunatak.replica.ReplicaSummary;
import org.nunatak.storage.row.Retention;
import org.nunatak.term.TermIds;

/** Finds the longest prefix of a {@link RecoveryHistory} for which every range has a replica. */
final class RecoveryPlanner {
  private final RecoveryHistory history;
  private final List<String> exclusionReasons = new ArrayList<>();
  private List<SurvivorReport> members;
  private long lastPosition;

  private RecoveryPlanner(RecoveryHistory history) {
    this.history = history;
    members = history.survivors();
    lastPosition = findCompletePosition();
    // Without a survivor that cannot go back far enough, the others may have to go back further.
    while (lastPosition > 0 && !members.stream().allMatch(this::canRewind)) {
      members.stream()
          .filter(member -> !canRewind(member))
          .map(this::describeCollection)
          .forEach(exclusionReasons::add);
      members = members.stream().filter(this::canRewind).toList();
      lastPosition = findCompletePosition();
    }
    members.forEach(this::removeIfAheadAndRedundant);
  }

  /**
   * Returns the plan that keeps the most entries. It depends only on the set of reports, so every
   * machine computes the same one.
   *
   * @param isCopy see {@link NodeIdentity#COPY_CLUSTER_BIT}
   * @throws IllegalArgumentException if there is none, or the reports do not belong together
   */
  static RecoveryPlan createPlan(List<SurvivorReport> unsortedReports, boolean isCopy) {
    Map<Long, SurvivorReport> reportsByFingerprint = new TreeMap<>();
    unsortedReports.forEach(
        report -> reportsByFingerprint.put(report.computeFingerprint(), report));
    List<SurvivorReport> reports =
        reportsByFingerprint.values().stream()
            .sorted(Comparator.comparingLong(SurvivorReport::nodeId))
            .toList();
    checkArgument(
        reports.stream().map(SurvivorReport::clusterId).distinct().count() == 1,
        "the survivors belong to different clusters, or some have been recovered already");
    checkArgument(
        reports.stream().map(SurvivorReport::nodeId).distinct().count() == reports.size(),
        "a node is given twice, or its directory has changed since its report was written");
    Hasher hasher = Hashing.sha256().newHasher();
    reportsByFingerprint.keySet().forEach(hasher::putLong);
    long clusterId =
        Math.max(1, hasher.hash().asLong() & (NodeIdentity.ID_LIMIT - 1))
            | (isCopy ? NodeIdentity.COPY_CLUSTER_BIT : 0);

    List<RecoveryPlanner> planners =
        listHistories(reports).stream().flatMap(RecoveryPlanner::createPlanners).toList();
    checkArgument(!planners.isEmpty(), "no survivor has any data of the cluster");
    return planners.stream()
        .filter(RecoveryPlanner::isFeasible)
        .max(
            Comparator.<RecoveryPlanner>comparingLong(planner -> planner.lastPosition)
                .thenComparingLong(RecoveryPlanner::getConfirmedPosition)
                .thenComparing(planner -> planner.history.log() != null)
                .thenComparingLong(
                    planner -> -planner.members.stream().filter(planner::isAhead).count())
                .thenComparingInt(planner -> planner.members.size()))
        .orElseThrow(() -> new IllegalArgumentException(planners.getFirst().describeRefusal()))
        .buildPlan(clusterId, reports);
  }

  /** The history of a replica may continue with tentative entries, if all ranges have them. */
  private static Stream<RecoveryPlanner> createPlanners(RecoveryHistory history) {
    return Stream.concat(
        Stream.of(new RecoveryPlanner(history)),
        (history.log() == null ? history.listTentativeEnds() : LongStream.empty())
            .mapToObj(position -> new RecoveryPlanner(history.applyTentativeEntries(position)))
            .filter(planner -> planner.lastPosition == planner.history.lastPosition()));
  }

  /** Lists the histories that have a cluster state, the longest first. */
  private static List<RecoveryHistory> listHistories(List<SurvivorReport> reports) {
    List<RecoveryHistory> histories = new ArrayList<>();
    for (SurvivorReport report : reports) {
      if (report.log() != null) {
        histories.add(RecoveryHistory.ofLog(report, report.log(), reports));
      }
      histories.add(RecoveryHistory.ofReplica(report, reports));
    }
    histories.removeIf(history -> !history.survivors().contains(history.source()));
    histories.sort(Comparator.comparingLong(RecoveryHistory::lastPosition).reversed());
    return histories;
  }

  private long getConfirmedPosition() {
    return Math.min(lastPosition, history.confirmedPosition());
  }

  private long getCommitPosition() {
    return Math.min(lastPosition, history.commitPosition());
  }

  private boolean isAhead(SurvivorReport report) {
    return report.replica().position() > getCommitPosition();
  }

  private boolean canRewind(SurvivorReport report) {
    return report.replica().oldestTimestamp() <= getCommitPosition();
  }

  /** A survivor keeps its later commits, unless the new cluster needs one of its ranges. */
  private void removeIfAheadAndRedundant(SurvivorReport report) {
    if (isAhead(report) && report.nodeId() != history.source().nodeId()) {
      List<SurvivorReport> allMembers = members;
      members = members.stream().filter(other -> other.nodeId() != report.nodeId()).toList();
      if (findCompletePosition() < lastPosition) {
        members = allMembers;
      }
    }
  }

  private boolean isFeasible() {
    return lastPosition > 0 && members.contains(history.source()) && findCommitHash().isPresent();
  }

  /** A new log continues no hash chain, so all that matters is that the members agree. */
  private OptionalLong findCommitHash() {
    LogSummary log = history.log();
    return log == null
        ? OptionalLong.of(history.source().replica().hash())
        : log.findHash(getCommitPosition());
  }

  private long findCompletePosition() {
    return history.metadata().ranges().stream()
        .mapToLong(range ->
            members.stream()
                .mapToLong(report -> history.findCompletePosition(report, range.span()))
                .max()
                .orElse(0))
        .min()
        .orElse(0);
  }

  private List<SurvivorReport> listCompleteReplicas(Span span) {
    return members.stream()
        .filter(report -> history.findCompletePosition(report, span) >= Math.max(1, lastPosition))
        .toList();
  }

  /**
   * Returns the prefix of each shard of a lexicon range that remains. A copy may have added terms
   * of later entries, and no file says where they begin. They are harmless if all voters have them,
   * so this is the shortest shard of the replicas that have applied the most.
   */
  private List<ShardDigest> selectShardPrefixes(Span span) {
    List<ReplicaSummary> replicas =
        listCompleteReplicas(span).stream().map(SurvivorReport::replica).toList();
    long position =
        Math.min(
            getCommitPosition(),
            replicas.stream().mapToLong(ReplicaSummary::position).max().orElseThrow());
    return span.getShards()
        .mapToObj(shard ->
            replicas.stream()
                .filter(replica -> replica.position() >= position)
                .map(replica -> replica.shardDigests().get(shard))
                .min(Comparator.comparingLong(ShardDigest::termCount))
                .orElseThrow())
        .toList();
  }

  private List<Long> selectVoters(Span span) {
    List<ShardDigest> prefixes = span.isLexicon() ? selectShardPrefixes(span) : List.of();
    return listCompleteReplicas(span).stream()
        .filter(report ->
            IntStream.range(0, prefixes.size())
                .allMatch(index -> {
                  ShardDigest own =
                      report.replica().shardDigests().get(span.getFirstShard() + index);
                  return own.equals(prefixes.get(index))
                      || own.termCount() > prefixes.get(index).termCount();
                }))
        .map(SurvivorReport::nodeId)
        .toList();
  }

  private RecoveryPlan buildPlan(long clusterId, List<SurvivorReport> reports) {
    ClusterMetadata metadata = history.metadata();
    long watermark =
        members.stream()
            .map(SurvivorReport::replica)
            .mapToLong(
                replica -> Math.max(replica.oldestTimestamp(), replica.metadata().watermark()))
            .reduce(metadata.watermark(), Math::max);
    long sourceId = history.source().nodeId();
    ShapeRules shapeRules = history.findRules(lastPosition).shapeRules();
    AccessRules accessRules = history.findUnchangedRoles(lastPosition);
    List<Range> ranges =
        metadata.ranges().stream()
            .map(range -> Range.of(range.span(), lastPosition, selectVoters(range.span())))
            .toList();
    Set<Long> memberIds = members.stream().map(SurvivorReport::nodeId).collect(Collectors.toSet());
    return new RecoveryPlan(
        clusterId,
        sourceId,
        history.log() != null,
        getConfirmedPosition(),
        findCommitHash().orElseThrow(),
        lastPosition,
        new ClusterMetadata(
            metadata.replicationFactor(),
            metadata.nodes().stream().map(RecoveryPlanner::cancelDecommission).toList(),
            List.of(sourceId),
            ranges,
            List.of(),
            Math.min(watermark, lastPosition),
            metadata.finalizedVersion(),
            metadata.forks(),
            metadata.jobs().stream().map(ClusterJob::withoutOwner).toList(),
            accessRules.revision(),
            accessRules.roles(),
            listKeptSnapshots(),
            shapeRules.position(),
            shapeRules.bindings(),
            metadata.droppedSnapshots(),
            metadata.site() == null ? null : metadata.site().withoutSnapshots()),
        reports.stream()
            .map(report ->
                new RecoveryPlan.Survivor(
                    report.nodeId(),
                    report.computeFingerprint(),
                    Math.max(
                        report.replica().position(),
                        report.log() == null ? 0 : report.log().commitPosition()),
                    memberIds.contains(report.nodeId())))
            .toList(),
        findTermCountLimits(),
        listReplayedLoadIds(),
        history.createKeyRecords(lastPosition),
        history.listReplacements(watermark, lastPosition));
  }

  /** The count of remaining nodes that permitted a decommission no longer holds. */
  private static NodeInfo cancelDecommission(NodeInfo node) {
    return node.state() == NodeInfo.State.DECOMMISSIONING
        ? node.withState(NodeInfo.State.ACTIVE)
        : node;
  }

  /** Omits the names of lost positions, and those that a member may have collected after a drop. */
  private List<NamedSnapshot> listKeptSnapshots() {
    Retention retention =
        members.stream()
            .map(report -> ClusterState.of(report.replica().metadata()).getRetention())
            .reduce(Retention.ALL, Retention::intersect);
    return history.metadata().namedSnapshots().stream()
        .filter(named ->
            named.position() <= lastPosition && retention.containsSnapshot(named.position()))
        .toList();
  }

  private Map<Integer, Long> findTermCountLimits() {
    Map<Integer, Long> limitsByShard = new TreeMap<>();
    for (Range range : history.metadata().ranges()) {
      if (range.span().isLexicon()) {
        int shard = range.span().getFirstShard();
        for (ShardDigest prefix : selectShardPrefixes(range.span())) {
          limitsByShard.put(shard++, prefix.termCount());
        }
      }
    }
    // The entries that may be uncommitted must find each shard as their leader predicted it.
    long[] stagedCountByShard = new long[TermIds.SHARD_COUNT];
    for (LogSummary.Event event : listEventsAfter(getCommitPosition())) {
      if (event instanceof LogSummary.StagedInterning interning) {
        listMintedFingerprints(interning)
            .forEach(
                fingerprint -> stagedCountByShard[TermShards.getFingerprintShard(fingerprint)]++);
      } else if (event instanceof LogSummary.Interning interning) {
        for (long id : interning.predictedIds()) {
          int shard = TermIds.getShard(id);
          limitsByShard.merge(shard, TermIds.getCounter(id) - stagedCountByShard[shard], Math::min);
        }
      }
    }
    return limitsByShard;
  }

  /** Returns a fingerprint for each term that {@code interning} adds to the lexicon. */
  private LongStream listMintedFingerprints(LogSummary.StagedInterning interning) {
    LongSet skippedFingerprints = new LongOpenHashSet();
    for (LogSummary.Event event : listEventsAfter(0)) {
      if (event instanceof LogSummary.SkippedTerms skip && skip.batchId().equals(interning.id())) {
        LongStream.of(skip.fingerprints()).forEach(skippedFingerprints::add);
      }
    }
    SpanSet spans = SpanSet.of(interning.spans());
    return members.stream()
        .flatMap(report -> report.replica().stagedBatches().stream())
        .filter(batch -> batch.id().equals(interning.id()))
        .flatMapToLong(batch -> LongStream.of(batch.fingerprints()))
        .filter(fingerprint ->
            spans.containsShard(TermShards.getFingerprintShard(fingerprint))
                && !skippedFingerprints.contains(fingerprint))
        .distinct();
  }

  /** The new cluster reuses the IDs of later loads, so no segment of another load may remain. */
  private Set<Long> listReplayedLoadIds() {
    long firstPosition =
        members.stream()
            .mapToLong(report -> report.replica().position())
            .reduce(getCommitPosition(), Math::min);
    Set<Long> loadIds = new TreeSet<>();
    for (LogSummary.Event event : listEventsAfter(firstPosition)) {
      if (event instanceof LogSummary.Publication publication) {
        loadIds.add(publication.loadId());
      }
    }
    return loadIds;
  }

  private List<LogSummary.Event> listEventsAfter(long position) {
    LogSummary log = history.log();
    return log == null ? List.of() : log.listEvents(position, lastPosition);
  }

  private String describeCollection(SurvivorReport report) {
    return "node %d would have to return to timestamp %d, but has collected the versions before %d"
        .formatted(report.nodeId(), getCommitPosition(), report.replica().oldestTimestamp());
  }

  private String describeRefusal() {
    String cause =
        exclusionReasons.isEmpty()
            ? "these numbers of ranges have no complete replica on the survivors: "
                + countMissingRanges()
            : String.join("; ", exclusionReasons)
                + ". At later timestamps, some ranges have no complete replica on the survivors";
    return cause + ". Add the other survivors, or restore a backup";
  }

  private Map<Keyspace, Long> countMissingRanges() {
    return history.metadata().ranges().stream()
        .filter(range -> listCompleteReplicas(range.span()).isEmpty())
        .collect(
            Collectors.groupingBy(
                range -> range.span().keyspace(), TreeMap::new, Collectors.counting()));
  }
}
