package org.nunatak.query.operator;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Lane;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.RowTable;
import org.nunatak.query.table.SlotSet;

/** Joins batches with a {@link JoinTable}, on one thread. */
final class JoinProbe implements Operator, BoundMasks.MaskConsumer {
  private final Lane lane;
  private final JoinTable table;
  private final BatchWriter writer;
  private final int[] keySlots;
  private final @Nullable SlotSet overlapSlots;
  private final boolean stopsAtFirstMatch;
  private final long[][] inputColumns;
  private final long[][] tableColumns;
  private final Batch matches;
  private long[] hashes = Buffers.NO_LONGS;
  private long[] firstEntries = Buffers.NO_LONGS;
  private int[] inputRows = Buffers.NO_INTS;
  private int[] tableRows = Buffers.NO_INTS;

  /** If {@code overlapSlots} is not null, both rows of a match must bind one of those slots. */
  JoinProbe(
      Lane lane,
      JoinTable table,
      BatchWriter writer,
      @Nullable SlotSet overlapSlots,
      boolean stopsAtFirstMatch) {
    this.lane = lane;
    this.table = table;
    this.writer = writer;
    this.keySlots =
        Arrays.copyOf(table.getSlots(), Math.min(table.getSharedCount(), JoinTable.MAX_KEY_COUNT));
    this.overlapSlots = overlapSlots;
    this.stopsAtFirstMatch = stopsAtFirstMatch;
    this.inputColumns = new long[table.getSlots().length][];
    this.tableColumns = new long[table.getSlots().length][];
    this.matches = lane.getExecution().createBatch();
  }

  @Override
  public boolean pushBatch(Batch batch) {
    return BoundMasks.splitBatch(batch, keySlots, this) && writer.flushRows();
  }

  @Override
  public boolean acceptRows(int boundMask, Batch batch) {
    int keyMask = table.getKeyMask(boundMask);
    JoinTable.Index index = table.getIndex(keyMask, lane.getWorker());
    int rowCount = batch.getRowCount();
    batch.getColumns(table.getSlots(), inputColumns);
    hashes = RowTable.hashRows(JoinTable.selectColumns(inputColumns, keyMask), rowCount, hashes);
    firstEntries = Buffers.ensureLength(firstEntries, rowCount);
    for (int row = 0; row < rowCount; row++) {
      firstEntries[row] = index.getFirstEntry(hashes[row]);
    }
    int capacity = Math.min(Batch.MAX_ROW_COUNT, Math.max(64, 2 * rowCount));
    inputRows = Buffers.ensureLength(inputRows, capacity);
    tableRows = Buffers.ensureLength(tableRows, capacity);
    int pairCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int visitedCount = 0;
      for (long entry = firstEntries[row]; entry != 0; visitedCount++) {
        int tableRow = (int) entry - 1;
        if ((int) (entry >>> 32) == (int) hashes[row] && matchesRow(row, tableRow)) {
          inputRows[pairCount] = row;
          tableRows[pairCount++] = tableRow;
          if (pairCount == capacity) {
            if (!writePairs(batch, pairCount)) {
              return false;
            }
            pairCount = 0;
          }
          if (stopsAtFirstMatch) {
            break;
          }
        }
        entry = index.links().getValue(tableRow);
      }
      if (visitedCount > 16) {
        lane.getWorker().addWork(visitedCount);
      }
    }
    return writePairs(batch, pairCount);
  }

  private boolean matchesRow(int row, int tableRow) {
    boolean overlaps = overlapSlots == null;
    for (int column = 0; column < table.getSharedCount(); column++) {
      long value = inputColumns[column][row];
      long tableValue = table.getRows().getValue(tableRow, column);
      if (!Batch.areCompatible(value, tableValue)) {
        return false;
      }
      if (overlapSlots != null && value != 0 && tableValue != 0) {
        overlaps |= overlapSlots.contains(table.getSlots()[column]);
      }
    }
    return overlaps;
  }

  private boolean writePairs(Batch batch, int pairCount) {
    table.getRows().gatherRows(tableRows, 0, pairCount, tableColumns);
    matches.setColumns(table.getSlots(), tableColumns);
    return writer.appendRows(batch, inputRows, matches, Batch.ALL_ROWS, pairCount);
  }
}
