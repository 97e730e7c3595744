package org.nunatak.sequencer.admission;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.stream.IntStream;
import org.nunatak.protocol.ChangeScope;
import org.nunatak.sequencer.committed.PositionWindow;
import org.nunatak.storage.key.IndexOrder;

/**
 * The leader's bounded memory of recent changes. It proves the absence of a collision; where it
 * cannot, the gateway checks the SPO ranges, so a hash collision never aborts a transaction.
 */
final class ConflictWindow {
  private final PositionWindow statements = new PositionWindow(1 << 15, 8);
  private final long[] lastChangeBySlot = new long[ChangeScope.SLOT_COUNT];
  private long lastUnknownChange;

  /** Records that any statement may have changed up to {@code position}. */
  void addUnknownChanges(long position) {
    statements.forgetThrough(position);
    lastUnknownChange = position;
  }

  void addChanges(long[] quads, long position) {
    for (int offset = 0; offset < quads.length; offset += IndexOrder.COLUMN_COUNT) {
      statements.put(hashQuad(quads, offset), position);
      lastChangeBySlot[ChangeScope.getSlot(quads, offset)] = position;
    }
  }

  /** Returns whether one of {@code quads} may have changed after {@code position}. */
  boolean mayHaveChanged(long[] quads, long position) {
    for (int offset = 0; offset < quads.length; offset += IndexOrder.COLUMN_COUNT) {
      if (position < statements.getHorizon()
          || statements.getAfter(hashQuad(quads, offset), position) != 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a statement in {@code scope} may have changed after {@code position}. */
  boolean mayHaveChanged(ChangeScope scope, long position) {
    return position < lastUnknownChange
        || IntStream.range(0, ChangeScope.SLOT_COUNT)
            .anyMatch(slot -> lastChangeBySlot[slot] > position && scope.containsSlot(slot));
  }

  private static long hashQuad(long[] quads, int offset) {
    long hash = 0;
    for (int column = 0; column < IndexOrder.COLUMN_COUNT; column++) {
      hash = HashCommon.murmurHash3(hash + quads[offset + column]);
    }
    return hash;
  }
}
