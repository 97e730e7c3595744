package org.nunatak.query.exchange;

import java.util.List;
import org.nunatak.query.table.Batch;
import org.nunatak.storage.IndexOrder;

/** How the output of a stage is divided among the nodes of the next. */
public sealed interface Exchange {
  /** Returns the slot whose value decides where a row goes. */
  int slot();

  /** All rows go to the node that received the query. */
  record Gather() implements Exchange {
    @Override
    public int slot() {
      return Batch.ROW_NUMBER_SLOT;
    }
  }

  /** Rows are spread evenly over {@code nodeCount} nodes. */
  record ByHash(int slot, int nodeCount) implements Exchange {}

  /**
   * A row goes to a replica of the keys of {@code order} that have the constants {@code
   * prefixOperands} and then the value of {@code slot}.
   */
  record ByOwner(int slot, IndexOrder order, List<Integer> prefixOperands) implements Exchange {}
}
