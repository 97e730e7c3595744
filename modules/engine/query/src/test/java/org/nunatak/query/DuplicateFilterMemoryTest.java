package org.nunatak.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nunatak.query.SocialGraph.createIri;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.sparql.core.Quad;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.query.table.MemoryLimits;

class DuplicateFilterMemoryTest {
  private static final int NODE_COUNT = 20_000;

  @Test
  void manyFiltersThatFindNoDuplicatesSpillLittle(@TempDir Path directory) {
    String query =
        IntStream.range(0, 30)
            .mapToObj(index -> "?v%d :next ?v%d".formatted(index, index + 1))
            .collect(Collectors.joining(" . ", "SELECT DISTINCT ?v0 ?v30 { ", " }"));
    MemoryLimits limits = new MemoryLimits(4 << 20, 40 << 20, directory);
    try (EngineCluster cluster = new EngineCluster(directory, 1, 32 << 20, 0);
        QueryEngine engine =
            new QueryEngine(
                cluster.getNodes().getGateway(0), limits, LongUnaryOperator.identity(), 1)) {
      cluster.insertQuads(
          IntStream.range(0, NODE_COUNT)
              .mapToObj(index ->
                  Quad.create(
                      Quad.defaultGraphIRI,
                      createIri("node" + index),
                      createIri("next"),
                      createIri("node" + (index + 1) % NODE_COUNT)))
              .toList());

      AtomicInteger rowCount = new AtomicInteger();
      cluster.runRequest(
          List.of(),
          request -> {
            engine.executeQuery(
                cluster.prepareQuery(query), request, (_, count) -> rowCount.addAndGet(count) >= 0);
            return true;
          });

      assertThat(rowCount).hasValue(NODE_COUNT);
    }
  }
}
