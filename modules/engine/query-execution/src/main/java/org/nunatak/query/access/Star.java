package org.nunatak.query.access;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.query.table.Buffers;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermIds;

/**
 * The statements of a node that one reply holds. In a plan the predicates are operands, and in a
 * request they are IDs.
 *
 * @param predicates the sorted, distinct predicates to read, or none for all
 * @param followedPredicates the predicates whose targets have the same star, as in a property path
 * @param decodesNodes whether the result holds the nodes
 */
public record Star(long[] predicates, long[] followedPredicates, boolean decodesNodes) {
  /** In place of a predicate, stands for all. */
  public static final long NO_PREDICATE = 0;

  /** A read of all predicates, or one with no knowledge of later steps. */
  public static final Star NONE = new Star(Buffers.NO_LONGS, Buffers.NO_LONGS, false);

  /** The length of a prefix of a node and a predicate, in the SPO and the POS order. */
  static final int PREFIX_LENGTH = 2;

  /** Returns the star in which {@code getConstant} has replaced each operand by its ID. */
  public Star resolveOperands(IntToLongFunction getConstant) {
    return new Star(
        resolveAll(predicates, getConstant),
        resolveAll(followedPredicates, getConstant),
        decodesNodes);
  }

  boolean isPath() {
    return followedPredicates.length > 0;
  }

  boolean hasAllPredicates() {
    return predicates.length == 0;
  }

  /**
   * Returns whether a star of {@code predicates} has {@code predicate}, which may stand for all.
   */
  static boolean includesPredicate(long[] predicates, long predicate) {
    return predicates.length == 0 || Arrays.binarySearch(predicates, predicate) >= 0;
  }

  /** Returns a star with the statements of both. */
  Star mergeStar(Star other) {
    return new Star(
        hasAllPredicates() || other.hasAllPredicates()
            ? Buffers.NO_LONGS
            : sortDistinct(Longs.concat(predicates, other.predicates)),
        sortDistinct(Longs.concat(followedPredicates, other.followedPredicates)),
        decodesNodes || other.decodesNodes);
  }

  /** Returns false for a literal, and for a term that the store lacks. */
  static boolean canBeSubject(long id) {
    return !TermIds.isLocal(id) && !TermIds.isLiteral(id);
  }

  static int getNodeColumn(IndexOrder order) {
    return order == IndexOrder.POS ? 1 : 0;
  }

  static int getPredicateColumn(IndexOrder order) {
    return order == IndexOrder.OSP ? 2 : 1 - getNodeColumn(order);
  }

  /** Returns the key column of the other end of a statement. */
  static int getTargetColumn(IndexOrder order) {
    return order == IndexOrder.OSP ? 1 : 2;
  }

  int countPrefixesPerNode() {
    return Math.max(1, predicates.length);
  }

  /** Returns the bit set of the key columns that follow a prefix. */
  int getColumnMask() {
    return hasAllPredicates() ? 0b1110 : 0b1100;
  }

  /** Returns the prefixes of each predicate for each of the sorted {@code nodes}, node by node. */
  Prefixes createPrefixes(IndexOrder order, long[] nodes) {
    if (hasAllPredicates()) {
      return new Prefixes(new long[][] {nodes}, 1, nodes.length);
    }
    int count = nodes.length * predicates.length;
    long[][] columns = new long[PREFIX_LENGTH][count];
    for (int index = 0; index < count; index++) {
      columns[getNodeColumn(order)][index] = nodes[index / predicates.length];
      columns[getPredicateColumn(order)][index] = predicates[index % predicates.length];
    }
    return new Prefixes(columns, PREFIX_LENGTH, count);
  }

  /** Returns the first key of the star of {@code node}. */
  Key getStart(IndexOrder order, long node) {
    long predicate = hasAllPredicates() ? 0 : predicates[0];
    return order == IndexOrder.POS
        ? new Key(predicate, node, 0, 0)
        : new Key(node, predicate, 0, 0);
  }

  /** Returns the keys from the first to the last prefix of {@code node}. */
  Span createSpan(IndexOrder order, long node) {
    long last = hasAllPredicates() ? 0 : predicates[predicates.length - 1];
    Key end =
        hasAllPredicates()
            ? new Key(node + 1, 0, 0, 0)
            : order == IndexOrder.POS
                ? new Key(last, node + 1, 0, 0)
                : new Key(node, last + 1, 0, 0);
    return Span.of(Keyspace.of(order), getStart(order, node), end);
  }

  /** Sorts {@code ids} in place, and returns the distinct ones. */
  public static long[] sortDistinct(long[] ids) {
    int distinctCount = Buffers.sortDistinct(ids);
    return distinctCount == ids.length ? ids : Arrays.copyOf(ids, distinctCount);
  }

  private static long[] resolveAll(long[] operands, IntToLongFunction getConstant) {
    long[] ids = new long[operands.length];
    for (int index = 0; index < ids.length; index++) {
      ids[index] = getConstant.applyAsLong((int) operands[index]);
    }
    return sortDistinct(ids);
  }
}
