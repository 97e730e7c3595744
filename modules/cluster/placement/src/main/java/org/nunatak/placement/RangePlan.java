package org.nunatak.placement;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.KeySample;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;

/** A range with its target replicas, which the policies of one round change. */
final class RangePlan {
  /** The size that even an empty range counts. Copying up to this much costs next to nothing. */
  static final long BASE_BYTES = 32 << 10;

  private static final long COOLDOWN_NANOS = Duration.ofSeconds(20).toNanos();

  final Range range;
  final RangeEstimate estimate;

  /** The samples of the loads that are about to add data to this range, in key order. */
  final List<KeySample> loadSamples;

  final long loadBytes;

  /** The number of lexicon shards; 0 in an index order. */
  final int shardCount;

  private long expectedBytes;
  final double readWork;
  final List<NodePlan> voters = new ArrayList<>();
  final List<NodePlan> nonVoters = new ArrayList<>();
  @Nullable RangePlan previous;
  @Nullable RangePlan next;

  /** Whether this round already splits or merges the range, which excludes any other action. */
  boolean isReshaped;

  RangePlan(Range range, RangeEstimate estimate, List<KeySample> loadSamples, long shardBytes) {
    this.range = range;
    this.estimate = estimate;
    this.loadSamples = loadSamples;
    loadBytes = loadSamples.stream().mapToLong(KeySample::byteCount).sum();
    readWork = estimate.readWork.getRate();
    Span span = range.span();
    shardCount = span.isLexicon() ? span.getEndShard() - span.getFirstShard() : 0;
    expectedBytes = span.isLexicon() ? shardCount * shardBytes : estimate.byteCount + loadBytes;
  }

  Span getSpan() {
    return range.span();
  }

  /** Returns the stored and the announced bytes, taking all lexicon shards as equally large. */
  long getExpectedBytes() {
    return expectedBytes;
  }

  /** Returns the quantity that balancing evens out. */
  long getSize() {
    return getExpectedBytes() + BASE_BYTES;
  }

  int getReplicaCount() {
    return voters.size() + nonVoters.size();
  }

  double getWorkPerReplica() {
    return readWork / getReplicaCount();
  }

  boolean isAssignedTo(NodePlan node) {
    return voters.contains(node) || nonVoters.contains(node);
  }

  boolean isFilledOn(NodePlan node) {
    return range.voters().contains(node.nodeId) || range.nonVoters().contains(node.nodeId);
  }

  /** Returns whether nothing is in progress or planned and all replicas are healthy. */
  boolean isStable() {
    return isMovable() && createRelocation() == null;
  }

  /** Returns whether balancing may change the replicas. */
  boolean isMovable() {
    return !isReshaped && range.isSettled() && voters.stream().allMatch(NodePlan::isEligible);
  }

  int countVotersInZone(String zone) {
    int count = 0;
    for (NodePlan voter : voters) {
      count += voter.zone.equals(zone) ? 1 : 0;
    }
    return count;
  }

  /** Returns whether {@code nodes} have the disk space, and are spread over zones no worse. */
  boolean permitsVoters(List<NodePlan> nodes) {
    return countZonePairs(nodes) <= countZonePairs(voters)
        && nodes.stream().allMatch(node -> !nonVoters.contains(node) && node.hasDiskSpaceFor(this));
  }

  boolean hasVoters(List<NodePlan> nodes) {
    return voters.size() == nodes.size() && voters.containsAll(nodes);
  }

  void setVoters(List<NodePlan> nodes) {
    changeReplicas(() -> {
      voters.clear();
      voters.addAll(nodes);
      nonVoters.removeAll(nodes);
    });
  }

  /** Includes or excludes the announced bytes in the sizes of this range and its nodes. */
  void setLoadCounted(boolean isCounted) {
    changeReplicas(() -> expectedBytes = estimate.byteCount + (isCounted ? loadBytes : 0));
  }

  /** Keeps balancing from moving this range again soon. */
  void startCooldown(long nowNanos) {
    estimate.nextMoveNanos = nowNanos + COOLDOWN_NANOS;
  }

  /** Applies {@code change} to the replica lists and updates the totals of the affected nodes. */
  void changeReplicas(Runnable change) {
    accountReplicas(-1);
    change.run();
    accountReplicas(1);
  }

  /** Makes {@code added} a voter, instead of {@code removed} unless that is null. */
  void replaceVoter(@Nullable NodePlan removed, NodePlan added) {
    changeReplicas(() -> {
      voters.remove(removed);
      nonVoters.remove(added);
      voters.add(added);
    });
  }

  /** Returns the action that sets the planned replicas, or null if they are the current target. */
  PlacementAction.@Nullable Relocate createRelocation() {
    List<Long> voterIds = getSortedIds(voters);
    List<Long> nonVoterIds = getSortedIds(nonVoters);
    return voterIds.equals(range.targetVoters()) && nonVoterIds.equals(range.targetNonVoters())
        ? null
        : new PlacementAction.Relocate(getSpan(), voterIds, nonVoterIds);
  }

  private static int countZonePairs(List<NodePlan> nodes) {
    int count = 0;
    for (int index = 0; index < nodes.size(); index++) {
      for (int other = 0; other < index; other++) {
        count += nodes.get(index).zone.equals(nodes.get(other).zone) ? 1 : 0;
      }
    }
    return count;
  }

  private void accountReplicas(int sign) {
    voters.forEach(node -> node.accountReplica(this, sign));
    nonVoters.forEach(node -> node.accountReplica(this, sign));
  }

  private static List<Long> getSortedIds(List<NodePlan> nodes) {
    return nodes.isEmpty() ? List.of() : nodes.stream().map(node -> node.nodeId).sorted().toList();
  }
}
