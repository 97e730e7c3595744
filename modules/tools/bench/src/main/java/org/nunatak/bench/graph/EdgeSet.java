package org.nunatak.bench.graph;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The edges of one link in one release, computable in both directions without storing any.
 *
 * <p>Each source has {@code maxDegree} slots, of which it uses a prefix. A permutation scatters the
 * slots over positions, and a monotonic cubic maps positions to target ranks, which gives
 * in-degrees a Zipf distribution with exponent 2/3. The sources of a target are therefore the
 * preimages of one interval of positions.
 */
final class EdgeSet {
  private final Link link;
  private final long seed;
  private final EntityRange sources;
  private final EntityRange targets;
  private final long slotCount;
  private final Permutation slotPositions;
  private final Permutation rankTargets;

  EdgeSet(Link link, long seed, EntityRange sources, EntityRange targets) {
    this.link = link;
    this.seed = seed;
    this.sources = sources;
    this.targets = targets;
    this.slotCount = sources.count() * link.maxDegree();
    this.slotPositions = new Permutation(seed, slotCount);
    this.rankTargets = new Permutation(~seed, targets.count());
  }

  /** Returns the distinct targets of {@code source}. */
  long[] getTargets(long source) {
    long[] result = new long[getDegree(source)];
    int count = 0;
    for (int slot = 0; slot < result.length; slot++) {
      long target = getTarget(source, slot);
      int index = 0;
      while (index < count && result[index] != target) {
        index++;
      }
      if (index == count) {
        result[count++] = target;
      }
    }
    return count == result.length ? result : Arrays.copyOf(result, count);
  }

  long getTarget(long source, int slot) {
    long position = slotPositions.apply((source - sources.first()) * link.maxDegree() + slot);
    return targets.first() + rankTargets.apply(getRank(position));
  }

  /** Returns an upper bound on the in-degree of {@code target}, in constant time. */
  long getSourceCountBound(long target) {
    if (!targets.contains(target)) {
      return 0;
    }
    long rank = rankTargets.invert(target - targets.first());
    return findFirstPosition(rank + 1) - findFirstPosition(rank);
  }

  /** Appends the distinct sources of {@code target} to {@code result}. */
  void addSources(long target, LongArrayList result) {
    if (!targets.contains(target)) {
      return;
    }
    long rank = rankTargets.invert(target - targets.first());
    long end = findFirstPosition(rank + 1);
    for (long position = findFirstPosition(rank); position < end; position++) {
      long slotIndex = slotPositions.invert(position);
      long source = sources.first() + slotIndex / link.maxDegree();
      int slot = (int) (slotIndex % link.maxDegree());
      if (slot < getDegree(source) && !hasEarlierSlot(source, slot, target)) {
        result.add(source);
      }
    }
  }

  private boolean hasEarlierSlot(long source, int slot, long target) {
    for (int earlierSlot = 0; earlierSlot < slot; earlierSlot++) {
      if (getTarget(source, earlierSlot) == target) {
        return true;
      }
    }
    return false;
  }

  private int getDegree(long source) {
    return link.minDegree()
        + Hashing.reduceSkewed(Hashing.mix(seed, source), link.maxDegree() - link.minDegree() + 1);
  }

  private long getRank(long position) {
    double fraction = (double) position / slotCount;
    return (long) (fraction * fraction * fraction * targets.count());
  }

  private long findFirstPosition(long rank) {
    // The estimate is at most one too high, through rounding.
    long position =
        Math.max(0, (long) (Math.cbrt((double) rank / targets.count()) * slotCount) - 1);
    while (position < slotCount && getRank(position) < rank) {
      position++;
    }
    return position;
  }
}
