package org.nunatak.load.parse;

import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;

/** Collects the terms of parsed quads and passes them on in batches of bounded size. */
final class QuadBatcher {
  private static final int BATCH_BYTES = 1 << 20;

  private final TermBatchBuilder terms = new TermBatchBuilder(1024, 32 << 10);
  private final Consumer<TermBatch> consumer;
  private final LongConsumer sizeListener;

  /** {@code sizeListener} receives the size of a growing batch, up to the size of a full one. */
  QuadBatcher(Consumer<TermBatch> consumer, LongConsumer sizeListener) {
    this.sizeListener = sizeListener;
    this.consumer = consumer;
  }

  TermBatchBuilder getTerms() {
    return terms;
  }

  void flushIfFull() {
    sizeListener.accept(Math.min(terms.getSizeInBytes(), BATCH_BYTES));
    if (terms.getSizeInBytes() >= BATCH_BYTES) {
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
  }
}
