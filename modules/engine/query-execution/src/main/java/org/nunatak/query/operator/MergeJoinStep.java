package org.nunatak.query.operator;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.PairWriter;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.KeyGroups;
import org.nunatak.query.table.OffsetIndex;

/**
 * Joins rows that arrive in the order of a key with a pipeline that starts with a {@link
 * SpanScanStep} in the same order. The pipeline runs for the keys that each batch spans, so the
 * join needs no table. Both sides bind the key in every row.
 */
public final class MergeJoinStep extends Step {
  private static final int MAX_LINEAR_SEARCH_LENGTH = 8;

  private final Pipeline pipeline;
  private final int keySlot;
  private final int[] tableSlots;
  private final boolean stopsAtFirstMatch;

  /** The first of {@code tableSlots}, which the finished {@code pipeline} binds, is the key. */
  MergeJoinStep(Pipeline pipeline, int[] tableSlots, boolean stopsAtFirstMatch) {
    this.pipeline = pipeline;
    this.keySlot = tableSlots[0];
    this.tableSlots = tableSlots;
    this.stopsAtFirstMatch = stopsAtFirstMatch;
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    return Demand.of(demand.slots().add(keySlot), demand.ignoresDuplicates());
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return "MergeJoin on " + formatOperand.apply(keySlot);
  }

  @Override
  public List<Pipeline> getChildren() {
    return List.of(pipeline);
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    return new Merger(driver, next);
  }

  private final class Merger implements Operator {
    private final BatchWriter writer;
    private final PairWriter pairs;
    private final Operator table;
    private final Batch span;
    private final Batch matches;
    private final KeyGroups groups = new KeyGroups();
    private final OffsetIndex index = new OffsetIndex();
    private Batch input;

    /** The distinct keys of the input, in ascending order. */
    private long[] keys = Buffers.NO_LONGS;

    private int[] matchCounts = Buffers.NO_INTS;
    private int[] inputRows = Buffers.NO_INTS;
    private int[] matchedRows = Buffers.NO_INTS;

    Merger(PipelineDriver driver, Operator next) {
      writer = new BatchWriter(driver, getLiveSlots(), next);
      pairs = new PairWriter(writer);
      span = driver.getExecution().createBatch();
      span.setColumn(keySlot, new long[2]);
      span.setRowCount(2);
      input = span;
      matches = driver.getExecution().createBatch();
      table = driver.createIndependentChain(pipeline, this::joinTableRows);
    }

    @Override
    public boolean pushBatch(Batch batch) {
      input = batch;
      long[] column = batch.getColumn(keySlot);
      groups.groupRows(new long[][] {column}, batch.getRowCount());
      int keyCount = groups.getGroupCount();
      keys = Buffers.ensureLength(keys, keyCount);
      Buffers.gatherValues(column, groups.getFirstRows(), keyCount, keys, 0);
      if (stopsAtFirstMatch) {
        matchCounts = Buffers.ensureLength(matchCounts, keyCount);
        Arrays.fill(matchCounts, 0, keyCount, 0);
      }
      span.getColumn(keySlot)[0] = keys[0];
      span.getColumn(keySlot)[1] = keys[keyCount - 1];
      return table.pushBatch(span) && writer.flushRows();
    }

    private boolean joinTableRows(Batch tableRows) {
      for (int column = 1; column < tableSlots.length; column++) {
        matches.setColumn(tableSlots[column], tableRows.findColumn(tableSlots[column]));
      }
      long[] tableKeys = tableRows.getColumn(keySlot);
      if (groups.isDistinct() && !stopsAtFirstMatch) {
        return joinDistinctKeys(tableKeys, tableRows.getRowCount());
      }
      if (!stopsAtFirstMatch
          && Batch.isAllRows(groups.getSortedRows())
          && OffsetIndex.acceptsKeys(tableKeys, 0, tableRows.getRowCount())) {
        return joinDistinctTableKeys(tableKeys, tableRows.getRowCount());
      }
      int group = 0;
      for (int row = 0; row < tableRows.getRowCount(); row++) {
        group = findCeiling(tableKeys[row], group);
        if (keys[group] == tableKeys[row]
            && (!stopsAtFirstMatch || matchCounts[group]++ == 0)
            && !pairs.addGroup(input, groups, group, matches, row)) {
          return false;
        }
      }
      return pairs.appendPairs(input, matches);
    }

    /** Each row of the sorted input has at most one table row. */
    private boolean joinDistinctTableKeys(long[] tableKeys, int rowCount) {
      int start = groups.getGroupStart(findCeiling(tableKeys[0], 0));
      int end = groups.getGroupEnd(findCeiling(tableKeys[rowCount - 1], 0));
      inputRows = Buffers.ensureLength(inputRows, end - start);
      matchedRows = Buffers.ensureLength(matchedRows, end - start);
      int count =
          index.matchRows(
              tableKeys, 0, rowCount, input.getColumn(keySlot), start, end, matchedRows, inputRows);
      return writer.appendRows(input, inputRows, matches, matchedRows, count);
    }

    /** Each table row has at most one input row. In a star, most have the next one. */
    private boolean joinDistinctKeys(long[] tableKeys, int rowCount) {
      int[] rowsByGroup = groups.getFirstRows();
      int group = rowCount == 0 ? 0 : findCeiling(tableKeys[0], 0);
      inputRows = Buffers.ensureLength(inputRows, rowCount);
      if (group + rowCount <= groups.getGroupCount()
          && Arrays.equals(keys, group, group + rowCount, tableKeys, 0, rowCount)) {
        System.arraycopy(rowsByGroup, group, inputRows, 0, rowCount);
        boolean isIdentity = Arrays.equals(inputRows, 0, rowCount, Batch.ALL_ROWS, 0, rowCount);
        return writer.appendRows(
            input, isIdentity ? Batch.ALL_ROWS : inputRows, matches, Batch.ALL_ROWS, rowCount);
      }
      matchedRows = Buffers.ensureLength(matchedRows, rowCount);
      if (Batch.isAllRows(rowsByGroup)
          && OffsetIndex.acceptsKeys(keys, 0, groups.getGroupCount())) {
        int matchCount =
            index.matchRows(
                keys, 0, groups.getGroupCount(), tableKeys, 0, rowCount, inputRows, matchedRows);
        return writer.appendRows(input, inputRows, matches, matchedRows, matchCount);
      }
      int count = 0;
      for (int row = 0; row < rowCount; row++) {
        group = findCeiling(tableKeys[row], group);
        inputRows[count] = rowsByGroup[group];
        matchedRows[count] = row;
        count += keys[group] == tableKeys[row] ? 1 : 0;
      }
      return writer.appendRows(input, inputRows, matches, matchedRows, count);
    }

    /**
     * Returns the index of the first key from {@code key} on, which is usually near {@code hint}.
     */
    private int findCeiling(long key, int hint) {
      int keyCount = groups.getGroupCount();
      if (key > keys[Math.min(hint + MAX_LINEAR_SEARCH_LENGTH, keyCount - 1)]
          || (hint > 0 && key <= keys[hint - 1])) {
        int position = Arrays.binarySearch(keys, 0, keyCount, key);
        return position >= 0 ? position : -position - 1;
      }
      int position = hint;
      while (keys[position] < key) {
        position++;
      }
      return position;
    }
  }
}
