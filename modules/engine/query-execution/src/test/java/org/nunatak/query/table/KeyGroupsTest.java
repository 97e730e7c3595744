package org.nunatak.query.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class KeyGroupsTest {
  private final KeyGroups groups = new KeyGroups();

  @Property(seed = "1", tries = 200)
  void groupsMatchASortedMap(
      @ForAll long seed,
      @ForAll @IntRange(min = 1, max = 3000) int rowCount,
      @ForAll @IntRange(min = 1, max = 3) int keyCount) {
    Random random = new Random(seed);
    long[][] keys = new long[keyCount][];
    for (int column = 0; column < keyCount; column++) {
      long[] values =
          random.longs(1 + random.nextInt(rowCount), 0, 1L << random.nextInt(63)).toArray();
      keys[column] = random.ints(rowCount, 0, values.length).mapToLong(i -> values[i]).toArray();
    }
    Map<long[], Set<Integer>> expected = new TreeMap<>(Arrays::compare);
    for (int i = 0; i < rowCount; i++) {
      int row = i;
      long[] key = Stream.of(keys).mapToLong(column -> column[row]).toArray();
      expected.computeIfAbsent(key, _ -> new HashSet<>()).add(row);
    }

    groups.groupRows(keys, rowCount);

    List<Set<Integer>> actual = new ArrayList<>();
    for (int group = 0; group < groups.getGroupCount(); group++) {
      actual.add(
          Arrays.stream(
                  groups.getSortedRows(), groups.getGroupStart(group), groups.getGroupEnd(group))
              .boxed()
              .collect(Collectors.toSet()));
      assertThat(actual.getLast().contains(groups.getFirstRows()[group])).isTrue();
    }
    assertThat(actual).isEqualTo(List.copyOf(expected.values()));
  }
}
