package org.nunatak.query.planner;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import org.nunatak.expression.ValueKeyRange;
import org.nunatak.query.access.AccessPath;
import org.nunatak.query.algebra.Costs;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.Restriction;
import org.nunatak.query.algebra.TextRestriction;
import org.nunatak.query.algebra.ValueSearch;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.text.TextSearch;
import org.nunatak.runtime.Deadline;
import org.nunatak.term.TermIds;

/** Decides which tests of text and comparisons of a query are looked up in the text index. */
public final class TextPlanner {
  /** A search reaches every lexicon range. A cheaper plan tests at most some 5,000 strings. */
  private static final double MIN_PLAN_NANOS = 800_000;

  static final int MIN_PATTERN_ROW_COUNT = 2048;

  /** A match takes a seek on one thread, where a scan tests its rows on many. */
  private static final int ROWS_PER_MATCH = 64;

  static final int MAX_MATCH_COUNT = 16_384;

  private TextPlanner() {}

  /**
   * Adds to the text candidates of {@code bindings}, and returns whether it did.
   *
   * @param plan the plan from {@code plans} for the present candidates
   */
  public static boolean findCandidates(
      Plan plan, PlanCache plans, Bindings bindings, TextSearch search, LongSupplier snapshot) {
    // Its run is too short to repay a round, and one that proves large is planned again.
    if (plan.isGuessed()) {
      return false;
    }
    List<Pattern.Quad> quads = plans.getQuads();
    int initialCount = bindings.textCandidates().size();
    for (int index = 0; index < quads.size(); index++) {
      Pattern.Quad quad = quads.get(index);
      long rowCount = plan.inputs().estimates().get(index).rowCount();
      if (rowCount < MIN_PATTERN_ROW_COUNT || quad.restrictions().isEmpty()) {
        continue;
      }
      for (Restriction restriction : quad.restrictions()) {
        TextRestriction text = restriction.text();
        if (text != null
            && plan.totalCost() >= MIN_PLAN_NANOS
            && canSeekTerms(quad, restriction.slot(), bindings)) {
          addCandidates(
              text, computeMatchLimit(plan, rowCount), bindings, search, snapshot.getAsLong());
        }
      }
      // The cost of a plan omits the decoding of minted values, so any scan of them counts.
      if (plan.totalCost() < Math.min(MIN_PLAN_NANOS, (double) rowCount * Costs.SCAN_ROW)) {
        continue;
      }
      ValueSearch values = ValueSearch.findSearch(quad);
      if (values != null
          && !bindings.textCandidates().containsKey(values.getIndex())
          && canSeekTerms(quad, values.first().slot(), bindings)
          && hasMintedValues(plan.inputs().estimates().get(index), plans, bindings)) {
        addCandidates(values, computeMatchLimit(plan, rowCount), bindings, search, snapshot);
      }
    }
    return bindings.textCandidates().size() > initialCount;
  }

  private static void addCandidates(
      TextRestriction text, int matchLimit, Bindings bindings, TextSearch search, long snapshot) {
    TextRestriction.Searches searches =
        bindings.textCandidates().containsKey(text.index())
            ? null
            : text.findSearches(bindings.constants(), bindings.terms());
    if (searches == null) {
      return;
    }
    Deadline deadline = bindings.terms().getDeadline();
    TextSearch.Scope scope =
        text.appliesToAllTerms() ? TextSearch.Scope.ALL_TERMS : TextSearch.Scope.STRINGS;
    long[] termBounds =
        searches.fragments().isEmpty()
            ? new long[0]
            : search.findTerms(searches.fragments(), scope, matchLimit, snapshot, deadline);
    long[] wordBounds =
        searches.words().isEmpty()
            ? new long[0]
            : search.findWordMatches(searches.words(), scope, matchLimit, snapshot, deadline);
    if (termBounds != null && wordBounds != null) {
      bindings.textCandidates().put(text.index(), Longs.concat(termBounds, wordBounds));
    }
  }

  private static void addCandidates(
      ValueSearch values,
      int matchLimit,
      Bindings bindings,
      TextSearch search,
      LongSupplier snapshot) {
    ValueKeyRange range = values.findRange(bindings.constants(), bindings.terms());
    long[] bounds =
        range == null
            ? null
            : search.findValues(
                range, matchLimit, snapshot.getAsLong(), bindings.terms().getDeadline());
    if (bounds != null) {
      bindings.textCandidates().put(values.getIndex(), bounds);
    }
  }

  /** Key ranges serve the inline numbers and times. */
  private static boolean hasMintedValues(
      QuadEstimate estimate, PlanCache plans, Bindings bindings) {
    long[] objects =
        plans
            .getStatistics()
            .getSample(bindings.source(), estimate.sampledPattern(), Pattern.Quad.OBJECT);
    return Arrays.stream(objects)
        .anyMatch(id -> TermIds.isMinted(id) && ValueKeyRange.hasKeys(TermIds.getKind(id)));
  }

  private static boolean canSeekTerms(Pattern.Quad quad, int slot, Bindings bindings) {
    int constantMask = TriplePattern.of(quad, bindings.constants()).getConstantMask();
    int position = Ints.indexOf(quad.operands(), slot);
    return position != Pattern.Quad.GRAPH
        && AccessPath.choosePath(constantMask, 0, position).getNextPosition() == position;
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
