package org.nunatak.query.distributed;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The output rows of a stage for the partitions from {@code destination} to {@code
 * destinationLimit}, exclusive.
 *
 * @param senders the indexes of the pieces whose rows are selected, or null for all
 */
record RowSelection(int destination, int destinationLimit, @Nullable BitSet senders) {
  /** All rows of a stage that gathers or broadcasts. */
  static final RowSelection SINGLE_DESTINATION = of(0);

  static RowSelection of(int destination) {
    return new RowSelection(destination, destination + 1, null);
  }

  RowSelection includeAllSenders() {
    return new RowSelection(destination, destinationLimit, null);
  }
}
