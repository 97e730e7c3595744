package org.nunatak.readcopy;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.ObjDoubleConsumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;

/** Keeps the newest lookups and counts all of them. Thread-safe; a lost sample does no harm. */
final class LookupSampler {
  private static final int CAPACITY = 4096;

  record Lookup(IndexOrder order, Key key) {}

  private final AtomicReferenceArray<@Nullable Lookup> lookups =
      new AtomicReferenceArray<>(CAPACITY);
  private final AtomicLong lookupCount = new AtomicLong();

  void recordLookup(IndexOrder order, Key key) {
    lookups.lazySet((int) (lookupCount.getAndIncrement() % CAPACITY), new Lookup(order, key));
  }

  /** Passes each sample since the previous call, and the number of lookups that it stands for. */
  void drainSamples(ObjDoubleConsumer<Lookup> consumer) {
    long count = lookupCount.getAndSet(0);
    int sampleCount = (int) Math.min(count, CAPACITY);
    for (int index = 0; index < sampleCount; index++) {
      Lookup lookup = lookups.getAndSet(index, null);
      if (lookup != null) {
        consumer.accept(lookup, (double) count / sampleCount);
      }
    }
  }
}
