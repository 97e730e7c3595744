package org.nunatak.replica;

import org.jspecify.annotations.Nullable;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.SpanSet;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.read.StatementCursor;
import org.nunatak.storage.read.StoreView;

/** A {@link LocalRead} on one view of the store. */
record ViewRead(
    long timestamp, SpanSet served, StoreView view, Lexicon lexicon, @Nullable ReadSampler sampler)
    implements LocalRead {

  @Override
  public long getTimestamp() {
    return timestamp;
  }

  @Override
  public SpanSet getServedSpans() {
    return served;
  }

  @Override
  public StatementCursor openCursor(IndexOrder order) {
    StatementCursor cursor = view.openCursor(order, timestamp);
    return sampler == null ? cursor : sampler.wrapCursor(cursor, Keyspace.of(order));
  }

  @Override
  public StoreView getView() {
    return view;
  }

  @Override
  public Lexicon getLexicon() {
    return lexicon;
  }

  @Override
  public void close() {
    view.close();
  }
}
