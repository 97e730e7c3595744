package org.nunatak.load.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

class QuadSorterTest {
  private final QuadSorter sorter = new QuadSorter();

  @Property(tries = 40, seed = "1")
  void sortsEveryOrder(@ForAll long seed) {
    Random random = new Random(seed);
    long[] ids =
        LongStream.generate(() -> 1 + (random.nextLong() >>> random.nextInt(2, 64)))
            .limit(1 + random.nextInt(4000))
            .toArray();
    long[] quads = new long[4 * (1 + random.nextInt(3000))];
    boolean hasGraphs = random.nextBoolean();
    Arrays.setAll(
        quads,
        index ->
            index % 4 == 3 && (!hasGraphs || random.nextBoolean())
                ? 0
                : ids[random.nextInt(1 + random.nextInt(ids.length))]);
    int cut = 4 * random.nextInt(quads.length / 4);
    Map<IndexOrder, List<Key>> actual = new EnumMap<>(IndexOrder.class);
    sorter.sortQuads(
        List.of(Arrays.copyOf(quads, cut), Arrays.copyOfRange(quads, cut, quads.length)),
        (order, firstRow, endRow) ->
            actual.put(
                order,
                IntStream.range(firstRow, endRow)
                    .mapToObj(row ->
                        order.getKey(
                            IntStream.range(0, 4)
                                .mapToLong(column -> sorter.getColumn(row, column))
                                .toArray(),
                            0))
                    .toList()));
    for (IndexOrder order : IndexOrder.values()) {
      List<Key> expected =
          IntStream.range(0, quads.length / 4)
              .filter(row -> order.includesGraph(quads[4 * row + 3]))
              .mapToObj(row -> order.getKey(quads, 4 * row))
              .sorted()
              .toList();
      assertThat(actual.getOrDefault(order, List.of())).isEqualTo(expected);
    }
  }
}
