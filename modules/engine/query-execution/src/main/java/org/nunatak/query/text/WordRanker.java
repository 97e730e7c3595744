package org.nunatak.query.text;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.search.CollectionTerminatedException;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.TaskExecutor;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.TextFolding;
import org.nunatak.expression.WordQuery;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBytes;

/** One {@link WordSearch} in some lexicon shards of this node. Not thread-safe. */
final class WordRanker {
  private final ShardReader reader;
  private final WordSearch search;
  private final WordQuery query;
  private final LanguageFilter language;
  private final int hitLimit;
  private final LongHeapPriorityQueue bestRanks = new LongHeapPriorityQueue();

  // These keep the hits that better ones have displaced, and so all ties of the lowest rank.
  private final LongArrayList ids = new LongArrayList();
  private final LongArrayList ranks = new LongArrayList();

  /** Shared by the tasks of a search, since their merged hits start at the highest floor. */
  private final AtomicLong rankFloor;

  private WordRanker(ShardReader reader, WordSearch search, int hitLimit, AtomicLong rankFloor) {
    this.reader = reader;
    this.search = search;
    this.hitLimit = hitLimit;
    this.rankFloor = rankFloor;
    query = search.parseQuery();
    language = LanguageFilter.parseRange(search.language());
  }

  /**
   * Returns the best strings of each search, and those that tie with them.
   *
   * @param readers a result of {@link ShardReader#splitSegments}, each for one task
   * @param shardShare the share of all shards that they read
   */
  static List<WordHits> findHits(
      List<ShardReader> readers, List<WordSearch> searches, double shardShare, Executor executor)
      throws IOException {
    List<Callable<List<WordHits>>> tasks = new ArrayList<>();
    List<AtomicLong> rankFloors = searches.stream().map(_ -> new AtomicLong()).toList();
    for (ShardReader reader : readers) {
      boolean readsNewTerms = tasks.isEmpty();
      tasks.add(() ->
          findHits(
              reader, searches, rankFloors, shardShare * reader.getDocumentShare(), readsNewTerms));
    }
    return WordHits.mergeAnswers(new TaskExecutor(executor).invokeAll(tasks));
  }

  private static List<WordHits> findHits(
      ShardReader reader,
      List<WordSearch> searches,
      List<AtomicLong> rankFloors,
      double share,
      boolean readsNewTerms)
      throws IOException {
    List<WordRanker> rankers =
        Streams.zip(
                searches.stream(),
                rankFloors.stream(),
                (search, floor) ->
                    new WordRanker(reader, search, search.computeHitLimit(share), floor))
            .toList();
    LongArrayList unrankedBounds = new LongArrayList();
    reader.addOverlongTerms(Tokens.STRING_FIELD, unrankedBounds);
    if (readsNewTerms) {
      reader.visitUnindexedTerms(
          Tokens.STRING_FIELD,
          unrankedBounds,
          (id, terms, index) -> {
            String words = extractWords(terms, index);
            int hash = TermBytes.computeShardedHash(terms, index);
            for (WordRanker ranker : rankers) {
              if (ranker.language.matchesTerm(terms, index)) {
                ranker.addHit(id, ranker.computeScore(words), hash);
              }
            }
          });
    }
    List<WordHits> hits = new ArrayList<>();
    for (WordRanker ranker : rankers) {
      hits.add(ranker.searchIndex(unrankedBounds.toLongArray()));
    }
    return hits;
  }

  private WordHits searchIndex(long[] unrankedBounds) throws IOException {
    WordTranslator translator = new WordTranslator(query, search.weights());
    boolean isExact = translator.isExact();
    reader.searchSegments(
        translator.translateQuery(language),
        ScoreMode.TOP_SCORES,
        () -> false,
        segment -> new HitCollector(segment, isExact));
    return WordHits.mergeHits(
        List.of(
            new WordHits(ids.toLongArray(), ranks.toLongArray(), rankFloor.get(), unrankedBounds)));
  }

  private static String extractWords(TermBatch terms, int index) {
    int start = terms.getStart(index);
    int end = TermBytes.getTextEnd(terms.data(), start, terms.getEnd(index));
    return TextFolding.extractWords(
        new String(terms.data(), start + 1, end - start - 1, StandardCharsets.UTF_8), () -> {});
  }

  private float computeScore(String words) {
    float score = query.computeScore(words, search.weights(), () -> {});
    return search.weights().length == 0 ? Math.signum(score) : score;
  }

  private void addHit(long id, float score, int hash) {
    long rank = WordSearch.computeRank(score, hash);
    if (score > 0 && rank >= rankFloor.get() && rank < search.rankCeiling()) {
      ids.add(id);
      ranks.add(rank);
      bestRanks.enqueue(rank);
      if (bestRanks.size() > hitLimit) {
        bestRanks.dequeueLong();
        rankFloor.accumulateAndGet(bestRanks.firstLong(), Math::max);
      }
    }
  }

  private final class HitCollector extends ShardReader.SegmentCollector {
    private final boolean isExact;
    private @Nullable Scorable scorer;
    private float minScore;

    HitCollector(LeafReader segment, boolean isExact) throws IOException {
      super(segment);
      this.isExact = isExact;
    }

    @Override
    public void setScorer(Scorable newScorer) throws IOException {
      scorer = newScorer;
      minScore = Math.max(minScore, WordSearch.getScore(rankFloor.get()));
      newScorer.setMinCompetitiveScore(minScore);
    }

    @Override
    public void collect(int document) throws IOException {
      float score = requireNonNull(scorer).score();
      if (score < minScore) {
        return;
      }
      int hash = readHash(document);
      if (WordSearch.computeRank(score, hash) >= rankFloor.get()) {
        long id = readId(document);
        addHit(id, isExact ? score : verifyScore(id), hash);
      }
      // Hashes ascend in a segment, so after that of the lowest hit only a higher score competes.
      float floorScore = WordSearch.getScore(rankFloor.get());
      float requiredScore =
          hash > WordSearch.getHash(rankFloor.get()) ? Math.nextUp(floorScore) : floorScore;
      if (search.weights().length == 0 && requiredScore > 1) {
        throw new CollectionTerminatedException();
      }
      if (requiredScore > minScore) {
        minScore = requiredScore;
        scorer.setMinCompetitiveScore(minScore);
      }
    }

    /** A term with an ID is absent only if its shard was just dropped, which fails the read. */
    private float verifyScore(long id) {
      reader.checkDeadline();
      TermBatch term = reader.getLexicon().getTerms(new long[] {id}, 1);
      return term.isUnbound(0) ? 0 : computeScore(extractWords(term, 0));
    }
  }
}
