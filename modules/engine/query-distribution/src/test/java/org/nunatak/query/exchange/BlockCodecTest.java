package org.nunatak.query.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.query.table.Batch;
import org.nunatak.query.table.SlotSet;
import org.nunatak.term.InlineDecimals;

class BlockCodecTest {
  private final BlockCodec codec =
      new BlockCodec(
          new RowFormat(new int[] {2, 3}, SlotSet.EMPTY, SlotSet.EMPTY, SlotSet.EMPTY),
          null,
          new long[0]);

  @Test
  void blocksOfEveryWidthRoundTrip() {
    Random random = new Random(1);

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

  @Test
  void sortedBlocksWithRunsKeepTheirRows() {
    for (int seed = 0; seed < 2000; seed++) {
      Random random = new Random(seed);
      int rowCount = 1 + random.nextInt(1 << random.nextInt(13));
      long[][] columns = {generateRuns(random, rowCount), generateRuns(random, rowCount)};
      Multiset<List<Long>> expected = collectRows(columns, 0, rowCount);
      new BlockSorter().sortRows(columns, 1, rowCount);
      long[][] actual = new long[2][rowCount + 3];
      codec.decodeBlock(encodeBlock(columns, rowCount), 0, actual, 3);
      assertThat(collectRows(actual, 3, rowCount).equals(expected)).as("seed=%d", seed).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 1.3", "6, 3.4", "64, 8.3", "65, 63"})
  void fewDistantValuesTakeFewBits(int valueCount, double maxBitsPerRow) {
    int rowCount = 2048;
    Random random = new Random(1);
    long[] ids = random.longs(valueCount, 0, 1L << 59).toArray();
    long[] expected = random.ints(rowCount, 0, valueCount).mapToLong(index -> ids[index]).toArray();
    long[] block = encodeBlock(new long[][] {expected.clone(), new long[rowCount]}, rowCount);
    long[][] actual = new long[2][rowCount];
    codec.decodeBlock(block, 0, actual, 0);
    assertThat(actual[0]).isEqualTo(expected);
    assertThat(block.length * 64.0 / rowCount).isLessThan(maxBitsPerRow + 0.1);
  }

  /** One value without the stride, beyond the sample, leaves the column as it is. */
  @ParameterizedTest
  @CsvSource({"0, 13.3", "1, 27.3"})
  void decimalsWithTwoDigitsTakeFewBits(int lastMillionths, double maxBitsPerRow) {
    int rowCount = 2048;
    long[] expected =
        new Random(1)
            .longs(rowCount, 300, 1100)
            .map(hundredths -> InlineDecimals.createId(hundredths * 10_000))
            .toArray();
    expected[rowCount - 1] = InlineDecimals.createId(5_000_000L + lastMillionths);
    long[] block = encodeBlock(new long[][] {expected.clone(), new long[rowCount]}, rowCount);
    long[][] actual = new long[2][rowCount];
    codec.decodeBlock(block, 0, actual, 0);
    assertThat(actual[0]).isEqualTo(expected);
    assertThat(block.length * 64.0 / rowCount).isLessThan(maxBitsPerRow + 0.1);
  }

  /** Random keys of 26 bits take 9 fewer, and a repeated key takes one. */
  @ParameterizedTest
  @CsvSource({"1, 17.3", "4, 6.1"})
  void sortedKeysTakeFewBits(int runLength, double maxBitsPerRow) {
    int rowCount = 2048;
    long[] keys = new Random(1).longs(rowCount, 0, 1 << 26).toArray();
    long[][] columns = new long[2][rowCount];
    Arrays.setAll(columns[0], row -> keys[row / runLength]);
    new BlockSorter().sortRows(columns, 0, rowCount);
    assertThat(encodeBlock(columns, rowCount).length * 64.0 / rowCount).isLessThan(maxBitsPerRow);
  }

  private long[] encodeBlock(long[][] columns, int rowCount) {
    long[] buffer = codec.encodeBlock(columns, rowCount, 0);
    return Arrays.copyOf(buffer, BlockCodec.getWordCount(buffer[0]));
  }

  private static long[] generateRuns(Random random, int rowCount) {
    long mask = (1L << random.nextInt(Long.SIZE - 1)) - 1;
    long sparseMask = random.nextBoolean() ? mask : mask & random.nextLong();
    int meanRunLength = 1 << random.nextInt(6);
    long[] values = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      boolean startsRun = row == 0 || random.nextInt(meanRunLength) == 0;
      values[row] = startsRun ? random.nextLong() & sparseMask : values[row - 1];
    }
    long stride = random.nextInt(3) == 0 ? 1 + random.nextLong(1L << random.nextInt(40)) : 1;
    for (int row = 0; row < rowCount - random.nextInt(2); row++) {
      values[row] -= (values[row] >>> 3) % stride << 3;
    }
    int poolSize = random.nextInt(3) == 0 ? 1 + random.nextInt(80) : rowCount;
    for (int row = poolSize; row < rowCount; row++) {
      values[row] = values[random.nextInt(poolSize)];
    }
    if (random.nextInt(4) == 0) {
      Arrays.sort(values);
    }
    return values;
  }

  private static Multiset<List<Long>> collectRows(long[][] columns, int firstRow, int rowCount) {
    return HashMultiset.create(
        IntStream.range(firstRow, firstRow + rowCount)
            .mapToObj(row -> List.of(columns[0][row], columns[1][row]))
            .toList());
  }
}
