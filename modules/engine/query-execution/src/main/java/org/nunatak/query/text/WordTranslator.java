package org.nunatak.query.text;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.nunatak.expression.WordQuery;
import org.nunatak.expression.WordQuery.Clause;
import org.nunatak.expression.WordQuery.Group;
import org.nunatak.expression.WordQuery.Phrase;
import org.nunatak.expression.WordScores;

/**
 * Translates a {@link WordQuery} to a query for a superset of its matches, whose scores are upper
 * bounds. The index has no positions, so a phrase is bounded by the frequency of a pair token.
 */
final class WordTranslator {
  /** Keeps 64 phrases within Lucene's limit of 1,024 clauses. */
  private static final int MAX_CLAUSES_PER_PHRASE = 12;

  private final WordQuery query;
  private final int[] weights;

  /** With empty {@code weights}, every match scores 1. */
  WordTranslator(WordQuery query, int[] weights) {
    this.query = query;
    this.weights = weights;
  }

  Query translateQuery(LanguageFilter language) {
    Query matches = language.restrictQuery(translateClause(query.root()));
    return weights.length == 0 ? new ConstantScoreQuery(matches) : matches;
  }

  /** Returns whether the translation has exactly the matches and scores of the query. */
  boolean isExact() {
    return isExact(query.root());
  }

  private boolean isExact(Clause clause) {
    return switch (clause) {
      case Phrase phrase -> {
        List<BytesRef> words = listWords(phrase);
        yield words.size() == 1 && words.getFirst().length < Tokens.MAX_WORD_BYTES;
      }
      case Group group ->
          Stream.of(group.required(), group.optional(), group.excluded())
              .flatMap(List::stream)
              .allMatch(this::isExact);
    };
  }

  private Query translateClause(Clause clause) {
    if (clause instanceof Phrase phrase) {
      return weights.length == 0
          ? translatePhrase(phrase)
          : new BoostQuery(
              translatePhrase(phrase), WordScores.decodeWeight(weights[phrase.index()]));
    }
    Group group = (Group) clause;
    BooleanQuery.Builder builder = new BooleanQuery.Builder();
    group.required().forEach(operand -> builder.add(translateClause(operand), Occur.MUST));
    group.optional().forEach(operand -> builder.add(translateClause(operand), Occur.SHOULD));
    group.excluded().stream()
        .filter(this::isExact)
        .forEach(operand -> builder.add(translateClause(operand), Occur.MUST_NOT));
    return builder.build();
  }

  /**
   * The first clause supplies the frequency. The others score 0 and are not filters, so that Lucene
   * tests them only in documents whose score competes.
   */
  private Query translatePhrase(Phrase phrase) {
    List<BytesRef> words = listWords(phrase);
    boolean isPrefix = query.isPrefix(phrase.index());
    int wholeWordCount = words.size() - (isPrefix ? 1 : 0);
    List<BytesRef> tokens = new ArrayList<>();

    for (int index = 1; index < words.size(); index++) {
      if (index < wholeWordCount || words.get(index).length >= Tokens.TRIGRAM_BYTES) {
        tokens.add(Tokens.encodePair(words.get(index - 1), words.get(index)));
      }
    }
    words.subList(0, wholeWordCount).forEach(word -> tokens.add(Tokens.encodeWord(word)));

    BooleanQuery.Builder builder = new BooleanQuery.Builder();
    for (int index = 0; index < Math.min(tokens.size(), MAX_CLAUSES_PER_PHRASE); index++) {
      Query token = Tokens.createQuery(Tokens.STRING_FIELD, tokens.get(index));
      builder.add(
          index == 0 ? token : new BoostQuery(new ConstantScoreQuery(token), 0), Occur.MUST);
    }
    if (isPrefix) {
      builder.add(
          new PrefixQuery(new Term(Tokens.STRING_FIELD, Tokens.encodeWord(words.getLast()))),
          Occur.FILTER);
      return new BoostQuery(new ConstantScoreQuery(builder.build()), WordScores.PREFIX_SATURATION);
    }
    return builder.build();
  }

  private List<BytesRef> listWords(Phrase phrase) {
    return Splitter.on(' ')
        .omitEmptyStrings()
        .splitToStream(query.phrases().get(phrase.index()))
        .map(BytesRef::new)
        .toList();
  }
}
