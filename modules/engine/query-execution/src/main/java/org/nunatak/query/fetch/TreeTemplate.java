package org.nunatak.query.fetch;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.CandidateIntervals;
import org.nunatak.query.access.FetchTree;
import org.nunatak.query.access.Star;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.Restriction;
import org.nunatak.query.table.Buffers;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermIds;

/**
 * A {@link FetchTree} over operands.
 *
 * @param requiredEdges the edges of the star without which no branch has a solution
 */
public record TreeTemplate(
    IndexOrder order, Star star, List<Pattern.Quad> requiredEdges, List<Branch> branches) {
  /** More intervals would make a filter larger than the messages that it saves. */
  private static final int MAX_BOUND_COUNT = 32;

  /** {@code predicate} is an operand, or {@link Operands#NONE} for all predicates. */
  record Branch(int predicate, TreeTemplate tree) {}

  /**
   * Returns the trees that can match a statement.
   *
   * @param constants the ID of each constant operand, or 0 if it is not known yet
   */
  public static List<FetchTree> resolveTrees(List<TreeTemplate> templates, long[] constants) {
    List<FetchTree> trees = new ArrayList<>(templates.size());
    for (TreeTemplate template : templates) {
      FetchTree tree = template.resolveTree(constants);
      if (tree != null) {
        trees.add(tree);
      }
    }
    return trees;
  }

  static boolean isStored(long id) {
    return id != TermIds.UNBOUND && !TermIds.isLocal(id);
  }

  /** Returns null if the store lacks all predicates of the star. */
  private @Nullable FetchTree resolveTree(long[] constants) {
    Star resolved = star.resolveOperands(operand -> Operands.getValue(operand, constants));
    long[] predicates = selectStored(resolved.predicates());
    if (predicates.length == 0 && star.predicates().length > 0) {
      return null;
    }
    List<FetchTree.Branch> resolvedBranches = new ArrayList<>(branches.size());
    for (Branch branch : branches) {
      long predicate = Operands.getValue(branch.predicate, constants);
      FetchTree tree =
          branch.predicate == Operands.NONE || isStored(predicate)
              ? branch.tree.resolveTree(constants)
              : null;
      if (tree != null) {
        resolvedBranches.add(new FetchTree.Branch(predicate, tree));
      }
    }
    List<FetchTree.Requirement> requirements = new ArrayList<>(requiredEdges.size());
    for (Pattern.Quad quad : requiredEdges) {
      long predicate = Operands.getValue(quad.operands()[Pattern.Quad.PREDICATE], constants);
      if (isStored(predicate)) {
        requirements.add(new FetchTree.Requirement(predicate, findBounds(quad, constants)));
      }
    }
    return new FetchTree(
        order,
        new Star(predicates, selectStored(resolved.followedPredicates()), resolved.decodesNodes()),
        requirements,
        resolvedBranches);
  }

  private static long[] selectStored(long[] ids) {
    for (long id : ids) {
      if (!isStored(id)) {
        return Arrays.stream(ids).filter(TreeTemplate::isStored).toArray();
      }
    }
    return ids;
  }

  /** Returns the {@link FetchTree.Requirement#bounds} of the object of {@code quad}. */
  private static long[] findBounds(Pattern.Quad quad, long[] constants) {
    int object = quad.operands()[Pattern.Quad.OBJECT];
    if (Operands.isConstant(object)) {
      long id = Operands.getValue(object, constants);
      return isStored(id) ? new long[] {id, id + 1} : Buffers.NO_LONGS;
    }
    for (Restriction restriction : quad.restrictions()) {
      long[] bounds = restriction.slot() == object ? findBounds(restriction, constants) : null;
      if (bounds != null) {
        return bounds;
      }
    }
    return Buffers.NO_LONGS;
  }

  /** Returns null unless the bounds follow from the IDs alone. */
  private static long @Nullable [] findBounds(Restriction restriction, long[] constants) {
    LongArrayList bounds = new LongArrayList();
    for (Restriction.Bound bound : restriction.alternatives()) {
      long id =
          bound.formula() == null && !bound.isOnText()
              ? Operands.getValue(bound.operand(), constants)
              : TermIds.UNBOUND;
      long[] candidates =
          isStored(id) ? CandidateIntervals.findWithoutDecoding(bound.comparison(), id) : null;
      if (candidates == null || bounds.size() + candidates.length > MAX_BOUND_COUNT) {
        return null;
      }
      bounds.addElements(bounds.size(), candidates);
    }
    return bounds.isEmpty() ? null : bounds.toLongArray();
  }
}
