package org.nunatak.admin;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.Attribution;

/**
 * Reads the net changes of one commit, and finds later writes of the same statements. Methods
 * block.
 */
interface CommitSource {
  void scanChanges(Consumer<ChangeFeed.Change> consumer);

  /**
   * Returns the last later commit up to {@code snapshot} that wrote a statement which this one
   * changed in {@code graphIds}, or 0. The first in key order would reveal the order of term IDs.
   *
   * @param graphIds ascend; null selects all graphs
   * @param consumer gets all those changes if the result is 0
   */
  long findLaterWrite(
      long @Nullable [] graphIds, long snapshot, Consumer<ChangeFeed.Change> consumer);

  @Nullable Attribution findAttribution(long laterPosition);
}
