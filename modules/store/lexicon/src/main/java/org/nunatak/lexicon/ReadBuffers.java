package org.nunatak.lexicon;

import org.nunatak.runtime.CheckedLines;

/** Scratch space of one call. */
final class ReadBuffers {
  final TermBlock block = new TermBlock();
  final ByteSink codes = new ByteSink(64);
  final ByteSink term = new ByteSink(0);
  final long[] slotWords = new long[CheckedLines.WORD_COUNT];

  /** Accumulates prefetched values, so that the compiler keeps their loads. */
  int prefetchSum;
}
