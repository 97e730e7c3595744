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

  /** Adds {@code id} if it is minted in a covered shard. */
  void addId(long id) {
    int shard = TermIds.getShard(id);
    if (!TermIds.isMinted(id) || shard < firstShard || shard >= endShard) {
      return;
    }
    BitSet bitmap = bitmaps[shard * KINDS.length + TermIds.getKind(id).ordinal()];
    long counter = TermIds.getCounter(id);
    if (counter >= Integer.MAX_VALUE || bitmap.get((int) counter)) {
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

  long countIds() {
    return Arrays.stream(bitmaps).mapToLong(BitSet::cardinality).sum();
  }

  void removeId(long id) {
    if (TermIds.getCounter(id) < Integer.MAX_VALUE) {
      bitmaps[TermIds.getShard(id) * KINDS.length + TermIds.getKind(id).ordinal()].clear(
          (int) TermIds.getCounter(id));
    }
  }

  void removeMatchingIds(LongPredicate filter) {
    for (int index = 0; index < bitmaps.length; index++) {
      BitSet bitmap = bitmaps[index];
      for (int counter = bitmap.nextSetBit(0);
          counter >= 0;
          counter = bitmap.nextSetBit(counter + 1)) {
        bitmap.set(counter, !filter.test(createId(index, counter)));
      }
    }
  }

  private static long createId(int bitmapIndex, int counter) {
    return TermIds.createMintedId(
        KINDS[bitmapIndex % KINDS.length], counter, bitmapIndex / KINDS.length);
  }

  /** Returns the first shard with an ID in a cyclic search from {@code startShard}, or -1. */
  int findNextShard(int startShard) {
    for (int offset = 0; offset < bitmaps.length; offset++) {
      int index = (startShard * KINDS.length + offset) % bitmaps.length;
      if (!bitmaps[index].isEmpty()) {
        return index / KINDS.length;
      }
    }
    return -1;
  }

  /**
   * Removes the first IDs of the shards in [startShard, shardLimit), sorted by shard and then by
   * value.
   */
  long[] removeIds(int startShard, int shardLimit, int countLimit) {
    LongArrayList ids = new LongArrayList();
    for (int index = startShard * KINDS.length; index < shardLimit * KINDS.length; index++) {
      BitSet bitmap = bitmaps[index];
      for (int counter = bitmap.nextSetBit(0);
          counter >= 0 && ids.size() < countLimit;
          counter = bitmap.nextSetBit(counter)) {
        ids.add(createId(index, counter));
        bitmap.clear(counter);
      }
    }
    return ids.toLongArray();
  }
}
