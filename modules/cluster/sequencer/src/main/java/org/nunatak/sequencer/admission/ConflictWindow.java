package org.nunatak.sequencer.admission;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.nunatak.protocol.PatternSet;
import org.nunatak.sequencer.committed.PositionWindow;
import org.nunatak.storage.key.IndexOrder;

/**
 * The leader's bounded memory of recent changes. It proves that no statement of a pattern has
 * changed; where it cannot, the gateway asks the replicas, so a hash collision never aborts a
 * transaction.
 */
final class ConflictWindow {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;
  private static final int SLOT_COUNT = 1 << 15;

  /**
   * For the masks with a subject, by which most updates read. With {@link #SLOT_COUNT}, a fifth of
   * them needed a validation at 16,000 commits/s.
   */
  private static final int SUBJECT_SLOT_COUNT = 1 << 18;

  /** The combinations of columns by whose values the changes are hashed. */
  private static final int[] MASKS = {
    PatternSet.SUBJECT,
    PatternSet.SUBJECT | PatternSet.PREDICATE,
    PatternSet.PREDICATE | PatternSet.OBJECT,
    PatternSet.OBJECT,
    PatternSet.PREDICATE | PatternSet.GRAPH,
    PatternSet.PREDICATE,
    PatternSet.GRAPH
  };

  private final PositionWindow statements = PositionWindow.createForHeap(1 << 15);

  /** For each of {@link #MASKS}, the position of the last change in each hash slot. */
  private final long[][] lastChanges =
      Arrays.stream(MASKS).mapToObj(mask -> new long[countSlots(mask)]).toArray(long[][]::new);

  private final ScopeHistory unlistedChanges = new ScopeHistory();
  private long lastListedChange;

  /** Records that any statement of {@code patterns} may have changed up to {@code position}. */
  void addUnlistedChanges(long[] patterns, long position) {
    unlistedChanges.addPatterns(patterns, position);
  }

  void addChanges(long[] quads, long position) {
    for (int offset = 0; offset < quads.length; offset += WIDTH) {
      statements.put(hashColumns(quads, offset, PatternSet.ALL_COLUMNS), position);
      for (int index = 0; index < MASKS.length; index++) {
        lastChanges[index][getSlot(quads, offset, MASKS[index])] = position;
      }
      lastListedChange = position;
    }
  }

  /** Returns whether a match of {@code patterns} may have changed after {@code position}. */
  boolean mayHaveChanged(long[] patterns, long position) {
    for (int offset = 0; offset < patterns.length && position < lastListedChange; offset += WIDTH) {
      if (mayHaveListedChange(patterns, offset, position)) {
        return true;
      }
    }
    return unlistedChanges.overlapsAfter(patterns, position);
  }

  private boolean mayHaveListedChange(long[] patterns, int offset, long position) {
    int boundMask = PatternSet.getBoundMask(patterns, offset);
    for (int index = 0; index < MASKS.length; index++) {
      if ((MASKS[index] & ~boundMask) == 0
          && lastChanges[index][getSlot(patterns, offset, MASKS[index])] <= position) {
        return false;
      }
    }
    return boundMask != PatternSet.ALL_COLUMNS
        || position < statements.getHorizon()
        || statements.getAfter(hashColumns(patterns, offset, boundMask), position) != 0;
  }

  private static int countSlots(int mask) {
    return (mask & PatternSet.SUBJECT) == 0 ? SLOT_COUNT : SUBJECT_SLOT_COUNT;
  }

  private static int getSlot(long[] quads, int offset, int mask) {
    return (int) hashColumns(quads, offset, mask) & (countSlots(mask) - 1);
  }

  private static long hashColumns(long[] quads, int offset, int mask) {
    long hash = 0;
    for (int columns = mask; columns != 0; columns &= columns - 1) {
      hash = HashCommon.murmurHash3(hash + quads[offset + Integer.numberOfTrailingZeros(columns)]);
    }
    return hash;
  }

  long estimateBytes() {
    return statements.estimateBytes();
  }
}
