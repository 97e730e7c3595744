package org.nunatak.query.distributed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.storage.key.Key;

class KeyDividerTest {

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 1000})
  void everyKeyGoesToAPartitionOfItsHolders(int sampleCount) {
    NavigableMap<Key, BitSet> holdersByStart =
        new TreeMap<>(
            Map.of(
                Key.MIN,
                createNodes(0b0011),
                createKey(100),
                createNodes(0b1100),
                createKey(200),
                createNodes(0b0011)));
    List<Key> samples = LongStream.range(0, sampleCount).mapToObj(i -> createKey(i / 3)).toList();

    NavigableMap<Key, Integer> partitionsByStart =
        new KeyDivider(holdersByStart, samples).divideKeys(holders -> holders.stream().toArray());

    for (long value = 0; value < 400; value++) {
      Key key = createKey(value);
      assertThat(holdersByStart.floorEntry(key).getValue().stream())
          .contains(partitionsByStart.floorEntry(key).getValue());
    }
  }

  @Test
  void partitionsOfOneSetOfHoldersHaveEqualNumbersOfSamples() {
    KeyDivider divider =
        new KeyDivider(
            new TreeMap<>(Map.of(Key.MIN, createNodes(0b011), createKey(300), createNodes(0b110))),
            LongStream.range(0, 400).mapToObj(KeyDividerTest::createKey).toList());

    assertThat(divider.computeShares())
        .isEqualTo(Map.of(createNodes(0b011), 0.75, createNodes(0b110), 0.25));
    assertThat(divider.divideKeys(holders -> holders.get(0) ? new int[] {0, 1, 2} : new int[] {3}))
        .isEqualTo(Map.of(Key.MIN, 0, createKey(100), 1, createKey(200), 2, createKey(300), 3));
  }

  @Test
  void onlyRangeSamplesNearTheSubjectsOfAScanCountAsWork() {
    List<Long> rangeSamples = LongStream.range(0, 100).map(i -> 10 * i).boxed().toList();

    assertThat(ScanSamples.addNearbyValues(List.of(405L, 425L, 445L), rangeSamples))
        .isSorted()
        .hasSize(19)
        .startsWith(350L)
        .endsWith(500L);
    assertThat(ScanSamples.addNearbyValues(List.of(401L, 402L, 403L), rangeSamples))
        .containsExactly(401L, 402L, 403L);
    assertThat(ScanSamples.addNearbyValues(List.of(), rangeSamples)).isEqualTo(rangeSamples);
  }

  private static Key createKey(long value) {
    return new Key(value, 0, 0, 0);
  }

  static BitSet createNodes(long mask) {
    return BitSet.valueOf(new long[] {mask});
  }
}
