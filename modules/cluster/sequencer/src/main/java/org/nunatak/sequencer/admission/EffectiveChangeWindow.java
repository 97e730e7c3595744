package org.nunatak.sequencer.admission;

import com.google.common.primitives.Longs;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.nunatak.protocol.PatternSet;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/**
 * A {@link ConflictWindow} without the adds of statements that are known to be present. Such an add
 * alters no pattern's matches, so it must not invalidate the shape checks that read it.
 */
final class EffectiveChangeWindow {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;
  private static final int PRESENT_QUAD_LIMIT = 1 << 14;
  private static final int BYTES_PER_QUAD = 104;

  private final ConflictWindow changes = new ConflictWindow();

  /** Statements that are present at the end of the log, in the order of their last adds. */
  private final SequencedSet<Key> presentQuads = new LinkedHashSet<>();

  /** The caller must record every commit and load after {@code startPosition}. */
  EffectiveChangeWindow(long startPosition) {
    changes.addUnlistedChanges(PatternSet.createUniversalPattern(), startPosition);
  }

  void addCommit(WriteSet writes, long position) {
    for (int offset = 0; offset < writes.adds().length; offset += WIDTH) {
      Key quad = Key.of(writes.adds(), offset);
      if (!presentQuads.contains(quad)) {
        changes.addChanges(quad.toArray(), position);
      }
      presentQuads.addLast(quad);
      if (presentQuads.size() > PRESENT_QUAD_LIMIT) {
        presentQuads.removeFirst();
      }
    }
    for (int offset = 0; offset < writes.retractions().length; offset += WIDTH) {
      presentQuads.remove(Key.of(writes.retractions(), offset));
    }
    changes.addChanges(writes.retractions(), position);
  }

  void addLoad(WriteSet scope, long position) {
    presentQuads.clear();
    changes.addUnlistedChanges(Longs.concat(scope.adds(), scope.retractions()), position);
  }

  /** Returns whether {@code patterns} may have gained or lost a match after {@code position}. */
  boolean mayHaveChanged(long[] patterns, long position) {
    return changes.mayHaveChanged(patterns, position);
  }

  long estimateBytes() {
    return changes.estimateBytes() + (long) presentQuads.size() * BYTES_PER_QUAD;
  }
}
