package org.nunatak.expression;

import com.google.common.base.CharMatcher;
import com.google.common.base.Enums;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * A parsed search for words, which matches and scores one text at a time.
 *
 * @param phrases in the form of {@link TextFolding#extractWords}; a prefix lacks the last space
 */
public record WordQuery(Clause root, List<String> phrases) {
  /** The text of a search and the name of its {@link Dialect}. */
  public record Source(String text, String dialectName) {
    public WordQuery parseQuery() {
      return WordQuery.parseQuery(
          text, Enums.getIfPresent(Dialect.class, dialectName).or(Dialect.JENA));
    }
  }

  /** The query languages. */
  public enum Dialect {
    /** Adjacent words are alternatives, and operators are in upper case. */
    JENA,
    /** Adjacent words are all required, operators have any case, and ' also quotes a phrase. */
    VIRTUOSO,
    /** The syntax of {@link #JENA}, but any phrase that is not excluded makes a match. */
    ANY_PHRASE
  }

  /** A node of the syntax tree. */
  public sealed interface Clause {}

  public record Phrase(int index) implements Clause {}

  /** Without a {@code required} clause, one of the {@code optional} ones must match. */
  public record Group(List<Clause> required, List<Clause> optional, List<Clause> excluded)
      implements Clause {}

  /** Throws {@code INVALID_INPUT} or {@code LIMIT_EXCEEDED} unless {@code text} is a search. */
  public static WordQuery parseQuery(String text, Dialect dialect) {
    WordQuery query = new WordQueryParser(text, dialect).parseQuery();
    if (dialect != Dialect.ANY_PHRASE) {
      return query;
    }
    List<Clause> options = query.listScoredPhrases().stream().<Clause>map(Phrase::new).toList();
    return new WordQuery(new Group(List.of(), options, List.of()), query.phrases);
  }

  /** Returns the search for only the phrase with {@code index}. */
  public WordQuery selectPhrase(int index) {
    return new WordQuery(new Phrase(index), phrases);
  }

  public boolean isPrefix(int phraseIndex) {
    return !phrases.get(phraseIndex).endsWith(" ");
  }

  /** Returns the indexes of the phrases that are not excluded. */
  public List<Integer> listScoredPhrases() {
    return streamScoredPhrases(root).toList();
  }

  private static Stream<Integer> streamScoredPhrases(Clause clause) {
    return clause instanceof Group group
        ? Stream.concat(group.required.stream(), group.optional.stream())
            .flatMap(WordQuery::streamScoredPhrases)
        : Stream.of(((Phrase) clause).index);
  }

  public int[] createUnitWeights() {
    int[] weights = new int[phrases.size()];
    Arrays.fill(weights, WordScores.UNIT_WEIGHT);
    return weights;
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

  /**
   * Returns the score of {@code words}, or 0 if they do not match.
   *
   * @param weights those of {@link WordScores} for each phrase, or empty if all are 1
   */
  public float computeScore(String words, int[] weights, Runnable deadlineCheck) {
    byte length = WordScores.encodeLength(CharMatcher.is(' ').countIn(words) - 1);
    double[] scores = new double[phrases.size()];
    for (int index = 0; index < scores.length; index++) {
      deadlineCheck.run();
      int frequency = countOccurrences(index, words);
      if (frequency > 0) {
        scores[index] =
            (weights.length == 0 ? 1 : WordScores.decodeWeight(weights[index]))
                * (isPrefix(index)
                    ? WordScores.PREFIX_SATURATION
                    : WordScores.computeSaturation(frequency, length));
      }
    }
    return (float) combineScores(root, scores);
  }

  /** Adds up the {@code phraseScores} of the matching clauses. */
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
}
