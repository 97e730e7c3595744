package org.nunatak.admin.backup;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/** Groups single rows into batches of bounded size. */
final class RowBatcher {
  private static final int BATCH_ID_COUNT = IndexOrder.COLUMN_COUNT << 15;

  private final Consumer<RestoreLoader.Rows.Listed> consumer;
  private final LongArrayList adds = new LongArrayList();
  private final LongArrayList retractions = new LongArrayList();

  RowBatcher(Consumer<RestoreLoader.Rows.Listed> consumer) {
    this.consumer = consumer;
  }

  /** Empties a map that says whether each quad is retracted, and returns its rows. */
  static List<RestoreLoader.Rows> drainRows(Map<Key, Boolean> retractionsByQuad) {
    List<RestoreLoader.Rows> rows = new ArrayList<>();
    RowBatcher batcher = new RowBatcher(rows::add);
    retractionsByQuad.forEach(batcher::addRow);
    batcher.flushRows();
    retractionsByQuad.clear();
    return rows;
  }

  void addRow(Key quad, boolean isRetraction) {
    LongArrayList target = isRetraction ? retractions : adds;
    target.addElements(target.size(), quad.toArray());
    if (adds.size() + retractions.size() >= BATCH_ID_COUNT) {
      flushRows();
    }
  }

  void flushRows() {
    if (!adds.isEmpty() || !retractions.isEmpty()) {
      consumer.accept(new RestoreLoader.Rows.Listed(adds.toLongArray(), retractions.toLongArray()));
      adds.clear();
      retractions.clear();
    }
  }
}
