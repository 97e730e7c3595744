package org.nunatak.lexicon;

/** Scratch space of one call. */
final class ReadBuffers {
  final ByteSink codes = new ByteSink(128);
  final ByteSink term = new ByteSink(128);

  /** Accumulates prefetched values, so that the compiler keeps their loads. */
  int prefetchSum;
}
