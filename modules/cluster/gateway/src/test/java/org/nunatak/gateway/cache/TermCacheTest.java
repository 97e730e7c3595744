package org.nunatak.gateway.cache;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;

class TermCacheTest {
  private static final int CAPACITY_BYTES = 1 << 20;

  @Test
  void returnsTheAddedTermOrNoneWhileEvicting() {
    TermCache cache = new TermCache(new NodeMemory(1 << 30), CAPACITY_BYTES);
    Random random = new Random(1);
    int hitCount = 0;
    for (int step = 0; step < 300_000; step++) {
      long id = 1 + (long) (30_000 * Math.pow(random.nextDouble(), 3));
      TermBatchBuilder target = new TermBatchBuilder();
      int length = cache.copyTerm(id, target);
      if (length < 0) {
        addTerm(cache, id, createTerm(id));
      } else {
        hitCount++;
        target.finishTerm();
        assertArrayEquals(createTerm(id), target.build().copyTerm(0), "id=" + id);
      }
    }

    assertTrue(hitCount > 100_000 && hitCount < 270_000, "hitCount=" + hitCount);
  }

  @Test
  void keepsATermThatIsInUse() {
    TermCache cache = new TermCache(new NodeMemory(1 << 30), CAPACITY_BYTES);
    addTerm(cache, 1, createTerm(1));
    for (long id = 3; id < 100_000; id++) {
      addTerm(cache, id, createTerm(id));
      assertEquals(createTerm(1).length, cache.copyTerm(1, null), "id=" + id);
    }
    assertEquals(-1, cache.copyTerm(3, null));
  }

  @Test
  void storesALongTermAsAnEmptyOne() {
    TermCache cache = new TermCache(new NodeMemory(1 << 30), CAPACITY_BYTES);
    addTerm(cache, 1, new byte[TermCache.MAX_TERM_BYTES]);
    addTerm(cache, 2, new byte[TermCache.MAX_TERM_BYTES + 1]);
    assertEquals(TermCache.MAX_TERM_BYTES, cache.copyTerm(1, null));
    assertEquals(0, cache.copyTerm(2, null));
  }

  private static void addTerm(TermCache cache, long id, byte[] term) {
    cache.addTerms(new long[] {id}, new TermBatch(term, new int[] {0, term.length}));
  }

  private static byte[] createTerm(long id) {
    Random random = new Random(id);
    byte[] term = new byte[1 + random.nextInt(id % 100 == 0 ? TermCache.MAX_TERM_BYTES : 200)];
    random.nextBytes(term);
    return term;
  }
}
