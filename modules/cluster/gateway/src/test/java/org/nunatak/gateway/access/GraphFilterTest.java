package org.nunatak.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.protocol.GraphScope;
import org.nunatak.term.TermBatch;

final class GraphFilterTest {
  /** There are more graphs than cache slots, and the dictionary answers in short parts. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void selectsTheRowsThatALinearSearchDoes(long seed) {
    Random random = new Random(seed);
    List<String> iris = random.longs(200, 1, 2000).mapToObj(GraphFilterTest::getIri).toList();
    List<String> prefixes = random.longs(20, 1, 150).mapToObj(GraphFilterTest::getIri).toList();
    boolean includesDefaultGraph = seed % 2 == 0;
    GraphFilter filter =
        new GraphFilter(
            new GraphScope(false, includesDefaultGraph, iris, prefixes),
            (ids, count, _) ->
                TermBatch.fromNodes(
                    Arrays.stream(ids, 0, Math.min(count, 50))
                        .mapToObj(id -> NodeFactory.createURI(getIri(id)))
                        .toList()));
    LongPredicate isIncluded =
        id ->
            id == 0
                ? includesDefaultGraph
                : iris.contains(getIri(id)) || prefixes.stream().anyMatch(getIri(id)::startsWith);

    for (int batch = 0; batch < 40; batch++) {
      long[] graphIds = random.longs(random.nextInt(600), 0, batch % 2 == 0 ? 2000 : 5).toArray();
      int[] rows = new int[graphIds.length];
      int rowCount = filter.selectRows(graphIds, graphIds.length, rows);

      assertThat(Arrays.copyOf(rows, rowCount))
          .isEqualTo(
              IntStream.range(0, graphIds.length)
                  .filter(row -> isIncluded.test(graphIds[row]))
                  .toArray());
    }
  }

  private static String getIri(long id) {
    return "urn:graph:" + id;
  }
}
