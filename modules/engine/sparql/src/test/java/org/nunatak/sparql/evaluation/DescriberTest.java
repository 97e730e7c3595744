package org.nunatak.sparql.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.query.table.ArrayPool;
import org.nunatak.query.table.MemoryLimits;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.runtime.MemoryPool;
import org.nunatak.term.IriTemplates;

class DescriberTest {
  @Test
  void spillsResourcesThatExceedQueryMemory(@TempDir Path directory) {
    MemoryPool pool = new MemoryPool("queries", 1 << 20);
    try (QueryMemory memory =
        new QueryMemory(MemoryLimits.forPool(pool, directory), new ArrayPool(0))) {
      Describer describer = new Describer(memory);
      for (int index = 0; index < 200_000; index++) {
        describer.addResource(IriTemplates.getFirstId(0) + index);
      }
      assertThat(memory.getPeakSpillByteCount()).isGreaterThan(200_000L * Long.BYTES);
    }
    assertThat(pool.getUsedBytes()).isZero();
  }
}
