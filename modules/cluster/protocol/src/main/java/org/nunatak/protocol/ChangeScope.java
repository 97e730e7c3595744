package org.nunatak.protocol;

import it.unimi.dsi.fastutil.HashCommon;
import org.nunatak.storage.key.IndexOrder;

/** A conservative set of (graph, predicate) pairs, as a bitmap over hash slots. Not thread-safe. */
public record ChangeScope(long[] slotBits) {
  public static final int SLOT_COUNT = 1 << 14;

  public static ChangeScope createEmpty() {
    return new ChangeScope(new long[SLOT_COUNT / Long.SIZE]);
  }

  /** Returns the slot of the quad at {@code quads[offset]}. */
  public static int getSlot(long[] quads, int offset) {
    long hash =
        HashCommon.murmurHash3(HashCommon.murmurHash3(quads[offset + 3]) + quads[offset + 1]);
    return (int) hash & (SLOT_COUNT - 1);
  }

  /** Adds the graph and predicate of the quad at {@code quads[offset]}. */
  public void addQuad(long[] quads, int offset) {
    int slot = getSlot(quads, offset);
    slotBits[slot / Long.SIZE] |= 1L << slot;
  }

  /** Returns whether the graph and predicate of any of {@code quads} may be in this scope. */
  public boolean containsAny(long[] quads) {
    for (int offset = 0; offset < quads.length; offset += IndexOrder.COLUMN_COUNT) {
      if (containsSlot(getSlot(quads, offset))) {
        return true;
      }
    }
    return false;
  }

  public boolean containsSlot(int slot) {
    return (slotBits[slot / Long.SIZE] & (1L << slot)) != 0;
  }
}
