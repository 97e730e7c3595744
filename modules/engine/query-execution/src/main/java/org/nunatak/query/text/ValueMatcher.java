package org.nunatak.query.text;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.ValueKeyRange;

/** Finds the minted numbers or times of a range in some lexicon shards of this node. */
final class ValueMatcher {
  /** The counts of tokens include the shards that other replicas search. */
  private static final int DOCUMENTS_PER_MATCH = 4;

  private ValueMatcher() {}

  /**
   * Returns [start, end) pairs of IDs that include each term of {@code range} that the shards hold
   * now, or null if there are more than about {@code matchLimit} or if the index lacks values.
   */
  static long @Nullable [] findMatches(ShardReader reader, ValueKeyRange range, int matchLimit)
      throws IOException {
    List<BytesRef> tokens =
        listTokens(reader.getIndexReader(), range, (long) DOCUMENTS_PER_MATCH * matchLimit);
    if (tokens == null) {
      return null;
    }
    LongArrayList bounds = new LongArrayList();
    reader.searchSegments(
        new TermInSetQuery(Tokens.VALUE_FIELD, tokens),
        ScoreMode.COMPLETE_NO_SCORES,
        () -> false,
        segment ->
            new ShardReader.SegmentCollector(segment) {
              @Override
              public void collect(int document) throws IOException {
                ShardReader.addBounds(readId(document), bounds);
              }
            });
    reader.visitUnindexedTerms(
        Tokens.OTHER_FIELD,
        bounds,
        (id, terms, index) -> {
          if (range.containsTerm(terms, index)) {
            ShardReader.addBounds(id, bounds);
          }
        });
    return bounds.size() / 2 > matchLimit ? null : bounds.toLongArray();
  }

  private static @Nullable List<BytesRef> listTokens(
      IndexReader index, ValueKeyRange range, long documentLimit) throws IOException {
    // The documents that 0.5.0 has indexed lack the field.
    if (index.getDocCount(Tokens.VALUE_FIELD) < index.maxDoc()) {
      return null;
    }
    List<BytesRef> tokens = new ArrayList<>();
    Terms field = MultiTerms.getTerms(index, Tokens.VALUE_FIELD);
    if (field == null) {
      return tokens;
    }
    TermsEnum cursor = field.iterator();
    long documentCount = 0;
    BytesRef unordered = Tokens.encodeValue(range.kind(), ValueKeyRange.UNORDERED_KEY);
    if (cursor.seekExact(unordered)) {
      tokens.add(unordered);
      documentCount += cursor.docFreq();
    }
    BytesRef last = Tokens.encodeValue(range.kind(), range.last());
    for (BytesRef token =
            cursor.seekCeil(Tokens.encodeValue(range.kind(), range.first()))
                    == TermsEnum.SeekStatus.END
                ? null
                : cursor.term();
        token != null && token.compareTo(last) <= 0 && documentCount <= documentLimit;
        token = cursor.next()) {
      tokens.add(BytesRef.deepCopyOf(token));
      documentCount += cursor.docFreq();
    }
    return documentCount > documentLimit ? null : tokens;
  }
}
