package org.nunatak.query.access;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.query.table.Buffers;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermIds;

/**
 * What a plan reads about the nodes that one lookup starts from, so that one reply can hold it all.
 * In a plan the predicates are operands, and in a request they are IDs.
 *
 * @param predicates the sorted, distinct predicates that this lookup and later ones read
 * @param followedPredicates the predicates whose targets are looked up in turn, as in a property
 *     path
 * @param decodesNodes whether the result holds the nodes
 * @param decodedPredicates the sorted predicates whose targets the result holds. Literals are
 *     assumed to be decoded in any case
 * @param links the lookups that later steps make from the targets
 */
public record Star(
    long[] predicates,
    long[] followedPredicates,
    boolean decodesNodes,
    long[] decodedPredicates,
    List<Link> links) {
  /** Says that the targets of {@code predicate} are the nodes of {@code star} in {@code order}. */
  public record Link(long predicate, IndexOrder order, Star star) {}

  public static final long NO_PREDICATE = 0;

  /** A read with no knowledge of later steps. */
  static final Star NONE =
      new Star(Buffers.NO_LONGS, Buffers.NO_LONGS, false, Buffers.NO_LONGS, List.of());

  /** The key column of the other end of a statement, in both the SPO and the POS order. */
  static final int TARGET_COLUMN = 2;

  /** The key columns that a read of stars returns: the target and the graph. */
  static final int COLUMN_MASK = 3 << TARGET_COLUMN;

  /** Returns the star in which {@code getConstant} has replaced each operand by its ID. */
  public Star resolveOperands(IntToLongFunction getConstant) {
    List<Link> resolvedLinks = new ArrayList<>(links.size());
    for (Link link : links) {
      resolvedLinks.add(
          new Link(
              getConstant.applyAsLong((int) link.predicate),
              link.order,
              link.star.resolveOperands(getConstant)));
    }
    return new Star(
        resolveAll(predicates, getConstant),
        resolveAll(followedPredicates, getConstant),
        decodesNodes,
        resolveAll(decodedPredicates, getConstant),
        resolvedLinks);
  }

  /** Returns the star with only those links, at any depth, that satisfy {@code filter}. */
  public Star retainLinks(Predicate<Link> filter) {
    List<Link> retained = new ArrayList<>();
    for (Link link : links) {
      if (filter.test(link)) {
        retained.add(new Link(link.predicate, link.order, link.star.retainLinks(filter)));
      }
    }
    return new Star(predicates, followedPredicates, decodesNodes, decodedPredicates, retained);
  }

  /** Returns the number of links at all depths. */
  public int countLinks() {
    return links.stream().mapToInt(link -> 1 + link.star.countLinks()).sum();
  }

  /** Returns whether later lookups start from the targets of this star. */
  boolean hasSuccessors() {
    return isPath() || !links.isEmpty();
  }

  boolean isPath() {
    return followedPredicates.length > 0;
  }

  Star withoutSuccessors() {
    return new Star(predicates, Buffers.NO_LONGS, decodesNodes, decodedPredicates, List.of());
  }

  /** Returns false for a literal, and for a term that the store lacks. */
  static boolean canBeSubject(long id) {
    return !TermIds.isLocal(id) && !TermIds.isLiteral(id);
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

  /** Returns the keys from the first to the last prefix of {@code node}. */
  Span createSpan(IndexOrder order, long node) {
    Prefixes prefixes = createPrefixes(order, new long[] {node});
    return Span.of(Keyspace.of(order), prefixes.getStart(0), prefixes.getEnd(prefixes.count() - 1));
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
