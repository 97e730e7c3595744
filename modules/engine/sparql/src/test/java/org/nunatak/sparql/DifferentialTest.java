package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.sparql.core.DatasetGraph;
import org.apache.jena.sparql.core.DatasetGraphFactory;
import org.apache.jena.sparql.exec.UpdateExec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.gateway.context.ReadCopies;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.GraphScope;
import org.nunatak.query.distributed.DistributionMode;
import org.nunatak.query.distributed.StageCoordinator;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/**
 * Compares random queries and updates with Jena, on a cluster in which no node holds all data. Each
 * query runs with the real estimates and with several random ones, which force other plans. The
 * system properties firstSeed and seedCount select a longer run.
 */
class DifferentialTest {
  private static final int ROW_LIMIT = 100_000;
  private static final int MAX_FORCED_ROW_COUNT = 200_000;
  private static final String ALL_QUADS =
      "SELECT * { { ?s ?p ?o } UNION { GRAPH ?g { ?s ?p ?o } } }";

  /** Every so many queries, one also runs for a user who may read only some graphs. */
  private static final int RESTRICTED_QUERY_INTERVAL =
      Integer.getInteger("restrictedQueryInterval", 5);

  private static final List<GraphScope> RESTRICTED_SCOPES =
      List.of(
          new GraphScope(false, true, List.of("http://example.org/g1"), List.of()),
          new GraphScope(false, false, List.of(), List.of("http://example.org/g")),
          new GraphScope(
              false, true, List.of("http://example.org/alpha"), List.of("http://example.org/g2")));

  @TempDir Path directory;

  private int forcedPlanCount = 3;
  private boolean waitsForCopies;

  private final List<String> differences = new ArrayList<>();
  private final List<String> skippedQueries = new ArrayList<>();
  private int totalQueryCount;

  @ParameterizedTest
  @EnumSource(names = {"AUTO", "ALWAYS"})
  void agreesWithJenaOnSmallGraphs(DistributionMode mode) {
    forcedPlanCount = mode == DistributionMode.ALWAYS ? 1 : 3;
    try (TestCluster cluster = new TestCluster(directory, 5, createSettings(1024), _ -> false)) {
      setMode(cluster, mode);
      for (int seed : getSeeds(6)) {
        RandomSparql generator = new RandomSparql(seed, false);
        compareRequests(cluster, generator, generator.generateQuads(150), 100);
      }
      assertNoDifferences();
      checkStages(cluster, mode);
    }
  }

  /** The data is bulk-loaded, spans many batches, and exceeds the memory of some operators. */
  @ParameterizedTest
  @EnumSource(names = {"AUTO", "ALWAYS"})
  void agreesWithJenaOnLargeGraph(DistributionMode mode) {
    // A random plan could be a cross product of thousands of rows per pattern.
    forcedPlanCount = 0;
    int nodeCount = Integer.getInteger("nodeCount", 5);
    try (TestCluster cluster =
        new TestCluster(
            directory,
            nodeCount,
            createSettings(128 << 10),
            _ -> false,
            Integer.getInteger("queryMegabytes", 16) << 20)) {
      setMode(cluster, mode);
      for (int seed : getSeeds(1)) {
        RandomSparql generator = new RandomSparql(seed, true);
        compareRequests(cluster, generator, generator.generateComponents(1000), 40);
      }
      assertNoDifferences();
      checkStages(cluster, mode);
    }
  }

  @Test
  void agreesWithJenaOnReadCopies() throws InterruptedException {
    forcedPlanCount = 1;
    try (TestCluster cluster =
        new TestCluster(directory, 6, createSettings(16 << 10, 1 << 30), _ -> false)) {
      RandomSparql warmUp = new RandomSparql(0, true);
      cluster.runUpdate("INSERT DATA { " + warmUp.generateComponents(300) + " }");
      cluster.waitUntilCopied();
      for (int seed : getSeeds(3)) {
        RandomSparql generator = new RandomSparql(seed, false);
        compareRequests(cluster, generator, generator.generateQuads(150), 100);
      }
    }
    assertNoDifferences();
  }

  /** Three nodes are replicas of all statements; nine have read copies and reserve their leader. */
  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void agreesWithJenaOnSlicedStages(int nodeCount) throws InterruptedException {
    forcedPlanCount = 1;
    // A copy that lags during a slow flush rightly refuses an attempt, which checkStages counts.
    waitsForCopies = true;
    try (TestCluster cluster =
        new TestCluster(directory, nodeCount, createSettings(16 << 10, 1 << 30), _ -> false)) {
      if (nodeCount > 3) {
        startCopies(cluster, 300);
      }
      setMode(cluster, DistributionMode.ALWAYS);
      for (int seed : getSeeds(1)) {
        RandomSparql generator = new RandomSparql(seed, false);
        compareRequests(cluster, generator, generator.generateQuads(150), 100);
      }
      assertNoDifferences();
      checkStages(cluster, DistributionMode.ALWAYS);
      assertThat(cluster.getCoordinators()).allMatch(node -> node.getFinishedFragmentCount() > 0);
    }
  }

