package org.nunatak.lexicon;

/** Scratch space of one call. */
final class ReadBuffers {
  final ByteSink codes = new ByteSink(64);
  final ByteSink term = new ByteSink(0);

  /** Accumulates prefetched values, so that the compiler keeps their loads. */
  int prefetchSum;
}
