package org.nunatak.expression;

import org.nunatak.runtime.memory.HeapReservation;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermPartReader;

/** A batch of computed terms whose buffer is reserved before it grows. Not thread-safe. */
final class ComputedTerms {
  private final HeapReservation reservation;
  private final TermBatchBuilder builder = new TermBatchBuilder(8, 0);

  ComputedTerms(HeapReservation reservation) {
    this.reservation = reservation;
  }

  /** Returns the builder, with room for {@code byteCount} more bytes. */
  TermBatchBuilder prepareBuilder(int byteCount) {
    int capacity = builder.getData().length;
    int requiredCapacity = builder.getSizeInBytes() + byteCount;
    if (requiredCapacity > capacity) {
      // Only a long term takes the buffer far beyond a part, so only then is its size exact.
      int newCapacity =
          requiredCapacity > TermPartReader.PART_BYTES ? requiredCapacity : 2 * requiredCapacity;
      reservation.reserveBytes(newCapacity);
      builder.setCapacity(newCapacity);
      reservation.releaseBytes(capacity);
    }
    return builder;
  }

  void addValue(Value value) {
    value.addTo(prepareBuilder(2 + value.getText().getLength() + value.getSuffix().getLength()));
  }

  /** Returns whether the terms have the size of a part. */
  boolean isFull() {
    return builder.getSizeInBytes() >= TermPartReader.PART_BYTES;
  }

  TermBatch getTerms() {
    return builder.buildView();
  }

  /** Returns the IDs of the terms in the query of {@code terms}, and empties this batch. */
  long[] drainIds(QueryTerms terms, boolean needsStoreIds) {
    TermBatch batch = builder.buildView();
    long copyBytes = QueryTerms.LOOKUP_COPY_COUNT * batch.getByteCount();
    reservation.reserveBytes(copyBytes);
    long[] ids = needsStoreIds ? terms.resolveTerms(batch) : terms.registerTerms(batch);
    reservation.releaseBytes(copyBytes);
    builder.clear();
    return ids;
  }
}
