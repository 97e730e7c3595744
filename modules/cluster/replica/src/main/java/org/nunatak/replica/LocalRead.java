package org.nunatak.replica;

import org.nunatak.lexicon.Lexicon;
import org.nunatak.protocol.SpanSet;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.read.StatementCursor;
import org.nunatak.storage.read.StoreView;

/** This node's data at one snapshot. Thread-safe; keeps files open until it is closed. */
public interface LocalRead extends AutoCloseable {
  /** Returns a read of {@code view}, which it closes, that the balancer does not count as load. */
  static LocalRead of(long timestamp, SpanSet served, StoreView view, Lexicon lexicon) {
    return new ViewRead(timestamp, served, view, lexicon, null);
  }

  long getTimestamp();

  /** Returns the keys for which this node has every commit up to the snapshot. */
  SpanSet getServedSpans();

  /** Opens a cursor at the snapshot. Only its rows within the served spans are meaningful. */
  StatementCursor openCursor(IndexOrder order);

  /** Opens a cursor like {@link #openCursor}, whose reads the balancer does not count as load. */
  default StatementCursor openUnsampledCursor(IndexOrder order) {
    return getView().openCursor(order, getTimestamp());
  }

  /** Returns the underlying view, for estimates and version history. */
  StoreView getView();

  /** Returns the local lexicon, for reads of the served shards. */
  Lexicon getLexicon();

  @Override
  void close();
}
