package org.nunatak.clustersimulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LeaderMethods;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.protocol.Submission;
import org.nunatak.protocol.TransactionId;
import org.nunatak.replica.LocalRead;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermIds;

/**
 * Promise 1 and invariant 3: at the moment of an acknowledgement, a power loss of all machines
 * would leave the change on a majority of the voters of each range that it touches. For a sample of
 * acknowledgements, this recovers a replica from only the synced bytes of each disk. Where that
 * majority needs tentative copies, two nodes outside the log, in different zones, must have synced
 * that the change is committed.
 */
final class DurableAcknowledgements implements TappedTransport.ResponseListener {
  static final double SAMPLED_COMMIT_FRACTION = 0.04;
  static final String TENTATIVE_EVENT = "acknowledgements checked on tentative copies";
  private static final double SAMPLED_LOAD_FRACTION = 0.5;

  /** For this long the leader may rely on the report of a disk that has since lost data. */
  private static final Duration STALE_REPORT_TIME = Duration.ofSeconds(10);

  /** A key that a change touches, and the test of whether a replica has the change there. */
  private record Probe(Keyspace keyspace, Key key, Predicate<LocalRead> isStored) {}

  /**
   * The probes that a node would fail after a power loss, and whether it passes the others only
   * tentatively.
   */
  private record NodeResult(List<Probe> missingProbes, boolean isTentative) {}

  private final RunContext context;
  private final double commitFraction;

  DurableAcknowledgements(RunContext context, double commitFraction) {
    this.context = context;
    this.commitFraction = commitFraction;
  }

  @Override
  public void onResponse(TappedTransport leader, Object request, Object response) {
    if (!(request instanceof Submission submission
        && response instanceof Submission.Committed(long timestamp, var _))) {
      return;
    }
    Change change = context.history().findAcknowledgedChange(submission.record(), timestamp);
    double fraction =
        submission.record() instanceof LogRecord.Publish ? SAMPLED_LOAD_FRACTION : commitFraction;
    if (change == null || context.getRandom().nextDouble() >= fraction) {
      return;
    }
    leader
        .callHandlerInline(LeaderMethods.GET_STATUS, Empty.INSTANCE)
        .thenAccept(status -> checkChange(change, submission.record().id(), timestamp, status))
        .exceptionally(failure -> {
          if (StoreException.from(failure).getCode() != StoreException.Code.WRONG_NODE) {
            context
                .recorder()
                .reportViolation(
                    this, "a replica cannot be recovered from its synced data", failure);
          }
          return null;
        });
  }

  private void checkChange(Change change, TransactionId id, long timestamp, ClusterStatus status) {
    if (timestamp <= status.metadata().watermark()) {
      return;
    }
    List<Key> writtenQuads =
        change.adds().stream().filter(quad -> !change.keepsQuad(quad)).toList();
    List<Probe> probes = createProbes(Choices.pick(context.getRandom(), writtenQuads), timestamp);
    // A leader that was paused acknowledges late, when the ranges may have moved on without it.
    ReferenceModel history = context.history();
    long lastPosition = Math.max(status.committedPosition(), history.getPosition());
    Map<Long, NodeResult> resultsByNode = new TreeMap<>();
    Stream.of(new RangeMap(status.metadata().ranges()), history.getState().getRangeMap())
        .flatMap(rangeMap ->
            probes.stream().map(probe -> rangeMap.findRange(probe.keyspace(), probe.key())))
        .flatMap(range -> range.getReplicas().stream())
        .distinct()
        .forEach(nodeId -> resultsByNode.put(nodeId, probeNode(nodeId, probes, id, timestamp)));
    boolean isMarked =
        resultsByNode.values().stream().noneMatch(NodeResult::isTentative)
            || hasMarkers(timestamp, status);
    history.runAt(
        lastPosition,
        () -> {
          for (Probe probe : probes) {
            List<Long> holderIds =
                resultsByNode.entrySet().stream()
                    .filter(entry -> !entry.getValue().missingProbes().contains(probe))
                    .filter(entry -> isMarked || !entry.getValue().isTentative())
                    .map(Map.Entry::getKey)
                    .toList();
            List<Range> ranges =
                history.listStates(timestamp, lastPosition).stream()
                    .map(state -> state.getRangeMap().findRange(probe.keyspace(), probe.key()))
                    .distinct()
                    .toList();
            context
                .recorder()
                .check(
                    this,
                    ranges.stream().anyMatch(range -> range.hasMajority(holderIds::contains)),
                    "%s was acknowledged at %d when only nodes %s had synced %s in %s; commit markers: %s",
                    change,
                    timestamp,
                    holderIds,
                    probe.key(),
                    ranges,
                    isMarked);
          }
        });
    context.recorder().countEvent("acknowledgements checked on disk");
    if (resultsByNode.values().stream().anyMatch(NodeResult::isTentative)) {
      context.recorder().countEvent(TENTATIVE_EVENT);
    }
  }

