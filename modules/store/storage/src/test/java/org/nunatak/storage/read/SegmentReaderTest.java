package org.nunatak.storage.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.segment.Segment;
import org.nunatak.storage.segment.SegmentEncoder;

class SegmentReaderTest {
  private record Row(Key key, boolean isRetraction) {}

  private static final Comparator<Row> ROW_ORDER =
      Comparator.comparing(Row::key).thenComparing(Row::isRetraction);

  /** Rows repeat among the segments, which end at different keys. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 1", "2, 1", "3, 9", "7, 2", "64, 1", "100, 9"})
  void mergesSegmentsIntoTheirDistinctRows(int segmentCount, int rowsPerSubject) {
    Random random = new Random(segmentCount);
    KeyInterval interval = new KeyInterval(new Key(20, 0, 0, 0), Key.MAX);
    Set<Row> expected = new TreeSet<>(ROW_ORDER);
    List<Segment> segments = new ArrayList<>();
    for (int index = 0; index < segmentCount; index++) {
      Set<Row> rows = new TreeSet<>(ROW_ORDER);
      for (long subject :
          random.longs(1 + random.nextInt(400), 1, 50 + random.nextInt(5000)).toArray()) {
        for (int predicate = 0; predicate < rowsPerSubject; predicate++) {
          rows.add(
              new Row(new Key(subject, predicate, random.nextInt(2), 0), random.nextBoolean()));
        }
      }
      SegmentEncoder encoder = new SegmentEncoder();
      for (Row row : rows) {
        long[] key = row.key().toArray();
        encoder.add(key[0], key[1], key[2], key[3], row.isRetraction());
      }
      segments.add(new Segment(MemorySegment.ofArray(encoder.finish()), "segment"));
      rows.stream()
          .filter(row -> row.key().compareTo(interval.start()) >= 0)
          .forEach(expected::add);
    }

    List<Row> actual = new ArrayList<>();
    for (SegmentReader reader = new SegmentReader(segments, interval); reader.next(); ) {
      assertThat(reader.isNewKey())
          .isEqualTo(actual.isEmpty() || !actual.getLast().key().equals(reader.getKey()));
      actual.add(new Row(reader.getKey(), reader.isRetraction()));
    }
    assertThat(actual).isEqualTo(List.copyOf(expected));
  }
}
