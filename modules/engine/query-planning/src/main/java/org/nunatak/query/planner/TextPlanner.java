package org.nunatak.query.planner;

import java.util.List;
import java.util.function.LongSupplier;
import org.nunatak.expression.TextPredicate.Fragment;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.Restriction;
import org.nunatak.query.algebra.TextRestriction;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.text.TextSearch;

/** Decides which text restrictions of a query are looked up in the text index. */
public final class TextPlanner {
  /** A search reaches every lexicon range. A cheaper plan tests at most some 5,000 strings. */
  private static final double MIN_PLAN_NANOS = 800_000;

  private static final int MIN_PATTERN_ROW_COUNT = 2048;

  /** A match takes a seek on one thread, where a scan tests its rows on many. */
  private static final int ROWS_PER_MATCH = 64;

  private static final int MAX_MATCH_COUNT = 16_384;

  private TextPlanner() {}

  /**
   * Adds to the text candidates of {@code bindings}, and returns whether it did.
   *
   * @param plan the plan from {@code plans} that does not use the index
   */
  public static boolean findCandidates(
      Plan plan, PlanCache plans, Bindings bindings, TextSearch search, LongSupplier snapshot) {
    List<Pattern.Quad> quads = plans.getQuads();
    for (int index = 0; index < quads.size() && plan.totalCost() >= MIN_PLAN_NANOS; index++) {
      Pattern.Quad quad = quads.get(index);
      long rowCount = plan.inputs().estimates().get(index).rowCount();
      for (Restriction restriction : quad.restrictions()) {
        TextRestriction text = restriction.text();
        if (text != null
            && rowCount >= MIN_PATTERN_ROW_COUNT
            && canSeekObjects(quad, restriction.slot(), bindings)) {
          addCandidates(
              text, computeMatchLimit(plan, rowCount), bindings, search, snapshot.getAsLong());
        }
      }
    }
    return !bindings.textCandidates().isEmpty();
  }

  private static void addCandidates(
      TextRestriction text, int matchLimit, Bindings bindings, TextSearch search, long snapshot) {
    List<List<Fragment>> fragments =
        bindings.textCandidates().containsKey(text.index())
            ? null
            : text.findFragments(bindings.constants(), bindings.terms());
    long[] bounds =
        fragments == null
            ? null
            : search.findTerms(
                fragments,
                text.appliesToAllTerms(),
                matchLimit,
                snapshot,
                bindings.terms().getDeadline());
    if (bounds != null) {
      bindings.textCandidates().put(text.index(), bounds);
    }
  }

  private static boolean canSeekObjects(Pattern.Quad quad, int slot, Bindings bindings) {
    int constantMask = TriplePattern.of(quad, bindings.constants()).getConstantMask();
    return quad.operands()[Pattern.Quad.OBJECT] == slot
        && AccessPath.choosePath(constantMask, 0, Pattern.Quad.OBJECT).getNextPosition()
            == Pattern.Quad.OBJECT;
  }

  /** Under a LIMIT, the index costs the matches, and a scan the rows between two matches. */
  private static int computeMatchLimit(Plan plan, long rowCount) {
    double limit = Math.min((double) rowCount / ROWS_PER_MATCH, MAX_MATCH_COUNT);
    return (int)
        (plan.cost() < plan.totalCost()
            ? Math.min(
                limit,
                Math.sqrt((double) rowCount * (plan.offset() + plan.limit()) / ROWS_PER_MATCH))
            : limit);
  }
}
