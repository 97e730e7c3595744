package org.nunatak.load.parse;

import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;

/** Collects the terms of parsed quads and passes them on in batches of bounded size. */
final class QuadBatcher {
  private static final int BATCH_BYTES = 1 << 20;

  private final TermBatchBuilder terms = new TermBatchBuilder(1024, 32 << 10);
  private final Consumer<TermBatch> consumer;
  private final LongPredicate sizeListener;
  private int retainedTermIndex = -1;

  /**
   * {@code sizeListener} receives the size of a growing batch, up to the size of a full one, and
   * returns whether the batch ends early.
   */
  QuadBatcher(Consumer<TermBatch> consumer, LongPredicate sizeListener) {
    this.sizeListener = sizeListener;
    this.consumer = consumer;
  }

  TermBatchBuilder getTerms() {
    return terms;
  }

  /**
   * Keeps the terms from {@code termIndex} on in the current batch, until they alone fill one. A
   * negative index keeps none.
   */
  void retainTerms(int termIndex) {
    retainedTermIndex = termIndex;
  }

  /** Removes the terms of {@link #retainTerms}, or returns false if they have been passed on. */
  boolean discardRetainedTerms() {
    if (retainedTermIndex >= 0) {
      terms.truncate(retainedTermIndex);
    }
    return retainedTermIndex >= 0;
  }

  void flushIfFull() {
    boolean endsEarly = sizeListener.test(Math.min(terms.getSizeInBytes(), BATCH_BYTES));
    if (retainedTermIndex >= 0
        ? terms.getSizeInBytes() - terms.getStart(retainedTermIndex) >= BATCH_BYTES
        : endsEarly || terms.getSizeInBytes() >= BATCH_BYTES) {
      flush();
    }
  }

  void flush() {
    if (terms.getCount() > 0) {
      flushEvenIfEmpty();
    }
  }

  void flushEvenIfEmpty() {
    consumer.accept(terms.buildView());
    terms.clear();
    retainedTermIndex = -1;
  }
}
