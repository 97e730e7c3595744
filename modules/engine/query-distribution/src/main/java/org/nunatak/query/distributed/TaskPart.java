package org.nunatak.query.distributed;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The exchanged rows for one task on {@code node}.
 *
 * @param destination the node to which the routing sends them
 * @param destinationLimit the end of those nodes, exclusive; only a relay task has several
 * @param senders the partitions of the sending stage whose rows the task takes, or null for all
 */
record TaskPart(int node, int destination, int destinationLimit, @Nullable BitSet senders) {
  TaskPart(int node, int destination, @Nullable BitSet senders) {
    this(node, destination, destination + 1, senders);
  }
}