  /**
   * With little data, the copies of nine nodes become complete, so that the stages run on them. A
   * copy that lags may refuse an attempt.
   */
  @Test
  void agreesWithJenaOnStagesOverCompleteCopies() throws InterruptedException {
    forcedPlanCount = 1;
    try (TestCluster cluster =
        new TestCluster(directory, 9, createSettings(16 << 10, 1 << 30), _ -> false)) {
      startCopies(cluster, 1);
      setMode(cluster, DistributionMode.ALWAYS);
      for (int seed : getSeeds(1)) {
        RandomSparql generator = new RandomSparql(seed, false);
        String update = "DROP ALL ; INSERT DATA { " + generator.generateQuads(150) + " }";
        DatasetGraph expected = applyUpdates(List.of(update));
        cluster.runUpdate(update);
        cluster.waitForCopyHolders();
        // Copies keep few snapshots, so each query takes the newest.
        for (int index = 0; index < 100; index++) {
          compareQuery(cluster, generator.generateQuery(), expected, OptionalLong.empty());
        }
      }

      assertNoDifferences();
      assertThat(sumCounts(cluster, StageCoordinator::getSlicedFragmentCount))
          .as("fragments that ran on the copies")
          .isGreaterThan(100);
    }
  }

  private static void startCopies(TestCluster cluster, int componentCount)
      throws InterruptedException {
    RandomSparql warmUp = new RandomSparql(0, true);
    cluster.runUpdate("INSERT DATA { " + warmUp.generateComponents(componentCount) + " }");
    int nodeCount = cluster.getCoordinators().size();
    for (int lookup = 0; lookup < 500 * nodeCount; lookup++) {
      ReadCopies copies = cluster.getCluster().getGateway(lookup % nodeCount).getReadCopies();
      copies.recordLookup(IndexOrder.SPO, Key.MIN);
      copies.recordLookup(IndexOrder.POS, Key.MIN);
    }
    cluster.waitUntilCopied();
  }

  /** Repeats queries on remote data across updates, and runs them at the previous snapshot too. */
  @Test
  void agreesWithJenaOnRepeatedRemoteQueries() {
    forcedPlanCount = 0;
    try (TestCluster cluster = TestCluster.startWithoutCopies(directory, 7)) {
      for (int seed : getSeeds(2)) {
        RandomSparql generator = new RandomSparql(seed, false);
        List<String> queries = Stream.generate(generator::generateQuery).limit(21).toList();
        List<String> updates = new ArrayList<>();
        long snapshot = 0;
        for (int index = 0; index < 8; index++) {
          DatasetGraph previous = applyUpdates(updates);
          long previousSnapshot = snapshot;
          updates.add(
              index % 4 == 0
                  ? "DROP ALL ; INSERT DATA { " + generator.generateQuads(150) + " }"
                  : generator.generateUpdate());
          snapshot = cluster.runUpdate(updates.getLast());
          DatasetGraph expected = applyUpdates(updates);
          for (String query : queries) {
            compareQuery(cluster, query, expected, OptionalLong.empty());
            if (index > 0) {
              compareQuery(cluster, query, previous, previousSnapshot);
            }
          }
        }
      }
    }
    assertNoDifferences();
  }

  private static DatasetGraph applyUpdates(List<String> updates) {
    DatasetGraph dataset = DatasetGraphFactory.create();
    updates.forEach(update ->
        UpdateExec.dataset(dataset).update(JenaOracle.translateRequest(update)).execute());
    return dataset;
  }

  /** The joins are large enough for eager aggregation, sort cutoffs and parallel serialization. */
  @ParameterizedTest
  @EnumSource(names = {"AUTO", "ALWAYS"})
  void agreesWithJenaOnDenseGraph(DistributionMode mode) {
    forcedPlanCount = 0;
    int eagerPlanCount = 0;
    int nodeCount = Integer.getInteger("nodeCount", mode == DistributionMode.ALWAYS ? 5 : 1);
    try (TestCluster cluster =
        new TestCluster(directory, nodeCount, createSettings(16 << 10), _ -> false)) {
      setMode(cluster, mode);
      for (int seed : getSeeds(1)) {
        RandomAnalytics generator = new RandomAnalytics(seed);
        String update = "DROP ALL ; INSERT DATA { " + generator.generateTriples() + " }";
        DatasetGraph expected = DatasetGraphFactory.create();
        UpdateExec.dataset(expected).update(JenaOracle.translateRequest(update)).execute();
        long snapshot = cluster.runUpdate(update);
        for (int index = 0; index < 10; index++) {
          String query = generator.generateQuery();
          compareQuery(cluster, query, expected, snapshot);
          eagerPlanCount +=
              cluster.explainQuery(query).matches("(?s).*Group by.*Group by.*") ? 1 : 0;
        }
      }
      assertNoDifferences();
      checkStages(cluster, mode);
    }
    assertThat(eagerPlanCount).isPositive();
  }

