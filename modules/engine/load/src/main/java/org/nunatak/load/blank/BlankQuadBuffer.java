package org.nunatak.load.blank;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.UnaryOperator;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermIds;

/**
 * Holds back a replacement's new quads that have blank nodes, until it has also seen the stored
 * ones. Unless it gets the memory for both, all blank nodes stay new. Not thread-safe.
 */
public final class BlankQuadBuffer implements AutoCloseable {
  private static final int WIDTH = IndexOrder.COLUMN_COUNT;

  /** Includes the tables of {@link BlankNodeMatcher}, for one blank node per quad. */
  private static final int BYTES_PER_QUAD = 256;

  private final MemoryAccount memory;
  private LongArrayList storedQuads = new LongArrayList();
  private LongArrayList newQuads = new LongArrayList();
  private boolean isComplete = true;

  public BlankQuadBuffer(MemoryAccount parent) {
    memory = parent.openChild("its blank nodes", parent.getLimitBytes() / 2);
  }

  /** Takes note of quads that the replacement retracts. */
  public void addStoredQuads(long[] quads, int quadCount) {
    moveBlankQuads(quads, quadCount, storedQuads);
  }

  /** Returns those of the new {@code quads} that it does not hold back. */
  public long[] addNewQuads(long[] quads) {
    return moveBlankQuads(quads, quads.length / WIDTH, newQuads);
  }

  /** Accounts for further memory that the quads need. Without it, the buffer is incomplete. */
  public void reserveBytes(long byteCount) {
    isComplete = isComplete && (byteCount == 0 || memory.tryReserveBytes(byteCount));
  }

  /** Replaces the quads that it has held back by the result of {@code mapper}. */
  public void mapNewQuads(UnaryOperator<long[]> mapper) {
    newQuads = LongArrayList.wrap(mapper.apply(newQuads.toLongArray()));
  }

  /** Returns whether it has kept every quad with a blank node so far. */
  public boolean isComplete() {
    return isComplete;
  }

  /** Returns the quads that it has held back, with stored blank nodes where they are unchanged. */
  public long[] removeNewQuads() {
    long[] quads =
        isComplete && !storedQuads.isEmpty() && !newQuads.isEmpty()
            ? BlankNodeMatcher.renameNodes(storedQuads, newQuads)
            : newQuads.toLongArray();
    storedQuads = new LongArrayList();
    newQuads = new LongArrayList();
    memory.shrinkTo((long) quads.length * Long.BYTES);
    return quads;
  }

  @Override
  public void close() {
    memory.close();
  }

  /** Returns the quads that were not appended to {@code target}. */
  private long[] moveBlankQuads(long[] quads, int quadCount, LongArrayList target) {
    int blankQuadCount = 0;
    for (int quad = 0; isComplete && quad < quadCount; quad++) {
      blankQuadCount += hasBlankNode(quads, quad) ? 1 : 0;
    }
    if (blankQuadCount == 0) {
      return quads;
    }
    if (!memory.tryReserveBytes((long) blankQuadCount * BYTES_PER_QUAD)) {
      isComplete = false;
      return quads;
    }
    LongArrayList otherQuads = new LongArrayList();
    for (int quad = 0; quad < quadCount; quad++) {
      LongArrayList list = hasBlankNode(quads, quad) ? target : otherQuads;
      list.addElements(list.size(), quads, quad * WIDTH, WIDTH);
    }
    return otherQuads.toLongArray();
  }

  /** Appends those of {@code quads} that have a blank node to {@code target}. */
  public static void selectBlankQuads(long[] quads, LongArrayList target) {
    for (int quad = 0; quad < quads.length / WIDTH; quad++) {
      if (hasBlankNode(quads, quad)) {
        target.addElements(target.size(), quads, quad * WIDTH, WIDTH);
      }
    }
  }

  private static boolean hasBlankNode(long[] quads, int quad) {
    for (int cell = quad * WIDTH; cell < (quad + 1) * WIDTH; cell++) {
      if (TermIds.isBlank(quads[cell])) {
        return true;
      }
    }
    return false;
  }
}
