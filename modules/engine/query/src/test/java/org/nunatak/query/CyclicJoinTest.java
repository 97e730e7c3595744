package org.nunatak.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.sparql.core.Quad;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.query.distributed.DistributionMode;
import org.nunatak.query.distributed.StageCoordinator;

/** Compares cycles that are closed in the cells of a grid with the rows of one node. */
class CyclicJoinTest {
  private static final int VERTEX_COUNT = 400;
  private static final int HUB_DEGREE = 6000;

  private static final List<String> CYCLES =
      List.of(
          "?a :link ?b . ?b :link ?c . ?c :link ?a",
          "?a :link ?b, ?c . ?b :link ?c",
          "?a :link ?b . ?c :link ?b . ?a :other ?c FILTER(?a != ?c)",
          "?a :link ?b ; :size ?v . ?b :other ?c . ?a :link ?c . ?c :size ?w FILTER(?v < ?w)",
          "?a :other ?b . ?b :other ?c . ?c :other ?d . ?d :link ?a",
          "?a :other ?b . ?b :link ?c . GRAPH ?g { ?a :link ?c }",
          "?a :other ?b . ?b :link ?c . ?c :link ?a OPTIONAL { ?c :other ?d }",
          "?a :other ?b, ?c, ?d . ?b :link ?c, ?d . ?c :link ?d");

  private static EngineCluster cluster;
  private static StageCoordinator coordinator;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new EngineCluster(directory, 5, 64 << 20, 1L << 30);
    cluster.insertQuads(generateQuads());
    cluster.getNodes().waitUntilSettled();
    cluster.setCoordinator(cluster.findNodeWithFewestQueriedRanges());
    coordinator = cluster.getEngine().getCoordinator();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"*", "(COUNT(*) AS ?n)", "DISTINCT ?b", "(COUNT(DISTINCT ?c) AS ?n)"})
  void cellsReturnTheRowsOfOneNode(String projection) {
    int cycleJoinCount = 0;
    for (String cycle : CYCLES) {
      String text = "SELECT %s { %s }".formatted(projection, cycle);
      coordinator.setMode(DistributionMode.NEVER);
      var expected = HashMultiset.create(cluster.selectRows(text, QueryDataset.STORED));
      coordinator.setMode(DistributionMode.ALWAYS);
      var actual = HashMultiset.create(cluster.selectRows(text, QueryDataset.STORED));

      assertThat(expected.isEmpty()).as(text).isFalse();
      assertThat(actual.equals(expected)).as(text).isTrue();
      cycleJoinCount += cluster.analyzeQuery(text).contains("CycleJoin") ? 1 : 0;
    }
    assertThat(cycleJoinCount).isGreaterThanOrEqualTo(CYCLES.size() / 2);
    assertThat(coordinator.getFailedAttemptCount()).isZero();
  }

  /** The further variables vary the forced methods, of which one is a lookup on the owners. */
  @Test
  void closingLookupsOnTheOwnersKeepTheirMatches() {
    int lookupCount = 0;
    for (String closing : List.of("?b :link ?a", "?b :other ?a", "GRAPH ?g { ?b :link ?a }")) {
      for (String projection :
          List.of("*", "?a", "?b", "?x ?a ?b", "?x ?y ?b ?a", "(COUNT(*) AS ?n)")) {
        String text = "SELECT %s { ?a :other ?b . %s }".formatted(projection, closing);
        coordinator.setMode(DistributionMode.NEVER);
        var expected = HashMultiset.create(cluster.selectRows(text, QueryDataset.STORED));
        coordinator.setMode(DistributionMode.ALWAYS);
        var actual = HashMultiset.create(cluster.selectRows(text, QueryDataset.STORED));

        assertThat(actual.equals(expected)).as(text).isTrue();
        lookupCount +=
            Pattern.compile("SPO owner.*\\n *Lookup").matcher(cluster.analyzeQuery(text)).find()
                ? 1
                : 0;
      }
    }
    assertThat(lookupCount).isPositive();
  }

  /** Each pair of these patterns has {@code HUB_DEGREE} squared paths. */
  @Test
  void theWorkOfACycleWithHubsFollowsItsOutput() {
    coordinator.setMode(DistributionMode.AUTO);
    String text = "SELECT (COUNT(*) AS ?n) { ?a :spoke ?b . ?b :spoke ?c . ?c :spoke ?a }";

    assertThat(
            cluster.selectRows(text, QueryDataset.STORED).getFirst().getFirst().getLiteralValue())
        .isEqualTo(3);
    String plan = cluster.analyzeQuery(text);
    assertThat(plan).contains("CycleJoin");
    assertThat(
            Pattern.compile("processed rows (\\d+)")
                .matcher(plan)
                .results()
                .map(match -> Long.valueOf(match.group(1))))
        .isNotEmpty()
        .allMatch(rowCount -> rowCount < HUB_DEGREE * HUB_DEGREE / 20);
  }

  @Test
  void aCycleWithFewPathsKeepsItsJoins() {
    coordinator.setMode(DistributionMode.AUTO);
    String cycle = "?a :other ?b . ?b :next ?c . ?c :other ?a";

    assertThat(
            cluster.analyzeQuery(
                "SELECT (COUNT(*) AS ?n) { %s . ?x :spoke ?y FILTER(?x != ?a) }".formatted(cycle)))
        .contains("Gather")
        .doesNotContain("CycleJoin");
  }

  /** The vertices are of two kinds, so that some tables hash their keys. */
  private static List<Quad> generateQuads() {
    Random random = new Random(1);
    IntFunction<Node> createVertex =
        index ->
            index % 3 == 0
                ? SocialGraph.createIri("item" + index * 1_000_003L)
                : SocialGraph.createIri("v-" + index + "-x");
    Supplier<Node> drawVertex =
        () -> createVertex.apply((int) (VERTEX_COUNT * Math.pow(random.nextDouble(), 2)));
    Set<Quad> quads = new LinkedHashSet<>();
    for (int index = 0; index < VERTEX_COUNT; index++) {
      Node vertex = createVertex.apply(index);
      String size = Integer.toString(random.nextInt(50));
      quads.add(
          createQuad(vertex, "size", NodeFactory.createLiteralDT(size, XSDDatatype.XSDinteger)));
      quads.add(createQuad(vertex, "next", createVertex.apply((index + 1) % VERTEX_COUNT)));
    }
    for (int index = 0; index < 20 * VERTEX_COUNT; index++) {
      Quad link = createQuad(drawVertex.get(), index % 8 == 0 ? "other" : "link", drawVertex.get());
      quads.add(link);
      for (int graph = 0; graph < 2 && index % 5 == 0; graph++) {
        quads.add(Quad.create(SocialGraph.createIri("graph" + graph), link.asTriple()));
      }
    }
    Node hub = SocialGraph.createIri("hub");
    for (int index = 0; index < HUB_DEGREE; index++) {
      quads.add(createQuad(hub, "spoke", SocialGraph.createIri("leaf" + index)));
      quads.add(createQuad(SocialGraph.createIri("leaf" + index), "spoke", hub));
    }
    quads.add(createQuad(SocialGraph.createIri("leaf1"), "spoke", SocialGraph.createIri("leaf2")));
    return List.copyOf(quads);
  }

  private static Quad createQuad(Node subject, String predicate, Node object) {
    return Quad.create(Quad.defaultGraphIRI, subject, SocialGraph.createIri(predicate), object);
  }
}
