package org.nunatak.readcopy;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongPredicate;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/**
 * Minted IDs of consecutive shards, as bitmaps of their counters. When it outgrows its memory it
 * gives up its last shards. Not thread-safe.
 */
final class TermIdSet {
  private static final TermKind[] KINDS = TermKind.values();

  /** By shard and then by kind, which is the order of the IDs in a shard. */
  private final BitSet[] bitmaps = new BitSet[TermIds.SHARD_COUNT * KINDS.length];

  private final int firstShard;
  private final long byteLimit;
  private int endShard = TermIds.SHARD_COUNT;
  private long byteCount;
  private int nextBitmapIndex;

  TermIdSet(int firstShard, long byteLimit) {
    this.firstShard = firstShard;
    this.byteLimit = byteLimit;
    Arrays.setAll(bitmaps, _ -> new BitSet(0));
  }

  /** Returns the first shard after those that this set covers. */
  int getEndShard() {
    return endShard;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Adds {@code id} if it is minted in a covered shard, and if {@code isNeeded} accepts it. */
  void addId(long id, LongPredicate isNeeded) {
    int shard = TermIds.getShard(id);
    if (!TermIds.isMinted(id) || shard < firstShard || shard >= endShard) {
      return;
    }
    BitSet bitmap = bitmaps[shard * KINDS.length + TermIds.getKind(id).ordinal()];
    long counter = TermIds.getCounter(id);
    if (counter >= Integer.MAX_VALUE || bitmap.get((int) counter) || !isNeeded.test(id)) {
      return;
    }
    byteCount -= bitmap.size() / Byte.SIZE;
    bitmap.set((int) counter);
    byteCount += bitmap.size() / Byte.SIZE;
    while (byteCount > byteLimit && endShard > firstShard + 1) {
      endShard--;
      for (int index = endShard * KINDS.length; index < (endShard + 1) * KINDS.length; index++) {
        byteCount -= bitmaps[index].size() / Byte.SIZE;
        bitmaps[index] = new BitSet(0);
      }
    }
  }

  /** Returns the first shard that has an ID, or -1. No ID may be added afterwards. */
  int findFirstShard() {
    while (nextBitmapIndex < bitmaps.length && bitmaps[nextBitmapIndex].isEmpty()) {
      nextBitmapIndex++;
    }
    return nextBitmapIndex < bitmaps.length ? nextBitmapIndex / KINDS.length : -1;
  }

  /**
   * Removes the first IDs of the shards below {@code shardLimit}, sorted by shard and then by
   * value.
   */
  long[] removeIds(int shardLimit, int countLimit) {
    LongArrayList ids = new LongArrayList();
    for (int shard = findFirstShard();
        shard >= 0 && shard < shardLimit && ids.size() < countLimit;
        shard = findFirstShard()) {
      BitSet bitmap = bitmaps[nextBitmapIndex];
      for (int counter = bitmap.nextSetBit(0);
          counter >= 0 && ids.size() < countLimit;
          counter = bitmap.nextSetBit(counter)) {
        ids.add(TermIds.createMintedId(KINDS[nextBitmapIndex % KINDS.length], counter, shard));
        bitmap.clear(counter);
      }
    }
    return ids.toLongArray();
  }
}
