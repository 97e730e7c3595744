package org.nunatak.sequencer.coordination;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.ClusterSummary;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.ProgressReport;
import org.nunatak.protocol.Range;
import org.nunatak.runtime.StoreException;
import org.nunatak.sequencer.leader.AcknowledgementTracker;
import org.nunatak.sequencer.leader.LeaderContext;
import org.nunatak.sequencer.leader.NodeTracker;

/** Describes the cluster as the leader sees it. */
public final class StatusCollector {
  /** How long a node of a settled cluster may take to make a commit durable and report that. */
  private static final Duration LAG_LIMIT = Duration.ofSeconds(1);

  /** The position that was committed at a time. */
  private record Sample(long nanoTime, long position) {}

  private record Confirmation(Sample start, CompletableFuture<Boolean> future) {}

  private final LeaderContext context;
  private final AcknowledgementTracker acknowledgements;
  private final MembershipCoordinator membership;
  private final GapMonitor gapMonitor;
  private final List<Confirmation> confirmations = new ArrayList<>();

  /** The first one is the newest that is older than {@link #LAG_LIMIT}, if any is. */
  private final List<Sample> samples = new ArrayList<>();

  /** All nodes ask for a summary at each scrape, and computing this reads every range. */
  private Supplier<Boolean> isSettledInTick = Suppliers.memoize(this::isClusterSettled);

  public StatusCollector(
      LeaderContext context,
      AcknowledgementTracker acknowledgements,
      MembershipCoordinator membership) {
    this.context = context;
    this.acknowledgements = acknowledgements;
    this.membership = membership;
    gapMonitor = new GapMonitor(context);
    samples.add(takeSample());
  }

  /**
   * Completes with true once the cluster is settled, and every node has reported after this call
   * that it has everything that is committed now. A status relies on earlier reports instead.
   */
  public CompletableFuture<Boolean> confirmSettled() {
    if (!isLayoutSettled()) {
      return CompletableFuture.completedFuture(false);
    }
    Confirmation confirmation = new Confirmation(takeSample(), new CompletableFuture<>());
    confirmations.add(confirmation);
    return confirmation.future();
  }

  public void tick() {
    gapMonitor.tick();
    isSettledInTick = Suppliers.memoize(this::isClusterSettled);
    samples.add(takeSample());
    while (samples.size() > 1 && getAge(samples.get(1)).compareTo(LAG_LIMIT) > 0) {
      samples.removeFirst();
    }
    if (!confirmations.isEmpty()) {
      boolean isLayoutSettled = isLayoutSettled();
      long position = findCommonPosition();
      Duration silence =
          context.getState().getNodes().stream()
              .map(node -> context.nodes().getSilenceDuration(node.getNodeId()))
              .max(Comparator.naturalOrder())
              .orElseThrow();
      confirmations.removeIf(confirmation -> {
        Duration age = getAge(confirmation.start());
        boolean isSettled =
            isLayoutSettled
                && position >= confirmation.start().position()
                && silence.compareTo(age) < 0;
        return (isSettled || age.compareTo(LAG_LIMIT) > 0)
            && confirmation.future().complete(isSettled);
      });
    }
  }

  public void close(StoreException failure) {
    confirmations.forEach(confirmation -> confirmation.future().completeExceptionally(failure));
    confirmations.clear();
  }

  public CompletableFuture<ClusterStatus> getStatus() {
    ClusterState state = context.getState();
    return CompletableFuture.completedFuture(
        new ClusterStatus(
            context.nodes().getLeaderId(),
            context.committedLog().getHead().position(),
            acknowledgements.getSnapshot(),
            context.committedLog().getRetainedBytes(),
            isClusterSettled(),
            state.getMetadata(),
            state.getNodes().stream().map(this::createNodeStatus).toList()));
  }

  public CompletableFuture<ClusterSummary> getSummary(long nodeId) {
    NodeInfo node = context.getState().findNode(nodeId);
    long unreachableCount =
        context.getState().getNodes().stream()
            .filter(member -> !context.nodes().isReachable(member.getNodeId()))
            .count();
    return CompletableFuture.completedFuture(
        new ClusterSummary(
            context.nodes().getLeaderId(),
            context.committedLog().getHead().position(),
            acknowledgements.getSnapshot(),
            context.committedLog().getRetainedBytes(),
            isSettledInTick.get(),
            (int) unreachableCount,
            node == null ? null : createNodeStatus(node)));
  }

  private ClusterStatus.NodeStatus createNodeStatus(NodeInfo node) {
    NodeTracker nodes = context.nodes();
    long nodeId = node.getNodeId();
    return new ClusterStatus.NodeStatus(
        node, nodes.isReachable(nodeId), nodes.getProgress(nodeId), nodes.getStatistics(nodeId));
  }

  private Sample takeSample() {
    return new Sample(context.loop().getNanoTime(), context.committedLog().getHead().position());
  }

  private Duration getAge(Sample sample) {
    return Duration.ofNanos(context.loop().getNanoTime() - sample.nanoTime());
  }

  /**
   * A node reports the gap of a load that it has missed only once it has applied the publication.
   */
  private boolean isClusterSettled() {
    long publishPosition = context.committedLog().getLastPublishPosition();
    return isLayoutSettled()
        && findCommonPosition() >= Math.max(samples.getFirst().position(), publishPosition);
  }

  /** Returns the position through which every replica and every voter's log is durable. */
  private long findCommonPosition() {
    ClusterState state = context.getState();
    long position = Long.MAX_VALUE;
    for (NodeInfo node : state.getNodes()) {
      ProgressReport progress = context.nodes().getProgress(node.getNodeId());
      if (progress == null) {
        return 0;
      }
      position = Math.min(position, progress.durablePosition());
      if (state.getLogVoters().contains(node.getNodeId())) {
        position = Math.min(position, progress.voterPosition());
      }
    }
    return position;
  }

  private boolean isLayoutSettled() {
    ClusterState state = context.getState();
    int voterCount = Math.min(state.getReplicationFactor(), state.getNodes().size());
    Multiset<String> zones = HashMultiset.create();
    state.getNodes().forEach(node -> zones.add(node.zone()));
    return context.isInitiallyReplicated()
        && state.getNodes().stream().allMatch(this::isNodeSettled)
        && membership.areLogVotersSettled()
        && !context.appender().getClock().awaitsComparison(state.getLogVoters().size())
        && state.getRangeMap().getRanges().stream()
            .allMatch(range ->
                range.isSettled() && range.voters().size() == voterCount && isSpread(range, zones));
  }

  /**
   * Returns whether no voter of {@code range} could move to a zone that has at least two fewer.
   *
   * @param zones the zone of each node
   */
  private boolean isSpread(Range range, Multiset<String> zones) {
    Multiset<String> voterZones = HashMultiset.create();
    for (long nodeId : range.voters()) {
      voterZones.add(requireNonNull(context.getState().findNode(nodeId)).zone());
    }
    int maxCount =
        voterZones.entrySet().stream().mapToInt(Multiset.Entry::getCount).max().orElse(0);
    return zones.elementSet().stream()
        .allMatch(zone -> voterZones.count(zone) >= Math.min(maxCount - 1, zones.count(zone)));
  }

  private boolean isNodeSettled(NodeInfo node) {
    ProgressReport progress = context.nodes().getProgress(node.getNodeId());
    return context.nodes().isReachable(node.getNodeId())
        && node.state() == NodeInfo.State.ACTIVE
        && progress != null
        && progress.gaps().isEmpty()
        && !progress.hasDamage();
  }
}
