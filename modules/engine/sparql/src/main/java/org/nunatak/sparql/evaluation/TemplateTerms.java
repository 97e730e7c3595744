package org.nunatak.sparql.evaluation;

import java.util.Arrays;
import org.nunatak.expression.BlankNodeLabels;
import org.nunatak.expression.QueryTerms;
import org.nunatak.runtime.Deadline;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermSource;

/** Decodes template output, in which a negative ID is a new blank node that takes no memory. */
public final class TemplateTerms implements TermSource {
  /** The type byte, a letter and the digits of a long. */
  private static final int MAX_LABEL_SUFFIX_BYTES = 21;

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

  public Deadline getDeadline() {
    return terms.getDeadline();
  }

  @Override
  public TermBatch getTerms(long[] ids, int count, int byteLimit) {
    if (blankNodeCount == 0) {
      return terms.getTerms(ids, count, byteLimit);
    }
    long[] queryIds = new long[count];
    Arrays.setAll(queryIds, index -> Math.max(TermIds.UNBOUND, ids[index]));
    TermBatch queryTerms = terms.getTerms(queryIds, count, byteLimit);
    TermBatchBuilder merged =
        new TermBatchBuilder(
            queryTerms.getCount(),
            queryTerms.getByteCount()
                + (labelPrefix.length + MAX_LABEL_SUFFIX_BYTES) * queryTerms.getCount());
    for (int index = 0; index < queryTerms.getCount(); index++) {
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
