package org.nunatak.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.sun.management.ThreadMXBean;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.engine.binding.BindingFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.GraphScope;
import org.nunatak.query.access.GraphSet;
import org.nunatak.query.access.LocalSource;
import org.nunatak.query.distributed.DistributionMode;
import org.nunatak.query.exchange.Exchange;
import org.nunatak.query.exchange.Routing;
import org.nunatak.query.exchange.RowFormat;
import org.nunatak.query.exchange.StageOutput;
import org.nunatak.query.execution.Bindings;
import org.nunatak.query.execution.Execution;
import org.nunatak.query.execution.Operator;
import org.nunatak.query.execution.ServiceCallLog;
import org.nunatak.query.execution.Worker;
import org.nunatak.query.schedule.QueryScheduler;
import org.nunatak.query.schedule.RunningQuery;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.SlotSet;

/** The buffers of a thread hold only a few rows that have thousands of columns. */
class WideRowBuffersTest {
  private static final int COLUMN_COUNT = 2000;
  private static final int MAX_BATCH_ROW_COUNT = (4 << 20) / COLUMN_COUNT / Long.BYTES;
  private static final long RESULT_BYTES =
      (long) SocialGraph.PERSON_COUNT * COLUMN_COUNT * Long.BYTES;
  private static final String VARIABLES = repeatPart("?v%d ", COLUMN_COUNT);

  private static EngineCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new EngineCluster(directory, 3, 256 << 20, 8 << 20, 2L << 30);
    cluster.insertQuads(SocialGraph.generateQuads());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void exchangeDecodesFewRowsAtOnce() {
    String query =
        "SELECT * { ?s :livesIn ?city VALUES (%s) { (%s) } } OFFSET 9000 LIMIT 1"
            .formatted(VARIABLES, "1 ".repeat(COLUMN_COUNT));
    assertThat(measureAllocatedBytes(query, DistributionMode.ALWAYS)).isLessThan(RESULT_BYTES / 2);
  }

  @Test
  void hashJoinGathersFewMatchesAtOnce() {
    String query =
        "SELECT * { VALUES ?x { 1 } OPTIONAL { { ?s :livesIn ?city } UNION { VALUES (%s) {} } BIND(RAND() < 2 AS ?y) } } LIMIT 1"
            .formatted(VARIABLES);
    assertThat(measureAllocatedBytes(query, DistributionMode.NEVER)).isLessThan(RESULT_BYTES / 2);
  }

  @Test
  void unboundResultColumnsCountTowardABatch() {
    cluster.getEngine().getCoordinator().setMode(DistributionMode.NEVER);
    PreparedQuery query =
        cluster.prepareQuery("SELECT %s { ?s :livesIn ?city }".formatted(VARIABLES));
    IntList rowCounts = new IntArrayList();
    cluster.runRequest(
        List.of(),
        request -> {
          cluster
              .getEngine()
              .executeQuery(query, request, (_, rowCount) -> rowCounts.add(rowCount));
          return true;
        });
    assertThat(rowCounts.intStream().sum()).isEqualTo(SocialGraph.PERSON_COUNT);
    assertThat(Collections.max(rowCounts)).isLessThanOrEqualTo(MAX_BATCH_ROW_COUNT);
  }

  @Test
  void groupingEmitsFewGroupsAtOnce() {
    int groupCount = 500;
    int keyCount = 8000;
    String keys = repeatPart("?v%d ", keyCount);
    String query =
        "SELECT (COUNT(*) AS ?count) { VALUES ?n { %s } VALUES (%s) { (%s) } } GROUP BY ?n %s LIMIT 1"
            .formatted(repeatPart("%d ", groupCount), keys, "1 ".repeat(keyCount), keys);
    assertThat(measureAllocatedBytes(query, DistributionMode.NEVER))
        .isLessThan((long) groupCount * keyCount * Long.BYTES);
  }

