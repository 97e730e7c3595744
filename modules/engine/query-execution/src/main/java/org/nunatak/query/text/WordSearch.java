package org.nunatak.query.text;

import org.nunatak.expression.WordQuery;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;

/**
 * A request for the best strings that match a {@link WordQuery}. A string's rank is a positive
 * number that orders by score and then by descending {@link TermBytes#computeShardedHash}.
 *
 * @param language a language range, "none" for strings without a tag, or empty for all strings
 * @param weights those of {@link WordScores} for each phrase, or empty if every match scores 1
 * @param rankCeiling exceeds the ranks of the requested strings
 * @param hitCount the number of strings to find in all shards together
 * @param hitMargin the number that each part of the search finds beyond its share of those
 */
public record WordSearch(
    WordQuery.Source source,
    int phraseIndex,
    String language,
    int[] weights,
    long rankCeiling,
    int hitCount,
    int hitMargin) {
  /** The {@code phraseIndex} of a search for the whole query, and not for one of its phrases. */
  public static final int ALL_PHRASES = -1;

  private static final int MAX_HASH = TermIds.SHARD_COUNT * TermBytes.HASHES_PER_SHARD - 1;

  /** Returns the search for the next {@code newHitCount} strings after {@code hits}. */
  public WordSearch continueAfter(WordHits hits, int newHitCount) {
    return new WordSearch(
        source, phraseIndex, language, weights, hits.rankFloor(), newHitCount, hitMargin);
  }

  public static int getHash(long rank) {
    return MAX_HASH - (int) (rank & MAX_HASH);
  }

  static float getScore(long rank) {
    return Float.intBitsToFloat((int) (rank / (MAX_HASH + 1)));
  }

  static long computeRank(float score, int hash) {
    return Float.floatToRawIntBits(score) * (MAX_HASH + 1L) + MAX_HASH - hash;
  }

  /** Returns the number of strings to find in a {@code share} of all strings. */
  int computeHitLimit(double share) {
    return (int) (hitCount * share) + hitMargin;
  }

  WordQuery parseQuery() {
    WordQuery query = source.parseQuery();
    return phraseIndex == ALL_PHRASES ? query : query.selectPhrase(phraseIndex);
  }
}
