package org.nunatak.query.planner;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.WordQuery;
import org.nunatak.expression.WordQuery.Dialect;
import org.nunatak.expression.WordScores;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.RankedSearch;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.text.TextSearch;
import org.nunatak.query.text.WordHits;
import org.nunatak.query.text.WordSearch;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.term.InlineIntegers;

/**
 * Sets the weights and the text candidates of one {@link RankedSearch} in one execution. The text
 * index ranks all strings of the lexicon, so each page of its hits is tested against the visible
 * statements. The results are the same as without the index. See journal/word-index.md.
 */
public final class RankedSearchPlanner {
  /** A hit takes a seek on one thread, where a scan scores its rows on many. */
  private static final int ROWS_PER_LOOKUP = 2;

  private static final int MAX_LOOKUP_COUNT = 1 << 21;
  private static final int HEAP_BYTES_PER_LOOKUP = 64;

  /** Reads the statements of a search. */
  @FunctionalInterface
  public interface Sampler {
    /**
     * Adds each visible string to the sample of each phrase that it has.
     *
     * @param bounds [start, end) pairs of the IDs that must be read, or null for all
     */
    void scanStrings(Map<Integer, StringSample> samplesByPhrase, long @Nullable [] bounds);
  }

  private final RankedSearch search;
  private final Bindings bindings;
  private final SearchedStatements statements;
  private final @Nullable TextSearch index;
  private final long snapshot;
  private final long rowCount;

  /** {@code index} is null if it may lack terms that the execution sees. */
  public RankedSearchPlanner(
      RankedSearch search,
      Bindings bindings,
      Statistics statistics,
      @Nullable TextSearch index,
      long snapshot) {
    this.search = search;
    this.bindings = bindings;
    this.snapshot = snapshot;
    statements = SearchedStatements.bindSearch(search, bindings);
    rowCount = statements.estimateRowCount(statistics);
    this.index = rowCount < TextPlanner.MIN_PATTERN_ROW_COUNT ? null : index;
  }

  /**
   * Changes the constants and the text candidates of the bindings.
   *
   * @param hasInference whether the query may see strings in other statements than the stated ones
   */
  public void planSearch(Sampler sampler, boolean hasInference) {
    WordQuery query = WordQuery.parseQuery(search.text(), Dialect.JENA);
    int[] weights = query.createUnitWeights();
    if (search.weights().length > 0) {
      weights = measureWeights(query, sampler);
      for (int phrase = 0; phrase < weights.length; phrase++) {
        bindings.constants()[Operands.getConstantIndex(search.weights()[phrase])] =
            InlineIntegers.createId(weights[phrase]);
      }
    }
    if (search.limit() > 0 && search.limit() <= TextPlanner.MAX_MATCH_COUNT) {
      addCandidates(weights, hasInference);
    }
  }

  private int[] measureWeights(WordQuery query, Sampler sampler) {
    Map<Integer, StringSample> samples =
        Maps.toMap(query.listScoredPhrases(), _ -> new StringSample());
    Map<Integer, HitCursor> cursors =
        Maps.toMap(
            samples.keySet(),
            phrase -> new HitCursor(search, phrase, new int[0], StringSample.SIZE));
    if (completeCursors(cursors.values())) {
      LongArrayList bounds = new LongArrayList();
      samples.forEach((phrase, sample) -> {
        HitCursor cursor = requireNonNull(cursors.get(phrase));
        cursor
            .listBestHits()
            .forEach(hit -> sample.addString(hit.id(), WordSearch.getHash(hit.rank())));
        bounds.addElements(bounds.size(), cursor.listUnrankedBounds());
      });
      if (!bounds.isEmpty()) {
        sampler.scanStrings(samples, bounds.toLongArray());
      }
    } else {
      sampler.scanStrings(samples, null);
    }
    double[] stringCounts = new double[query.phrases().size()];
    samples.forEach((phrase, sample) -> stringCounts[phrase] = sample.estimateCount());
    return WordScores.computeWeights(stringCounts);
  }

  private void addCandidates(int[] weights, boolean hasInference) {
    HitCursor cursor = new HitCursor(search, WordSearch.ALL_PHRASES, weights, (int) search.limit());
    if (!completeCursors(List.of(cursor))) {
      return;
    }
    long[] ids =
        (hasInference
                ? cursor.streamCompetingIds()
                : cursor.listBestHits().stream().mapToLong(HitCursor.Hit::id))
            .toArray();
    if (ids.length <= 2 * TextPlanner.MAX_MATCH_COUNT) {
      long[] bounds = LongStream.of(ids).flatMap(id -> LongStream.of(id, id + 1)).toArray();
      bindings
          .textCandidates()
          .put(search.restrictionIndex(), Longs.concat(bounds, cursor.listUnrankedBounds()));
    }
  }

  /** Each page takes two rounds. Returns false if a scan is cheaper or the index is unusable. */
  private boolean completeCursors(Collection<HitCursor> cursors) {
    if (index == null) {
      return false;
    }
    Deadline deadline = bindings.terms().getDeadline();
    long remainingLookupCount = Math.min(rowCount / ROWS_PER_LOOKUP, MAX_LOOKUP_COUNT);
    List<HitCursor> openCursors = new ArrayList<>(cursors);
    try (MemoryAccount memory = deadline.getMemory().openChild("its text search")) {
      while (!openCursors.isEmpty()) {
        List<WordSearch> searches = openCursors.stream().map(HitCursor::getNextSearch).toList();
        long lookupCount =
            statements.countLookupsPerObject()
                * searches.stream().mapToLong(WordSearch::hitCount).sum();
        remainingLookupCount -= lookupCount;
        List<WordHits> pages =
            remainingLookupCount >= 0 && memory.tryReserveBytes(HEAP_BYTES_PER_LOOKUP * lookupCount)
                ? index.findHits(searches, snapshot, deadline)
                : null;
        if (pages == null) {
          return false;
        }
        LongStream ids = pages.stream().flatMapToLong(page -> Arrays.stream(page.ids()));
        long[] distinctIds = LongOpenHashSet.toSet(ids).toLongArray();
        Arrays.sort(distinctIds);
        LongSet visibleIds = statements.selectObjects(distinctIds);
        for (int position = 0; position < pages.size(); position++) {
          openCursors.get(position).addPage(pages.get(position), visibleIds);
        }
        openCursors.removeIf(HitCursor::isComplete);
      }
    }
    return true;
  }
}