  @Test
  void serviceConvertsFewSolutionsAtOnce() {
    IntList readIndexes = new IntArrayList();
    List<Binding> solutions =
        Lists.transform(
            IntStream.range(0, 400).boxed().toList(),
            index -> {
              readIndexes.add(index.intValue());
              return BindingFactory.empty();
            });
    PreparedQuery query =
        cluster.prepareQuery(
            "SELECT * { SERVICE :remote { VALUES (%s) {} } }".formatted(VARIABLES));
    cluster.runRequest(
        List.of(),
        request -> {
          QueryRequest remoteRequest =
              new QueryRequest(
                  request.snapshot(),
                  request.terms(),
                  request.parameterIds(),
                  request.dataset(),
                  request.readableGraphs(),
                  (_, _, _, consumer) -> consumer.accept(solutions));
          cluster.getEngine().executeQuery(query, remoteRequest, (_, _) -> true);
          return true;
        });

    // Each column of a batch is one pass over its solutions.
    int batchRowCount = readIndexes.subList(1, readIndexes.size()).indexOf(0) + 1;
    assertThat(batchRowCount).isBetween(1, MAX_BATCH_ROW_COUNT);
  }

  @Test
  void stageOutputMovesFewPendingRowsToItsAccountedBuffer() {
    RowFormat format =
        new RowFormat(
            IntStream.range(0, 9000).toArray(), SlotSet.EMPTY, SlotSet.EMPTY, SlotSet.EMPTY);
    Gateway gateway = cluster.getNodes().getGateway(0);
    long bufferedRowCount =
        cluster.runRequest(
            List.of(),
            request -> {
              try (QueryScheduler scheduler =
                      new QueryScheduler(1, 1L << 30, () -> 1, gateway.getOverloadController());
                  RunningQuery query = scheduler.admitQuery(request.terms().getDeadline());
                  QueryMemory memory = cluster.getEngine().createMemory(query.getDeadline());
                  StageOutput output =
                      new StageOutput(
                          memory,
                          format,
                          new Exchange.Gather(),
                          Routing.fromPartitions(0),
                          Long.MAX_VALUE)) {
                Execution execution =
                    createExecution(request, format.slots().length, query, memory);
                Operator writer = output.createWriter(new Worker(execution));
                for (int row = 0; row < 64; row++) {
                  writer.pushBatch(execution.createUnitBatch());
                }
                return output.getBuffer().getRowCount();
              }
            });
    assertThat(bufferedRowCount).isPositive();
  }

  static Execution createExecution(
      QueryRequest request, int slotCount, RunningQuery query, QueryMemory memory) {
    Bindings bindings =
        new Bindings(
            new LocalSource(request.snapshot().getLocalRead()),
            request.terms(),
            new long[0],
            GraphSet.of(null, true),
            GraphSet.of(null, false),
            GraphScope.ALL,
            Map.of());
    return new Execution(
        bindings,
        slotCount,
        1,
        query,
        memory,
        (_, _, _, _) -> {},
        new ServiceCallLog(memory),
        null);
  }

  private static String repeatPart(String part, int count) {
    return IntStream.range(0, count).mapToObj(part::formatted).collect(Collectors.joining());
  }

  /** Returns the bytes that this thread allocates to execute {@code text}, which has one result. */
  private static long measureAllocatedBytes(String text, DistributionMode mode) {
    cluster.getEngine().getCoordinator().setMode(mode);
    PreparedQuery query = cluster.prepareQuery(text);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    AtomicInteger resultCount = new AtomicInteger();
    ResultSink sink =
        (_, rowCount) -> {
          resultCount.addAndGet(rowCount);
          return true;
        };
    // The first execution also plans the query.
    cluster.runRequest(
        List.of(),
        request -> {
          cluster.getEngine().executeQuery(query, request, (_, _) -> true);
          return true;
        });
    return cluster.runRequest(
        List.of(),
        request -> {
          long startBytes = threads.getCurrentThreadAllocatedBytes();
          cluster.getEngine().executeQuery(query, request, sink);
          assertThat(resultCount).hasValue(1);
          return threads.getCurrentThreadAllocatedBytes() - startBytes;
        });
  }
}
