package org.nunatak.admin.backup;

import it.unimi.dsi.fastutil.longs.LongArrayList;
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
