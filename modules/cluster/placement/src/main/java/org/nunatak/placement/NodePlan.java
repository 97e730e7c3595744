package org.nunatak.placement;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.NodeStatistics;

/** A node with the replicas that it will have once all moves, including planned ones, end. */
final class NodePlan {
  /** This many copies of any size may be in progress to one node, which runs them in parallel. */
  private static final int MIN_INCOMING_COUNT = 3;

  /** Bounds on further copies in progress. */
  private static final int MAX_INCOMING_COUNT = 32;

  private static final long MAX_INCOMING_BYTES = 64L << 20;
  private static final long MIN_FREE_DISK_BYTES = 64L << 20;

  final long nodeId;
  final String zone;
  final NodeRole role;
  final boolean isReachable;
  final Duration silenceDuration;
  final List<RangePlan> ranges = new ArrayList<>();
  private final long usableDiskBytes;

  /** The sum of the sizes of {@link #ranges}. */
  double size;

  /** This node's share of the read work of {@link #ranges}. */
  double readWork;

  /** The number of lexicon shards in {@link #ranges}. */
  int shardCount;

  private int incomingCount;
  private long incomingBytes;

  NodePlan(NodeInfo node, NodeRole role, ClusterObservation observation) {
    nodeId = node.getNodeId();
    zone = node.zone();
    this.role = role;
    isReachable = observation.isReachable(nodeId);
    silenceDuration = observation.getSilenceDuration(nodeId);
    NodeStatistics statistics = observation.getStatistics(nodeId);
    usableDiskBytes = statistics == null ? Long.MAX_VALUE : statistics.usableDiskBytes();
  }

  boolean isEligible() {
    return role == NodeRole.ELIGIBLE;
  }

  /**
   * Returns whether the disk has room for empty ranges, which is assumed until the first report.
   */
  boolean hasMinimumDiskSpace() {
    return usableDiskBytes > MIN_FREE_DISK_BYTES;
  }

  /** Returns whether the disk has room for a copy of {@code range} and for compacting it. */
  boolean hasDiskSpaceFor(RangePlan range) {
    return range.isFilledOn(this)
        || usableDiskBytes > 2 * (incomingBytes + range.estimate.byteCount) + MIN_FREE_DISK_BYTES;
  }

  /** Returns whether a copy of {@code range} may start now. */
  boolean canReceive(RangePlan range) {
    boolean isWithinRateLimit =
        incomingCount < MIN_INCOMING_COUNT
            || (incomingCount < MAX_INCOMING_COUNT
                && incomingBytes + range.estimate.byteCount <= MAX_INCOMING_BYTES);
    return range.isFilledOn(this) || (isWithinRateLimit && hasDiskSpaceFor(range));
  }

  /** Adds ({@code sign} 1) or removes ({@code sign} -1) the totals of one replica. */
  void accountReplica(RangePlan range, int sign) {
    shardCount += sign * range.shardCount;
    size += sign * range.getSize();
    readWork += sign * range.getWorkPerReplica();
    if (!range.isFilledOn(this)) {
      incomingCount += sign;
      incomingBytes += sign * range.estimate.byteCount;
    }
    if (sign > 0) {
      ranges.add(range);
    } else {
      ranges.remove(range);
    }
  }
}
