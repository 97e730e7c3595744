package org.nunatak.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.sparql.core.Quad;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.query.distributed.DistributionMode;
import org.nunatak.query.distributed.StageAdaptation;
import org.nunatak.query.distributed.StageCoordinator;
import org.nunatak.runtime.StoreException;

/** Forces each adaptive path of stages on random joins, and compares with the rows of one node. */
class AdaptiveStagesTest {
  private static final int SUBJECT_COUNT = 3000;
  private static final int VALUE_COUNT = 2000;
  private static final int QUERY_COUNT = 30;

  /** Lets the other tasks of the stage finish, so that their nodes take over. */
  private static final Duration TASK_DELAY = Duration.ofMillis(60);

  /** The estimates of their paths and filters are wrong, and further joins follow those. */
  private static final List<String> MISESTIMATED_PATTERNS =
      List.of(
          "?a :link+ :item0 . ?a :size ?v . ?b :rank ?v ; :link ?c . ?c :size ?w",
          "?a :size ?v FILTER(?v - 5 < 0) ?a :link/:link/:link/:link ?e . ?e :rank ?x",
          "?a :size ?v . ?b :rank ?v . ?b :link ?c . ?d :link ?c FILTER(?v - 20 < 0)");

  @TempDir Path directory;
  private final Random random = new Random(1);

  /** Three nodes each have all statements, and five read on the owners. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void piecesThatFailOrAreLateCountOnce(int nodeCount) {
    try (EngineCluster cluster = startCluster(nodeCount)) {
      for (int index = 0; index < QUERY_COUNT; index++) {
        int slowNode = index % nodeCount;
        boolean fails = index % 2 == 0;
        AtomicBoolean isDelayed = new AtomicBoolean();
        cluster.setTaskListener((node, _) -> {
          if (node == slowNode && !isDelayed.getAndSet(true)) {
            Uninterruptibles.sleepUninterruptibly(TASK_DELAY);
            if (fails) {
              throw createRefusal();
            }
          }
        });
        compareRows(cluster, generateQuery(), DistributionMode.ALWAYS);
      }
      assertThat(getCoordinator(cluster).getAdaptationCount(StageAdaptation.REPEATED_PIECE))
          .isPositive();
    }
  }

  @Test
  void splitPartitionsAndRepeatedAttemptsKeepTheRows() {
    try (EngineCluster cluster = startCluster(5)) {
      for (int index = 0; index < QUERY_COUNT; index++) {
        // An attempt fails if half of the tasks of a stage do.
        AtomicInteger refusalCount = new AtomicInteger(index % 10 == 0 ? 3 : 0);
        cluster.setTaskListener((_, _) -> {
          if (refusalCount.getAndDecrement() > 0) {
            throw createRefusal();
          }
        });
        compareRows(cluster, generateQuery(), DistributionMode.ALWAYS);
      }
      assertThat(
              List.of(
                  StageAdaptation.SPLIT_PARTITION,
                  StageAdaptation.MERGED_PARTITIONS,
                  StageAdaptation.KEY_SHARES,
                  StageAdaptation.RELAYED_INPUT))
          .allMatch(adaptation -> getCoordinator(cluster).getAdaptationCount(adaptation) > 0);
      assertThat(getCoordinator(cluster).getFailedAttemptCount()).isPositive();
    }
  }

  /** The links to each subject are exchanged to the scan of its other statements. */
  @Test
  void splitTablesKeepTheRows() {
    try (EngineCluster cluster = startCluster(5)) {
      for (int index = 0; index < 2 * QUERY_COUNT; index++) {
        String join =
            pickText("{ %s }", "{ %s }", "{ %s }", "OPTIONAL { %s }", "MINUS { %s }")
                .formatted("?b :link ?a");
        String query =
            pickText(
                "SELECT * { %s }",
                "SELECT DISTINCT ?a { %s }",
                "SELECT (COUNT(DISTINCT ?a) AS ?n) { %s }",
                "SELECT ?a (SUM(?v + STRLEN(STR(?b))) AS ?n) { %s } GROUP BY ?a");
        String scan = "?a :size ?v FILTER(?v < %d)".formatted(100 + random.nextInt(300));
        compareRows(cluster, query.formatted(scan + join), DistributionMode.ALWAYS);
      }
      assertThat(getCoordinator(cluster).getAdaptationCount(StageAdaptation.SPLIT_TABLE))
          .isPositive();
    }
  }

  /**
   * The pairs of links to one item exceed what a task sorts at once. The variables vary the forced
   * methods.
   */
  @Test
  void lookupsOfMoreRowsThanATaskHoldsKeepTheRows() {
    try (EngineCluster cluster = startCluster(5, 512 << 10)) {
      for (String keys : List.of("?v", "?x ?v", "?x ?y ?v", "?x ?y ?z ?v", "?a ?v", "?v ?a")) {
        compareRows(
            cluster,
            "SELECT %s (SUM(STRLEN(STR(?b))) AS ?n) { ?b :link ?a . ?c :link ?a OPTIONAL { ?c :size ?v FILTER(?b != ?c) } } GROUP BY %1$s"
                .formatted(keys),
            DistributionMode.ALWAYS);
      }
    }
  }

