package org.nunatak.query.text;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.query.text.TextSegment.TermSet;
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
  private final long candidateLimit;
  private final TermBatchBuilder buffer = new TermBatchBuilder(0, 256);
  private final TextSegment.Buffers buffers = new TextSegment.Buffers();
  private final LongArrayList bounds = new LongArrayList();

  /** For each candidate, the index of its segment and its number there. */
  private final LongArrayList candidates = new LongArrayList();

  ShardSearch(
      Lexicon lexicon, TextIndex.State index, BitSet shards, TextQuery query, int matchLimit) {
    this.lexicon = lexicon;
    this.index = index;
    this.shards = shards;
    this.query = query;
    this.matchLimit = matchLimit;
    // The candidates come from all shards of the node, also those that other replicas search.
    long indexedShardCount =
        LongStream.of(index.prefixes().termCounts()).filter(count -> count > 0).count();
    candidateLimit =
        (long) CANDIDATES_PER_MATCH
            * matchLimit
            * Math.max(1, Math.ceilDiv(indexedShardCount, Math.max(1, shards.cardinality())));
  }

  /**
   * Returns [start, end) pairs of IDs that include each matching term that the shards hold now, or
   * null if there are too many.
   */
  long @Nullable [] findMatches() {
    if (!findCandidates(
            query.appliesToAllTerms() ? TermSet.IRIS_AND_LITERALS : TermSet.STRINGS,
            query.hashGrams())
        || !verifyCandidates()) {
      return null;
    }
    findCandidates(TermSet.OVERLONG_TERMS, new int[][] {{}});
    for (int position = 0; position < candidates.size(); position++) {
      long id = getCandidateId(position);
      if (id != TermIds.UNBOUND) {
        addMatch(id);
      }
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

  /** Replaces the candidates. Returns false if it stops because there are too many. */
  private boolean findCandidates(TermSet terms, int[][] alternatives) {
    candidates.clear();
    List<TextSegment> segments = index.segments();
    for (int segment = 0; segment < segments.size(); segment++) {
      long segmentBits = (long) segment << Integer.SIZE;
      for (int[] gramHashes : alternatives) {
        segments
            .get(segment)
            .findCandidates(terms, gramHashes, buffers, term -> candidates.add(segmentBits | term));
        if (candidates.size() > candidateLimit && terms != TermSet.OVERLONG_TERMS) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns the ID of a candidate, or 0 if it is in another shard or of another kind. */
  private long getCandidateId(int position) {
    long candidate = candidates.getLong(position);
    long id = index.segments().get((int) (candidate >>> Integer.SIZE)).getId((int) candidate);
    return shards.get(TermIds.getShard(id)) && query.appliesToKind(TermIds.getKind(id))
        ? id
        : TermIds.UNBOUND;
  }

  /**
   * Adds the candidates that match. It takes them in evenly spread groups, and returns false once
   * these show that too many will.
   */
  private boolean verifyCandidates() {
    int groupCount = Math.ceilDiv(candidates.size(), DECODED_TERM_COUNT);
    long[] ids = new long[DECODED_TERM_COUNT];
    long matchCount = 0;
    for (int group = 0; group < groupCount; group++) {
      int count = 0;
      for (int position = group; position < candidates.size(); position += groupCount) {
        ids[count++] = getCandidateId(position);
      }
      int oldBoundCount = bounds.size();
      lexicon.visitTerms(
          ids,
          count,
          READ_BYTES,
          (id, terms, element) -> {
            // A term with an ID is absent only if its shard was just dropped, which fails the read.
            if (terms == null
                || (!terms.isUnbound(element) && query.matchesTerm(terms, element, buffer))) {
              addMatch(id);
            }
          });
      matchCount += (bounds.size() - oldBoundCount) / 2;
      if (matchCount * groupCount > (group + 1L) * matchLimit) {
        return false;
      }
    }
    return true;
  }

  /** The counter is in the high bits of an ID, so the newest terms of a kind are one interval. */
  private void addUnindexedTerms() {
    long[] indexedCounts = index.prefixes().termCounts();
    int[] newShards =
        shards.stream()
            .filter(shard -> shard != TEMPLATE_SHARD && countUnindexedTerms(shard) > 0)
            .toArray();
    if (IntStream.of(newShards).mapToLong(this::countUnindexedTerms).sum()
        <= MAX_UNINDEXED_TERM_COUNT) {
      IntStream.of(newShards).forEach(this::scanUnindexedTerms);
      return;
    }
    long firstCounter =
        IntStream.of(newShards).mapToLong(shard -> indexedCounts[shard]).min().orElseThrow();
    for (TermKind kind : TermKind.values()) {
      if (query.appliesToKind(kind)) {
        addInterval(
            TermIds.createMintedId(kind, firstCounter, 0),
            TermIds.createId(TermIds.getMintedTag(kind) + 1, 0));
      }
    }
  }

  /** If too many templates match, all templated IRIs are candidates. */
  private void addTemplatedIris() {
    if (countUnindexedTerms(TEMPLATE_SHARD) <= MAX_UNINDEXED_TERM_COUNT
        && findCandidates(TermSet.TEMPLATES, query.hashTemplateGrams())
        && verifyCandidates()) {
      scanUnindexedTerms(TEMPLATE_SHARD);
    } else {
      addInterval(
          IriTemplates.getFirstId(0), IriTemplates.getFirstId(IriTemplates.MAX_TEMPLATE_COUNT));
    }
  }

  private long countUnindexedTerms(int shard) {
    return lexicon.getTermCount(shard) - index.prefixes().termCounts()[shard];
  }

  private void scanUnindexedTerms(int shard) {
    long endCounter = lexicon.getTermCount(shard);
    for (long counter = index.prefixes().termCounts()[shard]; counter < endCounter; ) {
      TermBatch terms = lexicon.readTerms(shard, counter, READ_BYTES);
      if (terms.getCount() == 0) {
        return;
      }
      for (int element = 0; element < terms.getCount(); element++, counter++) {
        TermKind kind = TermBytes.getKind(terms.data()[terms.getStart(element)]);
        if (query.appliesToKind(kind)
            && (TextSegmentBuilder.isOverlong(terms, element)
                || query.matchesTerm(terms, element, buffer))) {
          addMatch(TermIds.createMintedId(kind, counter, shard));
        }
      }
    }
  }

  private void addMatch(long id) {
    if (TermIds.getKind(id) == TermKind.TEMPLATE) {
      long templateIndex = TermIds.getCounter(id);
      addInterval(
          IriTemplates.getFirstId(templateIndex), IriTemplates.getFirstId(templateIndex + 1));
    } else {
      addInterval(id, id + 1);
    }
  }

  private void addInterval(long start, long end) {
    bounds.add(start);
    bounds.add(end);
  }
}
