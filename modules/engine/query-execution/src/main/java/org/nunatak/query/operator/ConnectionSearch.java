package org.nunatak.query.operator;

import java.util.BitSet;
import java.util.function.Supplier;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.KeyGroups;
import org.nunatak.query.table.RowStore;
import org.nunatak.query.table.RowTable;

/**
 * Decides which rows of a batch have a path between their two ends. It searches from both, and
 * decides a row as soon as the two searches meet, or one of them has no node left for it.
 */
final class ConnectionSearch {
  /** The search that the planner prefers may do this many times the work of the other. */
  private static final int PREFERENCE_FACTOR = 4;

  private static final int HEAD_START_WORK = 256;

  /** One direction, with the group of each row's source and the node that the row must reach. */
  private record Side(FrontierSearch search, int[] groupsByRow, long[] targets) {
    Side(FrontierSearch search, long[] targets) {
      this(search, search.getGroupsByRow(), targets);
    }
  }

  private final Worker worker;
  private final Batch batch;
  private final BatchWriter writer;
  private final boolean allowsRepetition;
  private final BitSet openRows = new BitSet();
  private final BitSet connectedRows = new BitSet();
  private final long[][] pair = new long[2][1];
  private final long[] hash = new long[1];

  ConnectionSearch(Worker worker, Batch batch, BatchWriter writer, boolean allowsRepetition) {
    this.worker = worker;
    this.batch = batch;
    this.writer = writer;
    this.allowsRepetition = allowsRepetition;
    openRows.set(0, batch.getRowCount());
  }

  /**
   * Pushes the connected rows as they are found, and returns false if no further rows are needed.
   *
   * @param first a started search from {@code firstNodes}
   * @param secondFactory starts the search from {@code secondNodes}
   */
  boolean pushConnectedRows(
      FrontierSearch first,
      long[] firstNodes,
      Supplier<FrontierSearch> secondFactory,
      long[] secondNodes) {
    Side preferred = new Side(first, secondNodes);
    Side other = null;
    // Rows are decided whenever the work has doubled, so that deciding takes a bounded share of it.
    for (long workLimit = HEAD_START_WORK; !openRows.isEmpty(); workLimit = 2 * first.getWork()) {
      advanceSearch(preferred, workLimit);
      if (!openRows.isEmpty()) {
        other = other == null ? new Side(secondFactory.get(), firstNodes) : other;
        advanceSearch(other, first.getWork() / PREFERENCE_FACTOR);
        if (allowsRepetition && !findIntersections(other, preferred)) {
          findIntersections(preferred, other);
        }
      }
      int[] rows = connectedRows.stream().toArray();
      connectedRows.clear();
      if (!writer.pushRows(batch, rows, rows.length)) {
        return false;
      }
    }
    return true;
  }

  private void advanceSearch(Side side, long workLimit) {
    FrontierSearch search = side.search;
    search.retireSources(openRows);
    while (!search.isExhausted() && search.getWork() < workLimit) {
      search.expandFrontier();
    }
    BitSet unfinishedSources = search.findUnfinishedSources();
    for (int row = openRows.nextSetBit(0); row >= 0; row = openRows.nextSetBit(row + 1)) {
      if (!connectIfReached(side, row, side.targets[row])
          && !unfinishedSources.get(side.groupsByRow[row])) {
        openRows.clear(row);
      }
    }
  }

  /**
   * Looks each node of {@code listed} up in {@code probed}, for each row of its source. Returns
   * false and does nothing if sources have so many rows that this would take more work than the
   * searches.
   */
  private boolean findIntersections(Side listed, Side probed) {
    RowStore pairs = listed.search.getVisited().getRows();
    KeyGroups sources = listed.search.getSources();
    if ((long) pairs.getRowCount() * batch.getRowCount() / sources.getGroupCount()
        > listed.search.getWork() + probed.search.getWork()) {
      return false;
    }
    for (int index = 0; index < pairs.getRowCount() && !openRows.isEmpty(); index++) {
      int group = (int) pairs.getValue(index, 0) - 1;
      for (int i = sources.getGroupStart(group); i < sources.getGroupEnd(group); i++) {
        int row = sources.getSortedRows()[i];
        if (openRows.get(row)) {
          connectIfReached(probed, row, pairs.getValue(index, 1));
        }
      }
      worker.addWork(sources.getGroupEnd(group) - sources.getGroupStart(group));
    }
    return true;
  }

  /**
   * Decides that {@code row} is connected if its source on {@code side} has reached {@code node}.
   */
  private boolean connectIfReached(Side side, int row, long node) {
    pair[0][0] = side.groupsByRow[row] + 1L;
    pair[1][0] = node;
    boolean isReached =
        side.search.getVisited().findRow(pair, 0, RowTable.hashRows(pair, 1, hash)[0])
            != RowTable.ABSENT;
    if (isReached) {
      openRows.clear(row);
      connectedRows.set(row);
    }
    return isReached;
  }
}
