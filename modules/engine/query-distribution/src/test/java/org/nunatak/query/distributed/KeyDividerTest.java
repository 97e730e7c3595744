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
  private static final int[] BUCKETS = {5, 5, 5, 2};

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 1000})
  void everyKeyGoesToOneOfItsHolders(int sampleCount) {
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

    NavigableMap<Key, Integer> nodesByStart =
        KeyDivider.divideKeys(
            holdersByStart,
            samples,
            (holders, keys) -> new KeyDivider.Sharing(keys, holders.stream().toArray()));

    for (long value = 0; value < 400; value++) {
      Key key = createKey(value);
      assertThat(holdersByStart.floorEntry(key).getValue().stream())
          .contains(nodesByStart.floorEntry(key).getValue());
    }
  }

  @Test
  void sharesFollowTheBucketCountsButNotTheirOrder() {
    NavigableMap<Key, Integer> cuts = divideEvenSamples(BUCKETS);

    assertThat(
            cuts.keySet().stream()
                .filter(start -> cuts.get(start) == 2)
                .map(start -> cuts.higherKey(start).first() - start.first()))
        .containsExactly(100L, 100L, 100L, 100L);
    assertThat(divideEvenSamples(new int[] {2, 5, 5, 5})).isEqualTo(cuts);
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

  @Test
  void nodeInTwoSetsOfHoldersGetsNoMoreThanTheOthers() {
    List<Key> samples = LongStream.range(0, 3000).mapToObj(KeyDividerTest::createKey).toList();

    NavigableMap<Key, Integer> nodesByStart =
        KeyDivider.divideKeys(
            new TreeMap<>(Map.of(Key.MIN, createNodes(0b011), createKey(1500), createNodes(0b110))),
            samples,
            (holders, keys) -> new KeyDivider.Sharing(keys, holders.stream().toArray()));

    assertThat(samples)
        .filteredOn(key -> nodesByStart.floorEntry(key).getValue() == 1)
        .hasSizeBetween(980, 1020);
  }

  private static NavigableMap<Key, Integer> divideEvenSamples(int[] buckets) {
    return KeyDivider.divideKeys(
        new TreeMap<>(Map.of(Key.MIN, createNodes(0b100100))),
        LongStream.range(0, 1600).mapToObj(KeyDividerTest::createKey).toList(),
        (_, keys) -> new KeyDivider.Sharing(keys, buckets));
  }

  private static Key createKey(long value) {
    return new Key(value, 0, 0, 0);
  }

  static BitSet createNodes(long mask) {
    return BitSet.valueOf(new long[] {mask});
  }
}
