package org.nunatak.admin;

import it.unimi.dsi.fastutil.HashCommon;

/** The size and hash of a set. It does not depend on the order or grouping of the elements. */
public record Digest(long count, long hashSum) {
  static final Digest EMPTY = new Digest(0, 0);

  public static long hashQuad(long subject, long predicate, long object, long graph) {
    long hash = HashCommon.murmurHash3(subject);
    hash = HashCommon.murmurHash3(hash + predicate);
    hash = HashCommon.murmurHash3(hash + object);
    return HashCommon.murmurHash3(hash + graph);
  }

  Digest add(Digest other) {
    return new Digest(count + other.count, hashSum + other.hashSum);
  }

  @Override
  public String toString() {
    return "%d entries with hash %016x".formatted(count, hashSum);
  }
}
