package org.nunatak.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.IntFunction;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.query.execution.Demand;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.Pipeline;
import org.nunatak.query.execution.PipelineDriver;
import org.nunatak.query.execution.PipelineRun;
import org.nunatak.query.execution.Step;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.operator.UnionStep;
import org.nunatak.query.schedule.QueryScheduler;
import org.nunatak.query.schedule.RunningQuery;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.SlotSet;

/** Each branch of a union has buffers for its input, which count toward the operator memory. */
class UnionMemoryTest {
  private static final int ROW_COUNT = 5000;

  private final IntSummaryStatistics rowCounts = new IntSummaryStatistics();
  private final LongSummaryStatistics rowNumbers = new LongSummaryStatistics();

  @ParameterizedTest
  @CsvSource({"2, 5000", "100, 32"})
  void branchesReceiveAllRowsInBatchesThatFit(
      int branchCount, int expectedMaxRowCount, @TempDir Path directory) {
    Pipeline pipeline =
        new Pipeline(
            List.of(
                new UnionStep(
                    Collections.nCopies(branchCount, new Pipeline(List.of(new RecordingStep()))))));
    pipeline.applyDemand(Demand.of(SlotSet.EMPTY, false));
    try (EngineCluster cluster = new EngineCluster(directory, 1, 5 << 20, 1 << 20, 0);
        QueryScheduler scheduler =
            new QueryScheduler(
                1, 2 << 20, () -> 1, cluster.getNodes().getGateway(0).getOverloadController())) {
      cluster.runRequest(
          List.of(),
          request -> {
            try (RunningQuery query = scheduler.admitQuery(request.terms().getDeadline());
                QueryMemory memory = cluster.getEngine().createMemory(query.getDeadline())) {
              Execution execution = WideRowBuffersTest.createExecution(request, 4, query, memory);
              Batch seed = execution.createBatch();
              seed.setColumn(Batch.ROW_NUMBER_SLOT, Batch.ROW_NUMBERS);
              seed.setRowCount(ROW_COUNT);
              PipelineRun.runPipeline(
                  pipeline, seed, new Worker(execution), Long.MAX_VALUE, _ -> _ -> true);
              return true;
            }
          });
    }

    assertThat(rowCounts.getMax()).isEqualTo(expectedMaxRowCount);
    assertThat(rowNumbers.getSum())
        .isEqualTo(branchCount * Arrays.stream(Batch.ROW_NUMBERS, 0, ROW_COUNT).sum());
  }

  private final class RecordingStep extends Step {
    @Override
    protected Demand propagateDemand(Demand demand) {
      return demand;
    }

    @Override
    public String describeStep(IntFunction<String> formatOperand) {
      return "Recording";
    }

    @Override
    protected Operator createOperator(PipelineDriver driver, Operator next) {
      return batch -> {
        rowCounts.accept(batch.getRowCount());
        Arrays.stream(batch.getColumn(Batch.ROW_NUMBER_SLOT), 0, batch.getRowCount())
            .forEach(rowNumbers);
        return true;
      };
    }
  }
}
