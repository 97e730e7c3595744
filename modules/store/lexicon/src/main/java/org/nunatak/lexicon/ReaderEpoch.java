package org.nunatak.lexicon;

import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Defers the release of replaced segments until no reader can still use them.
 *
 * <p>An epoch is referenced by its readers, by the store while it is current, and by the previous
 * epoch until that one ends. So it ends only after every reader that began before its replacement.
 */
final class ReaderEpoch implements AutoCloseable {
  private final AtomicInteger referenceCount;
  private volatile @Nullable Runnable onEnd;

  ReaderEpoch() {
    this(1);
  }

  private ReaderEpoch(int initialReferenceCount) {
    referenceCount = new AtomicInteger(initialReferenceCount);
  }

  /** Adds a reference, unless the epoch has ended. */
  boolean tryAcquire() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  /** Returns the next epoch. The caller publishes it and then closes this one. */
  ReaderEpoch createSuccessor(Runnable releaseSegments) {
    ReaderEpoch successor = new ReaderEpoch(2);
    onEnd =
        () -> {
          releaseSegments.run();
          successor.close();
        };
    return successor;
  }

  /** Drops one reference. */
  @Override
  public void close() {
    if (referenceCount.decrementAndGet() == 0 && onEnd != null) {
      onEnd.run();
    }
  }
}
