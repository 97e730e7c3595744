package org.nunatak.query.access;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.nunatak.query.table.Buffers;
import org.nunatak.storage.key.IndexOrder;

/**
 * What a plan reads about the nodes that one lookup starts from, so that one reply can hold it all.
 * In a plan the predicates are operands, and in a request they are IDs.
 *
 * @param predicates the sorted, distinct predicates that this lookup and later ones read
 * @param followedPredicate a predicate whose targets are looked up in turn, as in a property path,
 *     or {@link #NO_PREDICATE}
 * @param decodesNodes whether the result holds the nodes
 * @param decodedPredicates the sorted predicates whose targets the result holds. Literals are
 *     assumed to be decoded in any case
 */
public record Star(
    long[] predicates, long followedPredicate, boolean decodesNodes, long[] decodedPredicates) {
  public static final long NO_PREDICATE = 0;

  /** A read with no knowledge of later steps. */
  static final Star NONE = new Star(Buffers.NO_LONGS, NO_PREDICATE, false, Buffers.NO_LONGS);

  /** The key column of the other end of a statement, in both the SPO and the POS order. */
  static final int TARGET_COLUMN = 2;

  /** Returns the star in which {@code getConstant} has replaced each operand by its ID. */
  public Star resolveOperands(IntToLongFunction getConstant) {
    return new Star(
        resolveAll(predicates, getConstant),
        followedPredicate == NO_PREDICATE
            ? NO_PREDICATE
            : getConstant.applyAsLong((int) followedPredicate),
        decodesNodes,
        resolveAll(decodedPredicates, getConstant));
  }

  Star withoutPath() {
    return new Star(predicates, NO_PREDICATE, decodesNodes, decodedPredicates);
  }

  static int getNodeColumn(IndexOrder order) {
    return order == IndexOrder.SPO ? 0 : 1;
  }

  static int getPredicateColumn(IndexOrder order) {
    return 1 - getNodeColumn(order);
  }

  /** Returns the prefixes of each predicate for each of the sorted {@code nodes}, node by node. */
  Prefixes createPrefixes(IndexOrder order, long[] nodes) {
    int count = nodes.length * predicates.length;
    long[][] columns = new long[TARGET_COLUMN][count];
    for (int index = 0; index < count; index++) {
      columns[getNodeColumn(order)][index] = nodes[index / predicates.length];
      columns[getPredicateColumn(order)][index] = predicates[index % predicates.length];
    }
    return new Prefixes(columns, TARGET_COLUMN, count);
  }

  private static long[] resolveAll(long[] operands, IntToLongFunction getConstant) {
    long[] ids = new long[operands.length];
    for (int index = 0; index < ids.length; index++) {
      ids[index] = getConstant.applyAsLong((int) operands[index]);
    }
    int distinctCount = Buffers.sortDistinct(ids);
    return distinctCount == ids.length ? ids : Arrays.copyOf(ids, distinctCount);
  }
}
