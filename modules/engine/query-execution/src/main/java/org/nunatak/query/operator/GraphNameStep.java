package org.nunatak.query.operator;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.nunatak.query.access.GraphSet;
import org.nunatak.query.access.Prefixes;
import org.nunatak.query.access.RowReader;
import org.nunatak.query.access.RunFilter;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.PairWriter;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.Step;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.Buffers;
import org.nunatak.query.table.SlotSet;
import org.nunatak.storage.key.IndexOrder;

/** Joins rows with the names of the dataset's named graphs. */
public final class GraphNameStep extends Step {
  private static final int PAGE_ROW_COUNT = 256;
  private static final RunFilter FIRST_OF_EACH_GRAPH = new RunFilter(1, GraphSet.of(null, true));

  private final int operand;

  public GraphNameStep(int operand) {
    this.operand = operand;
  }

  @Override
  protected Demand propagateDemand(Demand demand) {
    return demand.addSlots(SlotSet.of(operand));
  }

  @Override
  public String describeStep(IntFunction<String> formatOperand) {
    return "Graph " + formatOperand.apply(operand);
  }

  @Override
  protected Operator createOperator(PipelineDriver driver, Operator next) {
    BatchWriter writer = new BatchWriter(driver, getLiveSlots(), next);
    RowReader reader = driver.getBindings().source().openReader(IndexOrder.GSPO);
    reader.setRunFilter(FIRST_OF_EACH_GRAPH);
    return input ->
        BoundMasks.splitBatch(
            input,
            new int[] {operand},
            (boundMask, batch) ->
                (boundMask == 0 && Operands.isVariable(operand))
                    ? enumerateGraphs(driver, reader, batch, writer)
                    : testGraphs(driver, reader, batch, writer));
  }

  private boolean testGraphs(
      PipelineDriver driver, RowReader reader, Batch batch, BatchWriter writer) {
    GraphSet graphs = driver.getBindings().namedGraphs();
    Map<Long, Boolean> results = new HashMap<>();
    IntPredicate isInGraph =
        row ->
            results.computeIfAbsent(
                Operands.isVariable(operand)
                    ? batch.getColumn(operand)[row]
                    : driver.getBindings().getConstant(operand),
                id ->
                    graphs.graphIds() != null
                        ? graphs.containsGraph(id)
                        : readGraphs(driver, reader, id, id + 1, 1).length > 0);
    int[] rows = IntStream.range(0, batch.getRowCount()).filter(isInGraph).toArray();
    return writer.pushRows(batch, rows, rows.length);
  }

  private boolean enumerateGraphs(
      PipelineDriver driver, RowReader reader, Batch batch, BatchWriter writer) {
    long[] listedIds = driver.getBindings().namedGraphs().graphIds();
    Batch names = driver.getExecution().createBatch();
    PairWriter pairs = new PairWriter(writer);
    long[] ids =
        listedIds != null
            ? listedIds
            : readGraphs(driver, reader, 1, Long.MAX_VALUE, PAGE_ROW_COUNT);
    while (ids.length > 0) {
      long[] distinctIds = Arrays.stream(ids).distinct().toArray();
      names.setColumn(operand, distinctIds);
      if (!pairs.appendProduct(batch, names, distinctIds.length)) {
        return false;
      }
      ids =
          listedIds != null || ids.length < PAGE_ROW_COUNT
              ? Buffers.NO_LONGS
              : readGraphs(driver, reader, ids[ids.length - 1] + 1, Long.MAX_VALUE, PAGE_ROW_COUNT);
    }
    return writer.flushRows();
  }

  /**
   * Returns the graph of each of the first {@code limit} rows of {@code reader} in graphs from
   * start to end.
   */
  private static long[] readGraphs(
      PipelineDriver driver, RowReader reader, long start, long end, int limit) {
    long[][] columns = {new long[limit], null, null, null};
    reader.seekIntervals(List.of(Prefixes.EMPTY_PREFIX.getInterval(start, end)));
    int rowCount = reader.readRows(columns, new int[limit], limit);
    driver.getWorker().addWork(PAGE_ROW_COUNT);
    return Arrays.copyOf(columns[0], rowCount);
  }
}
