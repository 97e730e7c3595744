package org.nunatak.protocol;

import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.nunatak.runtime.StoreException;

/** Futures that complete when a log position is reached. Thread-safe. */
public final class PositionWaiters {
  private final NavigableMap<Long, CompletableFuture<Void>> futuresByPosition = new TreeMap<>();
  private volatile long position;

  /** Returns a future, possibly shared, that completes when {@code target} is reached. */
  public CompletableFuture<Void> waitFor(long target) {
    if (position < target) {
      synchronized (this) {
        if (position < target) {
          return futuresByPosition.computeIfAbsent(target, _ -> new CompletableFuture<>());
        }
      }
    }
    return CompletableFuture.completedFuture(null);
  }

  public void advanceTo(long newPosition) {
    List<CompletableFuture<Void>> reached;
    synchronized (this) {
      position = newPosition;
      reached = removeThrough(newPosition);
    }
    reached.forEach(future -> future.complete(null));
  }

  /** Fails the futures that are waiting now. */
  public void failAll(StoreException failure) {
    removeThrough(Long.MAX_VALUE).forEach(future -> future.completeExceptionally(failure));
  }

  private synchronized List<CompletableFuture<Void>> removeThrough(long lastPosition) {
    Collection<CompletableFuture<Void>> futures =
        futuresByPosition.headMap(lastPosition, true).values();
    List<CompletableFuture<Void>> removed = List.copyOf(futures);
    futures.clear();
    return removed;
  }
}
