package org.nunatak.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nunatak.storage.segment.SegmentFormat.BLOCK_ROW_COUNT;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nunatak.storage.key.Key;

class CompactBlockTest {
  @Test
  void everyEncodingReadsLikeAList() {
    Random random = new Random(1);
    int[] columnCountsByFlags = new int[3];
    for (int trial = 0; trial < 600; trial++) {
      List<Key> keys = generateKeys(random);
      Segment segment = encodeKeys(keys, true);
      for (int firstRow = 0; firstRow < keys.size(); firstRow += BLOCK_ROW_COUNT) {
        List<Key> rows = keys.subList(firstRow, Math.min(keys.size(), firstRow + BLOCK_ROW_COUNT));
        Block block = new Block();
        block.loadRow(segment, firstRow);
        for (int column = 0; column < 4; column++) {
          int index = column;
          checkColumn(
              block,
              column,
              rows.stream().mapToLong(key -> key.toArray()[index]).toArray(),
              random);
          columnCountsByFlags[block.readDescriptor(column) >> 6 & 3]++;
        }
        for (int row = 0; row < rows.size(); row += 1 + random.nextInt(16)) {
          assertThat(block.findRow(rows.get(row).toArray(), 0, rows.size())).isEqualTo(row);
          long[] probe = rows.get(row).toArray();
          int column = random.nextInt(4);
          Arrays.fill(probe, column + 1, 4, 0);
          probe[column] = Math.max(0, probe[column] + (random.nextLong() >> random.nextInt(8, 64)));
          int from = random.nextInt(row + 1);
          int to = random.nextInt(from, rows.size() + 1);
          int index = Collections.binarySearch(rows, Key.of(probe, 0));
          assertThat(block.findRow(probe, from, to))
              .isEqualTo(Math.clamp(index < 0 ? -index - 1 : index, from, to));
        }
      }
    }
    assertThat(Arrays.stream(columnCountsByFlags).min().orElseThrow()).isGreaterThan(100);
  }

  @Test
  void packsTheObjectsOfEachPredicateAtTheirOwnWidth() {
    Random random = new Random(2);
    List<Key> keys =
        IntStream.range(0, 10_000)
            .mapToObj(
                row -> new Key(row / 8, row % 8, random.nextLong(row % 8 == 0 ? 1L << 32 : 4), 0))
            .toList();

    assertThat(encodeKeys(keys, true).getByteCount())
        .isLessThan(encodeKeys(keys, false).getByteCount() * 3 / 4);
  }

  private static void checkColumn(Block block, int column, long[] expected, Random random) {
    long[] actual = new long[expected.length];
    Arrays.setAll(actual, row -> block.readValue(column, row));
    assertThat(actual).isEqualTo(expected);
    block.decodeColumn(column, 0, expected.length, actual, 0);
    assertThat(actual).isEqualTo(expected);

    int from = random.nextInt(expected.length);
    int count = random.nextInt(expected.length - from + 1) >> random.nextInt(5);
    long[] target = new long[count + 3];
    block.decodeColumn(column, from, count, target, 3);
    assertThat(Arrays.copyOfRange(target, 3, 3 + count))
        .isEqualTo(Arrays.copyOfRange(expected, from, from + count));

    RowSelection selection = new RowSelection();
    for (int selector : new int[] {column, 1}) {
      long value =
          block.readValue(selector, random.nextInt(expected.length)) + random.nextInt(8) / 7;
      int[] expectedRows =
          IntStream.range(from, from + count)
              .filter(row -> block.readValue(selector, row) == value)
              .toArray();
      int matchCount = selection.selectRows(block, selector, value, from, from + count);
      assertThat(IntStream.range(0, matchCount).map(selection::getRow).toArray())
          .isEqualTo(expectedRows);
      int decodedCount = random.nextBoolean() ? matchCount : random.nextInt(matchCount + 1);
      long[] decoded = new long[decodedCount + 3];
      selection.decodeColumn(block, column, decodedCount, decoded, 3);
      assertThat(Arrays.copyOfRange(decoded, 3, decoded.length))
          .isEqualTo(
              Arrays.stream(expectedRows, 0, decodedCount)
                  .mapToLong(row -> expected[row])
                  .toArray());
    }
  }

  /** Draws keys whose third column depends on the second. */
  private static List<Key> generateKeys(Random random) {
    LongSupplier firstValues = createDistribution(random);
    LongSupplier fourthValues = createDistribution(random);
    long[] secondValues =
        Stream.generate(createDistribution(random)::getAsLong)
            .limit(1 + random.nextInt(1 << random.nextInt(8)))
            .mapToLong(Long::longValue)
            .toArray();
    List<LongSupplier> thirdValues = new ArrayList<>();
    Arrays.stream(secondValues).forEach(_ -> thirdValues.add(createDistribution(random)));
    return Stream.generate(() -> random.nextInt(secondValues.length))
        .map(index ->
            new Key(
                firstValues.getAsLong(),
                secondValues[index],
                thirdValues.get(index).getAsLong(),
                fourthValues.getAsLong()))
        .limit(1 + random.nextInt(3 * BLOCK_ROW_COUNT))
        .sorted()
        .distinct()
        .toList();
  }

  private static LongSupplier createDistribution(Random random) {
    long[] bases =
        random.longs(1 + random.nextInt(3) / 2 * random.nextInt(9), 0, 1L << 62).toArray();
    long deltaLimit = 1L << random.nextInt(random.nextBoolean() ? 12 : 62);
    return () -> bases[random.nextInt(bases.length)] + random.nextLong(deltaLimit);
  }

  private static Segment encodeKeys(List<Key> keys, boolean isCompact) {
    SegmentEncoder encoder = new SegmentEncoder(false, isCompact);
    keys.forEach(key -> encoder.add(key.first(), key.second(), key.third(), key.fourth(), false));
    return new Segment(MemorySegment.ofArray(encoder.finish()), "test");
  }
}
