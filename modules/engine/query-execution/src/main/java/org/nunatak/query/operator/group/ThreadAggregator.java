package org.nunatak.query.operator.group;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ObjectArrays;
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
import org.nunatak.query.table.PartitionBuffers;
import org.nunatak.query.table.RowStore;
import org.nunatak.query.table.RowTable;
import org.nunatak.query.table.Weights;

/** Adds one thread's rows to an {@link Aggregation}. */
final class ThreadAggregator implements Operator {
  /** Up to this many rows take the shared table's lock, which costs less than a private cache. */
  private static final int UNCACHED_ROW_COUNT = 512;

  private static final int MIN_INNER_ROW_COUNT = 64;
  private static final long[] ZERO_COLUMN = new long[Batch.MAX_ROW_COUNT];

  private final Aggregation shared;
  private final Worker worker;
  private final GroupStates states;
  private final int keyCount;
  private final int callCount;

  /**
   * The rows being added; see {@link Aggregation#getInputWidth}. A call skips the rows whose flag
   * is 0.
   */
  private final long[][] input;

  /** The buffer of each computed column of {@link #input}. */
  private final long[] @Nullable [] computedColumns;

  private final DistinctRows.@Nullable BufferedWriter[] argumentWriters;
  private PartitionBuffers.@Nullable Writer groupWriter;

  /** The keys and results of the groups that one sorted batch held completely. */
  private @Nullable RowStore finishedGroups;

  /** The groups that this thread has seen, with their numbers in the shared table. */
  private @Nullable RowTable cachedGroups;

  private final IntArrayList cachedGroupNumbers = new IntArrayList();
  private final DistinctRows.Selector selector = new DistinctRows.Selector();
  private long inputRowCount;
  private long solutionCount;
  private long[] hashes = Buffers.NO_LONGS;
  private int[] groups = Buffers.NO_INTS;
  private int[] cacheIndexes = Buffers.NO_INTS;
  private int[] missedRows = Buffers.NO_INTS;
  private int[] commonRows = Buffers.NO_INTS;
  private int[] selectedGroups = Buffers.NO_INTS;
  private long[] selectedValues = Buffers.NO_LONGS;
  private long[] selectedWeights = Buffers.NO_LONGS;

  ThreadAggregator(Aggregation shared, Worker worker) {
    this.shared = shared;
    this.worker = worker;
    this.states = new GroupStates(shared.execution, shared.calls, shared.phase, false);
    this.keyCount = shared.keySlots.length;
    this.callCount = shared.calls.size();
    this.input = new long[shared.getInputWidth()][];
    this.computedColumns = new long[input.length][];
    this.argumentWriters = new DistinctRows.BufferedWriter[callCount];
    for (int index = 0; index < callCount && shared.hasOnlyCounts; index++) {
      int call = index;
      DistinctRows seen = shared.seenArguments[call];
      if (seen != null) {
        argumentWriters[call] =
            seen.createBufferedWriter(
                (columns, rows, count) -> countNewArguments(call, columns, rows, count));
      }
    }
  }

  boolean hasRows() {
    return inputRowCount > 0;
  }

  GroupStates getStates() {
    return states;
  }

  @Nullable RowStore findFinishedGroups() {
    return finishedGroups;
  }

  @Override
  public boolean pushBatch(Batch batch) {
    int rowCount = batch.getRowCount();
    worker.addWork(rowCount);
    if (shared.phase != GroupPhase.MERGE) {
      long batchSolutionCount =
          Weights.countSolutions(batch.findColumn(Batch.WEIGHT_SLOT), rowCount);
      solutionCount = Weights.addWeights(solutionCount, batchSolutionCount);
      if (keyCount == 0 && shared.hasOnlyCounts) {
        inputRowCount += rowCount;
        for (int call = 0; call < callCount; call++) {
          countRows(batch, call, batchSolutionCount);
        }
        return true;
      }
    }
    int bufferedCallCount = 0;
    for (int call = 0; call < callCount; call++) {
      DistinctRows.BufferedWriter writer = argumentWriters[call];
      if (writer != null) {
        writer.addRows(getDistinctColumns(batch, call), rowCount);
        bufferedCallCount++;
      }
    }
    if (bufferedCallCount == 0 || bufferedCallCount < callCount) {
      batch.getColumns(shared.keySlots, input);
      for (int call = 0; call < callCount; call++) {
        prepareArguments(batch, call);
      }
      if (shared.hasWeights) {
        input[input.length - 1] = batch.getColumn(Batch.WEIGHT_SLOT);
      }
      addInput(
          shared.canFinishGroups(rowCount) && isSortedBy(batch, shared.keySlots)
              ? finishInnerGroups(rowCount)
              : rowCount);
    }
    return true;
  }

