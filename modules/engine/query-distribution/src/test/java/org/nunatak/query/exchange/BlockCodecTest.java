package org.nunatak.query.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.SlotSet;

class BlockCodecTest {
  @Test
  void blocksOfEveryWidthRoundTrip() {
    Random random = new Random(1);

    BlockCodec codec =
        new BlockCodec(
            new RowFormat(new int[] {2, 3}, SlotSet.EMPTY, SlotSet.EMPTY, SlotSet.EMPTY),
            null,
            new long[0]);
    for (int bits = 0; bits < Long.SIZE - 1; bits++) {
      for (int rowCount : new int[] {1, 63, 64, 65, Batch.MAX_ROW_COUNT}) {
        long[][] expected = {
          random.longs(rowCount, 0, 1L << bits).toArray(),
          random.longs(rowCount).map(id -> (id & 0x0C00_0100_0000_00FFL) | 0x1000).toArray()
        };
        long[] buffer =
            codec.encodeBlock(
                new long[][] {expected[0].clone(), expected[1].clone()}, rowCount, 499);
        assertThat(BlockCodec.getDestination(buffer[0])).isEqualTo(499);
        long[][] actual = new long[2][rowCount];
        codec.decodeBlock(Arrays.copyOf(buffer, BlockCodec.getWordCount(buffer[0])), 0, actual, 0);
        assertThat(actual).as("%d bits, %d rows", bits, rowCount).isDeepEqualTo(expected);
      }
    }
  }
}
