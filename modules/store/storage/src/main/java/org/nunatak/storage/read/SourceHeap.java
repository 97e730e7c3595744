package org.nunatak.storage.read;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.row.Rows;

/** A binary heap of row sources, ordered by their current rows. */
final class SourceHeap {
  private RowSource[] sources = new RowSource[4];
  private final long[] skippedKey = new long[Rows.KEY_WIDTH];
  private int size;

  void clear() {
    size = 0;
  }

  int getSize() {
    return size;
  }

  /** Appends a positioned source. {@link #buildHeap} must follow unless it is the only one. */
  void addSource(RowSource source) {
    if (size == sources.length) {
      sources = Arrays.copyOf(sources, 2 * size);
    }
    sources[size++] = source;
  }

  /** Makes all sources omit the rows without {@code value} in their second column. */
  void selectValue(long value) {
    for (int i = 0; i < size; i++) {
      sources[i].selectedValue = value;
    }
  }

  void setRunCounts(RunCounts counts) {
    for (int i = 0; i < size; i++) {
      sources[i].runCounts = counts;
    }
  }

  /**
   * Removes and returns the source with the most clean rows, if it has at least {@code
   * minRowCount}. Precedes {@link #buildHeap}.
   */
  @Nullable SegmentSource removeBase(int minRowCount) {
    int baseIndex = 0;
    for (int i = 1; i < size; i++) {
      if (sources[i].countCleanRows() > sources[baseIndex].countCleanRows()) {
        baseIndex = i;
      }
    }
    if (sources[baseIndex] instanceof SegmentSource base && base.countCleanRows() >= minRowCount) {
      sources[baseIndex] = sources[--size];
      return base;
    }
    return null;
  }

  /** Fills the buffers, removes the empty sources and orders the others. */
  void buildHeap() {
    int nonEmptyCount = 0;
    for (int i = 0; i < size; i++) {
      if (sources[i].ensureRow()) {
        sources[nonEmptyCount++] = sources[i];
      }
    }
    size = nonEmptyCount;
    for (int i = size / 2 - 1; i >= 0; i--) {
      siftDown(i);
    }
  }

  RowSource getFirst() {
    return sources[0];
  }

  @Nullable RowSource getSecond() {
    return size < 2 ? null : sources[size > 2 && isBefore(sources[2], sources[1]) ? 2 : 1];
  }

  /** Restores the order after rows of the first source were consumed. */
  void updateFirst() {
    if (!sources[0].ensureRow()) {
      sources[0] = sources[--size];
    }
    if (size > 1) {
      siftDown(0);
    }
  }

  /** Consumes the least row. */
  void skipRow() {
    sources[0].offset += Rows.WIDTH;
    updateFirst();
  }

  /** Consumes the least key in all sources, each of which has at most one version of it. */
  void skipKey() {
    if (size == 1) {
      skipRow();
      return;
    }
    Rows.copyKey(sources[0].rows, sources[0].offset, skippedKey, 0);
    do {
      skipRow();
    } while (size > 0 && Rows.hasEqualKeys(sources[0].rows, sources[0].offset, skippedKey, 0));
  }

  private void siftDown(int startIndex) {
    RowSource source = sources[startIndex];
    int index = startIndex;
    for (int child = 2 * index + 1; child < size; child = 2 * index + 1) {
      if (child + 1 < size && isBefore(sources[child + 1], sources[child])) {
        child++;
      }
      if (!isBefore(sources[child], source)) {
        break;
      }
      sources[index] = sources[child];
      index = child;
    }
    if (index != startIndex) {
      sources[index] = source;
    }
  }

  private static boolean isBefore(RowSource left, RowSource right) {
    return Rows.isRowBefore(left.rows, left.offset, right.rows, right.offset);
  }
}
