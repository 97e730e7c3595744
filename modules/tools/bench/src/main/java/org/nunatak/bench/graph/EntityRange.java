package org.nunatak.bench.graph;

import java.util.stream.LongStream;

/** The consecutive entity numbers of one kind in one release. */
public record EntityRange(long first, long count) {
  boolean contains(long entity) {
    return entity >= first && entity < first + count;
  }

  LongStream stream() {
    return LongStream.range(first, first + count);
  }
}
