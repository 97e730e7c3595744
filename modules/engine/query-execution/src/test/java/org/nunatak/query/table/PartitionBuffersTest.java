package org.nunatak.query.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.runtime.memory.NodeMemory;

class PartitionBuffersTest {
  private static final int WRITER_COUNT = 4;
  private static final int BATCH_COUNT = 30;
  private static final int USED_PARTITION_COUNT = 3;

  @TempDir Path directory;

  /** The smallest limit allows no buffering, and the next one allows some. */
  @ParameterizedTest
  @ValueSource(longs = {1024, 2 << 20, 1 << 30})
  void passesEachWritersRowsOnceAndInOrder(long byteLimit) {
    TestMemory request = new TestMemory();
    long[][] nextValues = new long[USED_PARTITION_COUNT][WRITER_COUNT];
    Arrays.setAll(
        nextValues,
        partition -> LongStream.generate(() -> partition).limit(WRITER_COUNT).toArray());
    PartitionBuffers.RowConsumer consumer =
        (partition, columns, count) -> {
          for (int row = 0; row < count; row++) {
            int writer = (int) columns[0][row];
            boolean isExpected = columns[1][row] == nextValues[partition][writer];
            nextValues[partition][writer] =
                isExpected ? columns[1][row] + USED_PARTITION_COUNT : -1;
          }
        };

    try (QueryMemory memory = request.createQueryMemory(byteLimit, directory)) {
      PartitionBuffers buffers = new PartitionBuffers(memory, 2);
      IntStream.range(0, WRITER_COUNT)
          .parallel()
          .forEach(writer -> writeRows(buffers.createWriter(consumer), writer));
      IntStream.range(0, HashPartitioner.PARTITION_COUNT)
          .forEach(buffers.createWriter(consumer)::flushPartition);

      assertThat(request.account.getUsedBytes()).isZero();
    }
    for (int partition = 0; partition < USED_PARTITION_COUNT; partition++) {
      assertThat(nextValues[partition])
          .containsOnly((long) BATCH_COUNT * Batch.MAX_ROW_COUNT + partition);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsNoBlockWithoutAReservation(boolean isNodeFull) {
    TestMemory request = new TestMemory();
    NodeMemory node = request.account.getNode();
    node.openRequest("other").forceReserveBytes(isNodeFull ? node.getSharedLimitBytes() : 0);
    int[] bufferedRowCount = {HashPartitioner.PARTITION_COUNT};
    long[] hashes = LongStream.range(0, bufferedRowCount[0]).toArray();
    try (QueryMemory memory = request.createQueryMemory(1 << 29, directory);
        PartitionBuffers buffers = new PartitionBuffers(memory, 1)) {
      buffers
          .createWriter((_, _, count) -> bufferedRowCount[0] -= count)
          .addRows(new long[][] {hashes}, hashes, Batch.ALL_ROWS, hashes.length);

      // Each row is an array of one long, which takes 24 bytes.
      assertThat(request.account.getUsedBytes()).isGreaterThanOrEqualTo(24L * bufferedRowCount[0]);
    }
  }

  private static void writeRows(PartitionBuffers.Writer target, int writer) {
    long[] writers = new long[Batch.MAX_ROW_COUNT];
    Arrays.fill(writers, writer);
    for (long batch = 0; batch < BATCH_COUNT; batch++) {
      long[] values =
          LongStream.range(batch * writers.length, (batch + 1) * writers.length).toArray();
      long[] hashes = Arrays.stream(values).map(value -> value % USED_PARTITION_COUNT).toArray();
      target.addRows(new long[][] {writers, values}, hashes, Batch.ALL_ROWS, values.length);
    }
  }

  @Test
  void flushesWideRowsInSmallChunks(@TempDir Path spillDirectory) {
    int width = 2000;
    int[] chunkBytes = {0};
    try (QueryMemory memory = new TestMemory().createQueryMemory(1 << 29, spillDirectory);
        PartitionBuffers buffers = new PartitionBuffers(memory, width)) {
      PartitionBuffers.Writer writer =
          buffers.createWriter(
              (_, columns, _) -> chunkBytes[0] = width * columns[0].length * Long.BYTES);
      writer.addRows(new long[width][1], new long[1], Batch.ALL_ROWS, 1);
      IntStream.range(0, HashPartitioner.PARTITION_COUNT).forEach(writer::flushPartition);
    }
    assertThat(chunkBytes[0]).isBetween(1, 4 << 20);
  }
}
