package org.nunatak.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.runtime.StoreException;

/** Checks that concurrent queries share one limit for their operators and batches. */
class OperatorMemoryTest {
  private static final int POOL_BYTES = 2 << 20;

  private static EngineCluster cluster;
  private static PreparedQuery starQuery;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new EngineCluster(directory, 1, POOL_BYTES, POOL_BYTES / 2, 1 << 30);
    cluster.insertQuads(SocialGraph.generateQuads());
    starQuery =
        cluster.prepareQuery(
            IntStream.range(0, 12)
                .mapToObj(index -> "?v" + index)
                .collect(Collectors.joining(",", "SELECT * { ?s :livesIn ", "}")));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /**
   * Runs {@code queryCount} queries, each during the first batch of the one before, and returns the
   * row counts of their batches, beginning with the last query.
   */
  private static List<IntSummaryStatistics> runNestedQueries(int queryCount) {
    List<IntSummaryStatistics> results = new ArrayList<>();
    IntSummaryStatistics rowCounts = new IntSummaryStatistics();
    ResultSink sink =
        (_, rowCount) -> {
          synchronized (rowCounts) {
            if (rowCounts.getCount() == 0 && queryCount > 1) {
              results.addAll(runNestedQueries(queryCount - 1));
            }
            rowCounts.accept(rowCount);
          }
          return true;
        };
    return cluster.runRequest(
        List.of(),
        request -> {
          cluster.getEngine().executeQuery(starQuery, request, sink);
          results.add(rowCounts);
          return results;
        });
  }

  @Test
  void batchesShrinkWithoutLosingRows() {
    long expectedRowCount = runNestedQueries(1).getFirst().getSum();
    List<IntSummaryStatistics> results = runNestedQueries(4);
    assertThat(results).allMatch(rowCounts -> rowCounts.getSum() == expectedRowCount);
    assertThat(results.getFirst().getMax()).isEqualTo(BatchWriter.SMALL_BATCH_ROW_COUNT);
  }

  @Test
  void refusesQueriesPastTheLimitAndReleasesTheirMemory() {
    assertThatThrownBy(() -> runNestedQueries(60))
        .hasMessageContaining("operators of the running queries")
        .hasFieldOrPropertyWithValue("code", StoreException.Code.UNAVAILABLE);
    assertThat(runNestedQueries(4)).hasSize(4);
  }
}
