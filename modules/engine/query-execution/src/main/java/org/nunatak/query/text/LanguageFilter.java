package org.nunatak.query.text;

import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.nunatak.term.TermBatch;

/** The strings whose language token has {@code prefix}, or with {@code isNegated} lacks it. */
record LanguageFilter(BytesRef prefix, boolean isNegated) {
  /** Parses the {@link WordSearch#language} of a search. */
  static LanguageFilter parseRange(String range) {
    return switch (range) {
      case "" -> new LanguageFilter(new BytesRef(), false);
      case "none", "*" -> new LanguageFilter(Tokens.encodeLanguage(""), range.equals("*"));
      default -> new LanguageFilter(Tokens.encodeLanguage(range), false);
    };
  }

  boolean matchesTerm(TermBatch terms, int index) {
    return prefix.length == 0
        || StringHelper.startsWith(Tokens.encodeLanguage(terms, index), prefix) != isNegated;
  }

  Query restrictQuery(Query query) {
    return prefix.length == 0
        ? query
        : new BooleanQuery.Builder()
            .add(query, Occur.MUST)
            .add(
                new PrefixQuery(new Term(Tokens.LANGUAGE_FIELD, prefix)),
                isNegated ? Occur.MUST_NOT : Occur.FILTER)
            .build();
  }
}
