package org.nunatak.query.exchange;

import java.util.List;
import org.nunatak.query.table.Batch;
import org.nunatak.storage.key.IndexOrder;

/** How the output of a stage is divided among the nodes of the next. */
public sealed interface Exchange {
  /** Returns the slot whose value decides where a row goes; an unbound one if none does. */
  default int slot() {
    return Batch.ROW_NUMBER_SLOT;
  }

  /**
   * Returns whether rows with one ID in the slot may be apart, so that no join can rely on the
   * division.
   */
  default boolean separatesEqualIds() {
    return false;
  }

  /** All rows go to one node; after the last stage, to the one that received the query. */
  record Gather() implements Exchange {}

  /** Rows stay on their node, where those of other branches of a union join them. */
  record Local() implements Exchange {}

  /** Every node of the next stage gets all rows. */
  record Broadcast() implements Exchange {}

  /** Rows are spread evenly, over the same nodes for all such inputs of a stage. */
  record ByHash(int slot) implements Exchange {}

  /**
   * Rows are divided by the hashes of two variables, which are two dimensions of a {@link Grid}.
   * Each of its cells along the third dimension reads them.
   */
  record ByGrid(int slot, int secondSlot, Grid.Face face) implements Exchange {
    @Override
    public boolean separatesEqualIds() {
      return true;
    }
  }

  /**
   * Each node gets intervals of the IDs in {@code slot}. Nodes that have all statements can start a
   * scan in this partitioning, so that it needs no exchange.
   */
  record ByInterval(int slot) implements Exchange {}

  /**
   * A row goes to a replica of the lexicon shard of its term in {@code slot}, which can decode the
   * term and find its ID without a call.
   *
   * @param isComputed whether nodes may know one term by different IDs
   */
  record ByTerm(int slot, boolean isComputed) implements Exchange {
    @Override
    public boolean separatesEqualIds() {
      return isComputed;
    }
  }

  /**
   * A row goes to a replica of the keys of {@code order} that have the constants {@code
   * prefixOperands} and then the value of {@code slot}.
   */
  record ByOwner(int slot, IndexOrder order, List<Integer> prefixOperands) implements Exchange {
    public static ByOwner ofSubject(int slot) {
      return new ByOwner(slot, IndexOrder.SPO, List.of());
    }

    public boolean isBySubject() {
      return equals(ofSubject(slot));
    }
  }
}
