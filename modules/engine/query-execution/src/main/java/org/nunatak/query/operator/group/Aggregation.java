package org.nunatak.query.operator.group;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.PipelineRun;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.operator.ResultEmitter;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.DistinctRows;
import org.nunatak.query.table.HashPartitioner;
import org.nunatak.query.table.PartitionBuffers;
import org.nunatak.query.table.RowStore;
import org.nunatak.query.table.RowTable;

/**
 * The shared state of one grouping. The first groups are numbered in one table, and each thread
 * aggregates them privately. Once that table is full, further groups go to hash partitions, which
 * all threads share, so that many groups need no merge at the end.
 */
final class Aggregation implements AutoCloseable {
  private static final int MAX_COMMON_GROUP_COUNT = 2048;
  private static final int COMMON_HASH_BITS = 16;

  /** Every thread has the states of a common group, and those cannot spill. */
  private static final int QUERY_BYTES_PER_COMMON_GROUP = 16 << 10;

  private static final int QUERY_BYTES_PER_FINISHED_STATE = 1 << 10;

  record Partitions(RowTable[] tables, GroupStates[] states, PartitionBuffers buffers) {}

  final Execution execution;
  final int[] keySlots;
  final GroupPhase phase;
  final List<Pattern.AggregateCall> calls;

  /** For each DISTINCT aggregate, the combinations of keys and arguments that were seen. */
  final @Nullable DistinctRows[] seenArguments;

  /** Guarded by this object until {@link #partitions} is set, and read-only after that. */
  final RowTable commonGroups;

  /** Whether all calls are counts, so that a row can be added to one of them alone. */
  final boolean hasOnlyCounts;

  private final boolean hasDistinctCalls;

  /** Whether the last column of an input row is its weight. */
  final boolean hasWeights;

  /** Whether {@link Batch#getSortedSlot} holds among all input batches. */
  final boolean readsOneScan;

  private final IntPredicate needsStoreIds;

  private final int commonGroupLimit;
  private final List<ThreadAggregator> aggregators = new ArrayList<>(1);
  private long[] commonHashBits = Buffers.NO_LONGS;
  private volatile @Nullable Partitions partitions;

  Aggregation(
      Execution execution,
      int[] keySlots,
      List<Pattern.AggregateCall> calls,
      GroupPhase phase,
      IntPredicate needsStoreIds,
      boolean readsOneScan) {
    this.phase = phase;
    this.needsStoreIds = needsStoreIds;
    this.readsOneScan = readsOneScan;
    this.hasDistinctCalls = Iterables.any(calls, Pattern.AggregateCall::isDistinct);
    this.hasWeights =
        phase != GroupPhase.MERGE && Iterables.any(calls, Pattern.AggregateCall::sumsAllRows);
    this.execution = execution;
    this.keySlots = keySlots;
    this.calls = calls;
    this.commonGroupLimit =
        Math.clamp(
            execution.getMemory().getHeapByteLimit() / QUERY_BYTES_PER_COMMON_GROUP,
            1,
            MAX_COMMON_GROUP_COUNT);
    this.hasOnlyCounts = Iterables.all(calls, call -> call.function() == null);
    this.commonGroups = new RowTable(execution.getMemory(), keySlots.length);
    this.seenArguments = new DistinctRows[calls.size()];
    for (int i = 0; i < seenArguments.length; i++) {
      if (calls.get(i).isDistinct()) {
        int width = keySlots.length + calls.get(i).argumentSlots().length;
        seenArguments[i] = new DistinctRows(execution.getMemory(), width);
      }
    }
  }

  /** Returns the terminal of one thread. */
  synchronized ThreadAggregator createAggregator(Worker worker) {
    aggregators.add(new ThreadAggregator(this, worker));
    return aggregators.getLast();
  }

  /**
   * Returns the columns of an input row: the keys, each call's argument and, if needed, each call's
   * flag and the weight.
   */
  int getInputWidth() {
    boolean hasFlags = !hasOnlyCounts && hasDistinctCalls;
    return keySlots.length + (hasFlags ? 2 : 1) * calls.size() + (hasWeights ? 1 : 0);
  }

