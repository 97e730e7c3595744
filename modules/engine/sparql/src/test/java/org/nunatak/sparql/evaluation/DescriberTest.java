package org.nunatak.sparql.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.query.table.ArrayPool;
import org.nunatak.query.table.MemoryLimits;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.term.IriTemplates;

class DescriberTest {
  @Test
  void spillsResourcesThatExceedQueryMemory(@TempDir Path directory) {
    NodeMemory node = new NodeMemory(5 << 20);
    Deadline deadline = Deadline.startRequest(Duration.ofHours(1), node.openRequest("tester"));
    try (QueryMemory memory =
        new QueryMemory(MemoryLimits.forNode(node, directory), new ArrayPool(node), deadline)) {
      Describer describer = new Describer(memory, _ -> {});
      for (int index = 0; index < 200_000; index++) {
        describer.addResource(IriTemplates.getFirstId(0) + index);
      }
      assertThat(memory.getPeakSpillByteCount()).isGreaterThan(200_000L * Long.BYTES);
    }
    assertThat(node.getRequestBytes()).isZero();
  }
}
