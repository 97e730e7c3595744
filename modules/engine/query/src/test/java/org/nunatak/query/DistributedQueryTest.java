package org.nunatak.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.algebra.Algebra;
import org.apache.jena.sparql.core.Quad;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.expression.ArgumentGroups;
import org.nunatak.expression.QueryTerms;
import org.nunatak.gateway.Gateway;
import org.nunatak.query.access.StatementSource;
import org.nunatak.query.distributed.DistributionMode;
import org.nunatak.query.distributed.PlannedQuery;
import org.nunatak.query.distributed.StageCoordinator;
import org.nunatak.query.execution.Bindings;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;

/** Disturbs the nodes of a cluster while they run the stages of a query. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DistributedQueryTest {
  private static final int CLUSTER_SIZE = 5;

  private static final String JOIN = "SELECT ?a ?c { ?a :livesIn ?d ; :knows ?b . ?b :livesIn ?c }";

  private static EngineCluster cluster;
  private static StageCoordinator coordinator;
  private static int coordinatorIndex;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new EngineCluster(directory, CLUSTER_SIZE, 64 << 20, 1L << 30);
    cluster.insertQuads(SocialGraph.generateQuads());
    cluster.getNodes().waitUntilSettled();
    coordinatorIndex = cluster.findNodeWithFewestQueriedRanges();
    cluster.setCoordinator(coordinatorIndex);
    coordinator = cluster.getEngine().getCoordinator();
    coordinator.setMode(DistributionMode.ALWAYS);
  }

  @AfterEach
  void resetNodes() {
    coordinator.setMode(DistributionMode.ALWAYS);
    cluster.setTaskListener((_, _) -> {});
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void aListWithGroupedMembersRunsInStages() {
    Query query =
        EngineCluster.parseQuery(
            IntStream.range(0, 1500)
                .mapToObj(Integer::toString)
                .collect(
                    Collectors.joining(
                        ",", "SELECT ?a { ?a :knows ?b } GROUP BY ?a HAVING(COUNT(*) IN (", "))")));
    query.getHavingExprs().replaceAll(ArgumentGroups::groupCalls);
    PreparedQuery prepared =
        cluster.getEngine().prepareQuery(Algebra.compile(query), query.getProjectVars(), List.of());

    String analysis =
        cluster.runRequest(
            List.of(), request -> cluster.getEngine().analyzeQuery(prepared, request));

    assertThat(analysis).contains("Gather");
  }

  /** Forced stages mix the join methods, so only some of the stars are merged. */
  @Test
  void mergedStarsReturnTheRowsOfOneNode() {
    List<String> queries =
        Stream.of("*", "DISTINCT ?b", "(COUNT(*) AS ?n)", "(COUNT(DISTINCT ?a) AS ?n)")
            .flatMap(projection ->
                Stream.of(
                        "?a :knows ?b ; :livesIn ?c",
                        "?a :knows ?b ; :age ?c ; :name ?d FILTER (?c > 40)",
                        "?a :livesIn ?b ; :knows ?c ; :age ?d",
                        "?a :livesIn ?b OPTIONAL { ?a :age ?c FILTER (?c > 40) }",
                        "?a :knows ?b FILTER EXISTS { ?a :age ?c }")
                    .map(pattern -> "SELECT %s { %s }".formatted(projection, pattern)))
            .filter(text -> explainQuery(text).contains("MergeJoin on ?a"))
            .toList();
    assertThat(queries).hasSizeGreaterThan(1);
    for (String text : queries) {
      coordinator.setMode(DistributionMode.NEVER);
      var expected = HashMultiset.create(cluster.selectRows(text, QueryDataset.STORED));
      coordinator.setMode(DistributionMode.ALWAYS);
      var actual = HashMultiset.create(cluster.selectRows(text, QueryDataset.STORED));
      assertThat(actual.equals(expected)).as(text).isTrue();
    }
  }

  /** The division into stages measures all of SPO, which the query need not read. */
  @Test
  void aQueryHasNoStagesWhileItsPlanningLacksARange() {
    PreparedQuery query = cluster.prepareQuery(JOIN);
    StatementSource unavailable =
        Reflection.newProxy(
            StatementSource.class,
            (_, method, _) -> {
              if (method.getName().equals("isLocal")) {
                return false;
              }
              throw new StoreException(StoreException.Code.UNAVAILABLE, "a range has no replica");
            });
    StageCoordinator withoutSamples =
        new StageCoordinator(cluster.getNodes().getGateway(coordinatorIndex));
    withoutSamples.setMode(DistributionMode.ALWAYS);

    cluster.runRequest(
        List.of(),
        request -> {
          PlannedQuery planned = cluster.getEngine().planQuery(query, request, (_, _, _, _) -> {});
          Bindings data = planned.bindings();
          Bindings failing =
              new Bindings(
                  unavailable,
                  data.terms(),
                  data.constants(),
                  data.defaultGraphs(),
                  data.namedGraphs(),
                  data.readableGraphs(),
                  data.textCandidates());
          assertThat(
                  withoutSamples
                      .planStages(
                          new PlannedQuery(
                              planned.algebra(), planned.query(), planned.plan(), failing))
                      .fragments())
              .isEmpty();
          return assertThat(withoutSamples.planStages(planned).fragments()).isNotEmpty();
        });
  }

  @Test
  void analyzedPlanShowsTheStages() {
    assertThat(
            cluster.analyzeQuery(
                "SELECT (MAX(?c) AS ?n) { ?a :knows ?b OPTIONAL { ?b :livesIn ?c } }"))
        .contains("MergeGroup", "PartialGroup", "Exchange ")
        .containsPattern("Gather .* from [2-5] nodes")
        .containsPattern("Scan .* rows [1-9]\\d*, time");
  }

  /** Nothing is known about a computed key, so each of 100 million rows may be a group. */
  @Test
  void groupingByAComputedKeyHasStagesAlthoughALargeResultHasNone() {
    coordinator.setMode(DistributionMode.AUTO);
    String pattern =
        "{ ?a :livesIn ?b . ?c :livesIn ?d . ?c :name ?e FILTER (?a != ?c)"
            + " BIND (STRLEN(CONCAT(STR(?b), STR(?d), ?e)) AS ?key) }";
    assertThat(explainQuery("SELECT ?key (COUNT(*) AS ?n) " + pattern + " GROUP BY ?key"))
        .contains("PartialGroup");
    assertThat(explainQuery("SELECT ?key " + pattern)).doesNotContain("Gather");
  }

  @Test
  void stringFunctionsAndComputedKeysRunOnTheOwnersOfTheirTerms() {
    assertThat(
            explainQuery(
                "SELECT ?k (COUNT(*) AS ?c) { ?a :knows ?b BIND (UCASE(STR(?b)) AS ?k) } GROUP BY ?k"))
        .containsSubsequence("lexicon owner of ?b", "Bind ?k", "lexicon owner of ?k", "Gather");
  }

  @Test
  void sortsAndGroupedSubqueriesWithLargeEstimatesHaveStages() {
    coordinator.setMode(DistributionMode.AUTO);

    assertThat(
            explainQuery(
                "SELECT * { ?a :livesIn ?b . ?c :livesIn ?d FILTER (?a != ?c) } ORDER BY ?a"))
        .contains("Gather");
    assertThat(
            explainQuery(
                "SELECT * { ?a :name ?m { SELECT ?a ?c (COUNT(*) AS ?n) { ?a :livesIn ?b . ?c :livesIn ?d } GROUP BY ?a ?c } }"))
        .contains("Gather");
  }

  @Test
  void groupingThatReceivesOuterRowsRunsInStages() {
    String text =
        "SELECT ?c (COUNT(DISTINCT ?b) AS ?n) { ?a :type :Mayor ; :knows/:livesIn ?c"
            + " { SELECT ?c (SAMPLE(?x) AS ?b) { ?x :livesIn ?c } GROUP BY ?c } } GROUP BY ?c";
    String selective =
        "SELECT * { ?a :type :Mayor { SELECT ?a (AVG(?x) AS ?m) { ?a :knows/:age ?x } GROUP BY ?a } }";

    assertThat(explainQuery(selective)).containsSubsequence("FirstAggregates", "Gather");
    assertThat(cluster.selectRows(text, QueryDataset.STORED))
        .isNotEmpty()
        .allMatch(row -> row.getLast().getLiteralValue().equals(1));
  }

  /** The graph has two types. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ?t ?c ?d (COUNT(*) AS ?n) { ?a :type ?t ; :name ?c . ?b :name ?d FILTER (?c != ?d) } GROUP BY ?t ?c ?d ORDER BY ?n LIMIT 1",
        "SELECT DISTINCT ?t ?c ?d { ?a :type ?t ; :name ?c . ?b :name ?d FILTER (?c != ?d) } ORDER BY ?d LIMIT 1",
        "SELECT ?t (MAX(?d) AS ?n) { ?a :type ?t ; :name ?c . ?b :type ?t ; :name ?d FILTER (?c != ?d) } GROUP BY ?t"
      })
  void rowsAreNotDividedByAKeyWithFewValues(String text) {
    coordinator.setMode(DistributionMode.AUTO);

    assertThat(explainQuery(text)).contains("Gather").doesNotContain("hash of ?t");
  }

  @Test
  void severalDistinctCountsOfFewGroupsAreDividedByTheirArguments() {
    assertThat(
            explainQuery(
                "SELECT (COUNT(DISTINCT ?a) AS ?n) (COUNT(DISTINCT ?b) AS ?m) { ?a :knows ?b }"))
        .containsSubsequence("PartialGroup", "Unpivot", "Exchange by hash", "Pivot", "Gather");
  }

  @Test
  void branchesOfALargeUnionHaveStagesOfTheirOwn() {
    coordinator.setMode(DistributionMode.AUTO);

    assertThat(
            explainQuery(
                "SELECT * { { ?a :knows/:knows/:livesIn ?c } UNION { ?a :livesIn/^:livesIn ?c } } ORDER BY ?a ?c LIMIT 1"))
        .containsSubsequence(
            "Union", "Exchange within each node", "Exchange within each node", "Gather");
  }

  @Test
  void largeJoinAfterALimitedSubqueryRunsInStages() {
    coordinator.setMode(DistributionMode.AUTO);

    assertThat(
            explainQuery(
                "SELECT * { { SELECT ?a { ?a :name ?n } ORDER BY ?n LIMIT 200 } ?b :knows ?c FILTER (?a != ?b) } ORDER BY ?a ?c LIMIT 1"))
        .containsSubsequence("limit 200", "Gather", "Broadcast", "Filter", "Gather");
  }

  @Test
  void measuredRowsReplaceTheEstimateOfAPath() {
    PreparedQuery query =
        cluster.prepareQuery(
            "SELECT (COUNT(*) AS ?n) { ?c :partOf+ :city0 . ?a :livesIn ?c ; :knows/:age ?x }");
    String plan =
        cluster.runRequest(List.of(), request -> cluster.getEngine().analyzeQuery(query, request));

    assertThat(plan)
        .containsPattern("Path.*estimated rows \\d\\d, rows 299,")
        .containsPattern("Exchange .* [?]a .*estimated rows 8538, rows 8538,");
  }

  private static String explainQuery(String text) {
    PreparedQuery query = cluster.prepareQuery(text);
    return cluster.runRequest(
        List.of(), request -> cluster.getEngine().explainQuery(query, request));
  }

  /** Each filter lowers the estimates, but passes every row. */
  @Test
  void underestimatedQueryStartsAgainInStages() {
    String filters =
        IntStream.range(0, 10)
            .mapToObj(i -> "FILTER (isIRI(?a) || ?b = %d)".formatted(i))
            .collect(Collectors.joining(" "));
    String text =
        "SELECT (COUNT(*) AS ?n) { ?a :knows ?b "
            + filters
            + " ?b :knows ?c . ?c :livesIn ?d FILTER (sameTerm(?a, ?c) || ?a != ?d) }";
    PreparedQuery query = cluster.prepareQuery(text);
    coordinator.setMode(DistributionMode.NEVER);
    List<List<Node>> expected = cluster.selectRows(text, QueryDataset.STORED);
    coordinator.setMode(DistributionMode.AUTO);
    assertThat(
            cluster.<String>runRequest(
                List.of(), request -> cluster.getEngine().explainQuery(query, request)))
        .doesNotContain("Gather");
    assertThat(
            cluster.<String>runRequest(
                List.of(), request -> cluster.getEngine().analyzeQuery(query, request)))
        .contains("Gather");
    assertThat(cluster.selectRows(text, QueryDataset.STORED)).isEqualTo(expected);
  }

  /** The filter passes no row, which the estimates do not know. */
  @Test
  void overestimatedQueryRunsWithoutStagesNextTime() {
    coordinator.setMode(DistributionMode.AUTO);
    PreparedQuery query =
        cluster.prepareQuery(
            "SELECT (MAX(CONCAT(STR(?a), STR(?d))) AS ?n) { ?a :knows ?b . ?b :knows ?c . ?c :knows ?d FILTER (isBlank(?a) = true) FILTER (isBlank(?b) = true) FILTER (isBlank(?c) = true) }");
    waitForStagedPlan(query);
    assertThat(
            cluster.<String>runRequest(
                List.of(), request -> cluster.getEngine().analyzeQuery(query, request)))
        .contains("Gather");
    assertThat(
            cluster.<String>runRequest(
                List.of(), request -> cluster.getEngine().analyzeQuery(query, request)))
        .doesNotContain("Gather");
  }

  /** Until the join sizes are measured in the background, a plan on guessed sizes has no stages. */
  private static void waitForStagedPlan(PreparedQuery query) {
    Deadline deadline = new Deadline(EngineCluster.TIMEOUT);
    while (!cluster
        .<String>runRequest(List.of(), request -> cluster.getEngine().explainQuery(query, request))
        .contains("Gather")) {
      deadline.checkActive();
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }

  @Test
  void leaderOfALargeClusterRunsNoTask(@TempDir Path directory) {
    try (EngineCluster large = new EngineCluster(directory, 9, 64 << 20, 1L << 30)) {
      large.insertQuads(SocialGraph.generateQuads().subList(0, 2000));
      Set<Long> taskNodeIds = ConcurrentHashMap.newKeySet();
      for (int index = 0; index < 9; index++) {
        Gateway gateway = large.getNodes().getGateway(index);
        large
            .getEngines()
            .get(index)
            .setTermsFactory((snapshot, deadline) -> {
              taskNodeIds.add(gateway.getNodeId());
              return new QueryTerms(gateway.getDictionary(), snapshot.getTimestamp(), deadline);
            });
      }
      large.getEngine().getCoordinator().setMode(DistributionMode.ALWAYS);
      // A task may not start at all if another node finishes its piece first.
      Deadline deadline = new Deadline(EngineCluster.TIMEOUT);
      while (taskNodeIds.size() < 8) {
        deadline.checkActive();
        large.selectRows(
            "SELECT ?o (COUNT(*) AS ?n) { ?s ?p ?o } GROUP BY ?o", QueryDataset.STORED);
      }

      Peer leader = large.getNodes().getGateway(8).getLeaderTracker().getLeader();
      assertThat(taskNodeIds).hasSize(8).doesNotContain(leader.nodeId());
    }
  }

  @Test
  void analyzedQueryShowsItsProgressAndReturnsItsProfileAfterATimeout() {
    Deadline deadline = cluster.startRequest(Duration.ofSeconds(3));
    PreparedQuery query = cluster.prepareQuery(JOIN);
    cluster.setTaskListener((_, taskDeadline) -> {
      while (!taskDeadline.isCancelled()) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
      }
    });

    String plan =
        cluster.runRequest(
            deadline,
            QueryDataset.STORED,
            List.of(),
            request -> cluster.getEngine().analyzeQuery(query, request));

    assertThat(plan)
        .startsWith("Incomplete: the request exceeded its timeout of 3000 ms")
        .containsPattern("pieces 0 of [1-9]")
        .contains("<http://example.org/livesIn>", "Gather");
    assertThat(deadline.getProgress()).matches("stages 0/\\d+, pieces 0/\\d+");
    cluster.waitUntilMemoryIsReleased();
  }

  /** The branches of a union defer their work to other threads. */
  @Test
  void analyzedTimesAreNotNegative() {
    String text =
        "SELECT DISTINCT ?a ?d { { ?a :knows ?b } UNION { ?a :livesIn ?b } ?b :knows/:knows ?d }";
    for (DistributionMode mode : List.of(DistributionMode.ALWAYS, DistributionMode.NEVER)) {
      coordinator.setMode(mode);
      assertThat(cluster.analyzeQuery(text)).contains("Union").doesNotContain("time -");
    }
  }

  @Test
  void cancellationReachesEveryTask() {
    Deadline deadline = new Deadline(EngineCluster.TIMEOUT);
    CountDownLatch cancelledTasks = new CountDownLatch(1);
    cluster.setTaskListener((_, taskDeadline) -> {
      deadline.cancel();
      while (!taskDeadline.isCancelled()) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
      }
      cancelledTasks.countDown();
    });
    PreparedQuery query = cluster.prepareQuery(JOIN);
    assertThatThrownBy(() ->
            cluster.runRequest(
                deadline,
                QueryDataset.STORED,
                List.of(),
                request -> cluster.getEngine().analyzeQuery(query, request)))
        .hasMessageContaining("cancelled");
    assertThat(Uninterruptibles.awaitUninterruptibly(cancelledTasks, EngineCluster.TIMEOUT))
        .isTrue();
    cluster.waitUntilMemoryIsReleased();
  }

  /** Some nodes then know the computed term by a local ID, and others by the new stored one. */
  @Test
  void termMintedDuringTheQueryFormsOneGroup() {
    Quad quad =
        Quad.create(
            Quad.defaultGraphIRI,
            SocialGraph.createIri("late"),
            SocialGraph.createIri("label"),
            NodeFactory.createLiteralString("NAME"));
    AtomicInteger taskCount = new AtomicInteger();
    cluster.setTaskListener((_, _) -> {
      if (taskCount.incrementAndGet() == 2) {
        cluster.insertQuads(List.of(quad));
      }
    });
    List<List<Node>> rows =
        cluster.selectRows(
            "SELECT ?t (COUNT(*) AS ?k) { ?a :name ?n ; :livesIn ?c BIND (UCASE(SUBSTR(?n, 1, 4)) AS ?t) } GROUP BY ?t",
            QueryDataset.STORED);
    assertThat(taskCount.get()).isGreaterThan(2);
    assertThat(rows).hasSize(1);
    assertThat(rows.getFirst().getLast().getLiteralValue()).isEqualTo(SocialGraph.PERSON_COUNT);
  }

  @Test
  void coordinatorRunsTheQueryIfEveryNodeRefusesIt() {
    List<List<Node>> expected = cluster.selectRows(JOIN, QueryDataset.STORED);
    cluster.setTaskListener((_, _) -> {
      throw new StoreException(StoreException.Code.UNAVAILABLE, "the node is overloaded");
    });
    checkRepeatedQuery(expected);
  }

  /** The node has finished one task, and either its next task or the attempt is repeated. */
  @Test
  @Order(Integer.MAX_VALUE)
  void killedNodeNeitherLosesNorRepeatsRows() {
    List<List<Node>> expected = cluster.selectRows(JOIN, QueryDataset.STORED);
    Set<Integer> startedNodes = ConcurrentHashMap.newKeySet();
    AtomicBoolean isKilled = new AtomicBoolean();
    cluster.setTaskListener((nodeIndex, _) -> {
      if (nodeIndex != coordinatorIndex
          && !startedNodes.add(nodeIndex)
          && !isKilled.getAndSet(true)) {
        cluster.getNodes().stopNode(nodeIndex);
      }
    });
    long fragmentCount = coordinator.getFinishedFragmentCount();
    checkJoinRows(expected);
    assertThat(isKilled).isTrue();
    assertThat(coordinator.getFinishedFragmentCount()).isGreaterThan(fragmentCount);
  }

  private static void checkRepeatedQuery(List<List<Node>> expected) {
    long failureCount = coordinator.getFailedAttemptCount();
    checkJoinRows(expected);
    assertThat(coordinator.getFailedAttemptCount()).isGreaterThan(failureCount);
  }

  private static void checkJoinRows(List<List<Node>> expected) {
    assertThat(
            HashMultiset.create(cluster.selectRows(JOIN, QueryDataset.STORED))
                .equals(HashMultiset.create(expected)))
        .isTrue();
    cluster.waitUntilMemoryIsReleased();
  }
}