  /**
   * Returns whether a thread may compute up to {@code groupCount} groups alone, in states that
   * cannot spill.
   */
  boolean canFinishGroups(int groupCount) {
    return !hasDistinctCalls
        && (hasOnlyCounts
            || (long) groupCount
                    * calls.size()
                    * execution.getParallelism()
                    * QUERY_BYTES_PER_FINISHED_STATE
                <= execution.getMemory().getHeapByteLimit());
  }

  @Nullable Partitions findPartitions() {
    return partitions;
  }

  /**
   * Stores the common group of each of {@code rows[0..count)} in {@code groups}, indexed by row, or
   * {@link RowTable#ABSENT} if it belongs in a partition.
   */
  synchronized void assignCommonGroups(
      long[][] keys, long[] hashes, int[] rows, int count, int[] groups) {
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      if (partitions != null) {
        groups[row] = commonGroups.findRow(keys, row, hashes[row]);
        continue;
      }
      commonGroups.reserveRows(1);
      groups[row] = commonGroups.insertRow(keys, row, hashes[row]);
      if (commonGroups.getRowCount() == commonGroupLimit) {
        partitions = createPartitions();
      }
    }
  }

  /** Returns false if no common group has {@code hash}. Requires {@link #partitions}. */
  boolean mayBeCommon(long hash) {
    return (commonHashBits[(int) (hash >>> -COMMON_HASH_BITS) >>> 6]
                >>> (hash >>> -COMMON_HASH_BITS)
            & 1)
        != 0;
  }

  /** Most rows of many groups are not common, and a probe of the table mispredicts its branches. */
  private void markCommonHashes() {
    long[][] keys = new long[keySlots.length][];
    commonGroups.getRows().readRows(0, commonGroupLimit, keys);
    commonHashBits = new long[(1 << COMMON_HASH_BITS) / Long.SIZE];
    for (long hash : RowTable.hashRows(keys, commonGroupLimit, Buffers.NO_LONGS)) {
      int bit = (int) (hash >>> -COMMON_HASH_BITS);
      commonHashBits[bit >>> 6] |= 1L << bit;
    }
  }

  private Partitions createPartitions() {
    markCommonHashes();
    RowTable[] tables = new RowTable[HashPartitioner.PARTITION_COUNT];
    GroupStates[] states = new GroupStates[tables.length];
    Arrays.setAll(tables, _ -> new RowTable(execution.getMemory(), keySlots.length));
    Arrays.setAll(states, _ -> new GroupStates(execution, calls, phase, true));
    return new Partitions(
        tables, states, new PartitionBuffers(execution.getMemory(), getInputWidth()));
  }

  /**
   * Applies {@code action} to each partition number, with an aggregator that no other thread is
   * using.
   */
  private void flushPartitions(Worker worker, ObjIntConsumer<ThreadAggregator> action) {
    Queue<ThreadAggregator> idleAggregators = new ConcurrentLinkedQueue<>(aggregators);
    PipelineRun.runTasks(
        worker,
        HashPartitioner.PARTITION_COUNT,
        (partition, helper) -> {
          ThreadAggregator aggregator =
              Objects.requireNonNullElseGet(idleAggregators.poll(), () -> createAggregator(helper));
          action.accept(aggregator, partition);
          idleAggregators.add(aggregator);
        });
  }

  boolean emitGroups(Worker worker, ResultEmitter emitter) {
    for (int index = 0; index < seenArguments.length && hasOnlyCounts; index++) {
      int call = index;
      DistinctRows seen = seenArguments[call];
      if (seen != null && seen.isPartitioned()) {
        flushPartitions(
            worker, (aggregator, partition) -> aggregator.flushArguments(call, partition));
      }
    }
    if (partitions != null) {
      flushPartitions(worker, ThreadAggregator::flushGroups);
    }
    GroupStates commonStates = aggregators.getFirst().getStates();
    // The partial result of no rows would be unbound, which stands for an error.
    if (phase == GroupPhase.PARTIAL && aggregators.stream().noneMatch(ThreadAggregator::hasRows)) {
      return true;
    }
    int commonCount = keySlots.length == 0 ? 1 : commonGroups.getRowCount();
    for (ThreadAggregator aggregator : aggregators.subList(1, aggregators.size())) {
      commonStates.mergeStates(aggregator.getStates(), commonCount);
    }
    int[] resultSlots = getResultSlots();
    boolean needsMoreRows =
        emitTable(
            commonGroups.getRows(),
            commonCount,
            resultSlots,
            computeResults(commonStates, commonCount),
            emitter);
    for (ThreadAggregator aggregator : aggregators) {
      RowStore groups = aggregator.findFinishedGroups();
      needsMoreRows =
          needsMoreRows
              && (groups == null
                  || emitTable(groups, groups.getRowCount(), resultSlots, new long[0][], emitter));
    }
    Partitions current = partitions;
    // Counts need no computation, and deferred values return to the heap one partition at a time.
    int waveSize =
        current == null
                || calls.stream().allMatch(call -> call.function() == null)
                || Arrays.stream(current.states()).anyMatch(GroupStates::isDeferring)
            ? 1
            : HashPartitioner.PARTITION_COUNT;
    for (int next = 0;
        current != null && next < current.tables().length && needsMoreRows;
        next += waveSize) {
      int first = next;
      long[][][] results = new long[waveSize][][];
      PipelineRun.runTasks(
          worker,
          waveSize,
          (index, helper) -> {
            int groupCount = current.tables()[first + index].getRowCount();
            results[index] = computeResults(current.states()[first + index], groupCount);
            current.states()[first + index].close();
            helper.addWork(groupCount);
          });
      for (int index = 0; index < waveSize && needsMoreRows; index++) {
        RowTable table = current.tables()[first + index];
        needsMoreRows =
            emitTable(table.getRows(), table.getRowCount(), resultSlots, results[index], emitter);
        table.close();
      }
    }
    return needsMoreRows && emitter.flushRows();
  }

  private int[] getResultSlots() {
    boolean omitsRowCount =
        phase == GroupPhase.MERGE
            && !calls.isEmpty()
            && calls.getLast().resultSlot() == Batch.WEIGHT_SLOT;
    int[] resultSlots = new int[calls.size() - (omitsRowCount ? 1 : 0)];
    Arrays.setAll(resultSlots, call -> calls.get(call).resultSlot());
    return resultSlots;
  }

  long[][] computeResults(GroupStates states, int groupCount) {
    int[] resultSlots = getResultSlots();
    long[][] results = new long[resultSlots.length][];
    Arrays.setAll(
        results,
        call ->
            states.computeResults(call, groupCount, phase, needsStoreIds.test(resultSlots[call])));
    return results;
  }

  /** Emits the rows of {@code table}, whose remaining columns are {@code results}. */
  private boolean emitTable(
      RowStore table, int groupCount, int[] resultSlots, long[][] results, ResultEmitter emitter) {
    int[] slots = Ints.concat(keySlots, resultSlots);
    long[][] columns = new long[slots.length][];
    int rowLimit = Batch.getRowLimit(slots.length);
    for (int start = 0; start < groupCount; start += rowLimit) {
      int count = Math.min(rowLimit, groupCount - start);
      table.readRows(start, count, columns);
      for (int i = 0; i < results.length; i++) {
        columns[keySlots.length + i] =
            start == 0 && count == groupCount
                ? results[i]
                : Arrays.copyOfRange(results[i], start, start + count);
      }
      if (!emitter.appendRows(slots, columns, count)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void close() {
    commonGroups.close();
    aggregators.forEach(ThreadAggregator::close);
    Partitions current = partitions;
    if (current != null) {
      Arrays.stream(current.states()).forEach(GroupStates::close);
    }
    for (DistinctRows rows : seenArguments) {
      if (rows != null) {
        rows.close();
      }
    }
  }
}
