package org.nunatak.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

class SpanSetTest {
  private static final int KEY_COUNT = 24;

  @Property(tries = 300, seed = "1")
  void unionAndDifferenceMatchBitSets(@ForAll long seed) {
    Random random = new Random(seed);
    BitSet expectedLeft = new BitSet();
    BitSet expectedRight = new BitSet();
    SpanSet left = createRandomSet(random, expectedLeft);
    SpanSet difference = left.subtract(createRandomSet(random, expectedRight));

    for (int start = 0; start < KEY_COUNT; start++) {
      assertThat(difference.contains(Keyspace.POS, createKey(start)))
          .isEqualTo(expectedLeft.get(start) && !expectedRight.get(start));
      assertThat(left.contains(Keyspace.SPO, createKey(start))).isFalse();
      for (int end = start + 1; end <= KEY_COUNT; end++) {
        assertThat(left.contains(Span.of(Keyspace.POS, createKey(start), createKey(end))))
            .isEqualTo(expectedLeft.nextClearBit(start) >= end);
      }
    }
  }

  @Test
  void graphFirstOrderExcludesTheDefaultGraph() {
    SpanSet spans = SpanSet.of(List.of(Span.ofAll(Keyspace.GSPO)));

    assertThat(spans.containsQuad(IndexOrder.GSPO, new long[] {1, 2, 3, 4}, 0)).isTrue();
    assertThat(spans.containsQuad(IndexOrder.GSPO, new long[] {1, 2, 3, 0}, 0)).isFalse();
  }

  private static SpanSet createRandomSet(Random random, BitSet expectedKeys) {
    List<Span> spans = new ArrayList<>();
    for (int count = random.nextInt(5); count > 0; count--) {
      int start = random.nextInt(KEY_COUNT);
      int end = random.nextInt(start + 1, Math.min(start + 8, KEY_COUNT) + 1);
      spans.add(Span.of(Keyspace.POS, createKey(start), createKey(end)));
      expectedKeys.set(start, end);
    }
    return SpanSet.of(spans);
  }

  private static Key createKey(int value) {
    return new Key(7, value, 0, 0);
  }
}
