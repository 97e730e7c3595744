package org.nunatak.sparql.evaluation;

import java.util.Arrays;
import org.nunatak.expression.BlankNodeLabels;
import org.nunatak.expression.QueryTerms;
import org.nunatak.sparql.results.TermRows;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;

/** Decodes template output, in which a negative ID is a new blank node that takes no memory. */
public final class TemplateTerms implements TermRows.Decoder {
  private final QueryTerms terms;
  private final byte[] labelPrefix = BlankNodeLabels.createLabel();
  private long blankNodeCount;

  public TemplateTerms(QueryTerms terms) {
    this.terms = terms;
  }

  /** Returns the first of {@code count} new IDs, which descend. */
  long allocateBlankNodes(int count) {
    long firstId = -1 - blankNodeCount;
    blankNodeCount += count;
    return firstId;
  }

  @Override
  public TermBatch getTerms(long[] ids, int count) {
    if (blankNodeCount == 0) {
      return terms.getTerms(ids, count);
    }
    long[] queryIds = new long[count];
    Arrays.setAll(queryIds, index -> Math.max(TermIds.UNBOUND, ids[index]));
    TermBatch queryTerms = terms.getTerms(queryIds, count);
    TermBatchBuilder merged = new TermBatchBuilder();
    for (int index = 0; index < count; index++) {
      if (ids[index] < 0) {
        merged.appendByte(TermBytes.BLANK).appendBytes(labelPrefix, 0, labelPrefix.length);
        merged.appendByte('n').appendDigits(-ids[index], 1).finishTerm();
      } else {
        merged.addTerm(queryTerms, index);
      }
    }
    return merged.buildView();
  }
}
