package org.nunatak.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.read.SegmentReader;
import org.nunatak.storage.row.PrefixFilter;

class SegmentTest {
  @Property(tries = 60, seed = "1")
  void searchesAndDecodesLikeASortedList(@ForAll long seed) {
    Random random = new Random(seed);
    List<Key> keys = generateKeys(random);
    byte[] data = encodeKeys(keys);
    assertThat(readKeys(new SegmentReader(data))).isEqualTo(keys);

    Segment segment = new Segment(MemorySegment.ofArray(data), "test");
    for (int i = 0; i < 200; i++) {
      int from = random.nextInt(keys.size());
      int to = random.nextInt(from, keys.size() + 1);
      long[] probe = keys.get(random.nextInt(keys.size())).toArray();
      Arrays.fill(probe, random.nextInt(1, 5), 4, 0);
      probe[random.nextInt(4)] += random.nextInt(2);
      int index = Collections.binarySearch(keys, Key.of(probe, 0));
      int expectedRow = Math.clamp(index < 0 ? -index - 1 : index, from, to);
      assertThat(new SegmentSearch().findRow(segment, probe, from, to)).isEqualTo(expectedRow);
      assertThat(new SegmentSearch().findRowAhead(segment, probe, from, to)).isEqualTo(expectedRow);
      assertThat(new SegmentSearch().findAdjacentRow(segment, probe, from, to))
          .isEqualTo(expectedRow);
      assertThat(segment.getKey(from)).isEqualTo(keys.get(from));
      assertThat((long) PrefixCounter.countPrefixes(segment, from, to, 1))
          .isEqualTo(keys.subList(from, to).stream().map(Key::first).distinct().count());
    }
  }

  @Property(tries = 20, seed = "2")
  void readerMergesOverlappingSegments(@ForAll long seed) {
    Random random = new Random(seed);
    List<Key> keys = generateKeys(random);
    TreeSet<Key> expected = new TreeSet<>();
    List<MemorySegment> segments = new ArrayList<>();
    for (int i = random.nextInt(12); i >= 0; i--) {
      List<Key> subset = keys.stream().filter(key -> random.nextInt(3) == 0).toList();
      expected.addAll(subset);
      segments.add(MemorySegment.ofArray(encodeKeys(subset)));
    }
    assertThat(
            readKeys(
                new SegmentReader(
                    segments.stream().map(memory -> new Segment(memory, "segment")).toList(),
                    KeyInterval.ALL)))
        .isEqualTo(List.copyOf(expected));
  }

  @Test
  void detectsEveryFlippedByte() {
    byte[] data =
        encodeKeys(LongStream.range(1, 600).mapToObj(i -> new Key(i, 2, i * i, 0)).toList());
    for (int offset = 0; offset < data.length; offset++) {
      byte[] corrupt = data.clone();
      corrupt[offset] ^= (byte) (1 << offset % 8);
      assertThatThrownBy(() -> readKeys(new SegmentReader(corrupt)), "offset=%d", offset)
          .isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void damageAfterOpeningNeverChangesAResult() {
    List<Key> keys =
        LongStream.range(0, 1500).mapToObj(i -> new Key(i / 400, 2, 2 * i, 0)).toList();
    SegmentEncoder encoder = new SegmentEncoder(true, true);
    keys.forEach(key -> encoder.addVersion(key.toArray(), 3));
    byte[] original = encoder.finish();
    byte[] data = original.clone();
    Segment segment = new Segment(MemorySegment.ofArray(data), "test");
    int detectionCount = 0;
    for (int offset = 0; offset < data.length; offset++) {
      if (offset % 3 == 0) {
        Arrays.fill(data, offset, Math.min(offset + 64, data.length), (byte) 0);
      } else {
        data[offset] ^= (byte) (1 << offset % 8);
      }
      for (int row = 0; row < keys.size(); row += 64) {
        Key key = keys.get(row);
        try {
          assertThat(segment.mayContainPrefix(PrefixFilter.hashPrefix(key.first()))).isTrue();
          assertThat(new SegmentSearch().findRow(segment, key.toArray(), 0, keys.size()))
              .isEqualTo(row);
          assertThat(new SegmentSearch().findRowAhead(segment, key.toArray(), 0, keys.size()))
              .isEqualTo(row);
          assertThat(segment.getKey(row)).isEqualTo(key);
        } catch (CorruptDataException _) {
          detectionCount++;
        }
      }
      System.arraycopy(original, 0, data, 0, data.length);
    }
    assertThat(detectionCount).isGreaterThan(data.length);
  }

  @Test
  void rejectsUnsortedRows() {
    SegmentEncoder encoder = new SegmentEncoder();
    encoder.add(1, 2, 3, 0, true);
    assertThatThrownBy(() -> encoder.add(1, 2, 3, 0, false)).hasMessageContaining("out of order");
    assertThatThrownBy(() -> encoder.add(1, 1, 9, 0, false)).hasMessageContaining("out of order");
  }

  /** Draws each column from a random number of clusters of a random width. */
  private static List<Key> generateKeys(Random random) {
    List<LongSupplier> columns = new ArrayList<>();
    for (int column = 0; column < 4; column++) {
      long[] bases = random.longs(1 << random.nextInt(9), 0, 1L << 62).toArray();
      long deltaLimit = 1L << (random.nextBoolean() ? random.nextInt(4) : random.nextInt(62));
      columns.add(() -> bases[random.nextInt(bases.length)] + random.nextLong(deltaLimit));
    }
    int rowCount = Math.max(1, 256 * random.nextInt(24) + random.nextInt(-1, 2));
    return Stream.generate(
            () -> Key.of(columns.stream().mapToLong(LongSupplier::getAsLong).toArray(), 0))
        .limit(rowCount)
        .sorted()
        .distinct()
        .toList();
  }

  private static byte[] encodeKeys(List<Key> keys) {
    SegmentEncoder encoder = new SegmentEncoder(false, keys.size() % 4 != 0);
    keys.forEach(key -> encoder.add(key.first(), key.second(), key.third(), key.fourth(), false));
    return encoder.finish();
  }

  private static List<Key> readKeys(SegmentReader reader) {
    List<Key> keys = new ArrayList<>();
    while (reader.next()) {
      keys.add(
          new Key(
              reader.getColumn(0), reader.getColumn(1), reader.getColumn(2), reader.getColumn(3)));
    }
    return keys;
  }
}
