package org.nunatak.sequencer.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.RangeMap;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.SpanSet;
import org.nunatak.protocol.TransactionId;
import org.nunatak.sequencer.committed.IndexedRecord;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermIds;

final class RecordFilterTest {
  private static final int ID_LIMIT = 12;

  @Test
  void selectsTheStoredQuadsWhicheverRangeMapIndexesTheRecord() {
    RandomGenerator random = new SplittableRandom(1);
    for (int trial = 0; trial < 200; trial++) {
      SpanSet spans =
          SpanSet.of(
              drawRangeMap(random).getRanges().stream()
                  .map(Range::span)
                  .filter(_ -> random.nextInt(4) == 0)
                  .toList());
      RecordFilter filter = new RecordFilter(spans);
      for (int recordCount = 0; recordCount < 3; recordCount++) {
        long[] adds = random.longs(40, 0, ID_LIMIT).toArray();
        long[] retractions = random.longs(8, 0, ID_LIMIT).toArray();
        LogRecord commit =
            new LogRecord.Commit(TransactionId.createRandom(random), adds, retractions);

        LogRecord.Commit part =
            (LogRecord.Commit) filter.filterRecord(new IndexedRecord(commit, drawRangeMap(random)));

        assertThat(part == null ? new long[0] : part.adds())
            .isEqualTo(selectStoredQuads(adds, spans));
        assertThat(part == null ? new long[0] : part.retractions())
            .isEqualTo(selectStoredQuads(retractions, spans));
      }
    }
  }

  @Test
  void selectsTheSkippedTermsOfTheStoredShards() {
    RandomGenerator random = new SplittableRandom(3);
    Span shards = Span.of(Keyspace.LEXICON, Span.getShardKey(4), Span.getShardKey(6));
    RecordFilter filter = new RecordFilter(SpanSet.of(List.of(shards)));
    TransactionId id = TransactionId.createRandom(random);
    LongFunction<LogRecord> filterSkip =
        fingerprint ->
            filter.filterRecord(
                new IndexedRecord(
                    new LogRecord.SkipStagedTerms(id, new long[] {3, fingerprint, 6}),
                    drawRangeMap(random)));
    assertThat(filterSkip.apply(7)).isNull();
    long storedFingerprint = 5 - 9L * TermIds.SHARD_COUNT;
    assertThat(filterSkip.apply(storedFingerprint))
        .usingRecursiveComparison()
        .isEqualTo(new LogRecord.SkipStagedTerms(id, new long[] {storedFingerprint}));
  }

  @Test
  void indexesEachKeyByTheRangeThatContainsIt() {
    RandomGenerator random = new SplittableRandom(2);
    for (int trial = 0; trial < 200; trial++) {
      RangeMap rangeMap = drawRangeMap(random);
      long[] quads = random.longs(80, 0, ID_LIMIT).toArray();
      List<Integer> expectedIndexes = new ArrayList<>();
      for (int offset = 0; offset < quads.length; offset += IndexOrder.COLUMN_COUNT) {
        for (IndexOrder order : IndexOrder.values()) {
          expectedIndexes.add(
              order.includesGraph(quads[offset + 3])
                  ? rangeMap.findIndex(Keyspace.of(order), order.getKey(quads, offset))
                  : RangeMap.NO_RANGE);
        }
      }
      BitSet touchedIndexes = new BitSet();

      int[] indexes = rangeMap.findQuadIndexes(quads, touchedIndexes);

      assertThat(IntStream.of(indexes)).containsExactlyElementsOf(expectedIndexes);
      expectedIndexes.removeIf(index -> index == RangeMap.NO_RANGE);
      assertThat(touchedIndexes.stream()).hasSameElementsAs(expectedIndexes);
    }
  }

  private static long[] selectStoredQuads(long[] quads, SpanSet spans) {
    return IntStream.iterate(
            0, offset -> offset < quads.length, offset -> offset + IndexOrder.COLUMN_COUNT)
        .filter(offset ->
            Stream.of(IndexOrder.values())
                .anyMatch(order -> spans.containsQuad(order, quads, offset)))
        .boxed()
        .flatMapToLong(offset -> Arrays.stream(quads, offset, offset + IndexOrder.COLUMN_COUNT))
        .toArray();
  }

  private static RangeMap drawRangeMap(RandomGenerator random) {
    List<Range> ranges = new ArrayList<>();
    for (Keyspace keyspace : Keyspace.values()) {
      TreeSet<Key> ends = new TreeSet<>(List.of(Key.MAX));
      for (int count = keyspace == Keyspace.LEXICON ? 0 : random.nextInt(8); count > 0; count--) {
        ends.add(new Key(random.nextInt(1, ID_LIMIT), random.nextInt(ID_LIMIT), 0, 0));
      }
      Key start = Key.MIN;
      for (Key end : ends) {
        ranges.add(Range.of(Span.of(keyspace, start, end), 0, List.of(1L)));
        start = end;
      }
    }
    return new RangeMap(ranges);
  }
}
