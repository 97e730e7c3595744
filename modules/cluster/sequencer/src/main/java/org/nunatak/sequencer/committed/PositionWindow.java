package org.nunatak.sequencer.committed;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.nunatak.runtime.memory.SizeLimit;

/** Maps hashes to the latest position at which they occurred, forgetting the oldest in bulk. */
public final class PositionWindow {
  private static final class Generation {
    final Long2LongOpenHashMap positionsByHash;
    final long firstPosition;
    long lastPosition;

    Generation(Long2LongOpenHashMap positionsByHash, long firstPosition) {
      this.firstPosition = firstPosition;
      this.positionsByHash = positionsByHash;
    }
  }

  private final int generationSize;
  private final int generationLimit;

  /** Newest first. */
  private final Deque<Generation> generations = new ArrayDeque<>();

  private long horizon;

  public PositionWindow(int generationSize, int generationLimit) {
    this.generationSize = generationSize;
    this.generationLimit = generationLimit;
  }

  /** Returns a window of about {@link SizeLimit#POSITION_WINDOW}. */
  public static PositionWindow createForHeap(int generationSize) {
    return new PositionWindow(
        generationSize, countGenerations(generationSize, SizeLimit.POSITION_WINDOW.getValue()));
  }

  /** Returns how many generations fit in {@code byteLimit}, but at least two. */
  static int countGenerations(int generationSize, int byteLimit) {
    return (int) Math.max(2, byteLimit / computeGenerationBytes(generationSize));
  }

  private static long computeGenerationBytes(int generationSize) {
    return 2L * Long.BYTES * HashCommon.arraySize(generationSize, Hash.DEFAULT_LOAD_FACTOR);
  }

  public long estimateBytes() {
    return generations.size() * computeGenerationBytes(generationSize);
  }

  /** Records an occurrence. Positions must not decrease. */
  public void put(long hash, long position) {
    if (generations.isEmpty() || generations.getFirst().positionsByHash.size() >= generationSize) {
      generations.addFirst(new Generation(obtainEmptyMap(), position));
    }
    Generation newest = generations.getFirst();
    newest.positionsByHash.put(hash, position);
    newest.lastPosition = position;
  }

  /** Returns the latest position of {@code hash} after the horizon, or 0. */
  public long get(long hash) {
    return getAfter(hash, horizon);
  }

  /** Returns the latest position of {@code hash} if it is after {@code afterPosition}, or 0. */
  public long getAfter(long hash, long afterPosition) {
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

  /** Returns whether {@code hash} is recorded at or before {@code throughPosition}. */
  boolean containsThrough(long hash, long throughPosition) {
    for (Generation generation : generations) {
      if (generation.firstPosition <= throughPosition) {
        long position = generation.positionsByHash.get(hash);
        if (position != 0 && position <= throughPosition) {
          return true;
        }
      }
    }
    return false;
  }

  /** Passes on each hash with its recorded position in (afterPosition, throughPosition]. */
  void visitInterval(long afterPosition, long throughPosition, LongLongBiConsumer visitor) {
    for (Generation generation : generations.reversed()) {
      if (Math.max(afterPosition, generation.firstPosition - 1)
          < Math.min(throughPosition, generation.lastPosition)) {
        generation
            .positionsByHash
            .long2LongEntrySet()
            .fastForEach(entry -> {
              long position = entry.getLongValue();
              if (position > afterPosition && position <= throughPosition) {
                visitor.accept(entry.getLongKey(), position);
              }
            });
      }
    }
  }

  /** Returns the number of generations that hold a position after {@code afterPosition}. */
  int countGenerationsAfter(long afterPosition) {
    int count = 0;
    for (Generation generation : generations) {
      count += generation.lastPosition > afterPosition ? 1 : 0;
    }
    return count;
  }

  /** Returns the position after which no occurrence has been forgotten. */
  public long getHorizon() {
    return horizon;
  }

  /**
   * Frees the full generations that end at or before {@code position}. The horizon rises only to
   * their last occurrence.
   */
  void releaseGenerations(long position) {
    while (generations.size() > 1 && generations.getLast().lastPosition <= position) {
      horizon = Math.max(horizon, generations.removeLast().lastPosition);
    }
  }

  public void forgetThrough(long position) {
    horizon = Math.max(horizon, position);
    while (!generations.isEmpty() && generations.getLast().lastPosition <= horizon) {
      generations.removeLast();
    }
  }

  /** Reuses the oldest generation's map, which would otherwise be grown and collected again. */
  private Long2LongOpenHashMap obtainEmptyMap() {
    if (generations.size() < generationLimit) {
      return generations.isEmpty()
          ? new Long2LongOpenHashMap()
          : new Long2LongOpenHashMap(generationSize);
    }
    Generation oldest = generations.removeLast();
    horizon = Math.max(horizon, oldest.lastPosition);
    oldest.positionsByHash.clear();
    return oldest.positionsByHash;
  }
}
