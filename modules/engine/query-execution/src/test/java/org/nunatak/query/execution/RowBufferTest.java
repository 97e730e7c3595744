package org.nunatak.query.execution;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.query.table.TestMemory;

/** The batches in which collected rows are passed on. */
class RowBufferTest {
  @Test
  void replaysWideRowsInSmallBatches(@TempDir Path directory) {
    long[] expectedIds = LongStream.range(0, 1000).toArray();
    long[][] columns = new long[2000][];
    Arrays.fill(columns, expectedIds);
    LongArrayList ids = new LongArrayList();

    try (QueryMemory memory = new TestMemory().createQueryMemory(1 << 29, directory);
        RowBuffer buffer = new RowBuffer(memory, columns.length)) {
      buffer.acceptRows(columns, expectedIds.length);
      buffer.replayRows((batch, rowCount) -> {
        assertThat(rowCount * batch.length * Long.BYTES).isLessThanOrEqualTo(4 << 20);
        ids.addElements(ids.size(), batch[0], 0, rowCount);
        return true;
      });
    }
    assertThat(ids.toLongArray()).isEqualTo(expectedIds);
  }
}
