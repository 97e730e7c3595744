package org.nunatak.query.access;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import org.nunatak.query.table.Buffers;
import org.nunatak.runtime.memory.AccountedCache;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.storage.key.IndexOrder;

/**
 * The edges that earlier property paths have followed. A walk up a hierarchy then requests all its
 * likely ancestors in one round. Hints only choose what is read at the query's snapshot, so an
 * outdated one costs time and needs no invalidation. Thread-safe.
 */
final class PathHints {
  private static final int HEAP_DIVISOR = 128;

  /** A node with more edges is not in a hierarchy. */
  private static final int MAX_TARGET_COUNT = 8;

  private static final int MAX_HINTED_NODE_COUNT = 128;
  private static final long ENTRY_BYTES = 48;

  private record Source(long node, int predicateHash) {
    Source(long node, Star star) {
      this(node, Arrays.hashCode(star.followedPredicates()));
    }
  }

  private final AccountedCache<Source, long[]> targetsBySource;

  PathHints(NodeMemory memory) {
    targetsBySource =
        new AccountedCache<>(
            memory,
            "path hints",
            memory.getHeapBytes() / HEAP_DIVISOR,
            (_, targets) -> ENTRY_BYTES + (long) Long.BYTES * targets.length);
  }

  static boolean isApplicable(IndexOrder order, Star star, int nodeCount) {
    return order == IndexOrder.SPO && star.isPath() && nodeCount <= MAX_HINTED_NODE_COUNT;
  }

  void recordEdges(long node, Star star, long[] targets) {
    Source source = new Source(node, star);
    if (targets.length == 0 || targets.length > MAX_TARGET_COUNT) {
      targetsBySource.removeValue(source);
    } else if (!Arrays.equals(targetsBySource.findValue(source), targets)) {
      targetsBySource.putValue(source, targets);
    }
  }

  /** Returns the distinct {@code nodes}, or a sorted superset with those that they likely reach. */
  long[] addLikelyNodes(IndexOrder order, Star star, long[] nodes) {
    if (!isApplicable(order, star, nodes.length)) {
      return nodes;
    }
    LongOpenHashSet visitedNodes = new LongOpenHashSet(nodes);
    LongArrayList queue = new LongArrayList(nodes);
    for (int index = 0; index < queue.size() && queue.size() < MAX_HINTED_NODE_COUNT; index++) {
      long[] targets = targetsBySource.findValue(new Source(queue.getLong(index), star));
      for (long target : targets == null ? Buffers.NO_LONGS : targets) {
        if (visitedNodes.add(target)) {
          queue.add(target);
        }
      }
    }
    queue.unstableSort(null);
    return queue.toLongArray();
  }
}
