package org.nunatak.query.text;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.search.CollectionTerminatedException;
import org.apache.lucene.search.ScoreMode;
import org.jspecify.annotations.Nullable;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/** One search for a {@link TextQuery} in some lexicon shards of this node. Not thread-safe. */
final class FragmentMatcher {
  /** A candidate costs a small part of what a match does in the rest of the query. */
  private static final int CANDIDATES_PER_MATCH = 8;

  private static final int TEMPLATE_SHARD = 0;
  private static final int READ_BYTES = 64 << 10;
  private static final int DECODED_TERM_COUNT = 128;

  private final ShardReader reader;
  private final TextQuery query;
  private final int matchLimit;
  private final TermBatchBuilder buffer = new TermBatchBuilder(0, 256);
  private final LongArrayList bounds = new LongArrayList();
  private long candidateCount;
  private boolean exceedsLimit;

  private FragmentMatcher(ShardReader reader, TextQuery query, int matchLimit) {
    this.reader = reader;
    this.query = query;
    this.matchLimit = matchLimit;
  }

  /**
   * Returns [start, end) pairs of IDs that include each matching term that the shards hold now, or
   * null if there are more than about {@code matchLimit} matching strings.
   */
  static long @Nullable [] findMatches(ShardReader reader, TextQuery query, int matchLimit)
      throws IOException {
    FragmentTranslator translator = new FragmentTranslator(reader.getFrequentWords());
    ShardReader terms = reader.selectShards(shard -> shard != TEMPLATE_SHARD);
    LongArrayList bounds = new LongArrayList();
    if (!query.skipsLiterals()
        && !new FragmentMatcher(terms, query, matchLimit)
            .addMatches(translator, Tokens.STRING_FIELD, bounds)) {
      return null;
    }
    if (query.appliesToAllTerms()) {
      // These intervals cost nothing in a property whose objects are strings.
      if (!new FragmentMatcher(terms, query, matchLimit)
          .addMatches(translator, Tokens.OTHER_FIELD, bounds)) {
        ShardReader.addNewestTerms(Tokens.OTHER_FIELD, 0, bounds);
      }
      ShardReader templates = reader.selectShards(shard -> shard == TEMPLATE_SHARD);
      if (!new FragmentMatcher(templates, query, matchLimit)
          .addMatches(translator, Tokens.TEMPLATE_FIELD, bounds)) {
        ShardReader.addNewestTerms(Tokens.TEMPLATE_FIELD, 0, bounds);
      }
    }
    return bounds.toLongArray();
  }

  /**
   * Adds the matches in {@code field} to {@code target}, or returns false if there are too many.
   */
  private boolean addMatches(FragmentTranslator translator, String field, LongArrayList target)
      throws IOException {
    for (List<byte[]> fragments :
        field.equals(Tokens.TEMPLATE_FIELD)
            ? query.listTemplateAlternatives()
            : query.alternatives()) {
      reader.searchSegments(
          translator.translateFragments(field, fragments),
          ScoreMode.COMPLETE_NO_SCORES,
          () -> exceedsLimit,
          CandidateCollector::new);
      if (exceedsLimit) {
        return false;
      }
    }
    reader.addOverlongTerms(field, bounds);
    reader.visitUnindexedTerms(field, bounds, this::verifyTerm);
    if (bounds.size() / 2 > matchLimit) {
      return false;
    }
    target.addAll(bounds);
    return true;
  }

  private void verifyTerm(long id, @Nullable TermBatch terms, int index) {
    if (isSkipped(id)) {
      return;
    }
    // A term with an ID is absent only if its shard was just dropped, which fails the read.
    if (terms == null || (!terms.isUnbound(index) && query.matchesTerm(terms, index, buffer))) {
      ShardReader.addBounds(id, bounds);
    }
  }

  private boolean isSkipped(long id) {
    TermKind kind = TermIds.getKind(id);
    return query.skipsLiterals() && kind != TermKind.IRI && kind != TermKind.TEMPLATE;
  }

  /** The order of a segment is random, so its first candidates show whether there are too many. */
  private final class CandidateCollector extends ShardReader.SegmentCollector {
    private final LongArrayList ids = new LongArrayList();
    private final long earlierCandidateCount = candidateCount;
    private final int earlierMatchCount = bounds.size() / 2;

    CandidateCollector(LeafReader segment) throws IOException {
      super(segment);
    }

    @Override
    public void collect(int document) throws IOException {
      long id = readId(document);
      if (isSkipped(id)) {
        return;
      }
      ids.add(id);
      if (ids.size() == DECODED_TERM_COUNT) {
        verifyCandidates(reader.estimateProgress(readHash(document)));
        if (exceedsLimit) {
          throw new CollectionTerminatedException();
        }
      }
    }

    @Override
    public void finish() {
      verifyCandidates(1);
    }

    private void verifyCandidates(double progress) {
      reader.checkDeadline();
      reader
          .getLexicon()
          .visitTerms(ids.elements(), ids.size(), READ_BYTES, FragmentMatcher.this::verifyTerm);
      candidateCount += ids.size();
      ids.clear();
      int matchCount = bounds.size() / 2;
      exceedsLimit |=
          earlierMatchCount + (matchCount - earlierMatchCount) / progress > matchLimit
              || earlierCandidateCount + (candidateCount - earlierCandidateCount) / progress
                  > (double) CANDIDATES_PER_MATCH * matchLimit;
    }
  }
}
