package org.nunatak.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PackedColumnTest {
  private static final int ROW_COUNT = SegmentFormat.BLOCK_ROW_COUNT;

  @Test
  void selectsAndGathersTheRowsOfAValueAtEveryWidth() {
    Random random = new Random(1);
    for (int trial = 0; trial < 5000; trial++) {
      long[] bases =
          random.longs(1 + random.nextInt(1 << random.nextInt(7)), 0, 1L << 62).toArray();
      long deltaLimit = 1L << (trial % 63);
      long[] pool =
          LongStream.generate(
                  () -> bases[random.nextInt(bases.length)] + random.nextLong(deltaLimit))
              .limit(1 + random.nextInt(ROW_COUNT))
              .toArray();
      long[] values =
          random.ints(ROW_COUNT, 0, pool.length).mapToLong(index -> pool[index]).toArray();
      ColumnEncoder encoder = new ColumnEncoder();
      System.arraycopy(values, 0, encoder.values, 0, ROW_COUNT);
      ByteBuffer data = ByteBuffer.allocate(8192).order(ByteOrder.LITTLE_ENDIAN);
      int descriptor = encoder.encodeBlock(ROW_COUNT, data, 0, false);
      long value = pool[random.nextInt(pool.length)] + random.nextInt(4) / 3;
      int firstRow = random.nextInt(ROW_COUNT);
      int endRow = random.nextInt(firstRow, ROW_COUNT + 1);

      long[] rowBits = new long[ROW_COUNT / Long.SIZE + 1];
      if (PackedColumn.hasNarrowCodes(descriptor)) {
        long code = PackedColumn.findCode(data.array(), descriptor, value);
        if (code >= 0) {
          PackedColumn.markCodes(data.array(), descriptor, code, endRow, rowBits);
        }
        assertThat(
                BitSet.valueOf(rowBits).stream()
                    .filter(row -> row >= firstRow && row < endRow)
                    .asLongStream()
                    .toArray())
            .as("trial %d", trial)
            .isEqualTo(
                IntStream.range(firstRow, endRow)
                    .filter(row -> values[row] == value)
                    .asLongStream()
                    .toArray());
      }
      long[] gathered = new long[ROW_COUNT];
      Arrays.fill(rowBits, -1);
      PackedColumn.decodeMarkedValues(data.array(), descriptor, rowBits, ROW_COUNT, gathered, 0);
      assertThat(gathered).as("trial %d", trial).isEqualTo(values);
    }
  }
}
