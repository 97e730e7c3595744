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
import org.nunatak.query.table.SlotSet;
import org.nunatak.term.InlineLiterals;

/**
 * Runs a pipeline on the distinct values of some variables of each batch, and combines its output
 * with the rows that have those values. The pipeline sees no other variable, and carries the number
 * of each value combination in the row number slot.
 */
public final class NestedStep extends Step {
  /** How the output of the pipeline is combined with the input rows. */
  public enum Kind {
    JOIN("Join"),
    OPTIONAL("Optional"),
    EXISTS("Exists"),
    NOT_EXISTS("NotExists"),
    /** Binds the result slot to whether the pipeline had output for the row. */
    MARK("Test");

    private final String label;

    Kind(String label) {
      this.label = label;
    }
  }

  private static final int MIN_UNGROUPED_ROW_COUNT = 128;
  private static final int UNGROUPED_BATCH_COUNT = 7;
  private static final double MAX_USEFUL_GROUP_SHARE = 0.9;

  private final Kind kind;
  private final Pipeline pipeline;
  private final int[] passedSlots;
  private final SlotSet outputSlots;
  private final int[] checkedSlots;
  private final boolean isPerRow;

  /** A lookup groups its input itself, if it needs to. */
  private final boolean isOneLookup;

  /** Whether each step of the pipeline maps a row to rows with the same row number. */
  private final boolean isRowWise;

  /**
   * Creates a step.
   *
   * @param outputSlots the variables that the pipeline may bind or, for MARK, the result slot
   * @param checkedSlots the variables that both the input and the pipeline may bind, but which are
   *     not passed
   * @param isPerRow whether the pipeline must get one value combination at a time
   */
  public NestedStep(
      Kind kind,
      Pipeline pipeline,
      SlotSet passedSlots,
      SlotSet outputSlots,
      SlotSet checkedSlots,
      boolean isPerRow) {
    this.kind = kind;
    this.pipeline = pipeline;
    this.passedSlots = passedSlots.toArray();
    this.outputSlots = outputSlots;
    this.checkedSlots = checkedSlots.toArray();
    this.isPerRow = isPerRow;
    this.isRowWise =
        pipeline.steps().stream()
            .allMatch(step ->
                step instanceof LookupStep
                    || step instanceof HashJoinStep
                    || step instanceof FilterStep
                    || step instanceof ExtendStep);
    this.isOneLookup =
        pipeline.steps().size() == 1
            && pipeline.steps().getFirst() instanceof LookupStep lookup
            && lookup.getQuad().scope().certain().intersects(passedSlots);
  }

  /** Returns the variables that the pipeline sees. */
  public SlotSet getPassedSlots() {
    return SlotSet.of(passedSlots);
  }

  private boolean isJoin() {
    return kind == Kind.JOIN || kind == Kind.OPTIONAL;
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    SlotSet innerSlots = isJoin() ? demand.slots().intersect(outputSlots) : SlotSet.EMPTY;
    if (isJoin() && isRowWise && demand.slots().contains(Batch.WEIGHT_SLOT)) {
      innerSlots = innerSlots.add(Batch.WEIGHT_SLOT);
    }
    pipeline.applyDemand(
        Demand.of(
            innerSlots.add(checkedSlots).add(Batch.ROW_NUMBER_SLOT),
            !isJoin() || demand.ignoresDuplicates()));
    return new Demand(
        demand.slots().add(passedSlots).add(checkedSlots),
        demand.ignoresDuplicates(),
        passedSlots.length == 1 ? passedSlots[0] : Demand.NO_SLOT,
        true);
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return kind.label + " on " + formatOperands(passedSlots, formatOperand);
  }

  @Override
  public List<Pipeline> getChildren() {
    return List.of(pipeline);
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    return new NestedOperator(driver, next);
  }

  private final class NestedOperator implements Operator {
    private final PipelineDriver driver;
    private final BatchWriter writer;
    private final PairWriter pairs;
    private final Operator chain;
    private final KeyGroups groups = new KeyGroups();
    private final long[][] keyColumns = new long[passedSlots.length][];
    private final Batch keys;
    private Batch input;

    /** For each group, 1 if it has a match and otherwise 0. */
    private byte[] matchFlags = new byte[0];

    private int[] selectedRows = Buffers.NO_INTS;
    private int unmatchedGroupCount;

    /**
     * The batches that are still to be passed as they are, because a recent one had few repeats.
     */
    private int ungroupedBatchCount;

    private boolean needsMoreRows;

    NestedOperator(PipelineDriver driver, Operator next) {
      this.driver = driver;
      this.writer = new BatchWriter(driver, getLiveSlots(), next);
      this.pairs = new PairWriter(writer);
      this.keys = driver.getExecution().createBatch();
      this.input = keys;
      this.chain =
          isRowWise && !isJoin()
              ? driver.createTestChain(
                  pipeline, this::markGroups, rowNumber -> matchFlags[(int) rowNumber - 1] != 0)
              : driver.createNestedChain(pipeline, isJoin() ? this::joinRows : this::markGroups);
    }

    @Override
    public boolean pushBatch(Batch batch) {
      input = batch;
      needsMoreRows = true;
      int groupCount = collectKeys();
      if (isPerRow) {
        for (int group = 0; group < groupCount && needsMoreRows; group++) {
          chain.pushBatch(keys.selectRows(new int[] {group}, 1));
        }
      } else {
        chain.pushBatch(keys);
      }
      return needsMoreRows
          && switch (kind) {
            case JOIN -> writer.flushRows();
            case EXISTS -> pushGroups(true);
            case OPTIONAL, NOT_EXISTS -> pushGroups(false);
            case MARK -> pushMarks();
          };
    }

