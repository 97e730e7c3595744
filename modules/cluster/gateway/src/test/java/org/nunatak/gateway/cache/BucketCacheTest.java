package org.nunatak.gateway.cache;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.memory.NodeMemory;

class BucketCacheTest {
  private static final int CAPACITY_BYTES = 1 << 20;

  private final BucketCache cache =
      new BucketCache(new NodeMemory(1 << 30), "test", CAPACITY_BYTES);

  @Test
  void returnsTheLastValueOrNone() {
    Map<Long, byte[]> expected = new HashMap<>();
    Random random = new Random(1);
    long[] keys = random.longs(30_000, 0, cache.getKeyLimit()).toArray();
    int hitCount = 0;
    for (int step = 0; step < 500_000; step++) {
      long key = keys[random.nextInt(keys.length)];
      byte[] actual = cache.findValue(key);
      if (actual != null) {
        hitCount++;
        assertArrayEquals(expected.get(key), actual, "step=" + step);
      }
      if (random.nextInt(8) == 0) {
        cache.removeValue(key);
        expected.remove(key);
      } else if (random.nextBoolean()) {
        byte[] value =
            new byte[random.nextInt(step % 10 == 0 ? BucketCache.MAX_VALUE_BYTES + 1 : 80)];
        random.nextBytes(value);
        cache.putValue(key, value);
        expected.put(key, value);
        assertTrue(cache.containsKey(key));
      }
    }
    assertTrue(cache.isFull());
    assertTrue(hitCount > 200_000, "hitCount=" + hitCount);
  }

  @Test
  void ignoresKeysWhoseQuotientWouldBeTruncated() {
    for (long key = 0; key < 1000; key++) {
      cache.putValue(cache.getKeyLimit() + key, new byte[1]);
      cache.putValue(-1 - key, new byte[1]);
    }
    assertEquals(0, countKeys(-1000, 1000));
    assertEquals(0, countKeys(cache.getKeyLimit(), cache.getKeyLimit() + 1000));
  }

  @Test
  void losesFewValuesBeforeItIsFull() {
    Random random = new Random(1);
    List<Long> keys = new ArrayList<>();
    while (!cache.isFull()) {
      keys.add(random.nextLong(cache.getKeyLimit()));
      cache.putValue(keys.getLast(), new byte[10 + random.nextInt(50)]);
    }
    long lostCount = keys.stream().filter(key -> !cache.containsKey(key)).count();
    assertTrue(lostCount < keys.size() / 100, lostCount + " of " + keys.size());
  }

  @Test
  void prefersUsedAndShortValues() {
    putValues(0, 1000, 40);
    putValues(1000, 2000, 4);
    putValues(2000, 3000, 40);
    for (int round = 1; round <= 16; round++) {
      LongStream.range(0, 1000).forEach(cache::findValue);
      putValues(round * 5000L, (round + 1) * 5000L, 40);
    }
    assertTrue(countKeys(0, 1000) > 980);
    assertTrue(countKeys(1000, 2000) > 500);
    assertTrue(countKeys(2000, 3000) < 200);
  }

  private void putValues(long startKey, long endKey, int length) {
    LongStream.range(startKey, endKey).forEach(key -> cache.putValue(key, new byte[length]));
  }

  private long countKeys(long startKey, long endKey) {
    return LongStream.range(startKey, endKey).filter(cache::containsKey).count();
  }
}
