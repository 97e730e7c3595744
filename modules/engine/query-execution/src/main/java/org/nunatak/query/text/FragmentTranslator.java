package org.nunatak.query.text;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.util.BytesRef;

/** Translates folded fragments to a query for a superset of the terms that contain all of them. */
final class FragmentTranslator {
  // Omitting a clause only adds candidates. These limits bound the work.
  private static final int MAX_CLAUSE_COUNT = 24;
  private static final int MAX_TRIGRAMS_PER_WORD = 12;
  private static final int MAX_EXPANSION_COUNT = 256;

  private final FrequentWords.Snapshot frequentWords;
  private final Map<BytesRef, List<BytesRef>> expansionsByPart = new HashMap<>();

  FragmentTranslator(FrequentWords.Snapshot frequentWords) {
    this.frequentWords = frequentWords;
  }

  /** Returns whether the query for {@code fragments} would exclude any term. */
  static boolean isSelective(List<byte[]> fragments) {
    FragmentTranslator translator = new FragmentTranslator(FrequentWords.Snapshot.EMPTY);
    return fragments.stream()
        .anyMatch(fragment -> !translator.listClauses(Tokens.STRING_FIELD, fragment).isEmpty());
  }

  Query translateFragments(String field, List<byte[]> fragments) {
    List<Query> clauses =
        fragments.stream().flatMap(fragment -> listClauses(field, fragment).stream()).toList();
    return clauses.isEmpty()
        ? Tokens.createQuery(Tokens.getTrigramField(field), Tokens.PRESENCE)
        : createConjunction(clauses, MAX_CLAUSE_COUNT);
  }

  private List<Query> listClauses(String field, byte[] fragment) {
    List<Query> clauses = new ArrayList<>();
    boolean isString = field.equals(Tokens.STRING_FIELD);
    BytesRef previousWord = null;
    for (WordCursor words = new WordCursor(fragment, 0, fragment.length); words.advanceWord(); ) {
      BytesRef word = words.getWord();
      boolean hasTrigram = word.length >= Tokens.TRIGRAM_BYTES;
      boolean hasStart = word.offset > 0;
      boolean hasEnd = word.offset + word.length < fragment.length;
      if (hasStart && hasEnd && (!hasTrigram || isString)) {
        clauses.add(Tokens.createQuery(field, Tokens.encodeWord(word)));
      } else if (hasTrigram) {
        addPartClause(field, word, findExpansions(word, hasStart, hasEnd), clauses);
      }
      if (previousWord != null && isString && (hasTrigram || hasEnd)) {
        clauses.add(Tokens.createQuery(field, Tokens.encodePair(previousWord, word)));
      }
      previousWord = hasTrigram || hasStart ? word : null;
    }
    for (int start = 0; start + Tokens.TRIGRAM_BYTES <= fragment.length; start++) {
      if (Tokens.isBoundaryTrigram(fragment, start)) {
        clauses.add(Tokens.createTrigramQuery(field, fragment, start));
      }
    }
    return clauses;
  }

  /** Returns the frequent words that have {@code part}, at their start or end if so required. */
  private List<BytesRef> findExpansions(BytesRef part, boolean hasStart, boolean hasEnd) {
    if (hasStart && hasEnd) {
      return List.of(part);
    }
    byte[] pattern =
        ((hasStart ? " " : "") + part.utf8ToString() + (hasEnd ? " " : ""))
            .getBytes(StandardCharsets.UTF_8);
    return expansionsByPart.computeIfAbsent(
        new BytesRef(pattern), _ -> frequentWords.findWords(pattern, MAX_EXPANSION_COUNT + 1));
  }

  /** A word with {@code part} is one of {@code expansions}, or was indexed with its trigrams. */
  private static void addPartClause(
      String field, BytesRef part, List<BytesRef> expansions, List<Query> clauses) {
    boolean isString = field.equals(Tokens.STRING_FIELD);
    List<Query> trigramClauses =
        IntStream.rangeClosed(part.offset, part.offset + part.length - Tokens.TRIGRAM_BYTES)
            .filter(start -> Tokens.isSampledTrigram(part.bytes, start, isString))
            .mapToObj(start -> Tokens.createTrigramQuery(field, part.bytes, start))
            .toList();
    if (trigramClauses.isEmpty()) {
      return;
    }
    Query trigrams = createConjunction(trigramClauses, MAX_TRIGRAMS_PER_WORD);
    if (expansions.isEmpty()) {
      clauses.add(trigrams);
    } else if (expansions.size() <= MAX_EXPANSION_COUNT) {
      clauses.add(
          new BooleanQuery.Builder()
              .add(trigrams, Occur.SHOULD)
              .add(new TermInSetQuery(field, expansions), Occur.SHOULD)
              .build());
    }
  }

  /** Requires at most {@code limit} evenly spaced {@code clauses}. */
  private static Query createConjunction(List<Query> clauses, int limit) {
    BooleanQuery.Builder conjunction = new BooleanQuery.Builder();
    for (int index = 0; index < clauses.size(); index += Math.ceilDiv(clauses.size(), limit)) {
      conjunction.add(clauses.get(index), Occur.FILTER);
    }
    return conjunction.build();
  }
}