    private int collectKeys() {
      int rowCount = input.getRowCount();
      input.getColumns(passedSlots, keyColumns);
      if (rowCount >= MIN_UNGROUPED_ROW_COUNT
          && !isPerRow
          && (isOneLookup || ungroupedBatchCount > 0)) {
        ungroupedBatchCount--;
        groups.separateRows(rowCount);
      } else {
        groups.groupRows(keyColumns, rowCount);
        ungroupedBatchCount =
            rowCount >= MIN_UNGROUPED_ROW_COUNT
                    && groups.getGroupCount() > rowCount * MAX_USEFUL_GROUP_SHARE
                ? UNGROUPED_BATCH_COUNT
                : 0;
      }
      int groupCount = groups.getGroupCount();
      for (int i = 0; i < passedSlots.length; i++) {
        long[] column = Buffers.ensureLength(keys.findColumn(passedSlots[i]), groupCount);
        Buffers.gatherValues(keyColumns[i], groups.getFirstRows(), groupCount, column, 0);
        keys.setColumn(passedSlots[i], column);
      }
      keys.setColumn(Batch.ROW_NUMBER_SLOT, Batch.ROW_NUMBERS);
      keys.setRowCount(groupCount);
      if (matchFlags.length < groupCount) {
        matchFlags = new byte[groupCount];
      } else {
        Arrays.fill(matchFlags, 0, groupCount, (byte) 0);
      }
      unmatchedGroupCount = groupCount;
      return groupCount;
    }

    private boolean markGroups(Batch results) {
      long[] rowNumbers = results.getColumn(Batch.ROW_NUMBER_SLOT);
      byte[] flags = matchFlags;
      int newCount = 0;
      for (int row = 0, rowCount = results.getRowCount(); row < rowCount; row++) {
        int group = (int) rowNumbers[row] - 1;
        newCount += 1 - flags[group];
        flags[group] = 1;
      }
      unmatchedGroupCount -= newCount;
      return unmatchedGroupCount > 0 && !isPerRow;
    }

    /** Joins each result with the one row of its group. */
    private boolean joinSingleRows(Batch results) {
      int count = results.getRowCount();
      long[] rowNumbers = results.getColumn(Batch.ROW_NUMBER_SLOT);
      int[] sortedRows = groups.getSortedRows();
      selectedRows = Buffers.ensureLength(selectedRows, count);
      int[] inputRows = selectedRows;
      for (int row = 0; row < count; row++) {
        inputRows[row] = sortedRows[(int) rowNumbers[row] - 1];
      }
      return writer.appendRows(input, inputRows, results, Batch.ALL_ROWS, count);
    }

    private boolean joinRows(Batch results) {
      markGroups(results);
      if (groups.isDistinct() && checkedSlots.length == 0) {
        needsMoreRows = needsMoreRows && joinSingleRows(results);
        return needsMoreRows;
      }
      long[] rowNumbers = results.getColumn(Batch.ROW_NUMBER_SLOT);
      int[] sortedRows = groups.getSortedRows();
      for (int row = 0; row < results.getRowCount() && needsMoreRows; row++) {
        int group = (int) rowNumbers[row] - 1;
        int start = groups.getGroupStart(group);
        int end = groups.getGroupEnd(group);
        if (checkedSlots.length > 0) {
          driver.getWorker().addWork(end - start);
        }
        for (int i = start; i < end && needsMoreRows; i++) {
          if (isCompatible(sortedRows[i], results, row)) {
            needsMoreRows = pairs.addPair(input, sortedRows[i], results, row);
          }
        }
      }
      needsMoreRows = needsMoreRows && pairs.appendPairs(input, results);
      return needsMoreRows;
    }

    private boolean isCompatible(int inputRow, Batch results, int row) {
      for (int slot : checkedSlots) {
        if (!Batch.areCompatible(input.getColumn(slot)[inputRow], results.getColumn(slot)[row])) {
          return false;
        }
      }
      return true;
    }

    private boolean pushGroups(boolean selectsMatched) {
      int groupCount = groups.getGroupCount();
      if (unmatchedGroupCount == 0 || unmatchedGroupCount == groupCount) {
        return (unmatchedGroupCount == 0) == selectsMatched
            ? writer.pushRows(input, Batch.ALL_ROWS, input.getRowCount())
            : writer.flushRows();
      }
      selectedRows = Buffers.ensureLength(selectedRows, input.getRowCount());
      int[] sortedRows = groups.getSortedRows();
      int count = 0;
      if (groups.isDistinct()) {
        int[] rows = selectedRows;
        byte[] flags = matchFlags;
        int rejectedFlag = selectsMatched ? 0 : 1;
        for (int group = 0; group < groupCount; group++) {
          rows[count] = sortedRows[group];
          count += flags[group] ^ rejectedFlag;
        }
        return writer.pushRows(input, rows, count);
      }
      for (int group = 0; group < groups.getGroupCount(); group++) {
        if ((matchFlags[group] != 0) == selectsMatched) {
          for (int i = groups.getGroupStart(group); i < groups.getGroupEnd(group); i++) {
            selectedRows[count++] = sortedRows[i];
          }
        }
      }
      return writer.pushRows(input, selectedRows, count);
    }

    private boolean pushMarks() {
      long[] marks = new long[input.getRowCount()];
      for (int group = 0; group < groups.getGroupCount(); group++) {
        for (int i = groups.getGroupStart(group); i < groups.getGroupEnd(group); i++) {
          marks[groups.getSortedRows()[i]] = InlineLiterals.fromBoolean(matchFlags[group] != 0);
        }
      }
      Batch results = driver.getExecution().createBatch();
      results.setColumn(outputSlots.toArray()[0], marks);
      return writer.pushRows(input, Batch.ALL_ROWS, results, Batch.ALL_ROWS, marks.length);
    }
  }
}
