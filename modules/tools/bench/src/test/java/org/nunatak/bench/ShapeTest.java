package org.nunatak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.nunatak.bench.graph.Kind;
import org.nunatak.bench.graph.LifeScienceGraph;
import org.nunatak.bench.graph.Profile;
import org.nunatak.bench.graph.Shard;
import org.nunatak.bench.http.SelectResult;
import org.nunatak.bench.workload.AnswerRows;
import org.nunatak.bench.workload.Commit;
import org.nunatak.bench.workload.EntitySampler;
import org.nunatak.bench.workload.KeyDistribution;
import org.nunatak.bench.workload.Query;
import org.nunatak.bench.workload.Shape;

/** Compares the computed answer of every shape with Jena's, after commits and a delta. */
class ShapeTest {
  private static final LifeScienceGraph BASE = new LifeScienceGraph(3, 40_000, Profile.STANDARD);
  private static final LifeScienceGraph GRAPH = BASE.addDelta(1, 5_000);
  private static final EntitySampler SAMPLER =
      new EntitySampler(GRAPH, new KeyDistribution(0.5, 0.3, 0.2));
  private static final JenaStore store = new JenaStore();
  private static final Map<Long, Long> revisions = new HashMap<>();

  private final SplittableRandom random = new SplittableRandom(1);

  @BeforeAll
  static void fillStore() throws IOException {
    store.loadLastRelease(BASE);
    store.loadLastRelease(GRAPH);
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 500; index++) {
      long protein = SAMPLER.sampleEntity(Kind.PROTEIN, random);
      store.executeUpdate(
          Commit.create(GRAPH, protein, revisions.merge(protein, 1L, Long::sum) - 1, true).text());
    }
  }

  private static long getRevision(long protein) {
    return revisions.getOrDefault(protein, 0L);
  }

  /** Asserts that Jena returns {@code expected}, and returns its row count. */
  private static int compareWithJena(Query query, AnswerRows expected) throws IOException {
    AnswerRows actual = SelectResult.parse(store.executeQuery(query.text())).rows();
    assertThat(expected.matches(actual, query.shape().isOrdered()))
        .as(() -> expected.describeDifference(actual) + "\n" + query.text())
        .isTrue();
    return actual.getRows().size();
  }

  @TestFactory
  Stream<DynamicTest> fixedShapesEqualJena() {
    return Stream.of(
            Shape.createInteractiveShapes(),
            Shape.createAnalyticShapes(),
            Shape.createLargeJoinShapes())
        .flatMap(List::stream)
        .map(shape ->
            DynamicTest.dynamicTest(
                shape.getName(),
                () -> {
                  int rowCount = 0;
                  for (int index = 0; index < 8; index++) {
                    Query query = shape.createQuery(GRAPH, SAMPLER, random);
                    rowCount +=
                        compareWithJena(query, query.computeAnswer(GRAPH, ShapeTest::getRevision));
                  }
                  assertThat(rowCount).as(shape.getName()).isPositive();
                }));
  }

  @Test
  void randomShapesEqualJenaAndMostHaveRows() throws IOException {
    int nonEmptyCount = 0;
    for (Shape shape : Shape.createRandomShapes(2_000)) {
      Query query = shape.createQuery(GRAPH, SAMPLER, random);
      AnswerRows expected = query.computeInteractiveAnswer(GRAPH, 1, ShapeTest::getRevision);
      if (expected != null && compareWithJena(query, expected) > 0) {
        nonEmptyCount++;
      }
    }
    assertThat(nonEmptyCount).isGreaterThan(1_200);
  }

  @Test
  void randomShapesDifferInMoreThanNamesAndConstants() {
    List<String> structures =
        Shape.createRandomShapes(4_000).stream()
            .map(shape ->
                shape
                    .createQuery(GRAPH, SAMPLER, random)
                    .text()
                    .replaceAll("\\?\\w+|<\\S+>|\"[^\"]*\"|[\\d.]+", ""))
            .distinct()
            .toList();
    assertThat(structures).hasSizeGreaterThan(3_800);
    assertThat(String.join("", structures))
        .contains(
            "OPTIONAL",
            "FILTER(",
            "NOT EXISTS",
            "VALUES",
            "DISTINCT",
            "GROUP BY",
            "ORDER BY",
            "LIMIT");
  }

  @Test
  void commitsChangeEveryPredicateWithinFiftyTriples() throws IOException {
    Set<String> changedPredicates = new HashSet<>();
    for (int revision = 0; revision < 1_000; revision++) {
      List<String> predicates = extractPredicates(Commit.create(GRAPH, 1, revision, true).text());
      assertThat(predicates).hasSizeBetween(2, 50);
      changedPredicates.addAll(predicates);
    }
    // The first four triples describe the release.
    List<String> predicates =
        extractPredicates(
            new String(JenaStore.generateTriples(BASE, Shard.WHOLE), StandardCharsets.UTF_8));
    assertThat(changedPredicates).isEqualTo(Set.copyOf(predicates.subList(4, predicates.size())));
  }

  private static List<String> extractPredicates(String text) {
    return text.lines()
        .filter(line -> line.startsWith("<"))
        .map(line -> line.split(" ", 3)[1])
        .toList();
  }
}
