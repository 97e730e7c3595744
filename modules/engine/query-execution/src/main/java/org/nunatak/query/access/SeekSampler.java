package org.nunatak.query.access;

import com.google.common.primitives.Longs;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/**
 * Reports one key for each round that a query would need without read copies. A race between the
 * query's threads loses or repeats a sample, which does no harm.
 */
final class SeekSampler {
  /** Later seeks belong to a large query, which a copy would not spare many messages. */
  private static final int MAX_SAMPLE_COUNT = 16;

  private final BiConsumer<IndexOrder, Key> listener;

  /** The first subject of each sampled seek in the SPO order. */
  private final long[] firstSubjects = new long[MAX_SAMPLE_COUNT];

  private int sampleCount;

  SeekSampler(BiConsumer<IndexOrder, Key> listener) {
    this.listener = listener;
  }

  boolean isActive() {
    return sampleCount < MAX_SAMPLE_COUNT;
  }

  /** The lookups of one subject star share a round, so only the first of them counts. */
  void samplePrefixes(IndexOrder order, Prefixes prefixes, int firstIndex) {
    if (!isActive() || firstIndex >= prefixes.count()) {
      return;
    }
    if (order == IndexOrder.SPO && prefixes.length() > 0) {
      long subject = prefixes.columns()[0][0];
      if (Longs.contains(firstSubjects, subject)) {
        return;
      }
      firstSubjects[sampleCount % MAX_SAMPLE_COUNT] = subject;
    }
    sampleKey(
        order,
        prefixes.getStart(ThreadLocalRandom.current().nextInt(firstIndex, prefixes.count())));
  }

  void sampleKey(IndexOrder order, Key key) {
    if (isActive()) {
      sampleCount++;
      listener.accept(order, key);
    }
  }
}
