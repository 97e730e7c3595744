package org.nunatak.placement;

import java.util.Comparator;
import java.util.List;

/** A quantity that a {@link MovePlanner} evens out. */
interface Balance {
  /** Returns whether {@code range} takes part. */
  boolean isCandidate(RangePlan range);

  /** Returns how urgently {@code node} should give up replicas. */
  double getExcess(NodePlan node);

  /** Returns the orders whose first nodes should receive replicas. */
  List<Comparator<NodePlan>> getTargetOrders();

  /** Returns the benefit of moving one replica. Any sequence of positive moves must be finite. */
  double computeGain(RangePlan range, NodePlan source, NodePlan target);

  /** Returns whether {@code node} stays within its fair share if it receives {@code range}. */
  boolean hasCapacityFor(NodePlan node, RangePlan range);
}
