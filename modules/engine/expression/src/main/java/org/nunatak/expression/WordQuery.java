package org.nunatak.expression;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.nunatak.expression.TextPredicate.Fragment;

/**
 * A parsed search for words, which matches and scores one text at a time.
 *
 * @param phrases in the form of {@link TextFolding#extractWords}; a prefix lacks the last space
 */
public record WordQuery(Clause root, List<String> phrases) {
  /** The BM25 parameter k1. */
  private static final double FREQUENCY_SATURATION = 1.2;

  /** The BM25 parameter b. */
  private static final double LENGTH_WEIGHT = 0.75;

  /** Replaces the average length of all texts, which would depend on hidden graphs. */
  private static final double REFERENCE_WORD_COUNT = 10;

  /** Past this count, a conjunction omits operands from its fragments, which adds candidates. */
  private static final int MAX_ALTERNATIVE_COUNT = 64;

  /** The query languages. */
  public enum Dialect {
    /** Adjacent words are alternatives, and operators are in upper case. */
    JENA,
    /** Adjacent words are all required, operators have any case, and ' also quotes a phrase. */
    VIRTUOSO;

    static Dialect fromName(String name) {
      return name.equals(VIRTUOSO.name()) ? VIRTUOSO : JENA;
    }
  }

  /** A node of the syntax tree. */
  public sealed interface Clause {}

  record Phrase(int index) implements Clause {}

  /** Without a {@code required} clause, one of the {@code optional} ones must match. */
  record Group(List<Clause> required, List<Clause> optional, List<Clause> excluded)
      implements Clause {}

  /** Throws {@code INVALID_INPUT} or {@code LIMIT_EXCEEDED} unless {@code text} is a search. */
  public static WordQuery parseQuery(String text, Dialect dialect) {
    return new WordQueryParser(text, dialect).parseQuery();
  }

  /** Returns whether the matches can differ in the phrases that they have. */
  public boolean hasAlternatives() {
    return hasAlternatives(root);
  }

  private static boolean hasAlternatives(Clause clause) {
    return clause instanceof Group group
        && (group.optional.size() > (group.required.isEmpty() ? 1 : 0)
            || Stream.concat(group.required.stream(), group.optional.stream())
                .anyMatch(WordQuery::hasAlternatives));
  }

  /** Counts a phrase in {@code words}, a result of {@link TextFolding#extractWords}. */
  int countOccurrences(int phraseIndex, String words) {
    String phrase = phrases.get(phraseIndex);
    int count = 0;
    for (int index = words.indexOf(phrase); index >= 0; index = words.indexOf(phrase, index + 1)) {
      count++;
    }
    return count;
  }

  /** Returns the frequency at which a phrase in {@code words} gets half of its weight. */
  static double computeHalfSaturation(String words) {
    int wordCount = CharMatcher.is(' ').countIn(words) - 1;
    return FREQUENCY_SATURATION
        * (1 - LENGTH_WEIGHT + LENGTH_WEIGHT * wordCount / REFERENCE_WORD_COUNT);
  }

  /** Adds up the {@code phraseScores} of the matching clauses. A score of 0 means no match. */
  double combineScores(double[] phraseScores) {
    return combineScores(root, phraseScores);
  }

  private static double combineScores(Clause clause, double[] phraseScores) {
    if (!(clause instanceof Group group)) {
      return phraseScores[((Phrase) clause).index];
    }
    for (Clause excluded : group.excluded) {
      if (combineScores(excluded, phraseScores) > 0) {
        return 0;
      }
    }
    double sum = 0;
    for (Clause required : group.required) {
      double score = combineScores(required, phraseScores);
      if (score == 0) {
        return 0;
      }
      sum += score;
    }
    for (Clause optional : group.optional) {
      sum += combineScores(optional, phraseScores);
    }
    return sum;
  }

  /** Returns alternatives such that a matching text has all fragments of one of them. */
  List<List<Fragment>> findFragments() {
    return findFragments(root);
  }

  private List<List<Fragment>> findFragments(Clause clause) {
    if (!(clause instanceof Group group)) {
      return List.of(
          Splitter.on(' ')
              .omitEmptyStrings()
              .splitToStream(phrases.get(((Phrase) clause).index))
              .map(word -> new Fragment(word, false, false))
              .toList());
    }
    if (group.required.isEmpty()) {
      return group.optional.stream().flatMap(option -> findFragments(option).stream()).toList();
    }
    List<List<Fragment>> alternatives = List.of(List.of());
    for (Clause required : group.required) {
      List<List<Fragment>> product = new ArrayList<>();
      for (List<Fragment> right : findFragments(required)) {
        for (List<Fragment> left : alternatives) {
          product.add(Stream.concat(left.stream(), right.stream()).toList());
        }
      }
      alternatives = product.size() <= MAX_ALTERNATIVE_COUNT ? product : alternatives;
    }
    return alternatives;
  }
}
