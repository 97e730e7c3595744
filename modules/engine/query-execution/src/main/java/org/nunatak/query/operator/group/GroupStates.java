package org.nunatak.query.operator.group;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.expression.Accumulator;
import org.nunatak.expression.Aggregate;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.LongStore;
import org.nunatak.query.table.RowStore;
import org.nunatak.query.table.Weights;
import org.nunatak.term.InlineIntegers;

/**
 * The aggregate values of numbered groups. Counts can spill. Other aggregates live on the heap; in
 * a partition that gets no more heap, their further input is stored and added at the end instead.
 */
final class GroupStates implements AutoCloseable {
  private static final long RESERVATION_BYTES = 32 * 1024;

  private final Execution execution;
  private final boolean canDefer;
  private final @Nullable LongStore[] counts;
  private final @Nullable Accumulator[] accumulators;

  /** For each call, rows of a group, a value and possibly a weight. */
  private final @Nullable RowStore[] deferredValues;

  private long reservedByteCount;
  private long shortArrayByteCount;
  private boolean isDeferring;

  GroupStates(
      Execution execution, List<Pattern.AggregateCall> calls, GroupPhase phase, boolean canDefer) {
    this.execution = execution;
    this.canDefer = canDefer;
    this.counts = new LongStore[calls.size()];
    this.accumulators = new Accumulator[calls.size()];
    this.deferredValues = new RowStore[calls.size()];
    for (int call = 0; call < counts.length; call++) {
      Aggregate function = calls.get(call).function();
      if (function == null) {
        counts[call] = new LongStore(execution.getMemory(), 0);
      } else {
        Accumulator accumulator = function.newAccumulator(execution.getTerms());
        if (phase == GroupPhase.MERGE) {
          accumulator.expectPartialResults();
        }
        accumulators[call] = accumulator;
      }
    }
  }

  /**
   * Adds {@code values[i]} to {@code groups[i]}, which is below {@code groupLimit}. The values of a
   * count are increments, which include the {@code weights}.
   */
  void addValues(
      int call, int[] groups, long[] values, long @Nullable [] weights, int count, int groupLimit) {
    reserveShortArrays(groupLimit);
    LongStore callCounts = counts[call];
    if (callCounts != null) {
      callCounts.ensureCapacity(groupLimit);
      countValues(callCounts, groups, values, count);
    } else if (isDeferring) {
      deferValues(call, groups, values, weights, count);
    } else {
      accumulateValues(call, groups, values, weights, count);
    }
  }

  private void accumulateValues(
      int call, int[] groups, long[] values, long @Nullable [] weights, int count) {
    Accumulator accumulator = requireNonNull(accumulators[call]);
    if (weights == null) {
      accumulator.add(groups, values, count);
    } else {
      accumulator.addWeighted(groups, values, weights, count);
    }
    reserveAccumulatorBytes();
  }

  boolean isDeferring() {
    return isDeferring;
  }

  /** Adds the groups of {@code other}, which are numbered alike and cannot defer. */
  void mergeStates(GroupStates other, int groupCount) {
    for (int call = 0; call < counts.length; call++) {
      LongStore callCounts = counts[call];
      if (callCounts == null) {
        requireNonNull(accumulators[call])
            .merge(
                requireNonNull(other.accumulators[call]), IntStream.range(0, groupCount).toArray());
        continue;
      }
      LongStore otherCounts = requireNonNull(other.counts[call]);
      callCounts.ensureCapacity(groupCount);
      otherCounts.ensureCapacity(groupCount);
      for (int group = 0; group < groupCount; group++) {
        callCounts.setValue(group, callCounts.getValue(group) + otherCounts.getValue(group));
      }
    }
  }