  static void setMode(TestCluster cluster, DistributionMode mode) {
    cluster.getCoordinators().forEach(coordinator -> coordinator.setMode(mode));
  }

  /** A failed stage is repeated without stages, which would hide its defect from the comparison. */
  static void checkStages(TestCluster cluster, DistributionMode mode) {
    assertThat(sumCounts(cluster, StageCoordinator::getFailedFragmentCount))
        .as("fragments that ran without stages")
        .isZero();
    assertThat(sumCounts(cluster, StageCoordinator::getFailedAttemptCount))
        .as("failed attempts")
        .isZero();
    if (mode == DistributionMode.ALWAYS) {
      assertThat(sumCounts(cluster, StageCoordinator::getFinishedFragmentCount))
          .as("finished fragments")
          .isGreaterThan(20);
    }
  }

  private static long sumCounts(TestCluster cluster, ToLongFunction<StageCoordinator> counter) {
    return cluster.getCoordinators().stream().mapToLong(counter).sum();
  }

  static int[] getSeeds(int defaultCount) {
    int firstSeed = Integer.getInteger("firstSeed", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("seedCount", defaultCount))
        .toArray();
  }

  static ClusterSettings createSettings(long rangeByteLimit) {
    return createSettings(rangeByteLimit, 0);
  }

  static ClusterSettings createSettings(long rangeByteLimit, long copyByteLimit) {
    ClusterSettings defaults = ClusterSettings.DEFAULTS;
    return new ClusterSettings(
        3,
        defaults.retention(),
        defaults.maximumQueryAge(),
        defaults.logByteLimit(),
        defaults.repairDelay(),
        defaults.loadTimeout(),
        rangeByteLimit,
        true,
        copyByteLimit,
        defaults.copyBytesPerSecond(),
        defaults.relayThreshold(),
        ClusterSettings.DEFAULTS.directRoundSize());
  }

  private void assertNoDifferences() {
    differences.sort(Comparator.comparingInt(difference -> difference.indexOf('\n')));
    assertThat(String.join("\n", differences.subList(0, Math.min(12, differences.size()))))
        .as("%d differences", differences.size())
        .isEmpty();
    // A wrong answer with too many rows is skipped too. The default seeds need no skip.
    boolean hasDefaultSeeds =
        System.getProperty("firstSeed") == null && System.getProperty("seedCount") == null;
    assertThat(skippedQueries).hasSizeLessThanOrEqualTo(hasDefaultSeeds ? 0 : totalQueryCount / 50);
  }

  private void compareRequests(
      TestCluster cluster, RandomSparql generator, String quads, int queryCount) {
    DatasetGraph expected = DatasetGraphFactory.create();
    List<String> updates = new ArrayList<>(List.of("DROP ALL", "INSERT DATA { " + quads + " }"));
    Stream.generate(generator::generateUpdate).limit(4).forEach(updates::add);
    long snapshot = 0;
    for (String update : updates) {
      snapshot = cluster.runUpdate(update);
      if (waitsForCopies) {
        cluster.waitUntilCopiesApply(snapshot);
      }
      UpdateExec.dataset(expected).update(JenaOracle.translateRequest(update)).execute();
    }
    compareQuery(cluster, ALL_QUADS, expected, snapshot);
    // Versions newer than the snapshot must stay invisible.
    cluster.runUpdate(generator.generateUpdate());
    for (int index = 0; index < queryCount; index++) {
      compareQuery(cluster, generator.generateQuery(), expected, snapshot);
    }
  }

  private void compareQuery(
      TestCluster cluster, String query, DatasetGraph expected, long snapshot) {
    compareQuery(cluster, query, expected, OptionalLong.of(snapshot));
  }

