package org.nunatak.query.exchange;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.table.Buffers;

/** The blocks that one node receives in a stage. Thread-safe. */
public final class StageInput {
  /** The block that starts at {@code page[start]}. */
  record Block(long[] page, int start) {}

  private final Supplier<long[]> pages;
  private final long rowCount;
  private final Routing routing;
  private final KeyShare keyShare;
  private long[] page = Buffers.NO_LONGS;
  private int position;

  /**
   * Creates an input of the {@code keyShare} of {@code rowCount} rows.
   *
   * @param pages returns the next page, or an empty one at the end; it may block
   * @param routing the routing that sent the rows here
   */
  public StageInput(Supplier<long[]> pages, long rowCount, Routing routing, KeyShare keyShare) {
    this.keyShare = keyShare;
    this.pages = pages;
    this.rowCount = rowCount;
    this.routing = routing;
  }

  /** Returns the rows of the input, which are an estimate if it is a share of the keys. */
  long getRowCount() {
    return Math.ceilDiv(rowCount, keyShare.count());
  }

  KeyShare getKeyShare() {
    return keyShare;
  }

  Routing getRouting() {
    return routing;
  }

  synchronized @Nullable Block takeBlock() {
    if (position == page.length) {
      page = pages.get();
      position = 0;
    }
    if (page.length == 0) {
      return null;
    }
    Block block = new Block(page, position);
    position += BlockCodec.getWordCount(page[position]);
    return block;
  }
}
