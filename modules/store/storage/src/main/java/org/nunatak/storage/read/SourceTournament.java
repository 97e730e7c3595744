package org.nunatak.storage.read;

import java.util.Arrays;
import java.util.List;
import org.nunatak.storage.row.Rows;

/**
 * A tree of losers over row sources, for merges of hundreds. Unlike in a {@link SourceHeap}, a row
 * costs one comparison per level and no branch, and the compared rows are adjacent in memory. Its
 * sources are fixed, and cannot be read in batches.
 */
final class SourceTournament {
  /** The version code of a source at its end. With the largest key, it follows every row. */
  private static final long END_VERSION = -1;

  /** The current row of each source. */
  final long[] rows;

  private final RowSource[] sources;

  /**
   * The source that lost at each inner node. The children of node i are 2i and 2i + 1, and the
   * leaves follow the inner nodes.
   */
  private final int[] losers;

  private int winner;

  /**
   * The source of the second least row, or -1 unless the winner or its predecessor has won
   * repeatedly.
   */
  private int runnerUp = -1;

  private boolean hasWonAgain;

  /** {@code sourceList} must not be empty. */
  SourceTournament(List<RowSource> sourceList) {
    sources = sourceList.toArray(RowSource[]::new);
    rows = new long[sources.length * Rows.WIDTH];
    losers = new int[sources.length];
    winner = buildSubtree(1);
  }

  /** Returns the winner. */
  private int buildSubtree(int node) {
    if (node >= sources.length) {
      loadRow(node - sources.length);
      return node - sources.length;
    }
    int left = buildSubtree(2 * node);
    int right = buildSubtree(2 * node + 1);
    boolean isLeftFirst = computeBeforeMask(left, right) != 0;
    losers[node] = isLeftFirst ? right : left;
    return isLeftFirst ? left : right;
  }

  boolean hasRow() {
    return rows[getOffset() + Rows.VERSION_COLUMN] != END_VERSION;
  }

  /** Returns the offset of the least row in {@link #rows}. */
  int getOffset() {
    return winner * Rows.WIDTH;
  }

  /** Consumes the least row. */
  void skipRow() {
    loadRow(winner);
    // The statements of one subject usually come from one source.
    if (runnerUp >= 0 && computeBeforeMask(winner, runnerUp) != 0) {
      hasWonAgain = true;
      return;
    }
    int current = winner;
    for (int node = (current + sources.length) >>> 1; node > 0; node >>>= 1) {
      int other = losers[node];
      int swap = (other ^ current) & computeBeforeMask(other, current);
      losers[node] = other ^ swap;
      current ^= swap;
    }
    runnerUp = current == winner || hasWonAgain ? findRunnerUp(current) : -1;
    hasWonAgain = false;
    winner = current;
  }

  /** Returns the least of the sources that have lost to {@code source}, or -1 without any. */
  private int findRunnerUp(int source) {
    int node = (source + sources.length) >>> 1;
    int least = node == 0 ? -1 : losers[node];
    for (node >>>= 1; node > 0; node >>>= 1) {
      least ^= (least ^ losers[node]) & computeBeforeMask(losers[node], least);
    }
    return least;
  }

  private int computeBeforeMask(int left, int right) {
    return (int) Rows.computeBeforeMask(rows, left * Rows.WIDTH, rows, right * Rows.WIDTH);
  }

  private void loadRow(int index) {
    RowSource source = sources[index];
    int offset = index * Rows.WIDTH;
    if (source.ensureRow()) {
      Rows.copyKey(source.rows, source.offset, rows, offset);
      rows[offset + Rows.VERSION_COLUMN] = source.getVersion();
      source.offset += Rows.WIDTH;
    } else {
      Arrays.fill(rows, offset, offset + Rows.KEY_WIDTH, Long.MAX_VALUE);
      rows[offset + Rows.VERSION_COLUMN] = END_VERSION;
    }
  }
}