  private void compareQuery(
      TestCluster cluster, String query, DatasetGraph expected, OptionalLong snapshot) {
    RequestOptions options = TestCluster.createOptions(snapshot, null);
    String sizeProbe =
        "SELECT * { { "
            + query.replaceAll("FROM (NAMED )?:\\w+", "")
            + " } } LIMIT 1 OFFSET "
            + ROW_LIMIT;
    totalQueryCount++;
    String difference = "";
    try {
      // Jena needs minutes for the rare query that is a large cross product.
      if (!query.equals(ALL_QUADS) && cluster.selectRows(sizeProbe, options).hasNext()) {
        skippedQueries.add(query);
      } else {
        difference = comparePlans(cluster, new JenaOracle(query, expected), query, options);
        if (difference.isEmpty() && totalQueryCount % RESTRICTED_QUERY_INTERVAL == 0) {
          difference = compareRestrictedQuery(cluster, query, expected, snapshot);
        }
      }
    } catch (StoreException failure) {
      difference = query + "\n  " + failure;
    } catch (RuntimeException failure) {
      // Jena cannot evaluate a pattern whose predicate variable is bound to a literal.
      if (failure.toString().contains("Unidentified predicate")) {
        skippedQueries.add(query);
      } else {
        difference =
            query
                + "\n  "
                + failure
                + " at "
                + Stream.of(failure.getStackTrace()).limit(3).toList();
      }
    }
    if (!difference.isEmpty()) {
      differences.add(difference);
    }
  }

  private String compareRestrictedQuery(
      TestCluster cluster, String query, DatasetGraph dataset, OptionalLong snapshot) {
    GraphScope scope = RESTRICTED_SCOPES.get(totalQueryCount % RESTRICTED_SCOPES.size());
    DatasetGraph expected = DatasetGraphFactory.create();
    dataset.stream()
        .filter(
            quad -> scope.includesGraph(quad.isDefaultGraph() ? null : quad.getGraph().getURI()))
        .forEach(expected::add);
    String difference =
        comparePlans(
            cluster,
            new JenaOracle(query, expected),
            query,
            TestCluster.createRestrictedOptions(snapshot, scope));
    return difference.isEmpty() ? "" : difference + "\n  restricted to " + scope;
  }

  private String comparePlans(
      TestCluster cluster, JenaOracle oracle, String query, RequestOptions options) {
    String difference = oracle.findDifference(cluster.selectRows(query, options));
    try {
      for (int index = 0; index < forcedPlanCount && difference.isEmpty(); index++) {
        long seed = query.hashCode() + (long) index;
        cluster.setRowCountDistortion(createDistortion(seed));
        difference = oracle.findDifference(cluster.selectRows(query, options));
        if (!difference.isEmpty()) {
          cluster.setRowCountDistortion(createDistortion(seed));
          difference += "\n  only with this plan:\n" + cluster.explainQuery(query);
        }
      }
    } finally {
      cluster.setRowCountDistortion(LongUnaryOperator.identity());
    }
    return difference;
  }

  /** Returns row counts whose logarithms are uniform, whatever the real ones are. */
  static LongUnaryOperator createDistortion(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    return _ -> (long) Math.pow(MAX_FORCED_ROW_COUNT, random.nextDouble());
  }

  @ParameterizedTest
  @EnumSource(names = {"AUTO", "ALWAYS"})
  void existsAgreesWithNaiveSubstitution(DistributionMode mode) {
    try (TestCluster cluster = new TestCluster(directory, 4, createSettings(1024), _ -> false)) {
      setMode(cluster, mode);
      for (int seed : getSeeds(4)) {
        cluster.setRowCountDistortion(
            seed % 2 == 0 ? LongUnaryOperator.identity() : createDistortion(seed));
        differences.addAll(RandomSubstitution.findDifferences(cluster, seed, ""));
      }
      assertNoDifferences();
      checkStages(cluster, mode);
    }
  }

  /** Paths that match the empty sequence, between terms that are not nodes of the graph. */
  @ParameterizedTest
  @EnumSource(names = {"AUTO", "ALWAYS"})
  void agreesWithJenaOnZeroLengthPaths(DistributionMode mode) {
    compareGeneratedQueries(mode, RandomSparql::generatePathQuery);
  }

  @ParameterizedTest
  @EnumSource(names = {"AUTO", "ALWAYS"})
  void agreesWithJenaOnRewrittenQueries(DistributionMode mode) {
    compareGeneratedQueries(mode, RandomSparql::generateRewrittenQuery);
  }

  private void compareGeneratedQueries(
      DistributionMode mode, Function<RandomSparql, String> queryFactory) {
    try (TestCluster cluster = new TestCluster(directory, 4, createSettings(1024), _ -> false)) {
      setMode(cluster, mode);
      for (int seed : getSeeds(1)) {
        RandomSparql generator = new RandomSparql(seed, false);
        String update = "DROP ALL ; INSERT DATA { " + generator.generateQuads(60) + " }";
        DatasetGraph expected = DatasetGraphFactory.create();
        UpdateExec.dataset(expected).update(JenaOracle.translateRequest(update)).execute();
        long snapshot = cluster.runUpdate(update);
        for (int index = 0; index < 150; index++) {
          compareQuery(cluster, queryFactory.apply(generator), expected, snapshot);
        }
      }
      assertNoDifferences();
      checkStages(cluster, mode);
    }
  }
}
