package org.nunatak.protocol;

/**
 * The split block Bloom filter of Apache Parquet, for 32-bit hashes. An operation touches 32
 * adjacent bytes, so it costs one or two cache misses.
 *
 * <p>One thread at a time may add hashes. Bits are never cleared, so a concurrent reader finds
 * every hash whose addition happened before its call.
 */
public final class BlockedBloomFilter {
  private static final int[] SALTS = {
    0x47b6137b, 0x44974d91, 0x8824ad5b, 0xa2b7289d, 0x705495c7, 0x2df1424b, 0x9efc4947, 0x5c6bfb31
  };

  private static final long BLOCK_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final int[] words;

  public BlockedBloomFilter(long byteCount) {
    long blockCount = Math.ceilDiv(byteCount, SALTS.length * Integer.BYTES);
    words = new int[Math.toIntExact(blockCount * SALTS.length)];
  }

  public void addHash(int hash) {
    int offset = getBlockOffset(hash);
    for (int index = 0; index < SALTS.length; index++) {
      words[offset + index] |= getMask(hash, index);
    }
  }

  public boolean mightContain(int hash) {
    int offset = getBlockOffset(hash);
    // Without a branch, the cache misses of consecutive calls overlap.
    int missingBits = 0;
    for (int index = 0; index < SALTS.length; index++) {
      missingBits |= ~words[offset + index] & getMask(hash, index);
    }
    return missingBits == 0;
  }

  private int getBlockOffset(int hash) {
    long blockCount = words.length / SALTS.length;
    return (int) ((((hash * BLOCK_MULTIPLIER) >>> 32) * blockCount) >>> 32) * SALTS.length;
  }

  private static int getMask(int hash, int wordIndex) {
    return 1 << ((hash * SALTS[wordIndex]) >>> 27);
  }
}
