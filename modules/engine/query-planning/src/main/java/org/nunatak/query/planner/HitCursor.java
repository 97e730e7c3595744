package org.nunatak.query.planner;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.nunatak.expression.WordQuery;
import org.nunatak.expression.WordQuery.Dialect;
import org.nunatak.query.algebra.RankedSearch;
import org.nunatak.query.text.WordHits;
import org.nunatak.query.text.WordSearch;

/**
 * Requests growing pages of the hits of one search, in the order of their ranks, until enough of
 * them are visible. Not thread-safe.
 */
final class HitCursor {
  private static final int GROWTH_FACTOR = 16;
  private static final int MAX_PAGE_HIT_COUNT = 1 << 18;
  private static final int MAX_HIT_MARGIN = 128;

  record Hit(long id, long rank) {}

  private final int requiredCount;
  private final List<Hit> visibleHits = new ArrayList<>();
  private final List<WordHits> pages = new ArrayList<>();
  private WordSearch nextSearch;

  /** The other parameters are those of {@link WordSearch}. */
  HitCursor(RankedSearch search, int phraseIndex, int[] weights, int requiredCount) {
    this.requiredCount = requiredCount;
    nextSearch =
        new WordSearch(
            new WordQuery.Source(search.text(), Dialect.JENA.name()),
            phraseIndex,
            search.language(),
            weights,
            Long.MAX_VALUE,
            2 * requiredCount,
            Math.min(2 * requiredCount, MAX_HIT_MARGIN));
  }

  WordSearch getNextSearch() {
    return nextSearch;
  }

  /** Adds the answer to {@link #getNextSearch}. */
  void addPage(WordHits page, LongSet visibleIds) {
    pages.add(page);
    for (int index = 0; index < page.ids().length; index++) {
      if (visibleIds.contains(page.ids()[index])) {
        visibleHits.add(new Hit(page.ids()[index], page.ranks()[index]));
      }
    }
    nextSearch =
        nextSearch.continueAfter(
            page, Math.min(GROWTH_FACTOR * nextSearch.hitCount(), MAX_PAGE_HIT_COUNT));
  }

  boolean isComplete() {
    return visibleHits.size() >= requiredCount || nextSearch.rankCeiling() == 0;
  }

  /** Returns the required number of best visible hits, and those that tie with them. */
  List<Hit> listBestHits() {
    long minRank = findMinRank();
    return visibleHits.stream().filter(hit -> hit.rank >= minRank).toList();
  }

  /** Like {@link #listBestHits}, but includes the hits among them that are not visible. */
  LongStream streamCompetingIds() {
    long minRank = findMinRank();
    return pages.stream()
        .flatMapToLong(page ->
            IntStream.range(0, page.ids().length)
                .filter(index -> page.ranks()[index] >= minRank)
                .mapToLong(index -> page.ids()[index]));
  }

  /** Returns [start, end) pairs of the IDs that some page has not examined. */
  long[] listUnrankedBounds() {
    return pages.stream().flatMapToLong(page -> Arrays.stream(page.unrankedBounds())).toArray();
  }

  private long findMinRank() {
    long[] ranks = visibleHits.stream().mapToLong(Hit::rank).sorted().toArray();
    return ranks.length < requiredCount ? 0 : ranks[ranks.length - requiredCount];
  }
}
