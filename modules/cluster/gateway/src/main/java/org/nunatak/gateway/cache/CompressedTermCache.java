package org.nunatak.gateway.cache;

import org.nunatak.lexicon.TermCompressor;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermIds;
import org.nunatak.term.TermKind;

/**
 * A bounded map from minted IDs to terms that holds over twice as many per byte as a {@link
 * TermCache}, and prefers short and frequently used ones to recent ones. Thread-safe.
 */
public final class CompressedTermCache {
  /** A longer term is unlikely to fit an entry when it is compressed. */
  public static final int MAX_TERM_BYTES = 4096;

  private static final int KIND_COUNT = TermKind.values().length;

  /** The value of a term that is too long, which records that fetching it again is useless. */
  private static final byte[] TOO_LONG = new byte[0];

  private final BucketCache entries;
  private final TermCompressor compressor = new TermCompressor();

  public CompressedTermCache(NodeMemory memory, long capacityBytes) {
    entries = new BucketCache(memory, "compressed terms", capacityBytes);
  }

  /** See {@link TermCache#copyTerm}. */
  public int copyTerm(long id, TermBatchBuilder target) {
    byte[] value = entries.findValue(getKey(id));
    if (value == null) {
      return -1;
    }
    return value.length == 0 ? 0 : compressor.decodeTerm(value, target);
  }

  public boolean containsTerm(long id) {
    return entries.containsKey(getKey(id));
  }

  /** See {@link TermCompressor#sampleTerms}. */
  public void sampleTerms(TermBatch terms) {
    compressor.sampleTerms(terms);
  }

  /** Adds the term of each of {@code ids}. An empty term stands for one that is too long. */
  public void addTerms(long[] ids, TermBatch terms) {
    for (int index = 0; index < ids.length; index++) {
      int length = terms.getEnd(index) - terms.getStart(index);
      byte[] value =
          length == 0 || length > MAX_TERM_BYTES ? TOO_LONG : compressor.encodeTerm(terms, index);
      entries.putValue(
          getKey(ids[index]), value.length > BucketCache.MAX_VALUE_BYTES ? TOO_LONG : value);
    }
  }

  public long getCapacityBytes() {
    return entries.getCapacityBytes();
  }

  /** Returns whether further terms displace others. */
  public boolean isFull() {
    return entries.isFull();
  }

  private static long getKey(long id) {
    return TermIds.getPayload(id) * KIND_COUNT + TermIds.getKind(id).ordinal();
  }
}