  private boolean isSortedBy(Batch batch, int[] slots) {
    return shared.readsOneScan
        && slots.length == 1
        && slots[0] == batch.getSortedSlot()
        && batch.getRowCount() >= MIN_INNER_ROW_COUNT;
  }

  /** Adds {@code batch} to a count of the only group. */
  private void countRows(Batch batch, int call, long batchSolutionCount) {
    Pattern.AggregateCall aggregate = shared.calls.get(call);
    int rowCount = batch.getRowCount();
    long[] ids =
        aggregate.countsRows() ? Batch.ROW_NUMBERS : batch.getColumn(aggregate.argumentSlots()[0]);
    DistinctRows.BufferedWriter writer = argumentWriters[call];
    long increment = 0;
    if (writer != null && !aggregate.countsRows() && isSortedBy(batch, aggregate.argumentSlots())) {
      long changeCount = 0;
      for (int row = 1; row < rowCount; row++) {
        changeCount += (ids[row - 1] - ids[row]) >>> 63;
      }
      // Only the first and the last value can be in another batch.
      increment = Math.max(0, changeCount - 1);
      writer.addRows(new long[][] {{ids[0], ids[rowCount - 1]}}, 2);
    } else if (writer != null) {
      writer.addRows(getDistinctColumns(batch, call), rowCount);
    } else if (aggregate.countsRows() || Buffers.countBoundValues(ids, rowCount) == rowCount) {
      increment = batchSolutionCount;
    } else {
      prepareArguments(batch, call);
      increment = Buffers.sumValues(input[call], rowCount);
    }
    states.addValues(call, Batch.FIRST_ROW, new long[] {increment}, null, 1, 1);
  }

  /**
   * Computes the groups of the sorted {@link #input} apart from the first and the last, which may
   * continue in other batches. Leaves the other rows in it, and returns their number.
   */
  private int finishInnerGroups(int rowCount) {
    long[] keys = input[0];
    int start = 1;
    while (start < rowCount && keys[start] == keys[0]) {
      start++;
    }
    int end = rowCount - 1;
    while (end > start && keys[end - 1] == keys[rowCount - 1]) {
      end--;
    }
    if (end - start < MIN_INNER_ROW_COUNT) {
      return rowCount;
    }
    groups = Buffers.ensureLength(groups, rowCount);
    long[] groupKeys = new long[end - start];
    int groupCount = 0;
    for (int row = start; row < end; row++) {
      groupCount += (int) ((keys[row - 1] - keys[row]) >>> 63);
      groups[row] = groupCount - 1;
      groupKeys[groupCount - 1] = keys[row];
    }
    if (finishedGroups == null) {
      finishedGroups = new RowStore(shared.execution.getMemory(), 1 + callCount);
    }
    try (GroupStates innerStates =
        new GroupStates(shared.execution, shared.calls, shared.phase, false)) {
      addRows(
          innerStates,
          groupCount,
          input,
          Arrays.copyOfRange(Batch.ALL_ROWS, start, end),
          end - start);
      finishedGroups.appendRows(
          ObjectArrays.concat(groupKeys, shared.computeResults(innerStates, groupCount)),
          Batch.ALL_ROWS,
          groupCount);
    }
    int outerCount = rowCount - (end - start);
    for (int column = 0; column < input.length; column++) {
      long[] values = input[column];
      long[] outerValues = reserveColumn(column, outerCount);
      System.arraycopy(values, 0, outerValues, 0, start);
      System.arraycopy(values, end, outerValues, start, rowCount - end);
    }
    return outerCount;
  }

  /** Counts the buffered arguments of a DISTINCT count in one partition. */
  void flushArguments(int call, int partition) {
    requireNonNull(argumentWriters[call]).flushPartition(partition);
  }

  /** Adds the buffered rows of one partition to its groups. */
  void flushGroups(int partition) {
    getGroupWriter().flushPartition(partition);
  }

  private long[][] getDistinctColumns(Batch batch, int call) {
    int[] slots = Ints.concat(shared.keySlots, shared.calls.get(call).argumentSlots());
    return batch.getColumns(slots, new long[slots.length][]);
  }

