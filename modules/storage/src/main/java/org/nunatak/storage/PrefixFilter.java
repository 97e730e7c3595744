package org.nunatak.storage;

/**
 * Arithmetic of a Bloom filter over the key prefixes of one and two columns. All bits of a prefix
 * are in one word, so a test costs one cache miss.
 */
final class PrefixFilter {
  /** Stands for a key range whose keys share no prefix. No prefix has this hash. */
  static final long NO_PREFIX = 0;

  /** Gives a false positive rate of about 1%. */
  private static final int PREFIXES_PER_WORD = 5;

  private PrefixFilter() {}

  static int getWordCount(long prefixCount) {
    return Math.toIntExact(prefixCount / PREFIXES_PER_WORD + 1);
  }

  static long hashPrefix(long first) {
    return hashPrefix(first, -1);
  }

  static long hashPrefix(long first, long second) {
    long hash = (first ^ (first >>> 32)) * 0x9e3779b97f4a7c15L + second;
    hash = (hash ^ (hash >>> 32)) * 0xbf58476d1ce4e5b9L;
    hash = (hash ^ (hash >>> 29)) * 0x94d049bb133111ebL;
    return (hash ^ (hash >>> 32)) | 1;
  }

  /** Returns the hash of the longest prefix that all keys in [start, end) share. */
  static long hashCommonPrefix(long[] start, long[] end) {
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

  static int getWordIndex(long hash, int wordCount) {
    return (int) (((hash >>> 32) * wordCount) >>> 32);
  }

  static void addPrefix(long[] words, long hash) {
    words[getWordIndex(hash, words.length)] |= getBits(hash);
  }

  static long getBits(long hash) {
    return 1L << (hash >>> 1)
        | 1L << (hash >>> 7)
        | 1L << (hash >>> 13)
        | 1L << (hash >>> 19)
        | 1L << (hash >>> 25);
  }
}