  @Test
  void replannedStagesKeepTheRows() {
    try (EngineCluster cluster = startCluster(5)) {
      for (long factor : new long[] {30, 300, 3000}) {
        cluster.setRowCountDistortion(rowCount -> rowCount * factor);
        for (int index = 0; index < 5 * MISESTIMATED_PATTERNS.size(); index++) {
          String pattern = MISESTIMATED_PATTERNS.get(index % MISESTIMATED_PATTERNS.size());
          compareRows(
              cluster,
              "SELECT (COUNT(*) AS ?n) (MAX(?v) AS ?m) { %s }".formatted(pattern),
              DistributionMode.AUTO);
        }
      }
      assertThat(getCoordinator(cluster).getAdaptationCount(StageAdaptation.REPLANNING))
          .isPositive();
    }
  }

  private static StoreException createRefusal() {
    return new StoreException(StoreException.Code.UNAVAILABLE, "the test refuses this task");
  }

  private static StageCoordinator getCoordinator(EngineCluster cluster) {
    return cluster.getEngine().getCoordinator();
  }

  private static void compareRows(EngineCluster cluster, String query, DistributionMode mode) {
    getCoordinator(cluster).setMode(DistributionMode.NEVER);
    var expected = HashMultiset.create(cluster.selectRows(query, QueryDataset.STORED));
    getCoordinator(cluster).setMode(mode);
    var actual = HashMultiset.create(cluster.selectRows(query, QueryDataset.STORED));
    assertThat(actual.equals(expected))
        .as("%s has %d rows, expected %d", query, actual.size(), expected.size())
        .isTrue();
  }

  private EngineCluster startCluster(int nodeCount) {
    return startCluster(nodeCount, 64 << 20);
  }

  private EngineCluster startCluster(int nodeCount, long heapByteLimit) {
    EngineCluster cluster = new EngineCluster(directory, nodeCount, heapByteLimit, 1L << 30);
    List<Quad> quads = new ArrayList<>();
    for (int index = 0; index < SUBJECT_COUNT; index++) {
      Node subject = SocialGraph.createIri("item" + index);
      for (String predicate : List.of("size", "rank")) {
        String value = Integer.toString(random.nextInt(VALUE_COUNT));
        quads.add(
            createQuad(
                subject, predicate, NodeFactory.createLiteralDT(value, XSDDatatype.XSDinteger)));
      }
      int target = (int) (SUBJECT_COUNT * Math.pow(random.nextDouble(), 4));
      quads.add(createQuad(subject, "link", SocialGraph.createIri("item" + target)));
    }
    cluster.insertQuads(quads);
    cluster.getNodes().waitUntilSettled();
    cluster.setCoordinator(cluster.findNodeWithFewestQueriedRanges());
    return cluster;
  }

  private static Quad createQuad(Node subject, String predicate, Node object) {
    return Quad.create(Quad.defaultGraphIRI, subject, SocialGraph.createIri(predicate), object);
  }

  /** The filters give the scans of one join different key ranges. */
  private String generateQuery() {
    String left = "?a :size ?v " + generateFilter("?v");
    String right =
        switch (random.nextInt(4)) {
          case 0 -> "?a ?p ?w FILTER(?a IN (%s))".formatted(generateItems());
          case 1 -> "?b :rank ?v ; :link ?c . ?c :size ?w " + generateFilter("?w");
          default -> "?b :rank ?v " + generateFilter("?v");
        };
    String join =
        pickText(
                "{ %s }",
                "OPTIONAL { %s }",
                "MINUS { %s }",
                "FILTER EXISTS { %s }",
                "FILTER NOT EXISTS { %s }")
            .formatted(right);
    return "SELECT %s { { %s } %s %s }"
        .formatted(
            pickText("*", "*", "DISTINCT ?v", "(COUNT(*) AS ?n) (COUNT(?b) AS ?m)"),
            left,
            join,
            pickText("", "", "?a :link ?d . ?d :link ?e . ?e :rank ?x"));
  }

  private String generateFilter(String variable) {
    return pickText("", "FILTER(%s > %d)", "FILTER(%s < %d)")
        .formatted(variable, random.nextInt(VALUE_COUNT));
  }

  private String generateItems() {
    return random
        .ints(20, SUBJECT_COUNT / 2, SUBJECT_COUNT)
        .mapToObj(index -> ":item" + index)
        .collect(Collectors.joining(", "));
  }

  private String pickText(String... texts) {
    return texts[random.nextInt(texts.length)];
  }
}
