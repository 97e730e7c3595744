package org.nunatak.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nunatak.query.SocialGraph.createIri;

import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.Quad;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.query.execution.BatchWriter;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.runtime.memory.RequestAccount;

/** Checks that concurrent queries share one limit for their operators and batches. */
class OperatorMemoryTest {
  private static final int HEAP_BYTES = 5 << 20;
  private static final int CLIQUE_SIZE = 16;

  private static EngineCluster cluster;
  private static PreparedQuery starQuery;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new EngineCluster(directory, 1, HEAP_BYTES, 1 << 20, 1 << 30);
    cluster.insertQuads(SocialGraph.generateQuads());
    List<Node> nodes =
        IntStream.range(0, CLIQUE_SIZE).mapToObj(index -> createIri("node" + index)).toList();
    cluster.insertQuads(
        Lists.cartesianProduct(nodes, nodes).stream()
            .map(pair ->
                Quad.create(Quad.defaultGraphIRI, pair.get(0), createIri("knows"), pair.get(1)))
            .toList());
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

  private static List<IntSummaryStatistics> runNestedQueries(int queryCount) {
    return runNestedQueries(queryCount, () -> {});
  }

  /**
   * Runs {@code queryCount} queries, each during the first batch of the one before, and returns the
   * row counts of their batches, beginning with the last query, during which {@code action} runs.
   */
  private static List<IntSummaryStatistics> runNestedQueries(int queryCount, Runnable action) {
    List<IntSummaryStatistics> results = new ArrayList<>();
    IntSummaryStatistics rowCounts = new IntSummaryStatistics();
    ResultSink sink =
        (_, rowCount) -> {
          synchronized (rowCounts) {
            if (rowCounts.getCount() == 0 && queryCount > 1) {
              results.addAll(runNestedQueries(queryCount - 1, action));
            } else if (rowCounts.getCount() == 0) {
              action.run();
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

  @ParameterizedTest
  @ValueSource(strings = {"%s", "OPTIONAL { %s }"})
  void smallBatchesDoNotMultiplyDuplicates(String template) {
    String chain = "?a :knows ?b . ?b :knows ?c . ?c :knows ?e";
    PreparedQuery query =
        cluster.prepareQuery(
            "SELECT DISTINCT ?e { :node0 :knows ?a . " + template.formatted(chain) + " }");

    int pathCount = IntMath.pow(CLIQUE_SIZE, 3);
    // The batches of the first query fill the optional memory, and each further plan takes 6%.
    List<IntSummaryStatistics> results =
        runNestedQueries(
            4, () -> assertThat(countIntermediateRows(query)).isBetween(1L, pathCount / 2L));
    assertThat(results.getFirst().getMax()).isEqualTo(BatchWriter.SMALL_BATCH_ROW_COUNT);
  }

  /** Returns the number of rows that the lookup of {@code ?b} produces. */
  private static long countIntermediateRows(PreparedQuery query) {
    String profile =
        cluster.runRequest(List.of(), request -> cluster.getEngine().analyzeQuery(query, request));
    return Pattern.compile("Lookup \\?b .*, rows (\\d+)")
        .matcher(profile)
        .results()
        .mapToLong(match -> Long.parseLong(match.group(1)))
        .sum();
  }

  @Test
  void refusesQueriesPastTheLimitAndReleasesTheirMemory() {
    assertThatThrownBy(() -> runNestedQueries(60))
        .hasMessageContaining("other requests hold the node's memory")
        .hasFieldOrPropertyWithValue("code", StoreException.Code.UNAVAILABLE);
    assertThat(runNestedQueries(4)).hasSize(4);
  }

  @Test
  void thePartitionsOfAggregatesShareOneLimit() {
    PreparedQuery query =
        cluster.prepareQuery(
            "SELECT ?s (COUNT(?city) AS ?count) (MIN(?city) AS ?first) { ?s :livesIn ?city } GROUP BY ?s");
    AtomicInteger rowCount = new AtomicInteger();
    Runnable execution =
        () ->
            cluster.runRequest(
                List.of(),
                request -> {
                  cluster
                      .getEngine()
                      .executeQuery(query, request, (_, count) -> rowCount.addAndGet(count) > 0);
                  return true;
                });
    NodeMemory memory = cluster.startRequest(EngineCluster.TIMEOUT).getMemory().getNode();
    try (RequestAccount other = memory.openRequest("other")) {
      // What remains fits the operators, but not the partitions.
      other.forceReserveBytes(memory.getSharedLimitBytes() - (100 << 10));
      assertThatThrownBy(execution::run)
          .hasMessageContaining("other requests hold the node's memory")
          .hasStackTraceContaining("GroupStates");
    }

    execution.run();

    assertThat(rowCount).hasValue(SocialGraph.PERSON_COUNT);
  }
}
