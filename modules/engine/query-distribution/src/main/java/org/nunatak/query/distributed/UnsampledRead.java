package org.nunatak.query.distributed;

import org.nunatak.lexicon.Lexicon;
import org.nunatak.protocol.SpanSet;
import org.nunatak.replica.LocalRead;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.read.StatementCursor;
import org.nunatak.storage.read.StoreView;

/**
 * A read that the balancer does not see. A stage reads whole predicates, spread over all their
 * replicas; as samples, its scans would look like hot keys and start needless copies.
 */
record UnsampledRead(LocalRead read) implements LocalRead {
  @Override
  public StatementCursor openCursor(IndexOrder order) {
    return read.openUnsampledCursor(order);
  }

  @Override
  public long getTimestamp() {
    return read.getTimestamp();
  }

  @Override
  public SpanSet getServedSpans() {
    return read.getServedSpans();
  }

  @Override
  public StoreView getView() {
    return read.getView();
  }

  @Override
  public Lexicon getLexicon() {
    return read.getLexicon();
  }

  @Override
  public void close() {
    read.close();
  }
}
