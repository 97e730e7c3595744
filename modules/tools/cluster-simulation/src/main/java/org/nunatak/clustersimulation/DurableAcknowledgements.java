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
 * acknowledgements, this recovers a replica from only the synced bytes of each disk.
 */
final class DurableAcknowledgements implements TappedTransport.ResponseListener {
  private static final double SAMPLED_COMMIT_FRACTION = 0.04;
  private static final double SAMPLED_LOAD_FRACTION = 0.5;

  /** For this long the leader may rely on the report of a disk that has since lost data. */
  private static final Duration STALE_REPORT_TIME = Duration.ofSeconds(10);

  /** A key that a change touches, and the test of whether a replica has the change there. */
  private record Probe(Keyspace keyspace, Key key, Predicate<LocalRead> isStored) {}

  private final RunContext context;

  DurableAcknowledgements(RunContext context) {
    this.context = context;
  }

  @Override
  public void onResponse(TappedTransport leader, Object request, Object response) {
    if (!(request instanceof Submission submission
        && response instanceof Submission.Committed(long timestamp, var _))) {
      return;
    }
    Change change = context.history().findAcknowledgedChange(submission.record(), timestamp);
    double fraction =
        submission.record() instanceof LogRecord.Publish
            ? SAMPLED_LOAD_FRACTION
            : SAMPLED_COMMIT_FRACTION;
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
    Map<Long, List<Probe>> missingProbesByNode = new TreeMap<>();
    Stream.of(new RangeMap(status.metadata().ranges()), history.getState().getRangeMap())
        .flatMap(rangeMap ->
            probes.stream().map(probe -> rangeMap.findRange(probe.keyspace(), probe.key())))
        .flatMap(range -> range.getReplicas().stream())
        .distinct()
        .forEach(
            nodeId -> missingProbesByNode.put(nodeId, findMissing(nodeId, probes, id, timestamp)));
    history.runAt(
        lastPosition,
        () -> {
          for (Probe probe : probes) {
            List<Long> holderIds =
                missingProbesByNode.entrySet().stream()
                    .filter(entry -> !entry.getValue().contains(probe))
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
                    "%s was acknowledged at %d when only nodes %s had synced %s in %s",
                    change,
                    timestamp,
                    holderIds,
                    probe.key(),
                    ranges);
          }
        });
    context.recorder().countEvent("acknowledgements checked on disk");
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

  /** Returns the probes that the node would fail after a power loss. */
  private List<Probe> findMissing(
      long nodeId, List<Probe> probes, TransactionId id, long timestamp) {
    Member member = context.cluster().findMember(nodeId);
    if (member == null
        || member.isCorrupt()
        || context.getNanoTime() - member.getDiskLossNanos() < STALE_REPORT_TIME.toNanos()) {
      return List.of();
    }
    try (RecoveredReplica recovered = RecoveredReplica.recoverReplica(member, context.scenario())) {
      LocalRead read = recovered.read();
      boolean isReplayable = recovered.isInLocalLog(read.getTimestamp() + 1, id, timestamp);
      ClusterState state = recovered.replica().getClusterState();
      SpanSet gaps =
          state.getNodes().isEmpty()
              ? SpanSet.EMPTY
              : state.getRangeMap().getStoredSpans(nodeId).subtract(read.getServedSpans());
      return probes.stream()
          .filter(probe -> !probe.isStored().test(read))
          .filter(probe -> !isReplayable || gaps.contains(probe.keyspace(), probe.key()))
          .toList();
    }
  }
}
