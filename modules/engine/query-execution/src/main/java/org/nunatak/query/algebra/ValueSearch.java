package org.nunatak.query.algebra;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.QueryTerms;
import org.nunatak.expression.ValueKeyRange;

/**
 * The first two comparisons of the object of a triple pattern, which are usually the ends of a
 * range. The text index can find the minted numbers or times that pass both.
 */
public record ValueSearch(Restriction first, Restriction last) {
  /** Two indexes below this fit one int. */
  static final int MAX_RESTRICTION_COUNT = 1 << 15;

  /** Returns null if the object of {@code quad} is not compared. */
  public static @Nullable ValueSearch findSearch(Pattern.Quad quad) {
    List<Restriction> comparisons =
        quad.restrictions().stream()
            .filter(restriction ->
                restriction.slot() == quad.operands()[Pattern.Quad.OBJECT]
                    && restriction.comparisonIndex() < MAX_RESTRICTION_COUNT)
            .limit(2)
            .toList();
    return comparisons.isEmpty()
        ? null
        : new ValueSearch(comparisons.getFirst(), comparisons.getLast());
  }

  /** Returns the key of its candidates, which differs from each {@link TextRestriction#index}. */
  public int getIndex() {
    return ~(first.comparisonIndex() * MAX_RESTRICTION_COUNT + last.comparisonIndex());
  }

  /** Returns null unless the constants are numbers, or times. */
  public @Nullable ValueKeyRange findRange(long[] constants, QueryTerms terms) {
    ValueKeyRange firstRange = findRange(first, constants, terms);
    ValueKeyRange lastRange = findRange(last, constants, terms);
    return firstRange != null && lastRange != null && firstRange.kind() == lastRange.kind()
        ? firstRange.intersectRange(lastRange)
        : null;
  }

  private static @Nullable ValueKeyRange findRange(
      Restriction restriction, long[] constants, QueryTerms terms) {
    ValueKeyRange span = null;
    for (Restriction.Bound bound : restriction.alternatives()) {
      ValueKeyRange range =
          bound.isOnText()
              ? null
              : ValueKeyRange.findRange(
                  bound.comparison(), bound.getValue(constants, terms), terms);
      if (range == null || (span != null && span.kind() != range.kind())) {
        return null;
      }
      span = span == null ? range : span.spanRange(range);
    }
    return span;
  }
}
