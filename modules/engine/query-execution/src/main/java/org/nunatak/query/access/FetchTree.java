package org.nunatak.query.access;

import java.util.List;
import java.util.stream.Stream;
import org.nunatak.query.table.Buffers;
import org.nunatak.storage.key.IndexOrder;

/**
 * A star, and the stars of the nodes that it leads to. A tree only chooses what is read early, so a
 * wrong one costs time and never changes a result. See journal/fetch-tree.md.
 *
 * @param order SPO, POS for a star of one predicate, or OSP for a star of all
 * @param requirements what a node must satisfy for its branches to be followed
 */
public record FetchTree(
    IndexOrder order, Star star, List<Requirement> requirements, List<Branch> branches) {
  /** Says that the targets of {@code predicate}, which may stand for all, have {@code tree}. */
  public record Branch(long predicate, FetchTree tree) {}

  /**
   * Requires a statement with {@code predicate}.
   *
   * @param bounds the [start, end) pairs of which one must hold the target, or none for any target
   */
  public record Requirement(long predicate, long[] bounds) {
    boolean acceptsTarget(long target) {
      for (int index = 0; index < bounds.length; index += 2) {
        if (bounds[index] <= target && target < bounds[index + 1]) {
          return true;
        }
      }
      return bounds.length == 0;
    }
  }

  /**
   * The reading of {@code tree} from sorted, distinct {@code nodes}.
   *
   * @param visitedNodes the nodes of the star's path that earlier replicas have read
   */
  public record Task(FetchTree tree, long[] nodes, long[] visitedNodes) {
    public Task(FetchTree tree, long[] nodes) {
      this(tree, nodes, Buffers.NO_LONGS);
    }

    Task withNodes(long[] newNodes) {
      return new Task(tree, newNodes, visitedNodes);
    }
  }

  /** Returns a tree without branches. */
  static FetchTree of(IndexOrder order, Star star) {
    return new FetchTree(order, star, List.of(), List.of());
  }

  /** Returns whether later lookups start from the targets of the star. */
  public boolean hasSuccessors() {
    return star.isPath() || !branches.isEmpty();
  }

  /** Returns whether the star is of a subject, and no path. */
  public boolean isPlainSubjectTree() {
    return order == IndexOrder.SPO && !star.isPath();
  }

  /** Returns one tree that reads what this one and {@code other} do from the same nodes. */
  public FetchTree mergeTree(FetchTree other) {
    // The requirements of one tree say nothing about the branches of the other.
    return new FetchTree(
        order,
        star.mergeStar(other.star),
        other.branches.isEmpty()
            ? requirements
            : branches.isEmpty() ? other.requirements : List.of(),
        Stream.concat(branches.stream(), other.branches.stream()).toList());
  }
}