  private boolean hasMarkers(long timestamp, ClusterStatus status) {
    List<Member> members = context.cluster().listMembers();
    boolean hasOneZone =
        status.metadata().nodes().stream().map(NodeInfo::zone).distinct().count() == 1;
    return members.stream()
            .filter(member ->
                member.getNodeId() != 0
                    && !status.metadata().logVoters().contains(member.getNodeId()))
            .filter(member -> hasMarker(member, timestamp))
            .map(member -> hasOneZone ? String.valueOf(member.getNodeId()) : member.getZone())
            .distinct()
            .limit(2)
            .count()
        == 2;
  }

  private boolean hasMarker(Member member, long timestamp) {
    if (mayHaveLostData(member)) {
      return true;
    }
    try (RecoveredReplica recovered = RecoveredReplica.recoverReplica(member, context.scenario())) {
      return recovered.committedPosition() >= timestamp;
    }
  }

  private boolean mayHaveLostData(Member member) {
    return member.isCorrupt()
        || context.getNanoTime() - member.getDiskLossNanos() < STALE_REPORT_TIME.toNanos();
  }

  private static List<Probe> createProbes(Key quad, long timestamp) {
    List<Probe> probes = new ArrayList<>();
    Quads.getKeysByOrder(quad)
        .forEach((order, key) ->
            probes.add(
                new Probe(
                    Keyspace.of(order),
                    key,
                    read -> read.getView().getLastChange(order, key, timestamp) == timestamp)));
    for (long id : Quads.flatten(List.of(quad))) {
      if (TermIds.isMinted(id)) {
        probes.add(
            new Probe(
                Keyspace.LEXICON,
                Span.getShardKey(TermIds.getShard(id)),
                read -> !read.getLexicon().getTerms(new long[] {id}, 1).isUnbound(0)));
      }
    }
    return probes;
  }

  private NodeResult probeNode(long nodeId, List<Probe> probes, TransactionId id, long timestamp) {
    Member member = context.cluster().findMember(nodeId);
    if (member == null || mayHaveLostData(member)) {
      return new NodeResult(List.of(), false);
    }
    try (RecoveredReplica recovered =
        RecoveredReplica.recoverReplica(member, context.scenario(), timestamp)) {
      LocalRead read = recovered.read();
      // A new log voter may have the change both in its log and as a tentative entry.
      boolean needsNoTentativeEntries =
          recovered.isInLocalLog(recovered.committedPosition() + 1, id, timestamp);
      boolean isReplayable =
          needsNoTentativeEntries || recovered.isInLocalLog(read.getTimestamp() + 1, id, timestamp);
      ClusterState state = recovered.replica().getClusterState();
      SpanSet gaps =
          state.getNodes().isEmpty()
              ? SpanSet.EMPTY
              : state.getRangeMap().getStoredSpans(nodeId).subtract(read.getServedSpans());
      List<Probe> missingProbes =
          probes.stream()
              .filter(probe -> !probe.isStored().test(read))
              .filter(probe -> !isReplayable || gaps.contains(probe.keyspace(), probe.key()))
              .toList();
      return new NodeResult(
          missingProbes,
          recovered.committedPosition() < timestamp
              && read.getTimestamp() >= timestamp
              && !needsNoTentativeEntries);
    }
  }
}
