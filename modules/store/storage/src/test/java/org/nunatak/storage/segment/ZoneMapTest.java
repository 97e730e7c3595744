package org.nunatak.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nunatak.storage.StoreReads;
import org.nunatak.storage.key.Key;

class ZoneMapTest {
  private static final int ZONE_ROW_COUNT = 8192;
  private static final int ROW_COUNT = 40 * ZONE_ROW_COUNT + 100;

  @Test
  void skipsExactlyTheZonesWithoutTheValue() {
    ZoneMap zones = openSegment(encodeZones(10)).getZoneMap();
    for (int value = 0; value < 500; value++) {
      assertThat(zones.skipZones(value, 0, ROW_COUNT))
          .isEqualTo(Math.min(ROW_COUNT, value / 10 * ZONE_ROW_COUNT));
    }
  }

  @Test
  void admitsEveryValueOfAZoneWithManyValues() {
    ZoneMap zones = openSegment(encodeZones(1000)).getZoneMap();
    for (int value = 0; value < 1000; value++) {
      assertThat(zones.skipZones(value, 5, ROW_COUNT)).isEqualTo(5);
    }
  }

  @Test
  void readsNoBlockOnceTheFiltersAreComputed() {
    byte[] data = encodeZones(10);
    ZoneMap zones = openSegment(data).getZoneMap();
    zones.computeFilters(openSegment(data.clone()));
    Arrays.fill(data, (byte) 0);
    assertThat(zones.skipZones(395, 0, ROW_COUNT)).isEqualTo(39 * ZONE_ROW_COUNT);
  }

  /** Each zone has {@code valueCount} consecutive values of its own. */
  private static byte[] encodeZones(long valueCount) {
    return StoreReads.encodeLoadSegment(
        IntStream.range(0, ROW_COUNT)
            .mapToObj(
                row -> new Key(row, row / ZONE_ROW_COUNT * valueCount + row % valueCount, 1, 0))
            .toList(),
        false);
  }

  private static Segment openSegment(byte[] data) {
    return new Segment(MemorySegment.ofArray(data), "segment");
  }
}
