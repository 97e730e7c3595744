package org.nunatak.gateway.context;

import it.unimi.dsi.fastutil.longs.LongSet;
import org.nunatak.lexicon.Lexicon;
import org.nunatak.protocol.SpanSet;
import org.nunatak.replica.LocalRead;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.read.StatementCursor;
import org.nunatak.storage.read.StoreView;

/**
 * A read of copies that also has every statement of {@code subjectPredicates} by subject. It serves
 * no SPO span.
 */
public record ColumnRead(LocalRead base, LongSet subjectPredicates) implements LocalRead {
  /** The order of the copies' store that holds keys of predicate, subject, object and graph. */
  public static final IndexOrder PSO_ORDER = IndexOrder.SPO;

  @Override
  public long getTimestamp() {
    return base.getTimestamp();
  }

  @Override
  public SpanSet getServedSpans() {
    return base.getServedSpans();
  }

  @Override
  public StatementCursor openCursor(IndexOrder order) {
    return base.openCursor(order);
  }

  @Override
  public StoreView getView() {
    return base.getView();
  }

  @Override
  public Lexicon getLexicon() {
    return base.getLexicon();
  }

  @Override
  public void close() {
    base.close();
  }
}
