package org.nunatak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.nunatak.bench.graph.Kind;
import org.nunatak.bench.graph.LifeScienceGraph;
import org.nunatak.bench.http.SelectResult;
import org.nunatak.bench.workload.AnswerRows;
import org.nunatak.bench.workload.Commit;
import org.nunatak.bench.workload.EntitySampler;
import org.nunatak.bench.workload.Query;
import org.nunatak.bench.workload.Shape;

/** Compares the computed answer of every shape with Jena's, after commits and a delta. */
class ShapeTest {
  @TestFactory
  Stream<DynamicTest> expectedAnswersEqualJena() throws IOException {
    LifeScienceGraph base = new LifeScienceGraph(3, 40_000, false);
    LifeScienceGraph graph = base.addDelta(1, 5_000);
    JenaStore store = new JenaStore();
    store.loadLastRelease(base);
    store.loadLastRelease(graph);
    EntitySampler sampler = new EntitySampler(graph, 0.5);
    SplittableRandom random = new SplittableRandom(1);
    Map<Long, Long> revisions = new HashMap<>();
    for (int index = 0; index < 500; index++) {
      long protein = sampler.sampleEntity(Kind.PROTEIN, random);
      store.executeUpdate(
          Commit.create(graph, protein, revisions.merge(protein, 1L, Long::sum) - 1).text());
    }
    return Stream.concat(
            Shape.createInteractiveShapes().stream(), Shape.createAnalyticShapes().stream())
        .map(shape ->
            DynamicTest.dynamicTest(
                shape.getName(),
                () -> {
                  int rowCount = 0;
                  for (int index = 0; index < 8; index++) {
                    Query query = shape.createQuery(graph, sampler, random);
                    AnswerRows expected =
                        query.computeAnswer(graph, protein -> revisions.getOrDefault(protein, 0L));
                    AnswerRows actual = SelectResult.parse(store.executeQuery(query.text())).rows();
                    assertThat(expected.matches(actual, shape.isOrdered()))
                        .as(() -> expected.describeDifference(actual) + "\n" + query.text())
                        .isTrue();
                    rowCount += actual.getRows().size();
                  }
                  assertThat(rowCount).as(shape.getName()).isPositive();
                }));
  }
}
