package org.nunatak.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.runtime.memory.DerivedValues;
import org.nunatak.runtime.memory.NodeMemory;

class PlanRetentionTest {
  @Test
  void theCachedPlansOfAllShapesRetainABoundedHeap(@TempDir Path directory) {
    String path = ":p";
    for (int depth = 0; depth < 12; depth++) {
      path = "(:q|%s)+".formatted(path);
    }
    try (EngineCluster cluster = new EngineCluster(directory, 1, 64 << 20, 64 << 20)) {
      long initialBytes = measureLiveHeap();
      List<PreparedQuery> queries = new ArrayList<>();
      for (int index = 0; index < 50; index++) {
        queries.add(cluster.prepareQuery("SELECT ?o { :a %s ?o }".formatted(path)));
        runQuery(cluster, queries.getLast());
      }

      assertThat(measureLiveHeap() - initialBytes)
          .isLessThan(2 * NodeMemory.getProcessHeapBytes() / DerivedValues.HEAP_DIVISOR);
      assertThat(runQuery(cluster, queries.getFirst())).contains("Path+");
    }
  }

  private static String runQuery(EngineCluster cluster, PreparedQuery query) {
    return cluster.runRequest(
        List.of(), request -> cluster.getEngine().analyzeQuery(query, request));
  }

  private static long measureLiveHeap() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
