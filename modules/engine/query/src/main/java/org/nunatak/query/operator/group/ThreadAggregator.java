package org.nunatak.query.operator.group;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.DistinctRows;
import org.nunatak.query.table.HashPartitioner;
import org.nunatak.query.table.RowTable;

/** Adds one thread's rows to an {@link Aggregation}. */
final class ThreadAggregator implements Operator, HashPartitioner.PartitionVisitor {
  /** Up to this many rows take the shared table's lock, which costs less than a private cache. */
  private static final int UNCACHED_ROW_COUNT = 8192;

  private final Aggregation shared;
  private final Worker worker;
  private final GroupStates states;
  private final long[][] keys;

  /** For each call, the argument column, and the rows to skip, which are null if there are none. */
  private final long[][] arguments;

  private final boolean[] @Nullable [] skippedRows;
  private final long[] @Nullable [] increments;

  /** The common groups that this thread has seen, with their numbers in the shared table. */
  private @Nullable RowTable cachedGroups;

  private final IntArrayList cachedGroupNumbers = new IntArrayList();
  private final DistinctRows.Selector selector = new DistinctRows.Selector();
  private @Nullable HashPartitioner partitioner;
  private long inputRowCount;
  private long[] hashes = Buffers.NO_LONGS;
  private int[] groups = Buffers.NO_INTS;
  private int[] missedRows = Buffers.NO_INTS;
  private int[] commonRows = Buffers.NO_INTS;
  private int[] selectedGroups = Buffers.NO_INTS;
  private long[] selectedValues = Buffers.NO_LONGS;

  ThreadAggregator(Aggregation shared, Worker worker) {
    this.shared = shared;
    this.worker = worker;
    this.states = new GroupStates(shared.execution, shared.calls, false);
    this.keys = new long[shared.keySlots.length][];
    this.arguments = new long[shared.calls.size()][];
    this.increments = new long[shared.calls.size()][];
    this.skippedRows = new boolean[shared.calls.size()][];
  }

  boolean hasRows() {
    return inputRowCount > 0;
  }

  GroupStates getStates() {
    return states;
  }

