package org.nunatak.query.text;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/** One search of some lexicon shards of this node. Not thread-safe. */
final class ShardSearch {
  /** If more terms have no index entry, all their IDs are candidates and none is read. */
  static final int MAX_UNINDEXED_TERM_COUNT = 32_768;

  /** A candidate costs a small part of what a match does in the rest of the query. */
  private static final int CANDIDATES_PER_MATCH = 8;

  private static final int TEMPLATE_SHARD = 0;
  private static final int READ_BYTES = 64 << 10;
  private static final int DECODED_TERM_COUNT = 128;

  private final Lexicon lexicon;
  private final TextIndex.State index;
  private final BitSet shards;
  private final TextQuery query;
  private final int matchLimit;
  private final TermBatchBuilder buffer = new TermBatchBuilder(0, 256);
  private final LongArrayList bounds = new LongArrayList();

  ShardSearch(
      Lexicon lexicon, TextIndex.State index, BitSet shards, TextQuery query, int matchLimit) {
    this.lexicon = lexicon;
    this.index = index;
    this.shards = shards;
    this.query = query;
    this.matchLimit = matchLimit;
  }

  /**
   * Returns [start, end) pairs of IDs that include each matching term that the shards hold now, or
   * null if there are too many.
   */
  long @Nullable [] findMatches() {
    LongArrayList candidates = findCandidates();
    if (candidates == null || !verifyCandidates(candidates)) {
      return null;
    }
    addUnindexedTerms();
    if (bounds.size() / 2 > matchLimit) {
      return null;
    }
    if (query.appliesToAllTerms() && shards.get(TEMPLATE_SHARD)) {
      addTemplatedIris();
    }
    return bounds.toLongArray();
  }

  /** Returns null if there are too many. */
  private @Nullable LongArrayList findCandidates() {
    LongArrayList candidates = new LongArrayList();
    LongConsumer candidateCollector = filterIds(candidates::add);
    LongConsumer matchCollector = filterIds(this::addMatch);
    TextSegment.Buffers buffers = new TextSegment.Buffers();
    int[][] alternatives = query.hashGrams();
    for (TextSegment segment : index.segments()) {
      segment.findOverlongTerms(buffers, matchCollector);
      for (int[] gramHashes : alternatives) {
        segment.findCandidates(gramHashes, buffers, candidateCollector);
        if (candidates.size() > (long) CANDIDATES_PER_MATCH * matchLimit) {
          return null;
        }
      }
    }
    return candidates;
  }

  private LongConsumer filterIds(LongConsumer consumer) {
    return id -> {
      if (shards.get(TermIds.getShard(id)) && query.appliesToKind(TermIds.getKind(id))) {
        consumer.accept(id);
      }
    };
  }

  /**
   * Adds the candidates that match. It takes them in evenly spread groups, and returns false once
   * these show that too many will.
   */
  private boolean verifyCandidates(LongArrayList candidates) {
    int groupCount = Math.ceilDiv(candidates.size(), DECODED_TERM_COUNT);
    long[] ids = new long[DECODED_TERM_COUNT];
    long matchCount = 0;
    for (int group = 0; group < groupCount; group++) {
      int count = 0;
      for (int position = group; position < candidates.size(); position += groupCount) {
        ids[count++] = candidates.getLong(position);
      }
      TermBatch terms = lexicon.getTerms(ids, count);
      for (int element = 0; element < count; element++) {
        // A term is absent only if its shard was just dropped, which fails the whole read.
        if (!terms.isUnbound(element) && query.matchesTerm(terms, element, buffer)) {
          addMatch(ids[element]);
          matchCount++;
        }
      }
      if (matchCount * groupCount > (group + 1L) * matchLimit) {
        return false;
      }
    }
    return true;
  }

  /** The counter is in the high bits of an ID, so the newest terms of a kind are one interval. */
  private void addUnindexedTerms() {
    long[] indexedCounts = index.termCounts();
    int[] newShards =
        shards.stream()
            .filter(shard ->
                shard != TEMPLATE_SHARD && lexicon.getTermCount(shard) > indexedCounts[shard])
            .toArray();
    long unindexedCount = 0;
    long firstCounter = Long.MAX_VALUE;
    for (int shard : newShards) {
      unindexedCount += lexicon.getTermCount(shard) - indexedCounts[shard];
      firstCounter = Math.min(firstCounter, indexedCounts[shard]);
    }
    if (unindexedCount <= MAX_UNINDEXED_TERM_COUNT) {
      for (int shard : newShards) {
        scanShard(shard, indexedCounts[shard], this::addMatch);
      }
      return;
    }
    for (TermKind kind : TermKind.values()) {
      if (query.appliesToKind(kind)) {
        addInterval(
            TermIds.createMintedId(kind, firstCounter, 0),
            TermIds.createId(TermIds.getMintedTag(kind) + 1, 0));
      }
    }
  }

  private void addTemplatedIris() {
    if (lexicon.getTermCount(TEMPLATE_SHARD) > MAX_UNINDEXED_TERM_COUNT) {
      addInterval(
          IriTemplates.getFirstId(0), IriTemplates.getFirstId(IriTemplates.MAX_TEMPLATE_COUNT));
      return;
    }
    scanShard(
        TEMPLATE_SHARD,
        0,
        id -> {
          long templateIndex = TermIds.getCounter(id);
          addInterval(
              IriTemplates.getFirstId(templateIndex), IriTemplates.getFirstId(templateIndex + 1));
        });
  }

  /** Passes the ID of each match from {@code firstCounter} to the shard's present end. */
  private void scanShard(int shard, long firstCounter, LongConsumer consumer) {
    long endCounter = lexicon.getTermCount(shard);
    for (long counter = firstCounter; counter < endCounter; ) {
      TermBatch terms = lexicon.readTerms(shard, counter, READ_BYTES);
      if (terms.getCount() == 0) {
        return;
      }
      for (int element = 0; element < terms.getCount(); element++, counter++) {
        TermKind kind = TermBytes.getKind(terms.data()[terms.getStart(element)]);
        if (query.appliesToKind(kind)
            && (TextSegmentBuilder.isOverlong(terms, element)
                || query.matchesTerm(terms, element, buffer))) {
          consumer.accept(TermIds.createMintedId(kind, counter, shard));
        }
      }
    }
  }

  private void addMatch(long id) {
    addInterval(id, id + 1);
  }

  private void addInterval(long start, long end) {
    bounds.add(start);
    bounds.add(end);
  }
}
