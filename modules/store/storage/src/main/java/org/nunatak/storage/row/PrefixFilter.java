package org.nunatak.storage.row;

import org.nunatak.runtime.BloomFilter;

/** Hashes key prefixes of one and two columns for Bloom filters, and builds those on the heap. */
public final class PrefixFilter {
  /** Stands for a key range whose keys share no prefix. No prefix has this hash. */
  public static final long NO_PREFIX = 0;

  private PrefixFilter() {}

  public static int getWordCount(long prefixCount) {
    return Math.toIntExact(prefixCount / BloomFilter.HASHES_PER_WORD + 1);
  }

  public static long hashPrefix(long first) {
    return hashPrefix(first, -1);
  }

  public static long hashPrefix(long first, long second) {
    long hash = (first ^ (first >>> 32)) * 0x9e3779b97f4a7c15L + second;
    hash = (hash ^ (hash >>> 32)) * 0xbf58476d1ce4e5b9L;
    hash = (hash ^ (hash >>> 29)) * 0x94d049bb133111ebL;
    return (hash ^ (hash >>> 32)) | 1;
  }

  /** Returns the hash of the longest prefix that all keys in [start, end) share. */
  public static long hashCommonPrefix(long[] start, long[] end) {
    boolean hasZeroSuffix = (end[2] | end[3]) == 0;
    if (end[0] == start[0]) {
      return end[1] == start[1] || (hasZeroSuffix && end[1] - 1 == start[1])
          ? hashPrefix(start[0], start[1])
          : hashPrefix(start[0]);
    }
    return hasZeroSuffix && end[1] == 0 && end[0] - 1 == start[0]
        ? hashPrefix(start[0])
        : NO_PREFIX;
  }

  public static void addPrefix(long[] words, long hash) {
    words[BloomFilter.getWordIndex(hash, words.length)] |= BloomFilter.getBits(hash);
  }

  public static boolean mayContainPrefix(long[] words, long hash) {
    return hash == NO_PREFIX
        || (BloomFilter.getBits(hash) & ~words[BloomFilter.getWordIndex(hash, words.length)]) == 0;
  }
}