  long[] computeResults(int call, int groupCount, GroupPhase phase, boolean needsStoreIds) {
    LongStore callCounts = counts[call];
    if (callCounts != null) {
      callCounts.ensureCapacity(groupCount);
      long[] results = new long[groupCount];
      for (int group = 0; group < groupCount; group++) {
        long count = callCounts.getValue(group);
        results[group] = phase == GroupPhase.PARTIAL ? count : InlineIntegers.createId(count);
        if (results[group] == 0 && count != 0) {
          throw Weights.createOverflowException();
        }
      }
      return results;
    }
    Accumulator accumulator = requireNonNull(accumulators[call]);
    RowStore deferred = deferredValues[call];
    long[][] columns = new long[3][];
    for (int start = 0; deferred != null && start < deferred.getRowCount(); ) {
      int count = Math.min(Batch.MAX_ROW_COUNT, deferred.getRowCount() - start);
      deferred.readRows(start, count, columns);
      accumulateValues(
          call,
          Arrays.stream(columns[0], 0, count).mapToInt(g -> (int) g).toArray(),
          columns[1],
          columns[2],
          count);
      start += count;
    }
    if (phase == GroupPhase.MERGE) {
      LongStore rowCounts = requireNonNull(counts[counts.length - 1]);
      rowCounts.ensureCapacity(groupCount);
      for (int group = 0; group < groupCount; group++) {
        accumulator.setRowCount(group, rowCounts.getValue(group));
      }
    }
    return phase == GroupPhase.PARTIAL
        ? accumulator.getPartialResults(groupCount)
        : accumulator.getResults(groupCount, needsStoreIds);
  }

  /** The rows of a single group cause one update, since each would wait for the previous one. */
  private static void countValues(LongStore target, int[] groups, long[] values, int count) {
    if (count > 0 && Arrays.equals(groups, 0, count - 1, groups, 1, count)) {
      target.setValue(groups[0], target.getValue(groups[0]) + Buffers.sumValues(values, count));
    } else {
      target.addValues(groups, values, count);
    }
  }

  private void deferValues(
      int call, int[] groups, long[] values, long @Nullable [] weights, int count) {
    RowStore deferred = deferredValues[call];
    if (deferred == null) {
      deferred = new RowStore(execution.getMemory(), weights == null ? 2 : 3);
      deferredValues[call] = deferred;
    }
    long[][] columns = {
      Arrays.stream(groups, 0, count).asLongStream().toArray(),
      values,
      weights == null ? values : weights
    };
    deferred.appendRows(columns, Batch.ALL_ROWS, count);
  }

  /** Reserves an array for each call, and two for the table of keys. Each may be half empty. */
  private void reserveShortArrays(int groupLimit) {
    long arrayBytes =
        isDeferring
            ? LongStore.RESIDENT_BYTES
            : Math.min(LongStore.RESIDENT_BYTES, 2L * Long.BYTES * groupLimit);
    long byteCount = (counts.length + 2) * arrayBytes;
    if (byteCount > shortArrayByteCount && (canDefer || byteCount > RESERVATION_BYTES)) {
      execution.getMemory().getResidentAccount().reserveBytes(byteCount - shortArrayByteCount);
      shortArrayByteCount = byteCount;
    }
  }

  private void reserveAccumulatorBytes() {
    long byteCount = -reservedByteCount;
    for (Accumulator accumulator : accumulators) {
      byteCount += accumulator == null ? 0 : accumulator.getSizeInBytes();
    }
    if (byteCount < RESERVATION_BYTES) {
      return;
    }
    if (canDefer && !isDeferring) {
      isDeferring = !execution.getMemory().tryReserveBytes(byteCount);
      reservedByteCount += isDeferring ? 0 : byteCount;
    } else {
      execution.getMemory().reserveBytes(byteCount);
      reservedByteCount += byteCount;
    }
  }

  @Override
  public void close() {
    for (int call = 0; call < counts.length; call++) {
      LongStore callCounts = counts[call];
      if (callCounts != null) {
        callCounts.close();
      }
      RowStore deferred = deferredValues[call];
      if (deferred != null) {
        deferred.close();
      }
      accumulators[call] = null;
    }
    execution.getMemory().getResidentAccount().releaseBytes(shortArrayByteCount);
    shortArrayByteCount = 0;
    if (reservedByteCount > 0) {
      execution.getMemory().releaseBytes(reservedByteCount);
      reservedByteCount = 0;
    }
  }
}
