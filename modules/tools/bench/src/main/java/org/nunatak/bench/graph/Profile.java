package org.nunatak.bench.graph;

/** How IRIs and texts are written. All profiles have the same entities and edges. */
public enum Profile {
  STANDARD,
  /** No IRI is a prefix plus a number. */
  OPAQUE,
  /** For small disks: no IRI has a UUID, and long texts repeat. */
  COMPACT;

  private static final int COMPACT_TEXT_COUNT = 1 << 10;

  /** Returns the profile that the options of {@code generate} select. */
  public static Profile select(boolean hasOpaqueIris, boolean isCompact) {
    return hasOpaqueIris ? OPAQUE : isCompact ? COMPACT : STANDARD;
  }

  /** Returns the hash from which a long text is generated, given that of its entity. */
  long reduceTextHash(long hash) {
    return this == COMPACT ? Hashing.mix(0, Hashing.reduce(hash, COMPACT_TEXT_COUNT)) : hash;
  }
}
