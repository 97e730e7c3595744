package org.nunatak.sequencer;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;

/** Maps hashes to the latest position at which they occurred, forgetting the oldest in bulk. */
final class PositionWindow {
  private static final class Generation {
    final Long2LongOpenHashMap positionsByHash = new Long2LongOpenHashMap();
    long lastPosition;
  }

  private final int generationSize;
  private final int generationLimit;

  /** Newest first. */
  private final Deque<Generation> generations = new ArrayDeque<>();

  private long horizon;

  PositionWindow(int generationSize, int generationLimit) {
    this.generationSize = generationSize;
    this.generationLimit = generationLimit;
  }

  /** Records an occurrence. Positions must not decrease. */
  void put(long hash, long position) {
    if (generations.isEmpty() || generations.getFirst().positionsByHash.size() >= generationSize) {
      generations.addFirst(new Generation());
      if (generations.size() > generationLimit) {
        horizon = Math.max(horizon, generations.removeLast().lastPosition);
      }
    }
    Generation newest = generations.getFirst();
    newest.positionsByHash.put(hash, position);
    newest.lastPosition = position;
  }

  /** Returns the latest position of {@code hash} after the horizon, or 0. */
  long get(long hash) {
    return getAfter(hash, horizon);
  }

  /** Returns the latest position of {@code hash} if it is after {@code afterPosition}, or 0. */
  long getAfter(long hash, long afterPosition) {
    for (Generation generation : generations) {
      if (generation.lastPosition <= afterPosition) {
        break;
      }
      long position = generation.positionsByHash.get(hash);
      if (position != 0) {
        return position > afterPosition ? position : 0;
      }
    }
    return 0;
  }

  /** Returns the position after which no occurrence has been forgotten. */
  long getHorizon() {
    return horizon;
  }

  void forgetThrough(long position) {
    horizon = Math.max(horizon, position);
    while (!generations.isEmpty() && generations.getLast().lastPosition <= horizon) {
      generations.removeLast();
    }
  }
}
