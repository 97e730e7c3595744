package org.nunatak.sparql.evaluation;

import org.nunatak.query.ReadRecorder;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermDictionary;

/** Reports the terms that {@code base} lacks to {@code recorder}. */
record RecordingDictionary(TermDictionary base, ReadRecorder recorder) implements TermDictionary {
  @Override
  public long[] findIds(TermBatch terms, long snapshot) {
    long[] ids = base.findIds(terms, snapshot);
    recorder.recordAbsentTerms(terms, ids);
    return ids;
  }

  @Override
  public long[] internTerms(TermBatch terms) {
    return base.internTerms(terms);
  }

  @Override
  public TermBatch getTerms(long[] ids, int count, int byteLimit) {
    return base.getTerms(ids, count, byteLimit);
  }
}
