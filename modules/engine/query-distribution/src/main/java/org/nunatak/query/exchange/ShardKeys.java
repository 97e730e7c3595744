package org.nunatak.query.exchange;

import it.unimi.dsi.fastutil.HashCommon;
import org.nunatak.expression.QueryTerms;
import org.nunatak.protocol.TermShards;
import org.nunatak.runtime.memory.HeapReservation;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermPartReader;

/**
 * The keys by which {@link Exchange.ByTerm} routes rows: the lexicon shard of a term, and then bits
 * that choose one of the shard's replicas.
 */
public final class ShardKeys {
  private static final int SHARD_SHIFT = 50;

  /** The terms of a shard whose IDs differ only in so many low bits are stored together. */
  private static final int CHUNK_BITS = 16;

  private ShardKeys() {}

  public static long getFirstKey(int shard) {
    return (long) shard << SHARD_SHIFT;
  }

  /** Any node can decode an ID that is not minted, so those are spread evenly. */
  static long[] computeStoredKeys(long[] ids, int count) {
    long[] keys = new long[count];
    for (int row = 0; row < count; row++) {
      long id = TermIds.isMinted(ids[row]) ? ids[row] : HashCommon.mix(ids[row]);
      keys[row] = getFirstKey(TermIds.getShard(id)) | id >>> CHUNK_BITS;
    }
    return keys;
  }

  /**
   * Returns keys that depend only on the terms, whichever IDs this node knows them by. The shard in
   * a minted ID is that of its term's bytes.
   */
  static long[] computeTermKeys(long[] ids, int count, QueryTerms terms) {
    long[] unmintedIds = new long[count];
    for (int row = 0; row < count; row++) {
      unmintedIds[row] = TermIds.isMinted(ids[row]) ? TermIds.UNBOUND : ids[row];
    }
    long[] keys = new long[count];
    try (HeapReservation reservation = new HeapReservation(terms.getDeadline())) {
      TermPartReader reader = new TermPartReader(terms, reservation);
      for (int row = 0; row < count; ) {
        TermBatch part = reader.readPart(unmintedIds, row, count, 1);
        for (int index = 0; index < part.getCount(); index++, row++) {
          keys[row] =
              getFirstKey(
                  part.isUnbound(index)
                      ? TermIds.getShard(ids[row])
                      : TermShards.getShard(part, index));
        }
      }
    }
    return keys;
  }
}
