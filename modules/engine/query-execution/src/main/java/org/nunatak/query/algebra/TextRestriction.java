package org.nunatak.query.algebra;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.QueryTerms;
import org.nunatak.expression.TextPredicate;
import org.nunatak.expression.TextPredicate.Fragment;
import org.nunatak.term.TermBatch;

/**
 * A disjunction of tests of the text of one variable against constants.
 *
 * @param index identifies the restriction in its query, on every node
 */
public record TextRestriction(int index, List<Alternative> alternatives) {
  /** The cost of a search grows with the alternatives. */
  public static final int MAX_ALTERNATIVE_COUNT = 64;

  /** {@code arguments} compute the strings of the predicate's arguments from constants. */
  public record Alternative(TextPredicate predicate, List<Formula> arguments) {}

  /** Returns whether terms other than strings can pass. */
  public boolean appliesToAllTerms() {
    return alternatives.stream().anyMatch(alternative -> alternative.predicate.appliesToAllTerms());
  }

  /** Returns what {@link TextPredicate#findFragments} does, or null if an argument is an error. */
  public @Nullable List<List<Fragment>> findFragments(long[] constants, QueryTerms terms) {
    List<List<Fragment>> fragments = new ArrayList<>();
    for (Alternative alternative : alternatives) {
      List<String> values = new ArrayList<>();
      for (Formula argument : alternative.arguments) {
        TermBatch value =
            argument
                .expression()
                .evaluateTerms(argument.createConstantColumns(constants), 1, terms);
        if (value.isUnbound(0)) {
          return null;
        }
        values.add(value.getNode(0).getLiteralLexicalForm());
      }
      fragments.addAll(alternative.predicate.findFragments(values));
    }
    return fragments;
  }
}
