package org.nunatak.query.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DistinctRowsTest {
  @Test
  void partitionsOnlyAsManySetsAsItsMemoryAllows(@TempDir Path directory) {
    try (QueryMemory memory = new TestMemory().createQueryMemory(8 << 20, directory)) {
      DistinctRows first = createFilledSet(memory);
      assertThat(first.isPartitioned()).isTrue();
      assertThat(createFilledSet(memory).isPartitioned()).isTrue();
      assertThat(createFilledSet(memory).isPartitioned()).isFalse();

      first.close();

      assertThat(createFilledSet(memory).isPartitioned()).isTrue();
    }
  }

  private static DistinctRows createFilledSet(QueryMemory memory) {
    long[][] columns = {Batch.ROW_NUMBERS};
    DistinctRows.Selector selector = new DistinctRows.Selector();
    DistinctRows rows = new DistinctRows(memory, 1);
    assertThat(rows.addRows(columns, 3000, selector)).isEqualTo(3000);
    assertThat(rows.addRows(columns, 5000, selector)).isEqualTo(2000);
    return rows;
  }

  @Test
  void keepsWideRowsInOneTableThatSpills(@TempDir Path directory) {
    long[][] columns = new long[200][];
    Arrays.fill(columns, Batch.ROW_NUMBERS);
    DistinctRows.Selector selector = new DistinctRows.Selector();
    try (QueryMemory memory = new TestMemory().createQueryMemory(1 << 19, directory);
        DistinctRows rows = new DistinctRows(memory, columns.length)) {
      assertThat(rows.addRows(columns, 3000, selector)).isEqualTo(3000);
      assertThat(rows.addRows(columns, 5000, selector)).isEqualTo(2000);
      assertThat(rows.isPartitioned()).isFalse();
      assertThat(memory.getPeakSpillByteCount()).isPositive();
    }
  }
}
