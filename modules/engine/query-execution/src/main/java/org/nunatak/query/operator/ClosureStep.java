package org.nunatak.query.operator;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.PairWriter;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.SearchMonitor;
import org.nunatak.query.execution.SearchMonitor.PlannedSearch;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.RowStore;
import org.nunatak.query.table.SlotSet;

/** Joins rows with a property path under {@code *}, {@code +} or {@code ?}. */
public final class ClosureStep extends Step {

  private final Pattern.Closure closure;
  private final Pipeline forwardEdges;
  private final Pipeline backwardEdges;
  private final @Nullable Pipeline startNodes;
  private final boolean prefersForward;
  private final @Nullable PlannedSearch plannedSearch;

  /** {@code startNodes} binds the start in rows that bind neither end, if there can be any. */
  public ClosureStep(
      Pattern.Closure closure,
      Pipeline forwardEdges,
      Pipeline backwardEdges,
      @Nullable Pipeline startNodes,
      boolean prefersForward,
      @Nullable PlannedSearch plannedSearch) {
    this.plannedSearch = plannedSearch;
    this.closure = closure;
    this.forwardEdges = forwardEdges;
    this.backwardEdges = backwardEdges;
    this.startNodes = startNodes;
    this.prefersForward = prefersForward;
  }

  /** Returns null if the input is expected to bind both ends, or the path has at most one edge. */
  public @Nullable PlannedSearch getPlannedSearch() {
    return plannedSearch;
  }

  boolean allowsRepetition() {
    return closure.allowsRepetition();
  }

  /** A direction of the search, from one end of the path to the other. */
  record Direction(Pipeline edges, int sourceOperand, int reachedOperand) {}

  Direction getDirection(boolean isPreferred) {
    return isPreferred == prefersForward
        ? new Direction(forwardEdges, closure.start(), closure.end())
        : new Direction(backwardEdges, closure.end(), closure.start());
  }

  /** Returns the variables that every output row binds. */
  public SlotSet getEndSlots() {
    return SlotSet.of(closure.start(), closure.end());
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    forwardEdges.applyDemand(Demand.of(SlotSet.of(Batch.ROW_NUMBER_SLOT, closure.toSlot()), true));
    backwardEdges.applyDemand(
        Demand.of(SlotSet.of(Batch.ROW_NUMBER_SLOT, closure.fromSlot()), true));
    Demand inputDemand =
        Demand.of(demand.slots().union(closure.scope().certain()), demand.ignoresDuplicates());
    if (startNodes != null) {
      startNodes.applyDemand(inputDemand);
    }
    return inputDemand;
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    String modifier = !closure.allowsRepetition() ? "?" : closure.allowsZeroLength() ? "*" : "+";
    return "Path%s from %s to %s"
        .formatted(
            modifier, formatOperand.apply(closure.start()), formatOperand.apply(closure.end()));
  }

  @Override
  public List<Pipeline> getChildren() {
    return List.of(prefersForward ? forwardEdges : backwardEdges);
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    return new ClosureOperator(driver, new BatchWriter(driver, getLiveSlots(), next));
  }

  private final class ClosureOperator implements Operator, BoundMasks.MaskConsumer {
    private final PipelineDriver driver;
    private final BatchWriter writer;
    private final int[] ends = {closure.start(), closure.end()};
    private final @Nullable FrontierSearch[] searches = new FrontierSearch[2];

    ClosureOperator(PipelineDriver driver, BatchWriter writer) {
      this.driver = driver;
      this.writer = writer;
    }

    @Override
    public boolean pushBatch(Batch batch) {
      return BoundMasks.splitBatch(batch, ends, this);
    }

    @Override
    public boolean acceptRows(int boundMask, Batch batch) {
      boolean hasStart = (boundMask & 1) != 0 || Operands.isConstant(closure.start());
      boolean hasEnd = (boundMask & 2) != 0 || Operands.isConstant(closure.end());
      if (hasStart && hasEnd) {
        return testPairs(batch);
      }
      if (hasStart || hasEnd) {
        return enumerateEnds(batch, hasStart);
      }
      return driver.createNestedChain(requireNonNull(startNodes), this).pushBatch(batch);
    }

    private boolean enumerateEnds(Batch batch, boolean isForward) {
      FrontierSearch search = startSearch(batch, isForward);
      RowStore reached = search.getVisited().getRows();
      PairWriter pairs = new PairWriter(writer);
      Batch targets = driver.getExecution().createBatch();
      long[][] columns = new long[2][];
      int writtenCount = 0;
      boolean withholdsRows = false;
      while (writtenCount < reached.getRowCount() || !search.isExhausted()) {
        int count = Math.min(Batch.MAX_ROW_COUNT, reached.getRowCount() - writtenCount);
        if ((withholdsRows || count < writer.getFlushRowCount()) && !search.isExhausted()) {
          withholdsRows = expandSearch(search);
          continue;
        }
        reached.readRows(writtenCount, count, columns);
        writtenCount += count;
        targets.setColumn(ends[isForward ? 1 : 0], columns[1]);
        for (int row = 0; row < count; row++) {
          if (!pairs.addGroup(
              batch, search.getSources(), (int) columns[0][row] - 1, targets, row)) {
            return false;
          }
        }
        if (!pairs.appendPairs(batch, targets)) {
          return false;
        }
      }
      return writer.flushRows();
    }

    /** Returns the result of {@link SearchMonitor#recordEdges}. */
    private boolean expandSearch(FrontierSearch search) {
      long previousWork = search.getWork();
      search.expandFrontier();
      return plannedSearch != null
          && !search.isExhausted()
          && driver
              .getExecution()
              .getSearchMonitor()
              .recordEdges(plannedSearch, search.getWork() - previousWork);
    }

    private boolean testPairs(Batch batch) {
      return new ConnectionSearch(driver.getWorker(), batch, writer, closure.allowsRepetition())
          .pushConnectedRows(
              startSearch(batch, prefersForward),
              getNodes(batch, prefersForward),
              () -> startSearch(batch, !prefersForward),
              getNodes(batch, !prefersForward));
    }

    private FrontierSearch startSearch(Batch batch, boolean isForward) {
      int index = isForward ? 0 : 1;
      FrontierSearch search = searches[index];
      if (search == null) {
        search =
            new FrontierSearch(
                driver, closure, isForward ? forwardEdges : backwardEdges, isForward);
        searches[index] = search;
      }
      search.startSearch(batch, getNodes(batch, isForward));
      return search;
    }

    private long[] getNodes(Batch batch, boolean isStart) {
      int operand = ends[isStart ? 0 : 1];
      if (Operands.isVariable(operand)) {
        return batch.getColumn(operand);
      }
      long[] nodes = new long[batch.getRowCount()];
      Arrays.fill(nodes, driver.getBindings().getConstant(operand));
      return nodes;
    }
  }
}
