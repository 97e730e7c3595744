package org.nunatak.query.algebra;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.QueryTerms;
import org.nunatak.expression.TextPredicate;
import org.nunatak.expression.TextPredicate.Fragment;
import org.nunatak.expression.WordQuery;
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

  /**
   * What the text index must find: the terms that pass are among those with one of either list.
   *
   * @param fragments results of {@link TextPredicate#findFragments}
   */
  public record Searches(List<List<Fragment>> fragments, List<WordQuery.Source> words) {}

  /** Returns null if an argument is an error. */
  public @Nullable Searches findSearches(long[] constants, QueryTerms terms) {
    Searches searches = new Searches(new ArrayList<>(), new ArrayList<>());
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
      if (alternative.predicate.operator() == TextPredicate.Operator.MATCHES_WORDS) {
        searches.words.add(new WordQuery.Source(values.getFirst(), values.get(1)));
      } else {
        searches.fragments.addAll(alternative.predicate.findFragments(values));
      }
    }
    return searches;
  }
}