  private void prepareArguments(Batch batch, int call) {
    Pattern.AggregateCall aggregate = shared.calls.get(call);
    int rowCount = batch.getRowCount();
    int column = keyCount + call;
    input[column] =
        aggregate.countsRows() ? Batch.ROW_NUMBERS : batch.getColumn(aggregate.argumentSlots()[0]);
    if (argumentWriters[call] != null) {
      input[column] = ZERO_COLUMN;
    } else if (aggregate.function() == null && shared.phase != GroupPhase.MERGE) {
      convertToIncrements(
          column, aggregate.isDistinct() ? null : batch.findColumn(Batch.WEIGHT_SLOT), rowCount);
    }
    if (column + callCount < input.length) {
      input[column + callCount] = computeFlags(batch, call);
    }
  }

  /** Returns a column that is 0 in the rows whose argument a DISTINCT call has seen before. */
  private long[] computeFlags(Batch batch, int call) {
    DistinctRows seen = shared.seenArguments[call];
    if (seen == null) {
      return Batch.ROW_NUMBERS;
    }
    long[] flags = new long[batch.getRowCount()];
    int newCount = seen.addRows(getDistinctColumns(batch, call), flags.length, selector);
    for (int i = 0; i < newCount; i++) {
      flags[selector.getSelectedRows()[i]] = 1;
    }
    return flags;
  }

  /** Adds {@code rows[0..count)} of the keys and arguments {@code columns} to one count alone. */
  private void countNewArguments(int call, long[][] columns, int[] rows, int count) {
    if (count == 0) {
      return;
    }
    Arrays.fill(input, ZERO_COLUMN);
    for (int key = 0; key < keyCount; key++) {
      Buffers.gatherValues(columns[key], rows, count, reserveColumn(key, count), 0);
    }
    if (shared.calls.get(call).countsRows()) {
      input[keyCount + call] = Batch.ROW_NUMBERS;
    } else {
      Buffers.gatherValues(
          columns[keyCount], rows, count, reserveColumn(keyCount + call, count), 0);
    }
    convertToIncrements(keyCount + call, null, count);
    addInput(count);
  }

  /** Replaces each argument of a count by its row's weight if it is bound, and by 0 otherwise. */
  private void convertToIncrements(int column, long @Nullable [] weights, int rowCount) {
    long[] ids = input[column];
    long[] increments = reserveColumn(column, rowCount);
    for (int row = 0; row < rowCount; row++) {
      increments[row] = -ids[row] >>> 63;
    }
    for (int row = 0; weights != null && row < rowCount; row++) {
      increments[row] *= Math.max(1, weights[row]);
    }
  }

  private long[] reserveColumn(int column, int rowCount) {
    input[column] = Buffers.ensureLength(computedColumns[column], rowCount);
    computedColumns[column] = input[column];
    return input[column];
  }

