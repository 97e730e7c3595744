package org.nunatak.query.text;

import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.similarities.Similarity;
import org.nunatak.expression.WordScores;

/** Makes Lucene compute the scores of {@link WordScores}, with a phrase's weight as the boost. */
final class WordSimilarity extends Similarity {
  static final WordSimilarity INSTANCE = new WordSimilarity();

  private WordSimilarity() {}

  @Override
  public SimScorer scorer(float boost, CollectionStatistics collection, TermStatistics... terms) {
    return new SimScorer() {
      @Override
      public float score(float frequency, long norm) {
        return boost * WordScores.computeSaturation(frequency, (byte) norm);
      }
    };
  }
}