  @Override
  public boolean pushBatch(Batch batch) {
    int rowCount = batch.getRowCount();
    worker.addWork(rowCount);
    inputRowCount += rowCount;
    for (int call = 0; call < arguments.length; call++) {
      prepareArguments(batch, call);
    }
    if (keys.length == 0) {
      groups = Batch.FIRST_ROW;
      addRows(states, 1, Batch.ALL_ROWS, 0, rowCount);
      return true;
    }
    hashes = RowTable.hashRows(batch.getColumns(shared.keySlots, keys), rowCount, hashes);
    groups = Buffers.ensureLength(groups, rowCount);
    findCommonGroups(rowCount);
    Aggregation.Partitions partitions = shared.findPartitions();
    if (partitions == null) {
      addRows(states, getGroupLimit(Batch.ALL_ROWS, rowCount), Batch.ALL_ROWS, 0, rowCount);
      return true;
    }
    commonRows = Buffers.ensureLength(commonRows, rowCount);
    missedRows = Buffers.ensureLength(missedRows, rowCount);
    int commonCount = 0;
    int missCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if (groups[row] == RowTable.ABSENT) {
        missedRows[missCount++] = row;
      } else {
        commonRows[commonCount++] = row;
      }
    }
    addRows(states, getGroupLimit(commonRows, commonCount), commonRows, 0, commonCount);
    partitioner = partitioner == null ? new HashPartitioner() : partitioner;
    partitioner.visitPartitions(hashes, missedRows, missCount, partitions.locks(), this);
    return true;
  }

  @Override
  public void visitRows(int partition, int[] rows, int start, int end) {
    Aggregation.Partitions partitions = requireNonNull(shared.findPartitions());
    RowTable table = partitions.tables()[partition];
    table.insertRows(keys, hashes, rows, start, end, groups);
    addRows(partitions.states()[partition], table.getRowCount(), rows, start, end);
  }

  private int getGroupLimit(int[] rows, int count) {
    int maxGroup = -1;
    for (int i = 0; i < count; i++) {
      maxGroup = Math.max(maxGroup, groups[rows[i]]);
    }
    return maxGroup + 1;
  }

  private void findCommonGroups(int rowCount) {

    if (shared.findPartitions() != null) {
      for (int row = 0; row < rowCount; row++) {
        groups[row] = shared.commonGroups.findRow(keys, row, hashes[row]);
      }
    } else if (inputRowCount <= UNCACHED_ROW_COUNT) {
      shared.assignCommonGroups(keys, hashes, Batch.ALL_ROWS, rowCount, groups);
    } else {
      findCachedGroups(rowCount);
    }
  }

  private void findCachedGroups(int rowCount) {
    if (cachedGroups == null) {
      cachedGroups = new RowTable(shared.execution.getMemory(), keys.length);
    }
    missedRows = Buffers.ensureLength(missedRows, rowCount);
    int missCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int index = cachedGroups.findRow(keys, row, hashes[row]);
      if (index == RowTable.ABSENT) {
        missedRows[missCount++] = row;
      } else {
        groups[row] = cachedGroupNumbers.getInt(index);
      }
    }
    if (missCount == 0) {
      return;
    }
    shared.assignCommonGroups(keys, hashes, missedRows, missCount, groups);
    for (int i = 0; i < missCount; i++) {
      int row = missedRows[i];
      cachedGroups.reserveRows(1);
      if (groups[row] != RowTable.ABSENT && cachedGroups.addRow(keys, row, hashes[row])) {
        cachedGroupNumbers.add(groups[row]);
      }
    }
  }

  private void prepareArguments(Batch batch, int call) {
    Pattern.AggregateCall aggregate = shared.calls.get(call);
    arguments[call] =
        aggregate.countsRows() ? Batch.ROW_NUMBERS : batch.getColumn(aggregate.argumentSlots()[0]);
    if (aggregate.function() == null && shared.phase != GroupPhase.MERGE) {
      long[] weights = aggregate.isDistinct() ? null : batch.findColumn(Batch.WEIGHT_SLOT);
      arguments[call] = computeIncrements(call, weights, batch.getRowCount());
    }
    DistinctRows seen = shared.seenArguments[call];
    if (seen != null) {
      int[] slots = Ints.concat(shared.keySlots, aggregate.argumentSlots());
      int newCount =
          seen.addRows(
              batch.getColumns(slots, new long[slots.length][]), batch.getRowCount(), selector);
      boolean[] isSkipped = new boolean[batch.getRowCount()];
      Arrays.fill(isSkipped, true);
      for (int i = 0; i < newCount; i++) {
        isSkipped[selector.getSelectedRows()[i]] = false;
      }
      skippedRows[call] = isSkipped;
    }
  }

  /**
   * Adds {@code rows[start..end)}, whose groups are below {@code groupLimit}, to {@code target}.
   */
  private void addRows(GroupStates target, int groupLimit, int[] rows, int start, int end) {
    for (int call = 0; call < arguments.length; call++) {
      boolean[] isSkipped = skippedRows[call];
      if (isSkipped == null && Batch.isAllRows(rows)) {
        target.addValues(call, groups, arguments[call], end, groupLimit);
        continue;
      }
      selectedGroups = Buffers.ensureLength(selectedGroups, end - start);
      selectedValues = Buffers.ensureLength(selectedValues, end - start);
      int count = 0;
      for (int i = start; i < end; i++) {
        int row = rows[i];
        selectedGroups[count] = groups[row];
        selectedValues[count] = arguments[call][row];
        count += isSkipped == null || !isSkipped[row] ? 1 : 0;
      }
      target.addValues(call, selectedGroups, selectedValues, count, groupLimit);
    }
  }

  /** Returns what each row adds to a count: its weight if its argument is bound. */
  private long[] computeIncrements(int call, long @Nullable [] weights, int rowCount) {
    long[] ids = arguments[call];
    long[] result = Buffers.ensureLength(increments[call], rowCount);
    increments[call] = result;
    for (int row = 0; row < rowCount; row++) {
      result[row] = -ids[row] >>> 63;
    }
    for (int row = 0; weights != null && row < rowCount; row++) {
      result[row] *= Math.max(1, weights[row]);
    }
    return result;
  }
}
