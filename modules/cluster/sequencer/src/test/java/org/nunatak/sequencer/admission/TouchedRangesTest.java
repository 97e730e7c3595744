package org.nunatak.sequencer.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.TransactionId;
import org.nunatak.sequencer.leader.AcknowledgementTracker.RangeCursor;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermIds;

final class TouchedRangesTest {
  private final Random random = new Random(1);

  @Test
  void aCursorWaitsForExactlyTheTouchedRanges() {
    RangeMap rangeMap = createRangeMap();
    for (int count = 0; count < 200; count++) {
      LogRecord commit =
          new LogRecord.Commit(TransactionId.createRandom(random), drawQuads(), drawQuads());
      RangeCursor cursor = TouchedRanges.createCursor(commit);

      Set<Range> durableRanges = new HashSet<>();
      for (Range range = cursor.findPendingRange(rangeMap, durableRanges::contains);
          range != null;
          range = cursor.findPendingRange(rangeMap, durableRanges::contains)) {
        assertThat(cursor.findPendingRange(rangeMap, durableRanges::contains)).isEqualTo(range);
        assertThat(durableRanges.add(range)).isTrue();
      }

      assertThat(durableRanges)
          .containsExactlyInAnyOrderElementsOf(TouchedRanges.find(commit, rangeMap));
    }
  }

  private RangeMap createRangeMap() {
    List<Range> ranges = new ArrayList<>();
    for (Keyspace keyspace : Keyspace.values()) {
      LongStream bounds =
          keyspace == Keyspace.LEXICON
              ? random.longs(30, 1, TermIds.SHARD_COUNT)
              : LongStream.generate(this::drawId).limit(30);
      Key start = Key.MIN;
      for (long bound : bounds.distinct().sorted().toArray()) {
        Key end = new Key(bound, 0, 0, 0);
        ranges.add(Range.of(Span.of(keyspace, start, end), 0, List.of(1L)));
        start = end;
      }
      ranges.add(Range.of(Span.of(keyspace, start, Key.MAX), 0, List.of(1L)));
    }
    return new RangeMap(ranges);
  }

  /** Half of the quads are in the default graph. */
  private long[] drawQuads() {
    long[] quads = new long[random.nextInt(4) * IndexOrder.COLUMN_COUNT];
    for (int cell = 0; cell < quads.length; cell++) {
      boolean isGraph = cell % IndexOrder.COLUMN_COUNT == IndexOrder.COLUMN_COUNT - 1;
      quads[cell] = isGraph && random.nextBoolean() ? 0 : drawId();
    }
    return quads;
  }

  private long drawId() {
    return TermIds.createMintedId(
        TermBytes.IRI, random.nextInt(1000), random.nextInt(1, TermIds.SHARD_COUNT));
  }
}
