package org.nunatak.sparql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries whose first lookups start at the lexicon's replicas. */
final class ConstantLookupTest {
  private static final int NODE_COUNT = 6;
  private static final int ITEM_COUNT = 60;

  @Test
  void constantsThatNoCacheHasStartTheLookups(@TempDir Path directory) {
    try (TestCluster cluster =
        new TestCluster(
            directory, NODE_COUNT, DifferentialTest.createSettings(1024, 0), _ -> false)) {
      cluster.runUpdate(
          IntStream.range(0, ITEM_COUNT)
              .mapToObj(
                  ":item%1$dx :link :node%1$dx ; :name 'the item %1$d' . :node%1$dx :value %1$d ."
                      ::formatted)
              .collect(Collectors.joining(" ", "INSERT DATA { ", " }")));
      Set<String> causes = ConcurrentHashMap.newKeySet();
      for (int index = 0; index < NODE_COUNT; index++) {
        cluster
            .getService(index)
            .setTraceListener(trace -> causes.addAll(trace.getRoundsByCause().keySet()));
      }

      for (int item = 0; item < ITEM_COUNT; item += 3) {
        assertThat(cluster.selectLines("SELECT ?v { :item%dx :link/:value ?v }".formatted(item)))
            .containsExactly("" + item);
        assertThat(
                cluster.selectLines(
                    "SELECT ?v { ?i :name 'the item %d' ; :link/:value ?v }".formatted(item + 1)))
            .containsExactly("" + (item + 1));
        assertThat(
                cluster.selectLines(
                    "SELECT ?v { VALUES ?i { :item%dx :absent :item0x } ?i :link/:value ?v }"
                        .formatted(item + 2)))
            .containsExactlyInAnyOrder("" + (item + 2), "0");
      }

      assertThat(causes).contains("query.fetchConstants");
    }
  }
}