  private void addInput(int rowCount) {
    inputRowCount += rowCount;
    if (keyCount == 0) {
      groups = Batch.FIRST_ROW;
      addRows(states, 1, input, Batch.ALL_ROWS, rowCount);
      return;
    }
    findCommonGroups(hashKeys(input, rowCount), rowCount);
    if (shared.findPartitions() == null) {
      addRows(states, getGroupLimit(Batch.ALL_ROWS, rowCount), input, Batch.ALL_ROWS, rowCount);
      return;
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
    addRows(states, getGroupLimit(commonRows, commonCount), input, commonRows, commonCount);
    // The writer has partitioned the rows before a flush overwrites their hashes.
    getGroupWriter().addRows(input, hashes, missedRows, missCount);
  }

  /** Computes {@link #hashes}, makes room in {@link #groups}, and returns the key columns. */
  private long[][] hashKeys(long[][] columns, int rowCount) {
    long[][] keys = Arrays.copyOf(columns, keyCount);
    hashes = RowTable.hashRows(keys, rowCount, hashes);
    groups = Buffers.ensureLength(groups, rowCount);
    return keys;
  }

  private PartitionBuffers.Writer getGroupWriter() {
    if (groupWriter == null) {
      Aggregation.Partitions partitions = requireNonNull(shared.findPartitions());
      groupWriter =
          partitions
              .buffers()
              .createWriter((partition, columns, count) -> {
                RowTable table = partitions.tables()[partition];
                long[][] keys = hashKeys(columns, count);
                table.insertRows(keys, hashes, Batch.ALL_ROWS, 0, count, groups);
                addRows(
                    partitions.states()[partition],
                    table.getRowCount(),
                    columns,
                    Batch.ALL_ROWS,
                    count);
              });
    }
    return groupWriter;
  }

  private int getGroupLimit(int[] rows, int count) {
    int maxGroup = -1;
    for (int i = 0; i < count; i++) {
      maxGroup = Math.max(maxGroup, groups[rows[i]]);
    }
    return maxGroup + 1;
  }

  private void findCommonGroups(long[][] keys, int rowCount) {
    if (shared.findPartitions() != null) {
      for (int row = 0; row < rowCount; row++) {
        groups[row] =
            shared.mayBeCommon(hashes[row])
                ? shared.commonGroups.findRow(keys, row, hashes[row])
                : RowTable.ABSENT;
      }
    } else if (inputRowCount <= UNCACHED_ROW_COUNT) {
      shared.assignCommonGroups(keys, hashes, Batch.ALL_ROWS, rowCount, groups);
    } else {
      findCachedGroups(keys, rowCount);
    }
  }

  /** Takes the shared table's lock for only one row of each group that is new to this thread. */
  private void findCachedGroups(long[][] keys, int rowCount) {
    if (cachedGroups == null) {
      cachedGroups = new RowTable(shared.execution.getMemory(), keyCount);
    }
    cacheIndexes = Buffers.ensureLength(cacheIndexes, rowCount);
    missedRows = Buffers.ensureLength(missedRows, rowCount);
    for (int start = 0; start < rowCount; start += UNCACHED_ROW_COUNT) {
      // Room for the whole batch would spread a few groups beyond the first cache level.
      cachedGroups.insertRows(
          keys,
          hashes,
          Batch.ALL_ROWS,
          start,
          Math.min(rowCount, start + UNCACHED_ROW_COUNT),
          cacheIndexes);
    }
    int missCount =
        cachedGroups.getRowCount() == cachedGroupNumbers.size()
            ? 0
            : RowTable.selectNewRows(cacheIndexes, rowCount, cachedGroupNumbers.size(), missedRows);
    if (missCount > 0) {
      shared.assignCommonGroups(keys, hashes, missedRows, missCount, groups);
    }
    for (int i = 0; i < missCount; i++) {
      cachedGroupNumbers.add(groups[missedRows[i]]);
    }
    int[] numbers = cachedGroupNumbers.elements();
    for (int row = 0; row < rowCount; row++) {
      groups[row] = numbers[cacheIndexes[row]];
    }
  }

  /**
   * Adds {@code rows[0..count)} of {@code columns}, whose groups are below {@code groupLimit}, to
   * {@code target}.
   */
  private void addRows(
      GroupStates target, int groupLimit, long[][] columns, int[] rows, int count) {
    long[] weights = shared.hasWeights ? columns[columns.length - 1] : null;
    if (weights != null && !Batch.isAllRows(rows)) {
      selectedWeights = Buffers.ensureLength(selectedWeights, count);
      Buffers.gatherValues(weights, rows, count, selectedWeights, 0);
      weights = selectedWeights;
    }
    for (int call = 0; call < callCount; call++) {
      long[] arguments = columns[keyCount + call];
      long[] callWeights = shared.calls.get(call).sumsAllRows() ? weights : null;
      boolean hasFlags = !shared.hasOnlyCounts && shared.calls.get(call).isDistinct();
      if (!hasFlags && Batch.isAllRows(rows)) {
        target.addValues(call, groups, arguments, callWeights, count, groupLimit);
        continue;
      }
      long[] flags = hasFlags ? columns[keyCount + callCount + call] : Batch.ROW_NUMBERS;
      selectedGroups = Buffers.ensureLength(selectedGroups, count);
      selectedValues = Buffers.ensureLength(selectedValues, count);
      int selectedCount = 0;
      for (int i = 0; i < count; i++) {
        int row = rows[i];
        selectedGroups[selectedCount] = groups[row];
        selectedValues[selectedCount] = arguments[row];
        selectedCount += flags[row] != 0 ? 1 : 0;
      }
      target.addValues(
          call, selectedGroups, selectedValues, callWeights, selectedCount, groupLimit);
    }
  }

  void close() {
    states.close();
    if (finishedGroups != null) {
      finishedGroups.close();
    }
    if (cachedGroups != null) {
      cachedGroups.close();
    }
  }
}
