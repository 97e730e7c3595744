package org.nunatak.query.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.query.table.ArrayPool;
import org.nunatak.query.table.MemoryLimits;
import org.nunatak.query.table.QueryMemory;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.NodeMemory;

class BlockBufferTest {
  private static final int DESTINATION_COUNT = 5;

  /** With the lower limit, most chunks are spill files. */
  @ParameterizedTest
  @ValueSource(longs = {64 << 10, 1 << 30})
  void pagesHoldTheBlocksOfTheirDestinationsInOrder(long heapByteLimit, @TempDir Path directory) {
    Random random = new Random(1);
    try (QueryMemory memory =
        new QueryMemory(
            new MemoryLimits(heapByteLimit, 1L << 30, directory),
            new ArrayPool(NodeMemory.getStandalone()),
            Deadline.createUnlimited())) {
      List<BlockBuffer> buffers = List.of(new BlockBuffer(memory), new BlockBuffer(memory));
      LongArrayList expected = new LongArrayList();
      for (BlockBuffer buffer : buffers) {
        List<long[]> blocks = Stream.generate(() -> createBlock(random)).limit(600).toList();
        Lists.partition(blocks, 3).stream()
            .map(page -> Longs.concat(page.toArray(long[][]::new)))
            .forEach(page -> buffer.appendBlocks(page, page.length));
        for (int destination : new int[] {1, 2, 3}) {
          blocks.stream()
              .filter(block -> BlockCodec.getDestination(block[0]) == destination)
              .forEach(block -> expected.addElements(expected.size(), block));
        }
        assertThat(buffer.getRowCount()).isEqualTo(blocks.size());
      }

      LongArrayList actual = new LongArrayList();
      long[] page;
      do {
        page = BlockBuffer.readPage(buffers, 1, 4, actual.size(), random.nextInt(1, 5000));
        actual.addElements(actual.size(), page);
      } while (page.length > 0);

      assertThat(actual.toLongArray()).isEqualTo(expected.toLongArray());
      assertThat(memory.getPeakSpillByteCount() > 0).isEqualTo(heapByteLimit < 1 << 20);
      buffers.forEach(BlockBuffer::close);
    }
  }

  /** Returns a block of one row. */
  private static long[] createBlock(Random random) {
    long[] block = random.longs(random.nextInt(1, 1000)).toArray();
    block[0] =
        (long) block.length << Integer.SIZE
            | (long) random.nextInt(DESTINATION_COUNT) << Character.SIZE
            | 1;
    return block;
  }
}
