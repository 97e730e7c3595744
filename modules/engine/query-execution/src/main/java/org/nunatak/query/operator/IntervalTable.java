package org.nunatak.query.operator;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.nunatak.expression.OrderKeys;
import org.nunatak.expression.QueryTerms;
import org.nunatak.query.algebra.Formula;
import org.nunatak.query.algebra.IntervalCondition;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.SerialOperator;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.LongStore;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.RowStore;
import org.nunatak.query.table.RowTable;
import org.nunatak.term.TermIds;

/**
 * The build side of a join on an interval: rows sorted by the hash of their shared variables and
 * then by the {@link OrderKeys key} of their point. Threads first add rows, and after that probe at
 * once.
 */
final class IntervalTable {
  /** The columns of a row, which the slots follow. */
  private static final int HASH_COLUMN = 0;

  private static final int KEY_COLUMN = 1;
  private static final int FIRST_SLOT_COLUMN = 2;

  private final IntervalCondition interval;
  private final int[] slots;
  private final int[] sharedSlots;
  private final RowStore rows;
  private final LongStore order;

  /** The first {@code sharedCount} of {@code slots} are bound in every row of both sides. */
  IntervalTable(QueryMemory memory, IntervalCondition interval, int[] slots, int sharedCount) {
    this.interval = interval;
    this.slots = slots;
    this.sharedSlots = Arrays.copyOf(slots, sharedCount);
    this.rows = new RowStore(memory, FIRST_SLOT_COLUMN + slots.length);
    this.order = new LongStore(memory, 0);
  }

  /** Returns the terminal through which one thread adds rows. */
  SerialOperator createWriter(Worker worker) {
    KeyColumn points = new KeyColumn(interval.point(), worker);
    return batch -> {
      points.computeKeys(batch);
      long[][] columns = new long[FIRST_SLOT_COLUMN + slots.length][];
      columns[HASH_COLUMN] = hashSharedSlots(batch);
      columns[KEY_COLUMN] = points.keys;
      for (int index = 0; index < slots.length; index++) {
        columns[FIRST_SLOT_COLUMN + index] = batch.getColumn(slots[index]);
      }
      int[] boundRows = IntStream.range(0, batch.getRowCount()).filter(points::isBound).toArray();
      synchronized (this) {
        rows.appendRows(columns, boundRows, boundRows.length);
      }
      return true;
    };
  }

  void sortRows(Worker worker) {
    int rowCount = rows.getRowCount();
    order.ensureCapacity(rowCount);
    for (int row = 0; row < rowCount; row++) {
      order.setValue(row, row);
    }
    it.unimi.dsi.fastutil.Arrays.quickSort(
        0,
        rowCount,
        (first, second) ->
            compareRow(first, getValue(second, HASH_COLUMN), getValue(second, KEY_COLUMN)),
        (first, second) -> {
          long row = order.getValue(first);
          order.setValue(first, order.getValue(second));
          order.setValue(second, row);
          worker.addWork(1);
        });
  }

  /**
   * Returns an operator that joins each row with those whose points are in or near its interval.
   */
  Operator createProbe(PipelineDriver driver, BatchWriter writer) {
    KeyColumn lows = new KeyColumn(interval.low(), driver.getWorker());
    KeyColumn highs = new KeyColumn(interval.high(), driver.getWorker());
    Batch matches = driver.getExecution().createBatch();
    int[] inputRows = new int[driver.getExecution().getBatchRowLimit()];
    int[] tableRows = new int[inputRows.length];
    return batch -> {
      lows.computeKeys(batch);
      highs.computeKeys(batch);
      long[] hashes = hashSharedSlots(batch);
      int pairCount = 0;
      for (int row = 0; row < batch.getRowCount(); row++) {
        if (!lows.isBound(row) || !highs.isBound(row)) {
          continue;
        }
        int end = findFirstPosition(hashes[row], highs.keys[row] + OrderKeys.TOLERANCE + 1);
        for (int position = findFirstPosition(hashes[row], lows.keys[row] - OrderKeys.TOLERANCE);
            position < end;
            position++) {
          inputRows[pairCount] = row;
          tableRows[pairCount] = (int) order.getValue(position);
          pairCount += hasSharedValues(position, batch, row) ? 1 : 0;
          if (pairCount == inputRows.length) {
            if (!writer.appendRows(
                batch,
                inputRows,
                gatherRows(tableRows, pairCount, matches),
                Batch.ALL_ROWS,
                pairCount)) {
              return false;
            }
            pairCount = 0;
          }
        }
      }
      return writer.pushRows(
          batch, inputRows, gatherRows(tableRows, pairCount, matches), Batch.ALL_ROWS, pairCount);
    };
  }

  private long[] hashSharedSlots(Batch batch) {
    return sharedSlots.length == 0
        ? new long[batch.getRowCount()]
        : RowTable.hashRows(
            batch.getColumns(sharedSlots, new long[sharedSlots.length][]),
            batch.getRowCount(),
            Buffers.NO_LONGS);
  }

  private boolean hasSharedValues(int position, Batch batch, int row) {
    for (int index = 0; index < sharedSlots.length; index++) {
      if (getValue(position, FIRST_SLOT_COLUMN + index)
          != batch.getColumn(sharedSlots[index])[row]) {
        return false;
      }
    }
    return true;
  }

  private Batch gatherRows(int[] tableRows, int count, Batch target) {
    for (int index = sharedSlots.length; index < slots.length; index++) {
      long[] values = Buffers.ensureLength(target.findColumn(slots[index]), count);
      rows.gatherColumn(FIRST_SLOT_COLUMN + index, tableRows, count, values);
      target.setColumn(slots[index], values);
    }
    return target;
  }

  /**
   * Returns the first position in the order whose row is not below {@code hash} and {@code key}.
   */
  private int findFirstPosition(long hash, long key) {
    int start = 0;
    for (int end = rows.getRowCount(); start < end; ) {
      int middle = (start + end) >>> 1;
      if (compareRow(middle, hash, key) < 0) {
        start = middle + 1;
      } else {
        end = middle;
      }
    }
    return start;
  }

  private int compareRow(int position, long hash, long key) {
    int hashOrder = Long.compare(getValue(position, HASH_COLUMN), hash);
    return hashOrder != 0 ? hashOrder : Long.compare(getValue(position, KEY_COLUMN), key);
  }

  private long getValue(int position, int column) {
    return rows.getValue((int) order.getValue(position), column);
  }

  /** The values of a formula for one batch at a time, with their keys. */
  private static final class KeyColumn {
    private final Formula formula;
    private final FormulaInputs inputs;
    private final QueryTerms terms;
    private long[] ids = Buffers.NO_LONGS;
    private long[] keys = Buffers.NO_LONGS;

    KeyColumn(Formula formula, Worker worker) {
      this.formula = formula;
      this.inputs = new FormulaInputs(formula, worker);
      this.terms = worker.getExecution().getTerms();
    }

    void computeKeys(Batch batch) {
      int rowCount = batch.getRowCount();
      ids = Buffers.ensureLength(ids, rowCount);
      keys = Buffers.ensureLength(keys, rowCount);
      formula.expression().evaluate(inputs.getColumns(batch), rowCount, ids, terms, false);
      OrderKeys.computeKeys(ids, rowCount, keys, terms);
    }

    /** A comparison with an error is never true. */
    boolean isBound(int row) {
      return ids[row] != TermIds.UNBOUND;
    }
  }
}
