package org.nunatak.query.access;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.nunatak.query.table.Buffers;
import org.nunatak.storage.key.IndexOrder;

/** The targets in the rows of one {@link Star}, from which later lookups start. */
final class StarTargets {
  /** More nodes amortize their round, and a LIMIT may end the query before it needs them. */
  static final int MAX_LINKED_NODE_COUNT = 256;

  final IndexOrder order;
  final Star star;
  private final LongArrayList predicates = new LongArrayList();
  private final LongArrayList targets = new LongArrayList();

  StarTargets(IndexOrder order, Star star) {
    this.order = order;
    this.star = star;
  }

  void addTarget(long predicate, long target) {
    predicates.add(predicate);
    targets.add(target);
  }

  /** Returns the sorted nodes of the star of {@code link}, or none if they are too many. */
  long[] getLinkedNodes(Star.Link link) {
    long[] nodes = selectTargets(new long[] {link.predicate()}, new LongOpenHashSet());
    return nodes.length <= MAX_LINKED_NODE_COUNT ? nodes : Buffers.NO_LONGS;
  }

  /** Removes all targets, and returns the sorted ones that it adds to the visited path nodes. */
  long[] takePathNodes(LongSet visitedNodes) {
    long[] nodes = selectTargets(star.followedPredicates(), visitedNodes);
    predicates.clear();
    targets.clear();
    return nodes;
  }

  private long[] selectTargets(long[] selectedPredicates, LongSet visitedNodes) {
    LongArrayList nodes = new LongArrayList();
    for (int index = 0; index < targets.size(); index++) {
      if (Longs.contains(selectedPredicates, predicates.getLong(index))
          && visitedNodes.add(targets.getLong(index))) {
        nodes.add(targets.getLong(index));
      }
    }
    nodes.unstableSort(null);
    return nodes.toLongArray();
  }
}
