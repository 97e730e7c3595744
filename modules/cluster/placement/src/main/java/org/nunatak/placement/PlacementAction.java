package org.nunatak.placement;

import java.util.List;
import org.nunatak.protocol.Span;
import org.nunatak.storage.key.Key;

/** A change that a {@link Placement} asks for. */
public sealed interface PlacementAction {
  /** Cuts the range with exactly this span at the sorted {@code keys}, all strictly inside it. */
  record Split(Span span, List<Key> keys) implements PlacementAction {}

  /** Joins the adjacent ranges that make up {@code span}, if settled on the same nodes. */
  record Merge(Span span) implements PlacementAction {}

  /**
   * Sets the target replicas of the range with exactly this span, replacing an earlier target. The
   * sequencer adds learners, switches the voters once all target voters are filled, and then drops
   * the outgoing replicas. The range is settled after that.
   */
  record Relocate(Span span, List<Long> voters, List<Long> nonVoters) implements PlacementAction {}

  /** Removes a node that stores no range and is not a log voter. It rejoins if it returns. */
  record RemoveNode(long nodeId) implements PlacementAction {}
}
